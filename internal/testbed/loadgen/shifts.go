package loadgen

import (
	"context"
	"fmt"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const shiftCount = 3

// HasShifts reports whether a fault may call SetAbsentMembers: in lockstep, every member takes part in every round.
func (w *Workload) HasShifts() bool { return !w.config.isLockstep() && w.config.ShiftRoundCount == 0 }

// rotateShifts applies Config.ShiftRoundCount once version is the newest.
func (w *Workload) rotateShifts(version uint32) {
	if length := w.config.ShiftRoundCount; length > 0 && int(version)%length == 0 {
		isAbsent := func(index int) bool { return index%shiftCount == int(version)/length%shiftCount }
		w.SetAbsentMembers(isAbsent)
		for index, trainer := range w.trainers {
			trainer.isAbsent.Store(isAbsent(index))
		}
	}
}

// waitForShift announces the trainer's absence, and returns when that has ended. The agent withdraws at an unknown later time.
func (t *Trainer) waitForShift(ctx context.Context) error {
	t.workload.Checker.RecordAbsence(t.member)
	err := t.client.AnnounceAbsence(ctx, "")
	for err == nil && t.isAbsent.Load() && wait.SleepForDuration(ctx, trainerRetryInterval) {
		t.workload.Checker.RecordAbsence(t.member)
	}
	return err
}

// SetAbsentMembers makes the simulated members for whose index isAbsent holds announce their absence and stop downloading.
// The others catch up and return.
func (w *Workload) SetAbsentMembers(isAbsent func(index int) bool) {
	for _, m := range w.members {
		m.isAbsent.Store(isAbsent(m.index) && !m.isOldClient)
		m.changes.NotifySubscribers()
	}
}

// mustAnnounceShift reports whether the cluster has yet to learn that the member has left, or that it is back and has caught up.
func (m *member) mustAnnounceShift(view *timedView) bool {
	if m.isAbsent.Load() {
		return !m.isWithdrawn
	}
	return m.isWithdrawn && m.heldVersion.Load()+1 >= view.Version
}

func (m *member) announceShift(ctx context.Context) (err error) {
	if w := m.workload; m.isWithdrawn {
		err = m.client.RejoinRun(ctx, w.Run)
	} else {
		w.Checker.RecordAbsence(m.id)
		err = m.client.WithdrawFromRun(ctx, w.Run, protocol.Withdrawal{Reason: "end of the shift", IsTemporary: true, IsAway: true})
		w.Checker.RecordAbsence(m.id)
	}
	if err != nil {
		return fmt.Errorf("announce the shift of member %d: %w", m.id, err)
	}
	m.isWithdrawn = !m.isWithdrawn
	return nil
}
