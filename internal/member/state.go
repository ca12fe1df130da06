package member

import (
	"fmt"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member/outbox"
)

// state is the agent's durable state. A committed state is immutable, including what its pointers refer to.
type state struct {
	// Run is the production run, except in a result of selectRun.
	Run         runState            `json:"run"`
	Experiments map[string]runState `json:"experiments,omitempty"`
	// RetiredRuns are never entered again.
	RetiredRuns []protocol.RunID `json:"retired_runs,omitempty"`
	// IsRecreated is set from the discovery that the database is missing until that loss has been declared.
	IsRecreated bool `json:"is_recreated,omitempty"`
	// PrivacySequence is the privacy ledger's sequence at the last accepted delta. It reveals a lost or older ledger.
	// With Generation, Nonce and ExclusionCount, it is the state's protocol.StateMark.
	PrivacySequence uint64 `json:"privacy_sequence,omitempty"`
	Generation      uint64 `json:"generation,omitempty"`
	Nonce           uint32 `json:"nonce,omitempty"`
	// AdoptedPrivacyCount is the part of PrivacySequence that only the cluster's marks have added since the last delta.
	// ForeignPrivacyCount is the part that the member has attributed to a thief, and that its ledger therefore lacks.
	AdoptedPrivacyCount uint64 `json:"adopted_privacy_count,omitempty"`
	ForeignPrivacyCount uint64 `json:"foreign_privacy_count,omitempty"`
	// ForeignSavedRound is the last round of ForeignRun that may have saved an update of that thief.
	ForeignRun        protocol.RunID `json:"foreign_run,omitzero"`
	ForeignSavedRound uint32         `json:"foreign_saved_round,omitzero"`
	// ExclusionCount exceeds Exclusions.AddedCount if a rollback lost patterns.
	ExclusionCount uint64           `json:"exclusion_count,omitempty"`
	Exclusions     exclusionHistory `json:"exclusions,omitzero"`

	BytesSent     int64 `json:"bytes_sent"`
	BytesReceived int64 `json:"bytes_received"`
}

// runState is the state of the current run of one name. ID is zero before the first run.
type runState struct {
	ID             protocol.RunID `json:"id"`
	Member         uint32         `json:"member"`
	ParameterCount int            `json:"parameter_count"`
	// Specification is the digest of that file. It is zero up to format version 4.
	Specification     digest.Digest          `json:"specification,omitzero"`
	CoordinateMap     protocol.BlobReference `json:"coordinate_map,omitzero"`
	CoordinateMapHead protocol.BlobReference `json:"coordinate_map_head,omitzero"`

	Trainer trainerProfile `json:"trainer,omitzero"`

	// Version is the high-water mark: no older version is accepted.
	Version       *localVersion  `json:"version,omitempty"`
	Task          *issuedTask    `json:"task,omitempty"`
	AcceptedDelta *deltaIdentity `json:"accepted_delta,omitempty"` // of AcceptedSequence; nil before release 0.5.0
	// AcceptanceRound is the round during which that delta arrived. After a long step, its task's round is earlier.
	AcceptanceRound uint32 `json:"acceptance_round,omitzero"`
	// Residual is the stored vector of Account, or nil for all zeros.
	Residual *storedResidual `json:"residual,omitempty"`
	outbox.Account
	// TokenCount is the sum over the DeltaRequests.
	TokenCount uint64 `json:"token_count,omitzero"`
	// DataWeight is that of the last DeltaRequest.
	DataWeight float32 `json:"data_weight,omitzero"`

	// DiscardEpoch is that of the exclusionHistory at the last discard.
	DiscardEpoch uint64 `json:"discard_epoch,omitzero"`
	// DiscardedTaskRound is the round of the last open task that a discard has dropped.
	DiscardedTaskRound uint32 `json:"discarded_task_round,omitzero"`
	// DiscardedSequence is AcceptedSequence at the last discard after which the trainer may hold earlier training.
	DiscardedSequence uint64 `json:"discarded_sequence,omitzero"`

	// RefusedDisclosures are those of the last view, if the policy refused it.
	RefusedDisclosures []protocol.Disclosure `json:"refused_disclosures,omitempty"`

	StateLossCount int                 `json:"state_loss_count"`
	UnreportedLoss *protocol.StateLoss `json:"unreported_loss,omitempty"`
	// LossGeneration is the state's Generation after the last declared loss.
	LossGeneration uint64 `json:"loss_generation,omitzero"`
}

