package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// refusalLog commits refused updates, and collects between two flushes the refusals that get no record of their own.
type refusalLog struct {
	log *commandLog

	mutex sync.Mutex
	// pending is keyed by the member whose update was refused, or by noMember.
	pending map[uint32]protocol.RefusalCounts
	// waiters receive the result of the flush that takes pending.
	waiters       []chan<- error
	lastFlushTime time.Time
}

const (
	noMember = 0
	// countFlushInterval bounds the log entries that any number of refusals add on one replica.
	countFlushInterval = 100 * time.Millisecond
)

// addCounts accepts waiters with a free buffer slot.
func (r *refusalLog) addCounts(member uint32, counts protocol.RefusalCounts, waiters ...chan<- error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending == nil {
		r.pending = map[uint32]protocol.RefusalCounts{}
	}
	sum := r.pending[member]
	sum.AddCounts(counts)
	r.pending[member], r.waiters = sum, append(r.waiters, waiters...)
}

func (r *refusalLog) addRefusal(code protocol.Code) {
	r.addRefusedUpdate(noMember, code)
}

func (r *refusalLog) addRefusedUpdate(member uint32, code protocol.Code) {
	r.addCounts(member, protocol.RefusalCounts{Refusals: map[protocol.Code]uint64{code: 1}})
}

func (r *refusalLog) addStaleUpdate(member uint32) {
	r.addCounts(member, protocol.RefusalCounts{StaleCount: 1})
}

// takeCounts returns nothing unless a response waits for the counts, or tickInterval has passed since the last call that took them.
func (r *refusalLog) takeCounts() (counts map[uint32]protocol.RefusalCounts, waiters []chan<- error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.waiters) > 0 || time.Since(r.lastFlushTime) >= tickInterval {
		counts, waiters, r.pending, r.waiters, r.lastFlushTime = r.pending, r.waiters, nil, nil, time.Now()
	}
	return counts, waiters
}

// commitRefusedUpdate returns nil once the count is replicated.
func (r *refusalLog) commitRefusedUpdate(ctx context.Context, member uint32, code protocol.Code) error {
	result := make(chan error, 1)
	r.addCounts(member, protocol.RefusalCounts{Refusals: map[protocol.Code]uint64{code: 1}}, result)
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("count the refusal: %w", ctx.Err())
	}
}

// flushCounts replicates the counts. A crash loses those of the last second for which no response waits, and a retry may repeat some.
func (r *refusalLog) flushCounts(ctx context.Context) error {
	if !r.log.isConnected.Load() {
		return nil
	}
	pending, waiters := r.takeCounts()
	if len(pending) == 0 {
		return nil
	}
	var total protocol.RefusalCounts
	for _, counts := range pending {
		total.AddCounts(counts)
	}
	command := &round.CountRefusals{Counts: total.Refusals, StaleCount: total.StaleCount, Members: maps.Clone(pending)}
	delete(command.Members, noMember)
	_, err := r.log.executeCommand(ctx, &round.Command{CountRefusals: command})
	if err != nil {
		for member, counts := range pending {
			r.addCounts(member, counts)
		}
	}
	for _, waiter := range waiters {
		waiter <- err
	}
	return err
}

// isRunErasedByRestore reports whether run id may have been created after a restored backup. An update for it is not its member's fault.
func (r *refusalLog) isRunErasedByRestore(id protocol.RunID) (isErased bool) {
	r.log.machine.readState(func(state *round.State) {
		_, err := state.FindRun(id)
		isErased = err != nil && slices.ContainsFunc(state.Runs, func(run *round.Run) bool { return run.Ending == protocol.RunRestored })
	})
	return isErased
}

// logRefusal commits the record or the count of a refused update before the member learns of it, and returns the error to send.
func (r *refusalLog) logRefusal(ctx context.Context, record round.LogRefusal, cause error) error {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](cause)
	if !isRefusal || refusal.Code == protocol.CodeRevoked {
		return cause
	}
	if refusal.Code.IsRetryable() {
		r.addRefusedUpdate(record.Member, refusal.Code)
		return cause
	}
	if refusal.Code == protocol.CodeNotFound && r.isRunErasedByRestore(record.Run) {
		r.addRefusal(refusal.Code)
		return cause
	}
	record.Refusal = *refusal
	// A sender that disconnects must not escape the log.
	result, err := r.log.executeCommand(context.WithoutCancel(ctx), &round.Command{LogRefusal: &record})
	if result.Refusal != nil {
		err = r.commitRefusedUpdate(ctx, record.Member, refusal.Code)
	}
	return cmp.Or(err, cause)
}
