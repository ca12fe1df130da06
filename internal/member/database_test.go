package member

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
