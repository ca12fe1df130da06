package legacy_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
)

// Each file holds random commands or the log of a cluster, each entry with the snapshot digest that its
// release produced for it. The digests omit the fields level_features and recipe.revision, which this release does not read.
// A failure means that replicas would reach different states from the stored log of that release.
func TestTheLogOfEachReleaseReplaysToIdenticalSnapshots(t *testing.T) {
	datadriven.Walk(t, "testdata/logs", replayLog)
}

// expectedBlobCounts are those of the final snapshots of the releases.
var expectedBlobCounts = map[string]int{
	"0.1.0.jsonl.gz":            31,
	"0.2.0.jsonl.gz":            16,
	"0.3.0-cluster.jsonl.gz":    226,
	"0.3.0.jsonl.gz":            5,
	"0.4.0-cluster.jsonl.gz":    75,
	"0.4.0-regression.jsonl.gz": 32,
	"0.4.0-result.jsonl.gz":     18,
	"0.5.0-restore.jsonl.gz":    13,
	"0.5.0-result.jsonl.gz":     13,
	"0.5.0-screening.jsonl.gz":  46,
}

// undecidedLogNames end with a run whose last version lacks the exact scores of most members.
var undecidedLogNames = []string{"0.2.0.jsonl.gz", "0.3.0-cluster.jsonl.gz", "0.4.0-cluster.jsonl.gz", "0.5.0-screening.jsonl.gz"}

// replayEntries returns the snapshot after the log at path, and its blobs.
func replayEntries(t *testing.T, path string) (snapshot []byte, blobs []digest.Digest) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	require.NoError(t, err)
	machine := legacy.NewMachine()
	for decoder, index := json.NewDecoder(content), 0; decoder.More(); index++ {
		var entry struct {
			Command  json.RawMessage `json:"command"`
			Snapshot digest.Digest   `json:"snapshot"`
		}
		require.NoError(t, decoder.Decode(&entry))
		_, err := machine.ApplyCommand(entry.Command)
		require.NoError(t, err)
		snapshot, err := machine.EncodeSnapshot()
		require.NoError(t, err)
		snapshot = bytes.ReplaceAll(snapshot, []byte(`"recipe":{"revision":1,`), []byte(`"recipe":{`))
		require.Equal(t, entry.Snapshot.String(), digest.ComputeSHA256(snapshot).String(), "snapshot after entry %d: %s", index, snapshot)
	}
	snapshot, blobs, err = machine.TakeSnapshot()
	require.NoError(t, err)
	return snapshot, blobs
}

// The logs of release 0.6.0 are those of its scenario tests and of its clusters.
func TestEachLogOfFormat6ReplaysAndConverts(t *testing.T) {
	datadriven.Walk(t, "testdata/format6", func(t *testing.T, path string) {
		snapshot, blobs := replayEntries(t, path)
		earlier, err := format6.ParseState(snapshot)
		require.NoError(t, err)
		converted, err := legacy.ParseBackup(snapshot)
		require.NoError(t, err)
		require.Subset(t, blobs, converted.ListBlobs())
		require.Len(t, converted.Members, len(earlier.Members))
		require.Len(t, converted.Runs, len(earlier.Runs))
		for index, run := range converted.Runs {
			require.Equal(t, earlier.Runs[index].GetLastManifest(), run.GetLastManifest())
			if earlierRound := earlier.Runs[index].Round; earlierRound != nil {
				require.Equal(t, earlierRound.ListUpdates(), run.Round.ListUpdates())
			}
		}
	})
}

func replayLog(t *testing.T, path string) {
	snapshot, blobs := replayEntries(t, path)
	state, err := legacy.ParseState(snapshot)
	require.NoError(t, err)
	require.NotEmpty(t, state.Runs)
	require.Len(t, blobs, expectedBlobCounts[filepath.Base(path)])
	memberCount, version := len(state.Members), state.GetLastRun().GetVersion()
	state.ApplyCommand(&legacy.Command{FormatVersion: legacy.FormatVersion, Upgrade: &format6.Upgrade{}})
	var results []uint32
	for _, run := range state.Runs {
		results = append(results, run.GetResult().Version)
	}
	converted, err := state.ConvertState()
	require.NoError(t, err)
	require.ElementsMatch(t, blobs, converted.ListBlobs())
	for index, run := range converted.Runs {
		result := run.GetResult()
		require.Equal(t, !run.IsArchived && slices.Contains(undecidedLogNames, filepath.Base(path)), result.IsUndecided)
		require.True(t, result.Version == results[index] || result.IsLastUnconfirmed, "run %d has result %+v, expected version %d", index, result, results[index])
	}
	require.Len(t, converted.Members, memberCount)
	require.Equal(t, version, converted.GetStatus(converted.GetCurrentRun(""), func(*round.Run) time.Duration { return 0 }).Runs[len(state.Runs)-1].Version)
}
