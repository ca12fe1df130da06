package coordinator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/replica"
)

const minimumCheckpointDelay = 100 * time.Millisecond

// weightsCache is the replica's one copy of the active run's weights. Every replica keeps it current, to build its own
// checkpoints and to publish at once if it becomes the leader. On the leader it can be one version ahead of the state.
type weightsCache struct {
	mutex sync.Mutex
	model *model.Model
	// isUnconfirmed is true until the version that this replica computed has been compared with its manifest.
	isUnconfirmed bool
	// checkpoint is used only by followVersions.
	checkpoint *localCheckpoint
}

// localCheckpoint is built but not yet replicated.
type localCheckpoint struct {
	round.AddCheckpoint
	release func()
	// proposeAt leaves the other replicas time to build the same bytes, so that they need not fetch them.
	proposeAt time.Time
}

// synchronizeWeights brings the cache to a published version. The caller holds the mutex.
func (c *coordinator) synchronizeWeights(ctx context.Context, run protocol.RunID, parameterCount int, version uint32) (err error) {
	cache := &c.weights
	if cache.model == nil || cache.model.Run != run {
		cache.isUnconfirmed = false
		if cache.model, err = model.NewModel(run, parameterCount); err != nil {
			return err
		}
	}
	if cache.isUnconfirmed && cache.model.Valid && cache.model.Version <= version {
		manifest, _, err := c.GetManifest(ctx, run, cache.model.Version)
		if err != nil {
			return err
		}
		cache.model.Valid = cache.model.Weights == manifest.Weights
	}
	cache.isUnconfirmed = false
	return cache.model.SynchronizeVersion(ctx, c, version)
}

// advanceWeights applies the delta of an unpublished manifest and returns the digest of the resulting weights.
func (c *coordinator) advanceWeights(ctx context.Context, manifest protocol.Manifest, parameterCount int, delta []byte) (digest.Digest, error) {
	c.weights.mutex.Lock()
	defer c.weights.mutex.Unlock()
	if err := c.synchronizeWeights(ctx, manifest.Run, parameterCount, manifest.Version-1); err != nil {
		return digest.Digest{}, err
	}
	c.weights.isUnconfirmed = true
	err := c.weights.model.AdvanceVersion(manifest, bytes.NewReader(delta))
	return c.weights.model.Weights, err
}

// followVersions applies newly published versions to the cache, and builds and replicates the checkpoints that are due.
func (c *coordinator) followVersions(ctx context.Context) error {
	var run protocol.RunID
	var parameterCount int
	var version, dueVersion uint32
	c.machine.readState(func(state *round.State) {
		if last := state.GetLastRun(); last != nil && last.Ending != protocol.RunRestored {
			run, parameterCount, version = last.ID, last.ParameterCount, last.GetVersion()
			dueVersion = last.GetLastCheckpoint() + last.Settings.CheckpointInterval
			if last.Ending == protocol.RunFinished { // Members still download its last version, but it needs no further checkpoint.
				dueVersion = math.MaxUint32
			}
		}
	})
	cache := &c.weights
	// A damaged checkpoint is built again, because no peer need have it.
	if built := cache.checkpoint; built != nil && (built.Run != run || built.Version < dueVersion || !c.node.GetStore().HasBlob(built.Checkpoint.Digest)) {
		built.release()
		cache.checkpoint = nil
	}
	if cache.checkpoint != nil && c.node.IsLeader() && time.Now().After(cache.checkpoint.proposeAt) {
		command := &round.Command{AddCheckpoint: &cache.checkpoint.AddCheckpoint}
		if _, err := c.executeCommand(ctx, command, replica.Blob{Digest: cache.checkpoint.Checkpoint.Digest}); err != nil {
			return err
		}
	}

	cache.mutex.Lock()
	unlock := sync.OnceFunc(cache.mutex.Unlock)
	defer unlock()
	if run.IsZero() {
		cache.model = nil
		return nil
	}
	isAhead := cache.model != nil && cache.model.Run == run && cache.model.Valid && cache.model.Version > version
	// A replica that is not connected may be replaying its log, and would rebuild versions that have long been superseded.
	if isAhead || !c.isConnected.Load() {
		return nil
	}
	if err := c.synchronizeWeights(ctx, run, parameterCount, version); err != nil {
		return err
	}
	if cache.checkpoint != nil || version < dueVersion {
		return nil
	}
	return c.buildCheckpoint(unlock)
}

// buildCheckpoint stores the cached version. It calls unlock before the fsync, so that the next publication can start.
func (c *coordinator) buildCheckpoint(unlock func()) error {
	start, cached := time.Now(), c.weights.model
	checkpoint := &localCheckpoint{AddCheckpoint: round.AddCheckpoint{Run: cached.Run, Version: cached.Version}}
	var err error
	checkpoint.Checkpoint.Digest, checkpoint.Checkpoint.Size, checkpoint.release, err = c.node.GetStore().PutStream(func(writer io.Writer) error {
		defer unlock()
		return weights.WriteCheckpoint(writer, cached.Values)
	})
	if err != nil {
		return fmt.Errorf("store checkpoint of version %d: %w", checkpoint.Version, err)
	}
	checkpoint.proposeAt = time.Now().Add(3*time.Since(start) + minimumCheckpointDelay)
	c.weights.checkpoint = checkpoint
	return nil
}
