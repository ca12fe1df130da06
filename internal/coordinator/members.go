package coordinator

import (
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// memberService turns the members' reports and requests into commands.
type memberService struct {
	log *commandLog
}

func (m *memberService) handleEnrol(call *apiCall) (any, error) {
	var request protocol.EnrolmentRequest
	if err := call.readJSON(&request); err != nil {
		return nil, err
	}
	enrol := &round.Enrol{TokenDigest: digest.ComputeSHA256([]byte(request.Token)), PublicKey: call.peer.MemberKey}
	result, err := m.log.executeCommand(call.request.Context(), &round.Command{Enrol: enrol})
	return result.Enrolment, err
}

func (m *memberService) handleRotateKey(call *apiCall) (any, error) {
	var rotation protocol.KeyRotation
	if err := call.readJSON(&rotation); err != nil {
		return nil, err
	}
	if err := rotation.VerifyProof(call.peer.MemberKey); err != nil {
		return nil, err
	}
	ctx := call.request.Context()
	if _, err := m.log.executeCommand(ctx, &round.Command{RotateKey: &round.RotateKey{OldKey: call.peer.MemberKey, NewKey: rotation.NewKey}}); err != nil {
		return nil, err
	}
	return acknowledged, nil
}

func (m *memberService) handleEvaluation(call *apiCall) (_ any, err error) {
	evaluate := &round.Evaluate{Member: call.member}
	if evaluate.Run, err = call.readRunRequest(&evaluate.Evaluation); err != nil {
		return nil, err
	}
	if err := evaluate.Evaluation.ValidateFields(); err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{Evaluate: evaluate})
}

func (m *memberService) handleStateLoss(call *apiCall) (_ any, err error) {
	report := &round.LogStateLoss{Member: call.member}
	if report.Run, err = call.readRunRequest(&report.Loss); err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{LogStateLoss: report})
}

func (m *memberService) handleWithdraw(call *apiCall) (any, error) {
	var withdrawal protocol.Withdrawal
	run, err := call.readRunRequest(&withdrawal)
	if err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{Withdraw: &round.Withdraw{
		Run: run, Member: call.member, Reason: withdrawal.Reason, IsDecline: withdrawal.IsTemporary, IsAway: withdrawal.IsTemporary && withdrawal.IsAway,
	}})
}

func (m *memberService) handleRejoin(call *apiCall) (any, error) {
	run, err := call.parseRun()
	if err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{Withdraw: &round.Withdraw{Run: run, Member: call.member, IsRejoin: true}})
}

func (m *memberService) handleTaskScores(call *apiCall) (_ any, err error) {
	record := &round.RecordTaskScores{Member: call.member}
	if record.Run, err = call.readRunRequest(&record.Report); err != nil {
		return nil, err
	}
	if err := protocol.ValidateTaskScores(record.Report.Scores); err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{RecordTaskScores: record})
}

func (m *memberService) handleStateMark(call *apiCall) (any, error) {
	var mark protocol.StateMark
	if err := call.readJSON(&mark); err != nil {
		return nil, err
	}
	_, err := m.log.executeCommand(call.request.Context(), &round.Command{RecordStateMark: &round.RecordStateMark{Member: call.member, Mark: mark}})
	if err == nil { // A follower gets the result before it applies the command.
		err = m.log.waitForBarrier(call.request.Context())
	}
	m.log.machine.readState(func(state *round.State) { mark = state.GetMember(call.member).StateMark })
	return mark, err
}
