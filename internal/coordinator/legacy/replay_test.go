package legacy_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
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

func replayLog(t *testing.T, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	require.NoError(t, err)
	state := legacy.NewState()
	for decoder, index := json.NewDecoder(content), 0; decoder.More(); index++ {
		var entry struct {
			Command  legacy.Command `json:"command"`
			Snapshot digest.Digest  `json:"snapshot"`
		}
		require.NoError(t, decoder.Decode(&entry))
		state.ApplyCommand(&entry.Command)
		snapshot, err := json.Marshal(state)
		require.NoError(t, err)
		snapshot = bytes.ReplaceAll(snapshot, []byte(`"recipe":{"revision":1,`), []byte(`"recipe":{`))
		require.Equal(t, entry.Snapshot.String(), digest.ComputeSHA256(snapshot).String(), "snapshot after entry %d: %s", index, snapshot)
	}
	require.NotEmpty(t, state.Runs)

	_, blobs, err := state.TakeSnapshot()
	require.NoError(t, err)
	require.Len(t, blobs, expectedBlobCounts[filepath.Base(path)])
	memberCount, version := len(state.Members), state.GetLastRun().GetVersion()
	state.ApplyCommand(&legacy.Command{FormatVersion: legacy.FormatVersion, Upgrade: &round.Upgrade{}})
	var results []uint32
	for _, run := range state.Runs {
		results = append(results, run.GetResult().Version)
	}
	converted, err := state.ConvertState()
	require.NoError(t, err)
	require.ElementsMatch(t, blobs, converted.ListBlobs())
	for index, run := range converted.Runs {
		result := run.GetResult()
		require.False(t, result.IsUndecided)
		require.True(t, result.Version == results[index] || result.IsLastUnconfirmed, "run %d has result %+v, expected version %d", index, result, results[index])
	}
	require.Len(t, converted.Members, memberCount)
	require.Equal(t, version, converted.GetStatus(converted.GetCurrentRun(""), func(*round.Run) time.Duration { return 0 }).Runs[len(state.Runs)-1].Version)
}
