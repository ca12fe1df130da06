package member

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"sparsemerge/internal/member/outbox"
)

func TestFullDiskCountsAsNoCommitOnlyIfTheFileLacksTheState(t *testing.T) {
	directory, previous, next := t.TempDir(), &state{Generation: 1}, &state{Generation: 2}
	require.NoError(t, createDatabase(directory, *previous))
	require.True(t, isCommitAbsent(directory, next, syscall.ENOSPC))
	require.False(t, isCommitAbsent(directory, next, syscall.EIO))
	require.NoError(t, writeState(directory, next, nil)) // As if only the last fsync had failed.
	require.False(t, isCommitAbsent(directory, next, syscall.ENOSPC))
}

func TestFlippedBitNeverChangesTheState(t *testing.T) {
	expected := &state{Generation: 7, Run: runState{Account: outbox.Account{LastSavedRound: 3, Update: &outbox.Update{Round: 3, LevelValue: 0.25}}}}
	content, err := encodeState(expected)
	require.NoError(t, err)
	actual, err := decodeState(content)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for index := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[index/8] ^= 1 << (index % 8)
		if actual, err := decodeState(damaged); err == nil {
			require.Equal(t, expected, actual, "bit %d", index)
		}
	}
}

func TestOutboxOfFormat4MayHaveBeenSent(t *testing.T) {
	directory, run := t.TempDir(), runState{Account: outbox.Account{Update: &outbox.Update{Round: 3}, IsOutboxUnsent: true}}
	require.NoError(t, createDatabase(directory, state{Run: run, Experiments: map[string]runState{"trial": run}}))
	for version, expected := range map[string]bool{"4": false, stateFormatVersion: true} {
		require.NoError(t, runTransaction(filepath.Join(directory, databaseFileName), true, func(transaction *bbolt.Tx) error {
			return transaction.Bucket(stateBucket).Put(formatKey, []byte(version))
		}))
		current, err := readState(directory)
		require.NoError(t, err)
		require.Equal(t, expected, current.Run.IsOutboxUnsent, version)
		require.Equal(t, expected, current.Experiments["trial"].IsOutboxUnsent, version)
	}
}
