package coordinator

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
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

// waitForBarrier returns once the local state includes every command that was committed before the call.
func (c *coordinator) waitForBarrier(ctx context.Context) error {
	if !c.isConnected.Load() {
		return c.waitForReadIndex(ctx, disconnectedBarrierTimeout)
	}
	return c.waitForReadIndex(ctx, barrierTimeout)
}

// waitForReadIndex waits longer on a replica with very many requests. Refusing them would make their clients retry at once,
// and open connections to the other replicas, which are as busy.
func (c *coordinator) waitForReadIndex(ctx context.Context, timeout time.Duration) error {
	retryEndTime := time.Now().Add(2 * httpserver.GetLoadDelay())
	ctx, cancel := context.WithDeadline(ctx, retryEndTime.Add(timeout))
	defer cancel()
	defer wait.YieldProcessor(ctx)
	err := c.node.WaitForReadIndex(ctx)
	for err != nil && time.Now().Before(retryEndTime) && wait.SleepForDuration(ctx, protocol.HeartbeatInterval) {
		err = c.node.WaitForReadIndex(ctx)
	}
	if err != nil {
		return fmt.Errorf("replica %d has no quorum or is catching up: %w", c.Node.ID, err)
	}
	return nil
}

// executeCommand returns the result of command, and its refusal as the error. It replicates the command and its blobs unless
// the local state shows that it changes nothing. Any other error leaves the outcome unknown.
func (c *coordinator) executeCommand(ctx context.Context, command *round.Command, blobs ...replica.Blob) (result round.Result, err error) {
	if err := c.upgradeState(ctx); err != nil {
		return result, err
	}
	var changesState bool
	c.machine.readState(func(state *round.State) {
		command.FormatVersion, command.Time = round.FormatVersion, identity.GetWallTime().UTC()
		// A refusal is logged whatever has become of the key.
		if command.LogRefusal == nil {
			command.MemberKey, _ = ctx.Value(memberKeyContextKey{}).(ed25519.PublicKey)
		}
		result, changesState = state.PreviewCommand(command)
	})
	if changesState {
		if result, err = c.replicateCommand(ctx, command, blobs); err != nil {
			return result, err
		}
	}
	if result.Refusal != nil {
		return result, result.Refusal
	}
	return result, nil
}

func (c *coordinator) replicateCommand(ctx context.Context, command *round.Command, blobs []replica.Blob) (result round.Result, err error) {
	content, err := json.Marshal(command)
	if err != nil {
		return result, fmt.Errorf("encode command: %w", err)
	}
	if len(blobs) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, commitTimeout)
		defer cancel()
	}
	encoded, err := c.node.SubmitCommand(ctx, content, blobs...)
	wait.YieldProcessor(ctx)
	if err != nil {
		return result, fmt.Errorf("replicate command: %w", err)
	}
	return result, json.Unmarshal(encoded, &result)
}
