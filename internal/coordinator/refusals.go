package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// refusalCounts collects, between two flushes, the refusals that get no record of their own.
type refusalCounts struct {
	mutex sync.Mutex
	// pending is keyed by the member whose update was refused, or by noMember.
	pending map[uint32]protocol.RefusalCounts
}

const noMember = 0

func (r *refusalCounts) addCounts(member uint32, counts protocol.RefusalCounts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending == nil {
		r.pending = map[uint32]protocol.RefusalCounts{}
	}
	sum := r.pending[member]
	sum.AddCounts(counts)
	r.pending[member] = sum
}

func (r *refusalCounts) addRefusal(code protocol.Code) {
	r.addRefusedUpdate(noMember, code)
}

func (r *refusalCounts) addRefusedUpdate(member uint32, code protocol.Code) {
	r.addCounts(member, protocol.RefusalCounts{Refusals: map[protocol.Code]uint64{code: 1}})
}

func (r *refusalCounts) addStaleUpdate(member uint32) {
	r.addCounts(member, protocol.RefusalCounts{StaleCount: 1})
}

func (r *refusalCounts) takeCounts() (counts map[uint32]protocol.RefusalCounts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts, r.pending = r.pending, nil
	return counts
}

// flushCounts replicates the counts. They are approximate: a crash loses a second's worth, and a retry may repeat it.
func (c *coordinator) flushCounts(ctx context.Context) error {
	if !c.isConnected.Load() {
		return nil
	}
	pending := c.counts.takeCounts()
	if len(pending) == 0 {
		return nil
	}
	var total protocol.RefusalCounts
	for _, counts := range pending {
		total.AddCounts(counts)
	}
	command := &round.CountRefusals{Counts: total.Refusals, StaleCount: total.StaleCount, Members: maps.Clone(pending)}
	delete(command.Members, noMember)
	_, err := c.executeCommand(ctx, &round.Command{CountRefusals: command})
	if err != nil {
		for member, counts := range pending {
			c.counts.addCounts(member, counts)
		}
	}
	return err
}

// isRunErasedByRestore reports whether run id may have been created after a restored backup. An update for it is not its member's fault.
func (c *coordinator) isRunErasedByRestore(id protocol.RunID) (isErased bool) {
	c.machine.readState(func(state *round.State) {
		_, err := state.FindRun(id)
		isErased = err != nil && slices.ContainsFunc(state.Runs, func(run *round.Run) bool { return run.Ending == protocol.RunRestored })
	})
	return isErased
}

// logRefusal commits the record of a refused update before the member learns of it, and returns the error to send.
func (c *coordinator) logRefusal(ctx context.Context, record round.LogRefusal, cause error) error {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](cause)
	if !isRefusal || refusal.Code == protocol.CodeRevoked {
		return cause
	}
	if refusal.Code.IsRetryable() {
		c.counts.addRefusedUpdate(record.Member, refusal.Code)
		return cause
	}
	if refusal.Code == protocol.CodeNotFound && c.isRunErasedByRestore(record.Run) {
		c.counts.addRefusal(refusal.Code)
		return cause
	}
	record.Refusal = *refusal
	// A sender that disconnects must not escape the log.
	result, err := c.executeCommand(context.WithoutCancel(ctx), &round.Command{LogRefusal: &record})
	if result.Refusal != nil {
		c.counts.addRefusedUpdate(record.Member, refusal.Code)
	} else if err != nil {
		return err
	}
	return cause
}
