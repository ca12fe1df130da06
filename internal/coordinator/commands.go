package coordinator

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica"
)

const (
	// barrierTimeout outlasts one leader election.
	barrierTimeout = 2 * time.Second
	// disconnectedBarrierTimeout sends clients on to another replica quickly once a probe has timed out.
	disconnectedBarrierTimeout = 300 * time.Millisecond
	// commitTimeout applies to a command without blobs. The transfer of a blob fails only for lack of progress.
	commitTimeout = 30 * time.Second
)

// memberKeyContextKey identifies, in the context of a member's request, the key that authenticated it.
type memberKeyContextKey struct{}

// commandLog is a replica's access to the replicated log: it makes reads linearizable and executes commands.
type commandLog struct {
	machine *machine
	node    *replica.Node
	peers   *peerSet
	// isConnected is true while the latest linearizable read barrier of probeQuorum succeeded.
	isConnected atomic.Bool
}

// waitForBarrier returns once the local state includes every command that was committed before the call.
func (l *commandLog) waitForBarrier(ctx context.Context) error {
	if !l.isConnected.Load() {
		return l.waitForReadIndex(ctx, disconnectedBarrierTimeout)
	}
	return l.waitForReadIndex(ctx, barrierTimeout)
}

// waitForReadIndex waits longer on a replica with very many requests. Refusing them would make their clients retry at once,
// and open connections to the other replicas, which are as busy.
func (l *commandLog) waitForReadIndex(ctx context.Context, timeout time.Duration) error {
	retryEndTime := time.Now().Add(2 * httpserver.GetLoadDelay())
	ctx, cancel := context.WithDeadline(ctx, retryEndTime.Add(timeout))
	defer cancel()
	defer wait.YieldProcessor(ctx)
	err := l.node.WaitForReadIndex(ctx)
	for err != nil && time.Now().Before(retryEndTime) && wait.SleepForDuration(ctx, protocol.HeartbeatInterval) {
		err = l.node.WaitForReadIndex(ctx)
	}
	if err != nil {
		return fmt.Errorf("replica %d has no quorum or is catching up: %w", l.peers.ownID, err)
	}
	return nil
}

// executeCommand returns the result of command, and its refusal as the error. It replicates the command and its blobs unless
// the local state shows that it changes nothing. Any other error leaves the outcome unknown.
func (l *commandLog) executeCommand(ctx context.Context, command *round.Command, blobs ...replica.Blob) (result round.Result, err error) {
	if err := l.upgradeState(ctx); err != nil {
		return result, err
	}
	var changesState bool
	l.machine.readState(func(state *round.State) {
		command.FormatVersion, command.Time = round.FormatVersion, identity.GetWallTime().UTC()
		// A refusal is logged whatever has become of the key.
		if command.LogRefusal == nil {
			command.MemberKey, _ = ctx.Value(memberKeyContextKey{}).(ed25519.PublicKey)
		}
		result, changesState = state.PreviewCommand(command)
	})
	if changesState {
		if result, err = l.replicateCommand(ctx, command, blobs); err != nil {
			return result, err
		}
	}
	if result.Refusal != nil {
		return result, result.Refusal
	}
	return result, nil
}

func (l *commandLog) replicateCommand(ctx context.Context, command *round.Command, blobs []replica.Blob) (result round.Result, err error) {
	content, err := json.Marshal(command)
	if err != nil {
		return result, fmt.Errorf("encode command: %w", err)
	}
	if len(blobs) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, commitTimeout)
		defer cancel()
	}
	encoded, err := l.node.SubmitCommand(ctx, content, blobs...)
	wait.YieldProcessor(ctx)
	if err != nil {
		return result, fmt.Errorf("replicate command: %w", err)
	}
	return result, json.Unmarshal(encoded, &result)
}

// probeQuorum maintains isConnected. It releases the waiting members of a replica that has lost its quorum.
func (l *commandLog) probeQuorum(ctx context.Context) error {
	err := l.waitForReadIndex(ctx, barrierTimeout)
	if isConnected := err == nil; l.isConnected.Swap(isConnected) != isConnected {
		l.machine.wakeWatchers()
	}
	return err
}

// executeRequest executes a command whose response carries no data.
func (l *commandLog) executeRequest(call *apiCall, command *round.Command) (any, error) {
	_, err := l.executeCommand(call.request.Context(), command)
	return acknowledged, err
}
