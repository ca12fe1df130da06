package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// refusalLog commits refused updates, and collects between two flushes the refusals that get no record of their own.
type refusalLog struct {
	log *commandLog

	mutex sync.Mutex
	// pending is keyed by the run, which may be zero, and by the member whose update was refused, or by noMember.
	pending map[protocol.RunID]map[uint32]protocol.RefusalCounts
	// recordTimes has the time until which each member's uploads wait because of its delayed records.
	recordTimes map[uint32]time.Time
}

const (
	noMember = 0
	// delayedRecordInterval bounds the growth of the audit log once a member has exceeded its refusals of a round. Each
	// upload that waits holds one of the member's concurrent requests.
	delayedRecordInterval = time.Second
)

func (r *refusalLog) addCounts(run protocol.RunID, member uint32, counts protocol.RefusalCounts) {
	// Each run costs a command per flush, so the ids that a member makes up share the zero id.
	if !run.IsZero() && r.log.machine.readRun(run, func(*round.Run) error { return nil }) != nil {
		run = protocol.RunID{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending == nil {
		r.pending = map[protocol.RunID]map[uint32]protocol.RefusalCounts{}
	}
	if r.pending[run] == nil {
		r.pending[run] = map[uint32]protocol.RefusalCounts{}
	}
	sum := r.pending[run][member]
	sum.AddCounts(counts)
	r.pending[run][member] = sum
}

func (r *refusalLog) addRefusal(code protocol.Code) {
	r.addRefusedUpdate(protocol.RunID{}, noMember, code)
}

func (r *refusalLog) addRefusedUpdate(run protocol.RunID, member uint32, code protocol.Code) {
	r.addCounts(run, member, protocol.RefusalCounts{Refusals: map[protocol.Code]uint64{code: 1}})
}

func (r *refusalLog) addStaleUpdate(run protocol.RunID, member uint32) {
	r.addCounts(run, member, protocol.RefusalCounts{StaleCount: 1})
}

func (r *refusalLog) takeCounts() (counts map[protocol.RunID]map[uint32]protocol.RefusalCounts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts, r.pending = r.pending, nil
	return counts
}

// chargeRecord postpones the uploads of member by delayedRecordInterval.
func (r *refusalLog) chargeRecord(member uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recordTimes == nil {
		r.recordTimes = map[uint32]time.Time{}
	}
	r.recordTimes[member] = time.Now().Add(max(0, time.Until(r.recordTimes[member])) + delayedRecordInterval)
}

// waitForUploadDelay precedes the first step of an upload. It ends early if the sender disconnects.
func (r *refusalLog) waitForUploadDelay(call *apiCall) error {
	r.mutex.Lock()
	delay := time.Until(r.recordTimes[call.member])
	r.mutex.Unlock()
	if ctx := call.request.Context(); delay > 0 && !wait.SleepForDuration(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

// flushCounts replicates the counts. A crash loses those of the last second, and a retry may repeat some.
func (r *refusalLog) flushCounts(ctx context.Context) error {
	if !r.log.isConnected.Load() {
		return nil
	}
	var failures []error
	for run, pending := range r.takeCounts() {
		failures = append(failures, r.flushRunCounts(ctx, run, pending))
	}
	return errors.Join(failures...)
}

func (r *refusalLog) flushRunCounts(ctx context.Context, run protocol.RunID, pending map[uint32]protocol.RefusalCounts) error {
	var total protocol.RefusalCounts
	for _, counts := range pending {
		total.AddCounts(counts)
	}
	command := &round.CountRefusals{Run: run, Counts: total.Refusals, StaleCount: total.StaleCount, Members: maps.Clone(pending)}
	delete(command.Members, noMember)
	_, err := r.log.executeCommand(ctx, &round.Command{CountRefusals: command})
	if err != nil {
		for member, counts := range pending {
			r.addCounts(run, member, counts)
		}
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

// logRefusal commits the record of a refused update before the member learns of it, and returns the error to send.
func (r *refusalLog) logRefusal(ctx context.Context, call *apiCall, roundNumber uint32, cause error) error {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](cause)
	if !isRefusal {
		return cause
	}
	record := round.LogRefusal{Run: call.run, Round: roundNumber, Member: call.member, Refusal: *refusal}
	call.isRefusalLogged = true
	if refusal.Code.IsRetryable() {
		r.addRefusedUpdate(record.Run, record.Member, refusal.Code)
		return cause
	}
	if refusal.Code == protocol.CodeNotFound && r.isRunErasedByRestore(record.Run) {
		r.addRefusal(refusal.Code)
		return cause
	}
	// A sender that disconnects must not escape the log.
	result, err := r.log.executeCommand(context.WithoutCancel(ctx), &round.Command{LogRefusal: &record})
	if result.Refusal != nil {
		r.chargeRecord(record.Member)
		record.IsDelayed = true
		_, err = r.log.executeCommand(context.WithoutCancel(ctx), &round.Command{LogRefusal: &record})
	}
	return cmp.Or(err, cause)
}
