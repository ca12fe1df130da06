package member

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/sparsify"
)

// createdUpdate is a signed update that was taken from the stored residual. It is the outbox until IsSaved.
type createdUpdate struct {
	Round      uint32        `json:"round"`
	Digest     digest.Digest `json:"digest"`
	LevelValue float64       `json:"level_value"`
	IsSaved    bool          `json:"is_saved"`
	// Sequence is that of the last delta in the residual at that time.
	Sequence uint64 `json:"sequence"`
	// Terms are absent in an update of a release before 0.5.0.
	Terms protocol.RoundTerms `json:"terms,omitzero"`

	content []byte // stored under its own key
}

// checkContent accepts a nil update.
func (u *createdUpdate) checkContent() error {
	if u != nil && digest.ComputeSHA256(u.content) != u.Digest {
		return fmt.Errorf("%w: the update of round %d does not have digest %s", errResidualCorrupt, u.Round, u.Digest)
	}
	return nil
}

func (u *createdUpdate) getEntries(parameterCount int) (codec.Entries, error) {
	if err := u.checkContent(); err != nil {
		return codec.Entries{}, err
	}
	return decodeEntries(u.content, parameterCount)
}

// decodeEntries returns the entries of a signed update, or none if content is empty.
func decodeEntries(content []byte, parameterCount int) (codec.Entries, error) {
	partitioning, err := codec.NewPartitioning(parameterCount)
	if err != nil || len(content) == 0 {
		return codec.Entries{}, err
	}
	return codec.DecodeUpdate(partitioning, content[protocol.UpdateOverhead:])
}

// updateRequest holds what an update needs besides the residual.
type updateRequest struct {
	descriptor *protocol.Descriptor
	weight     uint32
}

// changeResidual subtracts a saved run.Update from the residual, applies change and stores the result in run, which the
// caller commits. With a request, which needs an empty outbox, it takes a new update while the disk is written.
func (a *agent) changeResidual(run *runState, residual *sharedVector, change residualChange, request *updateRequest) error {
	if outbox := run.getOutbox(); outbox != nil && request != nil {
		return fmt.Errorf("the update of round %d is unresolved, so round %d gets none", outbox.Round, request.descriptor.Round)
	}
	if update := run.Update; update != nil && update.IsSaved {
		change.update, change.UpdateSize, change.LevelValue = update.content, uint32(len(update.content)), update.LevelValue
		run.Update = nil
	}
	var group errgroup.Group
	values := residual.values
	if change.update != nil || change.delta != nil {
		values = residual.takeValues()
		if err := change.applyChange(values); err != nil {
			return err
		}
		group.Go(func() (err error) {
			run.Residual, err = a.storeResidual(run, &change, values)
			return err
		})
	}
	var err error
	if request != nil {
		run.Update, err = a.createUpdate(run, values, request)
		if run.StandbyRound == request.descriptor.Round { // The outcome of this update decides.
			run.MissedCount--
		}
		run.LastUpdateRound, run.StandbyRound, run.IsOutboxUnsent = request.descriptor.Round, 0, true
	}
	return errors.Join(err, group.Wait())
}

func (a *agent) createUpdate(run *runState, residual []float32, request *updateRequest) (*createdUpdate, error) {
	descriptor, weight := request.descriptor, request.weight
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(uint64(run.Member), uint64(descriptor.Round)))
	plan := descriptor.Plan
	plan.ByteLimit = a.planner.PlanByteLimit(descriptor)
	built, err := sparsify.BuildUpdate(partitioning, residual, plan, weight, random)
	if err != nil {
		return nil, fmt.Errorf("build the update of round %d: %w", descriptor.Round, err)
	}
	header := protocol.UpdateHeader{
		Run: run.ID, Member: run.Member, Round: descriptor.Round, PreviousRound: run.LastSavedRound, Weight: weight,
	}
	header.Magnitude, header.Norm = built.EstimateFullStatistics(descriptor.Plan, cmp.Or(run.DataWeight, 1))
	if descriptor.RoundSeconds > 0 {
		header.StepSeconds = a.stepSeconds
	}
	content, err := protocol.SignUpdate(a.key, header, built.Payload)
	return &createdUpdate{
		Round: descriptor.Round, Digest: digest.ComputeSHA256(content), LevelValue: sparsify.GetLevelValue(descriptor.Plan, weight),
		Sequence: run.AcceptedSequence, Terms: descriptor.GetTerms(), content: content,
	}, err
}
