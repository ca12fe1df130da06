package member

import (
	"fmt"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// state is the agent's durable state. A committed state is immutable, including what its pointers refer to.
//
// The residual is the file Run.Residual minus Run.Update. Only accepting a delta rewrites that file, and the same
// commitState adds the update. Returning an unsaved update to the residual therefore only drops Run.Update, which is exact.
// One update suffices, because the next task is issued only after the outbox is resolved.
type state struct {
	Run runState `json:"run"`
	// RetiredRuns are never entered again.
	RetiredRuns []protocol.RunID `json:"retired_runs,omitempty"`
	// IsRecreated is set from the discovery that the database is missing until that loss has been declared.
	IsRecreated bool `json:"is_recreated,omitempty"`
	// PrivacySequence is the privacy ledger's sequence at the last accepted delta. It reveals a lost or older ledger.
	// With Generation, Nonce and ExclusionCount, it is the state's protocol.StateMark.
	PrivacySequence uint64 `json:"privacy_sequence,omitempty"`
	Generation      uint64 `json:"generation,omitempty"`
	Nonce           uint32 `json:"nonce,omitempty"`
	// ExclusionCount exceeds Exclusions.AddedCount if a rollback lost patterns.
	ExclusionCount uint64           `json:"exclusion_count,omitempty"`
	Exclusions     exclusionHistory `json:"exclusions,omitzero"`

	BytesSent     int64 `json:"bytes_sent"`
	BytesReceived int64 `json:"bytes_received"`
}

// runState is the state of the current run. ID is zero before the first run.
type runState struct {
	ID             protocol.RunID         `json:"id"`
	Member         uint32                 `json:"member"`
	ParameterCount int                    `json:"parameter_count"`
	CoordinateMap  protocol.BlobReference `json:"coordinate_map,omitzero"`

	// Version is the high-water mark: no older version is accepted.
	Version          *heldVersion   `json:"version,omitempty"`
	Task             *issuedTask    `json:"task,omitempty"`
	AcceptedSequence uint64         `json:"accepted_sequence"`
	Residual         *residualFile  `json:"residual,omitempty"` // nil: all zeros
	Update           *createdUpdate `json:"update,omitempty"`
	LastSavedRound   uint32         `json:"last_saved_round"`

	SavedCount     int                 `json:"saved_count"`
	MissedCount    int                 `json:"missed_count"`
	StateLossCount int                 `json:"state_loss_count"`
	UnreportedLoss *protocol.StateLoss `json:"unreported_loss,omitempty"`
}

// heldVersion is the newest verified version. Its file is recomputable, so it is not fsynced but verified after a start.
type heldVersion struct {
	Number   uint32        `json:"number"`
	Manifest digest.Digest `json:"manifest"`
	Weights  digest.Digest `json:"weights"`
}

// issuedTask is the last task given to the trainer. Its descriptor and weight apply to the trainer's delta.
type issuedTask struct {
	Sequence   uint64              `json:"sequence"`
	Descriptor protocol.Descriptor `json:"descriptor"`
	Weight     uint32              `json:"weight"`
}

// residualFile is an immutable, fsynced tensor file.
type residualFile struct {
	Sequence uint64 `json:"sequence"`
	// Checksums holds the CRC-32C of each chunk.
	Checksums []uint32 `json:"checksums"`
}

// createdUpdate is the signed update taken from the residual file. It is the outbox until IsSaved.
type createdUpdate struct {
	Round      uint32        `json:"round"`
	Digest     digest.Digest `json:"digest"`
	LevelValue float64       `json:"level_value"`
	IsSaved    bool          `json:"is_saved"`

	content []byte // stored under its own key
}

// getOutbox returns the update whose outcome is unknown, or nil.
func (r *runState) getOutbox() *createdUpdate {
	if r.Update == nil || r.Update.IsSaved {
		return nil
	}
	return r.Update
}

// getOpenTask returns the task whose delta has not been accepted, or nil.
func (r *runState) getOpenTask() *issuedTask {
	if r.Task == nil || r.Task.Sequence <= r.AcceptedSequence {
		return nil
	}
	return r.Task
}

// getAccumulationPlan returns the open task's plan, with the decay that applies to its delta.
func (r *runState) getAccumulationPlan() recipe.Plan {
	plan := r.Task.Descriptor.Plan
	if isPreviousSaved := r.Update != nil && r.Update.IsSaved; plan.DecaysAfterSave && !isPreviousSaved && plan.Decay > 0 {
		plan.Decay = 1
	}
	return plan
}

// fileKind is the first part of the name of a file in the tensor directory.
type fileKind string

const (
	kindVersion  fileKind = "version"  // numbered by version
	kindStart    fileKind = "start"    // numbered by round
	kindDelta    fileKind = "delta"    // numbered by sequence
	kindResidual fileKind = "residual" // numbered by sequence
)

func (r *runState) getFileName(kind fileKind, number uint64) string {
	return fmt.Sprintf("%s-%s-%d.f32", r.ID, kind, number)
}

func (r *runState) getSpecificationName() string {
	return r.ID.String() + "-specification.json"
}

func (r *runState) getCoordinateMapName() string {
	return r.ID.String() + "-coordinate_map.safetensors"
}

func (r *runState) getPartialVersionName() string {
	return r.ID.String() + "-partial.bin"
}

// listFiles returns the names of the files in the tensor directory that the state refers to.
func (r *runState) listFiles() []string {
	if r.ID.IsZero() {
		return nil
	}
	names := []string{r.getSpecificationName(), r.getCoordinateMapName(), r.getPartialVersionName(), resultFileName}
	if r.Version != nil {
		names = append(names, r.getFileName(kindVersion, uint64(r.Version.Number)))
	}
	if r.Residual != nil {
		names = append(names, r.getFileName(kindResidual, r.Residual.Sequence))
	}
	if task := r.Task; task != nil {
		names = append(names, r.getFileName(kindVersion, uint64(task.Descriptor.BaseVersion)), r.getFileName(kindStart, uint64(task.Descriptor.Round)))
	}
	if task := r.getOpenTask(); task != nil {
		names = append(names, r.getFileName(kindDelta, task.Sequence))
	}
	return names
}
