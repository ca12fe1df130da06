package coordinator

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// machine adapts round.State to replica.StateMachine, and shares it with concurrent readers.
type machine struct {
	mutex sync.RWMutex
	state *round.State
	// earlierState holds the state until the log has a command of round.FormatVersion. state is empty meanwhile.
	earlierState *legacy.Machine
	// runs has the current runs of state.
	runs map[protocol.RunID]*runMachine
	// keyRevision is a random text that changes whenever a member's key may have become invalid. It is empty until then.
	keyRevision string
	// progress notifies when any member's view, the result of a deferred update, or the time of the next tick may have changed.
	progress wait.Broadcaster
	// evaluations signals that a member has reported one.
	evaluations    chan struct{}
	addRevocations func(protocol.Revocations)
	// unlistedBlobs is used only by the goroutine that applies commands.
	unlistedBlobs []digest.Digest
}

func newMachine(addRevocations func(protocol.Revocations)) *machine {
	return &machine{
		state: round.NewState(), earlierState: legacy.NewMachine(),
		runs: map[protocol.RunID]*runMachine{}, evaluations: make(chan struct{}, 1),
		addRevocations: addRevocations,
	}
}

// ApplyCommand implements replica.StateMachine. It panics on a command from a later release, because skipping a committed
// command would make this replica's state differ from its peers'.
func (m *machine) ApplyCommand(content []byte) []byte {
	var command round.Command
	if err := json.Unmarshal(content, &command); err != nil || !command.IsSupported() {
		if legacy.IsEarlierFormat(content) {
			if err = m.applyEarlierCommand(content); err == nil {
				return nil
			}
		}
		panic(fmt.Sprintf("log entry %.200q is not a command of format version %d; upgrade this replica: %v", content, round.FormatVersion, err))
	}
	m.mutex.Lock()
	m.convertEarlierState()
	result := m.state.ApplyCommand(&command)
	if command.Restore != nil {
		m.unlistedBlobs = m.state.ListBlobs()
	}
	if invalidatesMemberKey(&command) {
		m.keyRevision = rand.Text()
	}
	if command.RevokeCertificates != nil || command.Restore != nil {
		m.addRevocations(m.state.Revocations)
	}
	m.observeChange(command.ChangeMember != nil || command.Invite != nil || command.Withdraw != nil || command.UpdateRun != nil || command.RevokeCertificates != nil ||
		command.AddKeyEpoch != nil || (command.RecordContacts != nil && len(command.RecordContacts.Absent) > 0))
	switch {
	case command.Save != nil && m.runs[command.Save.Run] != nil:
		sendSignal(m.runs[command.Save.Run].admissions)
	case command.Enrol != nil:
		for _, run := range m.runs {
			sendSignal(run.enrolments)
		}
	case command.Evaluate != nil:
		sendSignal(m.evaluations)
	}
	m.mutex.Unlock()
	encoded, err := json.Marshal(result)
	if err != nil {
		panic(fmt.Sprintf("encode command result: %v", err))
	}
	return encoded
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// TakeUnlistedBlobs implements consensus.BlobReporter. The entry of a restore does not list the lost blobs.
func (m *machine) TakeUnlistedBlobs() (names []digest.Digest) {
	names, m.unlistedBlobs = m.unlistedBlobs, nil
	return names
}

// TakeSnapshot implements replica.StateMachine.
func (m *machine) TakeSnapshot() ([]byte, []digest.Digest, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.earlierState != nil {
		return m.earlierState.TakeSnapshot()
	}
	content, err := m.state.EncodeSnapshot()
	return content, m.state.ListBlobs(), err
}

// RestoreSnapshot implements replica.StateMachine.
func (m *machine) RestoreSnapshot(content []byte) error {
	if legacy.IsEarlierFormat(content) {
		return m.restoreEarlierSnapshot(content)
	}
	state, err := round.ParseState(content)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.earlierState, m.keyRevision = state, nil, rand.Text()
	m.addRevocations(state.Revocations)
	m.observeChange(true)
	return nil
}

// observeChange requires m.mutex. changesViews notifies the watchers also if no run has progressed.
func (m *machine) observeChange(changesViews bool) {
	current := m.state.ListCurrentRuns()
	for _, run := range current {
		if m.runs[run.ID] == nil {
			m.runs[run.ID] = newRunMachine(m, run)
		}
		changesViews = m.runs[run.ID].observeRun(run) || changesViews
	}
	maps.DeleteFunc(m.runs, func(id protocol.RunID, _ *runMachine) bool {
		return !slices.ContainsFunc(current, func(run *round.Run) bool { return run.ID == id })
	})
	if changesViews {
		m.progress.NotifySubscribers()
	}
}

func (m *machine) wakeWatchers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observeChange(true)
}

// watchProgress returns a channel that closes at the next change of a view. Call it before reading the state.
func (m *machine) watchProgress() <-chan struct{} {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.progress.GetChannel()
}

// readState passes the state to visit, which must not block, change it or keep references to its mutable parts.
func (m *machine) readState(visit func(state *round.State)) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	visit(m.state)
}

// getElapsedTime returns the time that has passed in the open round of run, or since its closed round closed.
// It requires m.mutex.
func (m *machine) getElapsedTime(run *round.Run) time.Duration {
	if current := m.runs[run.ID]; current != nil {
		return current.clock.getElapsedTime()
	}
	return 0
}

// readRun passes the run with the given id to visit.
func (m *machine) readRun(id protocol.RunID, visit func(run *round.Run) error) (err error) {
	m.readState(func(state *round.State) {
		var run *round.Run
		if run, err = state.FindRun(id); err == nil {
			err = visit(run)
		}
	})
	return err
}
