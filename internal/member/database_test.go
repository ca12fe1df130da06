package member

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullDiskCountsAsNoCommitOnlyIfTheFileLacksTheState(t *testing.T) {
	directory, previous, next := t.TempDir(), &state{Generation: 1}, &state{Generation: 2}
	require.NoError(t, createDatabase(directory, *previous))
	require.True(t, isCommitAbsent(directory, next, syscall.ENOSPC))
	require.False(t, isCommitAbsent(directory, next, syscall.EIO))
	require.NoError(t, writeState(directory, previous, next, nil)) // As if only the last fsync had failed.
	require.False(t, isCommitAbsent(directory, next, syscall.ENOSPC))
}
