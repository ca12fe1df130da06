package loadgen

import (
	"context"
	"fmt"

	"sparsemerge/internal/format/protocol"
)

// HasShifts reports whether SetAbsentMembers has an effect: in lockstep, every member takes part in every round.
func (w *Workload) HasShifts() bool { return !w.config.isLockstep() }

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
