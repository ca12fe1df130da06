package member

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"sparsemerge/internal/format/protocol"
)

// Status describes a member directory. Its fields from MemberState on are known only to a running agent.
type Status struct {
	Member       uint32 `json:"member"`
	Name         string `json:"name"`
	Directory    string `json:"directory"`
	AgentRunning bool   `json:"agent_running"`

	// Experiment is empty in the status of the production run.
	Experiment string         `json:"experiment,omitzero"`
	Run        protocol.RunID `json:"run_id,omitzero"`
	// Version is the newest version that this member has verified.
	Version          uint32 `json:"version"`
	TaskID           string `json:"task_id"` // of the task that awaits its delta
	AcceptedSequence uint64 `json:"accepted_sequence"`
	// OutboxRound is the round of the update whose outcome is unknown, or 0.
	OutboxRound    uint32 `json:"outbox_round"`
	LastSavedRound uint32 `json:"last_saved_round"`
	// ForeignSavedRound is the last saved round that the privacy ledger may lack, because the member has attributed it to a thief.
	ForeignSavedRound uint32 `json:"foreign_saved_round,omitzero"`
	// IsDeltaUnsent is true if the last delta is in the residual, but in neither the outbox nor a saved update.
	IsDeltaUnsent bool `json:"is_delta_unsent"`
	// SavedCount and MissedCount count the run's rounds in which this member had a delta or an update.
	SavedCount     int `json:"saved_count"`
	MissedCount    int `json:"missed_count"`
	StateLossCount int `json:"state_loss_count"`
	// UpdateBytes is the size of the current or last saved update.
	UpdateBytes int `json:"update_bytes"`
	// BytesSent and BytesReceived count all traffic with the cluster, including TLS.
	BytesSent     int64 `json:"bytes_sent"`
	BytesReceived int64 `json:"bytes_received"`
	// Privacy is nil if the member has never asked for differential privacy or trained with it.
	Privacy *PrivacyStatus `json:"privacy"`
	// PolicyRefusal is nil unless the member declines the run.
	PolicyRefusal *PolicyRefusal `json:"policy_refusal"`

	MemberState protocol.MemberState `json:"member_state"`
	RunState    protocol.RunState    `json:"run_state"`
	// Experiments are those that the operator has opened to this member.
	Experiments []string `json:"experiments,omitempty"`
	// Round is the cluster's current round, or 0 between rounds.
	Round     uint32 `json:"round"`
	RoundOpen bool   `json:"round_open"`
	// IsStandby is true while the open round does not need an update of the member.
	IsStandby bool `json:"standby"`
	// Readiness and IdleReason are what the agent reports to the cluster.
	Readiness  protocol.Readiness `json:"readiness"`
	IdleReason string             `json:"idle_reason"`
	Withdrawn  bool               `json:"withdrawn"`
	// AbsenceReason is empty unless the member keeps out of the roster until it trains again.
	AbsenceReason string `json:"absence_reason"`
	// TrainingSecondsRemaining is the time until the submission of TaskID.
	TrainingSecondsRemaining float64 `json:"training_seconds_remaining"`
	// TaskReady is true if a task other than TaskID is available at once.
	TaskReady bool              `json:"task_ready"`
	Download  *DownloadProgress `json:"download"`
	LastError string            `json:"last_error"`
	// RequiredLinkMbit is the slowest_link_mbit that the agent asks the operator for, or 0.
	RequiredLinkMbit float64 `json:"required_link_mbit"`
}

// GetRunStatus asks the directory's agent or, if none runs, reads the stored state. An empty experiment selects the production run.
func GetRunStatus(ctx context.Context, directory, experiment string) (Status, error) {
	loaded, err := LoadConfig(directory)
	if err := cmp.Or(err, checkExperiment(directory, experiment)); err != nil {
		return Status{}, err
	}
	// The address file of a copied directory names the original's socket.
	status, err := NewTrainerClient(directory).SelectExperiment(experiment).GetStatus(ctx)
	if !isAgentStopped(err) && (err != nil || isSameFile(status.Directory, directory)) {
		return status, err
	}
	current, err := readState(directory)
	if errors.Is(err, fs.ErrNotExist) {
		current, err = new(state), nil
	}
	if err != nil {
		return Status{}, err
	}
	policy := &policyChecker{store: newRunStore(newStateStore(directory, current), experiment), config: new(liveConfig)}
	status = policy.store.describeState(loaded, policy.store.getState())
	status.PolicyRefusal, _ = policy.findRefusal(nil) // `member check` reports the error.
	return status, nil
}

// isAgentStopped also covers an agent that stops during the request.
func isAgentStopped(err error) bool {
	causes := []error{ErrAgentNotRunning, io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func (s *runStore) describeState(loaded Config, current *state) Status {
	run := &current.Run
	status := Status{
		Member: loaded.Member, Name: loaded.Name, Directory: s.directory, Experiment: s.experiment, Run: run.ID, AcceptedSequence: run.AcceptedSequence,
		LastSavedRound: run.LastSavedRound, SavedCount: run.SavedCount, MissedCount: run.MissedCount, StateLossCount: run.StateLossCount,
		BytesSent: current.BytesSent, BytesReceived: current.BytesReceived, Privacy: readPrivacyStatus(s.directory, current),
		IsDeltaUnsent: run.isDeltaUnsent(),
	}
	if current.ForeignRun == run.ID {
		status.ForeignSavedRound = current.ForeignSavedRound
	}
	if run.Version != nil {
		status.Version = run.Version.Number
	}
	if task := run.getOpenTask(); task != nil {
		status.TaskID = formatTaskID(run.ID, task.Descriptor.Round, task.Sequence)
	}
	if update := run.GetLastUpdate(); update != nil {
		status.UpdateBytes = len(update.Content)
	}
	if outbox := run.GetOutbox(); outbox != nil {
		status.OutboxRound = outbox.Round
	}
	return status
}

func (a *runAgent) getStatus() Status {
	current, view := a.store.getState(), a.store.view.Load()
	status := a.store.describeState(*a.config.Load(), current)
	status.PolicyRefusal, _ = a.policy.findRefusal(view) // watchPolicy reports the error.
	status.AgentRunning, status.BytesSent, status.BytesReceived = true, a.store.link.bytesSent.Load(), a.store.link.bytesReceived.Load()
	reported := a.getActivity()
	status.Readiness, status.IdleReason = reported.readiness, reported.idleReason
	status.Download, status.RequiredLinkMbit = a.downloads.progress.Load(), a.cluster.GetRequiredLink()
	status.AbsenceReason = a.getAbsenceReason()
	if task := current.Run.getOpenTask(); task != nil {
		status.TrainingSecondsRemaining = a.tasks.getTrainingRemainder(task, view).Seconds()
		if view == nil { // Until a restarted agent learns otherwise, the trainer should go on with its task.
			status.Round, status.RoundOpen = task.Descriptor.Round, true
		}
	}
	if view != nil {
		status.MemberState, status.RunState, status.RoundOpen, status.Withdrawn = view.Member.State, view.RunState, view.RoundOpen, view.Member.Withdrawn
		if status.IsStandby, status.Experiments = view.Member.IsStandby, view.Experiments; view.Round != nil {
			status.Round = view.Round.Round
		}
		next := a.tasks.describeTask(view, current, a.store.trainer.getProfile().Mode)
		status.TaskReady = next != nil && next.ID != status.TaskID && status.PolicyRefusal == nil
	}
	if last := a.retries.lastError.Load(); last != nil {
		status.LastError = last.message
	}
	return status
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstError := os.Stat(firstPath)
	second, secondError := os.Stat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}
