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
	"sparsemerge/internal/member/outbox"
)

// checkUpdateContent accepts a nil update.
func checkUpdateContent(update *outbox.Update) error {
	if update != nil && digest.ComputeSHA256(update.Content) != update.Digest {
		return fmt.Errorf("%w: the update of round %d does not have digest %s", errResidualCorrupt, update.Round, update.Digest)
	}
	return nil
}

func decodeStoredUpdate(update *outbox.Update, parameterCount int) (codec.Entries, error) {
	if err := checkUpdateContent(update); err != nil {
		return codec.Entries{}, err
	}
	return decodeEntries(update.Content, parameterCount)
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

// changeResidual applies change to the residual and stores the result in run, which the caller commits. With a request,
// it fills the outbox while the disk is written.
func (r *residualStore) changeResidual(run *runState, residual *sharedVector, change residualChange, request *updateRequest) error {
	var group errgroup.Group
	values := residual.values
	if change.update != nil || change.delta != nil || change.Decay > 0 {
		values = residual.takeValues()
		if err := change.applyChange(values); err != nil {
			return err
		}
		group.Go(func() (err error) {
			run.Residual, err = r.storeResidual(run, &change, values)
			return err
		})
	}
	if request == nil {
		return group.Wait()
	}
	update, err := r.createUpdate(run, values, request)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	return run.FillOutbox(update)
}

func (r *residualStore) createUpdate(run *runState, residual []float32, request *updateRequest) (outbox.Update, error) {
	descriptor, weight := request.descriptor, request.weight
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return outbox.Update{}, err
	}
	random := rand.New(rand.NewPCG(uint64(run.Member), uint64(descriptor.Round)))
	plan := descriptor.Plan
	plan.ByteLimit = r.planner.PlanByteLimit(descriptor)
	built, err := sparsify.BuildUpdate(partitioning, residual, plan, weight, random)
	if err != nil {
		return outbox.Update{}, fmt.Errorf("build the update of round %d: %w", descriptor.Round, err)
	}
	header := protocol.UpdateHeader{
		Run: run.ID, Member: run.Member, Round: descriptor.Round, PreviousRound: run.LastSavedRound, Weight: weight,
	}
	header.Magnitude, header.Norm = built.EstimateFullStatistics(descriptor.Plan, cmp.Or(run.DataWeight, 1))
	if descriptor.RoundSeconds > 0 {
		header.StepSeconds = r.planner.GetStepSeconds()
	}
	content, err := protocol.SignUpdate(r.key, header, built.Payload)
	return outbox.Update{
		Round: descriptor.Round, Digest: digest.ComputeSHA256(content), LevelValue: sparsify.GetLevelValue(descriptor.Plan, weight),
		Terms: descriptor.GetTerms(), Content: content,
	}, err
}
