package manifests_test

import (
	"context"
	"crypto/ed25519"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/manifests"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica/consensus"
)

// memoryBlobs reports an absent blob as lost by every replica.
type memoryBlobs struct {
	t        *testing.T
	contents map[digest.Digest][]byte
}

func (m memoryBlobs) ReadBlob(_ context.Context, name digest.Digest) ([]byte, error) {
	if content, found := m.contents[name]; found {
		return content, nil
	}
	return nil, consensus.ErrNoCopy
}

func (m memoryBlobs) OpenBlob(ctx context.Context, name digest.Digest) (*os.File, error) {
	content, err := m.ReadBlob(ctx, name)
	if err != nil {
		return nil, err
	}
	path := m.t.TempDir() + "/blob"
	require.NoError(m.t, os.WriteFile(path, content, 0o600))
	return os.Open(path)
}

func createRun(t *testing.T, versionCount uint32) (*round.Run, memoryBlobs) {
	run, blobs := &round.Run{ID: protocol.NewRunID()}, memoryBlobs{t, map[digest.Digest][]byte{}}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for version := range versionCount {
		signed, err := protocol.SignMessage(key, protocol.Manifest{FormatVersion: protocol.ManifestFormatVersion, Run: run.ID, Version: version})
		require.NoError(t, err)
		content, name, err := signed.EncodeJSON()
		require.NoError(t, err)
		run.Manifests, blobs.contents[name] = append(run.Manifests, name), content
	}
	return run, blobs
}

func TestArchivesKeepEveryManifestAndTheDigestOfALostOne(t *testing.T) {
	const versionCount = 1300
	run, blobs := createRun(t, versionCount)
	expected, isLost := run.Manifests, map[uint32]bool{1: true, 40: true, 41: true}
	for version := range isLost {
		delete(blobs.contents, expected[version])
	}
	store, err := manifests.NewStore(blobs, func(name digest.Digest) int64 { return int64(len(blobs.contents[name])) })
	require.NoError(t, err)
	state := round.NewState()
	state.Runs = append(state.Runs, run)
	for names := store.SelectDueManifests(run); names != nil; names = store.SelectDueManifests(run) {
		blob, content, err := store.BuildArchive(t.Context(), run.GetArchivedManifestCount(), names)
		require.NoError(t, err)
		if blob.IsArchive() {
			blobs.contents[blob.Digest] = content
			for _, name := range expected[blob.FirstVersion : blob.LastVersion+1] {
				delete(blobs.contents, name)
			}
		}
		for range 2 { // A retry has no effect.
			state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, ArchiveManifests: &round.ArchiveManifests{Run: run.ID, ManifestBlob: blob}})
		}
	}

	require.Equal(t, uint32(versionCount-1), run.GetVersion())
	require.Len(t, run.ArchivedManifests, 7)
	listed := state.ListBlobs()
	require.Len(t, listed, 7+versionCount-42-2*512)
	for version := range uint32(versionCount) {
		blob := run.FindManifestBlob(version)
		require.Contains(t, listed, blob.Digest)
		stored, err := store.ReadManifest(t.Context(), blob, version)
		if isLost[version] {
			require.ErrorIs(t, err, consensus.ErrNoCopy)
			require.Equal(t, expected[version], blob.Digest)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected[version], stored.Digest)
		require.Equal(t, version, stored.Manifest.Version)
	}
}

func TestLargeManifestsFillAnArchiveSooner(t *testing.T) {
	run, blobs := createRun(t, 100)
	store, err := manifests.NewStore(blobs, func(digest.Digest) int64 { return 4 << 20 })
	require.NoError(t, err)
	require.Equal(t, run.Manifests[:8], store.SelectDueManifests(run))
}
