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

func (m *memberService) handleEnrol(call *apiCall, request protocol.EnrolmentRequest) (any, error) {
	enrol := &round.Enrol{TokenDigest: digest.ComputeSHA256([]byte(request.Token)), PublicKey: call.peer.MemberKey}
	result, err := m.log.executeCommand(call.request.Context(), &round.Command{Enrol: enrol})
	return result.Enrolment, err
}

func (m *memberService) handleRotateKey(call *apiCall, rotation protocol.KeyRotation) (any, error) {
	if err := rotation.VerifyProof(call.peer.MemberKey); err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{RotateKey: &round.RotateKey{OldKey: call.peer.MemberKey, NewKey: rotation.NewKey}})
}

func (m *memberService) handleEvaluation(call *apiCall, evaluation protocol.Evaluation) (any, error) {
	if err := evaluation.ValidateFields(); err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{Evaluate: &round.Evaluate{Run: call.run, Member: call.member, Evaluation: evaluation}})
}

func (m *memberService) handleStateLoss(call *apiCall, loss protocol.StateLoss) (any, error) {
	return m.log.executeRequest(call, &round.Command{LogStateLoss: &round.LogStateLoss{Run: call.run, Member: call.member, Loss: loss}})
}

func (m *memberService) handleWithdraw(call *apiCall, withdrawal protocol.Withdrawal) (any, error) {
	return m.log.executeRequest(call, &round.Command{Withdraw: &round.Withdraw{
		Run: call.run, Member: call.member, Reason: withdrawal.Reason, IsDecline: withdrawal.IsTemporary, IsAway: withdrawal.IsTemporary && withdrawal.IsAway,
	}})
}

func (m *memberService) handleRejoin(call *apiCall) (any, error) {
	return m.log.executeRequest(call, &round.Command{Withdraw: &round.Withdraw{Run: call.run, Member: call.member, IsRejoin: true}})
}

func (m *memberService) handleTaskScores(call *apiCall, report protocol.TaskReport) (any, error) {
	if err := protocol.ValidateTaskScores(report.Scores); err != nil {
		return nil, err
	}
	return m.log.executeRequest(call, &round.Command{RecordTaskScores: &round.RecordTaskScores{Run: call.run, Member: call.member, Report: report}})
}

func (m *memberService) handleStateMark(call *apiCall, mark protocol.StateMark) (any, error) {
	_, err := m.log.executeCommand(call.request.Context(), &round.Command{RecordStateMark: &round.RecordStateMark{Member: call.member, Mark: mark}})
	if err == nil { // A follower gets the result before it applies the command.
		err = m.log.waitForBarrier(call.request.Context())
	}
	m.log.machine.readState(func(state *round.State) { mark = state.GetMember(call.member).StateMark })
	return mark, err
}
