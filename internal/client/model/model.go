// Package model keeps a copy of a run's weights and moves it to a published version, verifying each step
// against the signed manifests. Agents, exports and coordinators share it.
package model

import (
	"context"
	"errors"
	"fmt"
	"io"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// Source provides the published content of runs.
type Source interface {
	// GetManifest returns a verified manifest and its digest.
	GetManifest(ctx context.Context, run protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error)
	// GetPlan returns the cheapest way to version for a holder of version *from, or of nothing if from is nil.
	GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error)
	OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error)
	OpenCheckpoint(ctx context.Context, run protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error)
}

// Model is a copy of one version or of its preview.
type Model struct {
	Run          protocol.RunID
	Partitioning *codec.Partitioning
	Values       []float32
	// Valid is true while Values, whose digest is Weights, hold exactly Version or, with IsPreview, its preview.
	Valid, IsPreview bool
	Version          uint32
	Weights          digest.Digest
}

// NewModel returns a model that holds no version yet.
func NewModel(run protocol.RunID, parameterCount int) (*Model, error) {
	partitioning, err := codec.NewPartitioning(parameterCount)
	if err != nil {
		return nil, err
	}
	return &Model{Run: run, Partitioning: partitioning, Values: make([]float32, parameterCount)}, nil
}

func (m *Model) setVersion(manifest protocol.Manifest, actual digest.Digest) error {
	m.Valid, m.IsPreview, m.Version, m.Weights = actual == manifest.Weights, false, manifest.Version, actual
	if !m.Valid {
		return fmt.Errorf("weights digest of version %d is %s, but its manifest states %s", manifest.Version, actual, manifest.Weights)
	}
	return nil
}

// SynchronizeVersion moves the model to version by the cheapest of a refinement, the delta chain and a checkpoint. After an error
// the model holds an intermediate version or is not Valid, and another call continues from there.
func (m *Model) SynchronizeVersion(ctx context.Context, source Source, version uint32) error {
	holdsPreview := m.Valid && m.IsPreview && m.Version == version
	if m.Valid = m.Valid && !m.IsPreview; m.Valid && m.Version == version {
		return nil
	}
	// The delta of the next version is the usual case, and needs no plan.
	if m.Valid && m.Version+1 == version {
		if err := m.applyDeltas(ctx, source, version); protocol.GetCode(err) != protocol.CodeGone {
			return err
		}
	}
	var from *uint32
	if m.Valid {
		from = &m.Version
	}
	plan, err := source.GetPlan(ctx, m.Run, version, from)
	if err != nil {
		return err
	}
	if plan.BaseVersion > version || (plan.Checkpoint.Digest.IsZero() && (from == nil || *from > version)) {
		return fmt.Errorf("download plan with base version %d does not lead to version %d", plan.BaseVersion, version)
	}
	refinement := plan.BackwardRefinement
	if holdsPreview {
		refinement = plan.Refinement
	}
	if refinement.Size > 0 {
		if err := m.applyRefinement(ctx, source, version, refinement); !errors.Is(err, errUnusableRefinement) {
			return err
		}
	}
	if !plan.Checkpoint.Digest.IsZero() {
		if err := m.loadCheckpoint(ctx, source, plan); err != nil {
			return fmt.Errorf("load checkpoint of version %d: %w", plan.BaseVersion, err)
		}
	}
	return m.applyDeltas(ctx, source, version)
}

func (m *Model) loadCheckpoint(ctx context.Context, source Source, plan protocol.DownloadPlan) error {
	manifest, _, err := source.GetManifest(ctx, m.Run, plan.BaseVersion)
	if err != nil {
		return err
	}
	reader, err := source.OpenCheckpoint(ctx, m.Run, plan)
	if err != nil {
		return err
	}
	defer reader.Close()
	read := weights.ReadCheckpoint
	if m.Valid = false; plan.IsCompressed {
		read = weights.ReadCompressedCheckpoint
	}
	if err := read(reader, m.Values); err != nil {
		return err
	}
	return m.setVersion(manifest, weights.ComputeDigest(m.Partitioning, m.Values))
}

func (m *Model) applyDeltas(ctx context.Context, source Source, version uint32) error {
	var previous digest.Digest
	for m.Version < version {
		manifest, manifestDigest, err := source.GetManifest(ctx, m.Run, m.Version+1)
		if err != nil {
			return err
		}
		if !previous.IsZero() && manifest.Previous != previous {
			return fmt.Errorf("manifest of version %d follows %s, expected %s", manifest.Version, manifest.Previous, previous)
		}
		if err := m.downloadDelta(ctx, source, manifest); err != nil {
			return fmt.Errorf("apply delta of version %d: %w", manifest.Version, err)
		}
		previous = manifestDigest
	}
	return nil
}

func (m *Model) downloadDelta(ctx context.Context, source Source, manifest protocol.Manifest) (err error) {
	var delta io.ReadCloser
	if manifest.HasDelta() {
		if delta, err = source.OpenDelta(ctx, manifest); err != nil {
			return err
		}
		defer delta.Close()
	}
	return m.ApplyDelta(manifest, delta)
}

// ApplyDelta applies the delta of the next version, and verifies the result against manifest. delta is not read for an empty round.
func (m *Model) ApplyDelta(manifest protocol.Manifest, delta io.Reader) (err error) {
	if m.Valid = false; manifest.HasDelta() {
		if m.Weights, err = weights.ApplyDelta(m.Partitioning, m.Values, m.Values, delta, manifest.GetFactor()); err != nil {
			return err
		}
	}
	return m.setVersion(manifest, m.Weights)
}
