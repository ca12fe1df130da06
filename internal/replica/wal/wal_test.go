package wal

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/replica/consensus"
)

type directories struct{ data, runtime string }

func newDirectories(t *testing.T) directories {
	return directories{data: t.TempDir(), runtime: t.TempDir()}
}

func (d directories) getLogPath() string { return filepath.Join(d.data, "raft.log") }

func (d directories) openLog(t *testing.T) (*Log, State) {
	log, state, err := OpenLog(1, d.data, d.runtime, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log, state
}

// newWrite returns a write of one entry whose data is its sequence number.
func newWrite(sequence, term, index uint64) *consensus.Write {
	return &consensus.Write{
		WriteID: consensus.WriteID{Epoch: 7, Sequence: sequence}, Recovered: true,
		HardState: &raftpb.HardState{Term: &term, Vote: new(uint64(2)), Commit: new(index - 1)},
		Entries:   []*raftpb.Entry{{Term: &term, Index: &index, Data: []byte{byte(sequence)}}},
	}
}

func readEntryData(t *testing.T, state State) (data []byte) {
	firstIndex, err := state.Disk.Log.FirstIndex()
	require.NoError(t, err)
	lastIndex, err := state.Disk.Log.LastIndex()
	require.NoError(t, err)
	entries, err := state.Disk.Log.Entries(firstIndex, lastIndex+1, 1<<20)
	require.NoError(t, err)
	for _, entry := range entries {
		data = append(data, entry.GetData()...)
	}
	return data
}

// writeEntries writes entries 1 to 3 and returns the file's size after each.
func writeEntries(t *testing.T, d directories) (sizes []int) {
	log, _ := d.openLog(t)
	for sequence := uint64(1); sequence <= 3; sequence++ {
		require.NoError(t, log.PersistWrite(newWrite(sequence, 1, sequence)))
		sizes = append(sizes, int(log.size))
	}
	return sizes
}

func TestReopenReplaysOverwritesAndSnapshots(t *testing.T) {
	d := newDirectories(t)
	writeEntries(t, d)
	log, _ := d.openLog(t)
	require.NoError(t, log.PersistWrite(newWrite(4, 2, 2)))
	log, state := d.openLog(t)
	require.Equal(t, []byte{1, 4}, readEntryData(t, state))
	require.Equal(t, &consensus.WriteID{Epoch: 7, Sequence: 4}, state.Marker)
	hardState, _, err := state.Disk.Log.InitialState()
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 2, 1}, []uint64{hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()})

	compaction := newWrite(5, 2, 10)
	compaction.Snapshot = &raftpb.Snapshot{Data: []byte("state"), Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(9)), Term: new(uint64(2))}}
	require.NoError(t, log.PersistWrite(compaction))
	require.NoError(t, log.PersistWrite(newWrite(6, 2, 11)))
	_, state = d.openLog(t)
	require.Equal(t, []byte{5, 6}, readEntryData(t, state))
	snapshot, err := state.Disk.Log.Snapshot()
	require.NoError(t, err)
	require.Equal(t, "state", string(snapshot.GetData()))
}

// Any loss of an acknowledged record leaves a valid prefix that the marker exposes as old.
func TestDamagedRecordEndsLogAndInvalidatesMarker(t *testing.T) {
	d := newDirectories(t)
	sizes := writeEntries(t, d)
	intact, err := os.ReadFile(d.getLogPath())
	require.NoError(t, err)
	for offset := sizes[0]; offset < sizes[2]; offset += 3 {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 0x80
		expected := []byte{1}
		if offset >= sizes[1] {
			expected = []byte{1, 2}
		}
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			require.NoError(t, os.WriteFile(d.getLogPath(), damaged, 0o600))
			_, state := d.openLog(t)
			require.Equal(t, expected, readEntryData(t, state), "offset %d", offset)
			require.False(t, state.Disk.WriteID.CoversMarker(*state.Marker))
		}
	}
}

func TestOpenRefusesUnreadableLog(t *testing.T) {
	d := newDirectories(t)
	writeEntries(t, d)
	intact, err := os.ReadFile(d.getLogPath())
	require.NoError(t, err)
	for expected, content := range map[string][]byte{
		"use the release that wrote it": bytes.Replace(intact, []byte("log 1"), []byte("log 2"), 1),
		"first record is damaged":       intact[:len(versionLine)+10],
	} {
		require.NoError(t, os.WriteFile(d.getLogPath(), content, 0o600))
		_, _, err := OpenLog(1, d.data, d.runtime, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, expected)
		unchanged, err := os.ReadFile(d.getLogPath())
		require.NoError(t, err)
		require.Equal(t, content, unchanged)
	}
}

func TestMarkerIsAbsentDuringRecoveryAndAfterReboot(t *testing.T) {
	d := newDirectories(t)
	writeEntries(t, d)
	log, _ := d.openLog(t)
	write := newWrite(4, 2, 4)
	write.Recovered = false
	require.NoError(t, log.PersistWrite(write))
	log, state := d.openLog(t)
	require.Nil(t, state.Marker)

	log.marker.bootID = "an-earlier-boot"
	require.NoError(t, log.PersistWrite(newWrite(5, 2, 5)))
	_, state = d.openLog(t)
	require.Nil(t, state.Marker)
}

func TestFailedWriteCanBeRepeated(t *testing.T) {
	d := newDirectories(t)
	writeEntries(t, d)
	log, _ := d.openLog(t)
	write := newWrite(4, 1, 4)
	require.NoError(t, log.file.Close())
	require.Error(t, log.PersistWrite(write), "the log file fails")
	require.NoError(t, log.openFile(true))
	require.NoError(t, os.RemoveAll(d.runtime))
	require.ErrorContains(t, log.PersistWrite(write), "runtime marker")
	require.NoError(t, os.Mkdir(d.runtime, 0o700))
	require.NoError(t, log.PersistWrite(write))
	_, state := d.openLog(t)
	require.Equal(t, []byte{1, 2, 3, 4}, readEntryData(t, state))
	require.Equal(t, write.WriteID, *state.Marker)
}

func FuzzDecodeRecord(f *testing.F) {
	encoded, err := encodeRecord(1, newWrite(1, 1, 1))
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded, size := decodeRecord(content)
		require.LessOrEqual(t, size, len(content))
		require.Equal(t, decoded == nil, size == 0)
	})
}
