package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Lane is an ordered channel between two replicas.
type Lane int

// Large messages have their own lane, so that they never delay a heartbeat.
const (
	LaneControl Lane = iota
	LaneLog
	LaneCount
)

// Message travels between replicas. Exactly one of the fields after Formation is set.
type Message struct {
	From, To uint64
	// Formation is that of the sender's log.
	Formation *Formation

	Raft     *raftpb.Message
	Proposal *Proposal
	Result   *RemoteResult
	Probe    *Probe
	Report   *Report
	Health   *Health
	LogOffer *LogOffer
}

// isValidFor reports whether the message is addressed to receiver, and names no sender but From, which the transport authenticates.
func (m Message) isValidFor(receiver uint64) bool {
	return m.To == receiver && (m.Raft == nil || m.Raft.GetFrom() == m.From) && (m.Proposal == nil || m.Proposal.Origin == m.From)
}

// GetLane returns the lane that carries the message.
func (m Message) GetLane() Lane {
	if m.Proposal != nil || m.Result != nil || m.LogOffer != nil || m.Raft.GetType() == raftpb.MsgApp || m.Raft.GetType() == raftpb.MsgSnap {
		return LaneLog
	}
	return LaneControl
}

var (
	// ErrUnavailable reports that a request has an unknown outcome and can be repeated, here or on another replica.
	ErrUnavailable = errors.New("replica unavailable")
	// ErrInvalidReplacement reports a voter replacement that the current membership does not allow.
	ErrInvalidReplacement = errors.New("invalid voter replacement")
)

// Result completes the request with the same ID.
type Result struct {
	RequestID uint64
	Value     []byte
	Err       error
}

// RemoteResult is the leader's reply to a forwarded proposal.
type RemoteResult struct {
	RequestID uint64
	Value     []byte
	// Failure is empty if the proposal was applied.
	Failure string
	// Invalid reports that repeating the proposal cannot succeed.
	Invalid bool
}

func (r *RemoteResult) convertToResult() Result {
	switch {
	case r.Invalid:
		return Result{RequestID: r.RequestID, Err: fmt.Errorf("%w: %s", ErrInvalidReplacement, r.Failure)}
	case r.Failure != "":
		return newFailure(r.RequestID, r.Failure)
	default:
		return Result{RequestID: r.RequestID, Value: r.Value}
	}
}

func newFailure(requestID uint64, cause string) Result {
	return Result{RequestID: requestID, Err: fmt.Errorf("%w: %s", ErrUnavailable, cause)}
}