// issuedTask is the last task given to the trainer. Its descriptor and weight apply to the trainer's delta.
type issuedTask struct {
	Sequence   uint64              `json:"sequence"`
	Descriptor protocol.Descriptor `json:"descriptor"`
	Weight     uint32              `json:"weight"`
	IssueTime  time.Time           `json:"issue_time,omitzero"`
	// LocalVersion and IsStandby describe the member at IssueTime.
	LocalVersion uint32 `json:"held_version,omitzero"`
	IsStandby    bool   `json:"is_standby,omitzero"`
	// Ledger is the position of the privacy ledger when a trainer last got the task.
	Ledger ledgerPosition `json:"ledger,omitzero"`
}

// getOpenTask returns the task whose delta has not been accepted, or nil.
func (r *runState) getOpenTask() *issuedTask {
	if r.Task == nil || r.Task.Sequence <= r.AcceptedSequence {
		return nil
	}
	return r.Task
}

// isDeltaUnsent reports whether the last delta is in the residual, but in neither the outbox nor a saved update.
func (r *runState) isDeltaUnsent() bool {
	return r.Residual != nil && r.IsLastDeltaUnsent()
}

// hasStepAhead reports whether the start point differs from the version.
func (r *runState) hasStepAhead() bool {
	return r.Residual != nil && r.Task != nil && r.Task.Descriptor.Plan.StepAhead != 0
}

// fileKind is the first part of the name of a file in the tensor directory.
type fileKind string

const (
	kindVersion  fileKind = "version"  // numbered by version
	kindPreview  fileKind = "preview"  // numbered by version
	kindStart    fileKind = "start"    // numbered by round
	kindDelta    fileKind = "delta"    // numbered by sequence
	kindResidual fileKind = "residual" // numbered by storedResidual

	kindVersionDelta   fileKind = "version_delta"   // numbered by the version that it gives
	kindResidualChange fileKind = "residual_change" // numbered by storedResidual
)

func (r *runState) getFileName(kind fileKind, number uint64) string {
	if kind == kindVersionDelta || kind == kindResidualChange {
		return fmt.Sprintf("%s-%s-%d.bin", r.ID, kind, number)
	}
	return fmt.Sprintf("%s-%s-%d.f32", r.ID, kind, number)
}

func (r *runState) getSpecificationName() string {
	return r.ID.String() + "-specification.json"
}

func (r *runState) getCoordinateMapHeadName() string {
	return r.ID.String() + "-coordinate_map_head.safetensors"
}

func (r *runState) getCoordinateMapName() string {
	return r.ID.String() + "-coordinate_map.safetensors"
}

// listFiles returns the names of the files in the tensor directory that the state refers to.
func (r *runState) listFiles() []string {
	if r.ID.IsZero() {
		return nil
	}
	names := []string{r.getSpecificationName(), r.getCoordinateMapName(), r.getCoordinateMapHeadName(), resultFileName}
	addFiles := func(checkpointKind, logKind fileKind, number uint64, logLength int) {
		names = append(names, r.getFileName(checkpointKind, number))
		for index := range uint64(logLength) {
			names = append(names, r.getFileName(logKind, number+1+index))
		}
	}
	if r.Version != nil {
		addFiles(r.Version.getCheckpointKind(), kindVersionDelta, r.Version.getCheckpointNumber(), r.Version.getLogLength())
	}
	if r.Residual != nil {
		addFiles(kindResidual, kindResidualChange, r.Residual.Number, len(r.Residual.Log))
	}
	if task := r.Task; task != nil {
		names = append(names, r.getFileName(kindVersion, uint64(task.Descriptor.BaseVersion)), r.getFileName(kindStart, uint64(task.Descriptor.Round)))
		names = append(names, r.getFileName(kindPreview, uint64(task.Descriptor.BaseVersion)))
		// An accepted file stays until the next task, because a restarted trainer may have written another delta to it.
		names = append(names, r.getFileName(kindDelta, task.Sequence))
	}
	return names
}
