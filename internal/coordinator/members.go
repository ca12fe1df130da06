package coordinator

import (
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// memberRequestLimit bounds the concurrent requests of one member on one replica.
const memberRequestLimit = 32

// memberTracker knows, for this replica only, each member's last contact and requests in progress.
type memberTracker struct {
	mutex    sync.Mutex
	activity map[uint32]*memberActivity
}

type memberActivity struct {
	lastContact  time.Time
	requestCount int
}

func (t *memberTracker) beginRequest(member uint32) (release func(), err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.activity == nil {
		t.activity = map[uint32]*memberActivity{}
	}
	activity := t.activity[member]
	if activity == nil {
		activity = new(memberActivity)
		t.activity[member] = activity
	}
	if activity.requestCount >= memberRequestLimit {
		return nil, protocol.NewBusyRefusal(busyPollInterval, "member %d already has %d requests in progress", member, memberRequestLimit)
	}
	activity.requestCount++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		activity.requestCount--
		activity.lastContact = time.Now()
	}, nil
}

// getContactSeconds returns the time since each member's last request.
func (t *memberTracker) getContactSeconds() map[uint32]float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	seconds := make(map[uint32]float64, len(t.activity))
	for member, activity := range t.activity {
		if seconds[member] = 0; activity.requestCount == 0 {
			seconds[member] = time.Since(activity.lastContact).Seconds()
		}
	}
	return seconds
}

// findMember returns the member that holds the key of the connection.
func findMember(state *round.State, call *apiCall) (*round.Member, error) {
	member := state.FindMemberByKey(call.peer.MemberKey)
	if member == nil {
		return nil, protocol.NewRefusal(protocol.CodeUnauthenticated, "this key is not enrolled; join with an invitation from the operator")
	}
	if member.State == protocol.MemberRevoked {
		return nil, protocol.NewRefusal(protocol.CodeRevoked, "the operator has revoked member %q", member.Name)
	}
	return member, nil
}

// authenticateMember sets call.member.
func (c *coordinator) authenticateMember(call *apiCall) (err error) {
	c.machine.readState(func(state *round.State) {
		var member *round.Member
		if member, err = findMember(state, call); err == nil {
			call.member = member.ID
		}
	})
	return err
}

func (c *coordinator) handleEnrol(call *apiCall) (any, error) {
	var request protocol.EnrolmentRequest
	if err := call.readJSON(&request); err != nil {
		return nil, err
	}
	enrol := &round.Enrol{TokenDigest: digest.ComputeSHA256([]byte(request.Token)), PublicKey: call.peer.MemberKey}
	result, err := c.log.executeCommand(call.request.Context(), &round.Command{Enrol: enrol})
	return result.Enrolment, err
}

func (c *coordinator) handleRotateKey(call *apiCall) (any, error) {
	var rotation protocol.KeyRotation
	if err := call.readJSON(&rotation); err != nil {
		return nil, err
	}
	if err := rotation.VerifyProof(call.peer.MemberKey); err != nil {
		return nil, err
	}
	ctx := call.request.Context()
	if _, err := c.log.executeCommand(ctx, &round.Command{RotateKey: &round.RotateKey{OldKey: call.peer.MemberKey, NewKey: rotation.NewKey}}); err != nil {
		return nil, err
	}
	return acknowledged, nil
}

func (c *coordinator) handleEvaluation(call *apiCall) (_ any, err error) {
	evaluate := &round.Evaluate{Member: call.member}
	if evaluate.Run, err = call.readRunRequest(&evaluate.Evaluation); err != nil {
		return nil, err
	}
	if err := evaluate.Evaluation.ValidateFields(); err != nil {
		return nil, err
	}
	return c.log.executeRequest(call, &round.Command{Evaluate: evaluate})
}

func (c *coordinator) handleStateLoss(call *apiCall) (_ any, err error) {
	report := &round.LogStateLoss{Member: call.member}
	if report.Run, err = call.readRunRequest(&report.Loss); err != nil {
		return nil, err
	}
	return c.log.executeRequest(call, &round.Command{LogStateLoss: report})
}

func (c *coordinator) handleWithdraw(call *apiCall) (any, error) {
	var withdrawal protocol.Withdrawal
	run, err := call.readRunRequest(&withdrawal)
	if err != nil {
		return nil, err
	}
	return c.log.executeRequest(call, &round.Command{Withdraw: &round.Withdraw{
		Run: run, Member: call.member, Reason: withdrawal.Reason, IsDecline: withdrawal.IsTemporary, IsAway: withdrawal.IsTemporary && withdrawal.IsAway,
	}})
}

func (c *coordinator) handleRejoin(call *apiCall) (any, error) {
	run, err := call.parseRun()
	if err != nil {
		return nil, err
	}
	return c.log.executeRequest(call, &round.Command{Withdraw: &round.Withdraw{Run: run, Member: call.member, IsRejoin: true}})
}
