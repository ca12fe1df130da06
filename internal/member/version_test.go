package member

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
)

// memorySource offers one version's manifest and delta.
type memorySource struct {
	model.PreviewSource
	manifest protocol.Manifest
	delta    []byte
}

func getManifestDigest(version uint32) digest.Digest {
	return digest.ComputeSHA256(fmt.Append(nil, version))
}

func (s *memorySource) GetManifest(context.Context, protocol.RunID, uint32) (protocol.Manifest, digest.Digest, error) {
	return s.manifest, getManifestDigest(s.manifest.Version), nil
}

func (s *memorySource) OpenDelta(context.Context, protocol.Manifest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(s.delta)), nil
}

// versionFixture is an agent without a cluster that holds a version 0 of zeros.
type versionFixture struct {
	agent        *runAgent
	source       *memorySource
	partitioning *codec.Partitioning
	values       []float32
}

// newVersionFixture returns a fixture whose deltas have the 3 bits per parameter of a full round.
func newVersionFixture(t testing.TB, parameterCount int) *versionFixture {
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	random, sums := rand.New(rand.NewPCG(1, 1)), make([]int32, parameterCount)
	for index := range sums {
		sums[index] = int32(math.Round(1.8 * random.NormFloat64()))
	}
	fixture := &versionFixture{
		source: new(memorySource), partitioning: partitioning, values: make([]float32, parameterCount),
	}
	fixture.source.delta, err = codec.EncodeDelta(partitioning, sums)
	require.NoError(t, err)
	fixture.source.manifest = protocol.Manifest{Plan: recipe.Plan{Step: 1}, Scale: 1, Updates: []protocol.SavedUpdate{{Weight: 1000}}}
	fixture.source.manifest.Delta.Size = int64(len(fixture.source.delta))
	local := &localVersion{Manifest: getManifestDigest(0), Weights: weights.ComputeDigest(partitioning, fixture.values)}
	initial := state{Run: runState{ID: protocol.NewRunID(), ParameterCount: parameterCount, Version: local}}
	fixture.source.manifest.Run = initial.Run.ID
	fixture.agent = newTestAgent(t, &initial, nil)
	require.NoError(t, createDatabase(fixture.agent.store.directory, initial))
	require.NoError(t, os.WriteFile(fixture.agent.store.getPath(&initial.Run, kindVersion, 0), weights.ViewBytes(fixture.values), 0o600))
	fixture.agent.tasks.versions.verified.Store(local)
	return fixture
}

// publishVersion makes the source offer the next version, and returns its view.
func (f *versionFixture) publishVersion(t testing.TB) *timedView {
	manifest := &f.source.manifest
	manifest.Version, manifest.Previous = manifest.Version+1, getManifestDigest(manifest.Version)
	var err error
	manifest.Weights, err = weights.ApplyDelta(f.partitioning, f.values, f.values, bytes.NewReader(f.source.delta), manifest.GetFactor())
	require.NoError(t, err)
	view := new(timedView)
	view.Run, view.Version, view.Manifest = f.agent.store.getState().Run.ID, manifest.Version, getManifestDigest(manifest.Version)
	f.agent.store.view.Store(view)
	return view
}

func TestVersionIsStoredOnlyIfItsChainAndWeightsVerify(t *testing.T) {
	fixture := newVersionFixture(t, 100_000)
	fixture.agent.store.trainer.readsFiles.Store(true)
	view := fixture.publishVersion(t)
	original := fixture.source.manifest
	for expectedError, alter := range map[string]func(*protocol.Manifest){
		"manifest follows":        func(manifest *protocol.Manifest) { manifest.Previous[0]++ },
		"but its manifest states": func(manifest *protocol.Manifest) { manifest.Scale /= 2 },
	} {
		alter(&fixture.source.manifest)
		require.ErrorContains(t, fixture.agent.downloads.takeStep(t.Context(), fixture.source, view, true), expectedError)
		require.Zero(t, fixture.agent.store.getState().Run.Version.Number)
		fixture.source.manifest = original
	}
	otherView := *view
	otherView.Manifest[0]++
	require.ErrorContains(t, fixture.agent.downloads.takeStep(t.Context(), fixture.source, &otherView, true), "but the view names")
	require.NoError(t, fixture.agent.downloads.takeStep(t.Context(), fixture.source, view, true))
	stored, err := readState(fixture.agent.store.directory)
	require.NoError(t, err)
	require.Equal(t, &localVersion{Number: 1, Manifest: view.Manifest, Weights: original.Weights}, stored.Run.Version)
	content, err := os.ReadFile(fixture.agent.store.getPath(&stored.Run, kindVersion, 1))
	require.NoError(t, err)
	require.Equal(t, weights.ViewBytes(fixture.values), content)
}

// BenchmarkSynchronizeVersion times everything between a delta in memory and the committed, verified version file.
func BenchmarkSynchronizeVersion(b *testing.B) {
	for _, parameterCount := range []int{2_360_000, 40_000_000, 400_000_000} {
		b.Run(fmt.Sprintf("parameters=%d", parameterCount), func(b *testing.B) {
			fixture := newVersionFixture(b, parameterCount)
			for b.Loop() {
				b.StopTimer()
				view := fixture.publishVersion(b)
				b.StartTimer()
				require.NoError(b, fixture.agent.downloads.takeStep(b.Context(), fixture.source, view, true))
			}
		})
	}
}
