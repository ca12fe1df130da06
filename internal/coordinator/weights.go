package coordinator

import (
	"context"
	"sync"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// weightsCache is the replica's one copy of a run's weights. Every replica keeps it current, to derive its own
// checkpoints and keyframes and to publish at once if it becomes the leader. On the leader it can be one version ahead of the state.
type weightsCache struct {
	source model.Source
	mutex  sync.Mutex
	model  *model.Model
	// isUnconfirmed is true until the version that this replica computed has been compared with its manifest.
	isUnconfirmed bool
}

// synchronizeWeights brings the cache to a published version. The caller holds the mutex.
func (w *weightsCache) synchronizeWeights(ctx context.Context, run protocol.RunID, parameterCount int, version uint32) (err error) {
	if w.model == nil {
		if w.model, err = model.NewModel(run, parameterCount); err != nil {
			return err
		}
	}
	if w.isUnconfirmed && w.model.Valid && w.model.Version <= version {
		manifest, _, err := w.source.GetManifest(ctx, run, w.model.Version)
		if err != nil {
			return err
		}
		w.model.Valid = w.model.Weights == manifest.Weights
	}
	w.isUnconfirmed = false
	return w.model.SynchronizeVersion(ctx, w.source, version)
}

// readVersion passes a published version to visit, unless the cache already holds a later one.
func (w *weightsCache) readVersion(ctx context.Context, run protocol.RunID, parameterCount int, version uint32, visit func(*model.Model) error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.model != nil && w.model.Valid && w.model.Version > version {
		return nil
	}
	if err := w.synchronizeWeights(ctx, run, parameterCount, version); err != nil {
		return err
	}
	return visit(w.model)
}

// addSums advances the cache to the version of an unpublished manifest that has a delta, and sets its digests of weights. It
// first passes the preview's difference, if any, to distribute.
func (w *weightsCache) addSums(ctx context.Context, manifest *protocol.Manifest, sums []int32, previousGrids weights.Grids, distribute func(difference [][]byte) error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.synchronizeWeights(ctx, manifest.Run, len(sums), manifest.Version-1); err != nil {
		return err
	}
	partitioning, values, grids := w.model.Partitioning, w.model.Values, manifest.Preview.Grids
	difference, err := weights.AddSums(partitioning, values, sums, manifest.GetFactor(), previousGrids, grids)
	if w.model.Valid = err == nil; err == nil {
		err = distribute(difference)
	}
	manifest.Weights, manifest.Preview.Weights = weights.ComputeDigests(partitioning, values, grids)
	w.isUnconfirmed, w.model.Version, w.model.Weights = true, manifest.Version, manifest.Weights
	return err
}
