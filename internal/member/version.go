package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// manifestCache is a model.Source that remembers its last manifest, which three steps of an ordinary round need.
type manifestCache struct {
	*client.Client
	manifest protocol.Manifest
	digest   digest.Digest
}

func (c *manifestCache) GetManifest(ctx context.Context, run protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	if c.manifest.Run != run || c.manifest.Version != version {
		manifest, manifestDigest, err := c.Client.GetManifest(ctx, run, version)
		if err != nil {
			return manifest, manifestDigest, err
		}
		c.manifest, c.digest = manifest, manifestDigest
	}
	return c.manifest, c.digest, nil
}

// synchronizeVersion makes the view's version the held version, with a verified file.
func (a *agent) synchronizeVersion(ctx context.Context, source model.Source, view *timedView) error {
	run := &a.state.Load().Run
	held := run.Version
	if held != nil && held.Number == view.Version && held == a.verifiedVersion.Load() {
		return nil
	}
	startTime := time.Now()
	if _, err := os.Stat(filepath.Join(a.tensorDirectory, run.getSpecificationName())); err != nil {
		if _, err := a.storeSpecification(ctx, run); err != nil {
			return err
		}
	}
	partitioning, err := codec.NewPartitioning(run.ParameterCount)
	if err != nil {
		return err
	}
	values, release, err := allocateVector(run.ParameterCount)
	if err != nil {
		return err
	}
	defer release()
	weights := &model.Model{Run: run.ID, Partitioning: partitioning, Values: values}
	if held != nil {
		if err := a.loadHeldVersion(run, weights); err != nil {
			a.logger.Warn("the stored version is unusable and is downloaded again", "error", err)
		} else if held.Number == view.Version {
			a.setVerifiedVersion(held)
			return nil
		}
	}
	next, err := downloadVersion(ctx, source, weights, held, view)
	if err != nil {
		a.verifiedVersion.Store(nil) // The stored file may be the cause.
		return fmt.Errorf("download version %d: %w", view.Version, err)
	}
	a.onStep("version.before_write")
	path := a.getPath(run, kindVersion, uint64(next.Number))
	if err := writeRecomputable(a.tensorDirectory, path, func(file *os.File) error { return writeValues(file, values, 0) }); err != nil {
		return err
	}
	if err := a.changeState("version", func(s *state) []LedgerRecord { s.Run.Version = next; return nil }); err != nil {
		return err
	}
	a.downloadDuration.Store(int64(time.Since(startTime)))
	a.setVerifiedVersion(next)
	a.logger.Info("version verified", "version", next.Number, "seconds", time.Since(startTime).Seconds())
	return nil
}

func (a *agent) setVerifiedVersion(held *heldVersion) {
	a.verifiedVersion.Store(held)
	a.changes.Notify()
}

// loadHeldVersion reads the held version's file, and hashes it unless this process has already verified it.
func (a *agent) loadHeldVersion(run *runState, weights *model.Model) error {
	held := run.Version
	if err := readVector(a.getPath(run, kindVersion, uint64(held.Number)), weights.Values); err != nil {
		return err
	}
	if held != a.verifiedVersion.Load() {
		return weights.Validate(protocol.Manifest{Version: held.Number, Weights: held.Weights})
	}
	weights.Valid, weights.Version, weights.Weights = true, held.Number, held.Weights
	return nil
}

// downloadVersion moves weights to the view's version, whose manifest must be the view's and follow the held one.
func downloadVersion(ctx context.Context, source model.Source, weights *model.Model, held *heldVersion, view *timedView) (*heldVersion, error) {
	manifest, manifestDigest, err := source.GetManifest(ctx, view.Run, view.Version)
	if err != nil {
		return nil, err
	}
	if manifestDigest != view.Manifest {
		return nil, fmt.Errorf("manifest has digest %s, but the view names %s", manifestDigest, view.Manifest)
	}
	if held != nil && held.Number+1 == manifest.Version && manifest.Previous != held.Manifest {
		return nil, fmt.Errorf("manifest follows %s, but this member has verified version %d with manifest %s", manifest.Previous, held.Number, held.Manifest)
	}
	if err := weights.Synchronize(ctx, source, view.Version); err != nil {
		return nil, err
	}
	return &heldVersion{Number: manifest.Version, Manifest: manifestDigest, Weights: manifest.Weights}, nil
}
