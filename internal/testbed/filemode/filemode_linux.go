// Package filemode lets tests observe permission errors, also when they run as root.
package filemode

import (
	"io/fs"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RestrictDirectory gives the directory at path the mode until the test ends. It also drops the effective capabilities
// of the calling goroutine, so that mode applies to that goroutine for every user.
func RestrictDirectory(t *testing.T, path string, mode fs.FileMode) {
	t.Helper()
	runtime.LockOSThread() // Capabilities belong to a thread.
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var original [2]unix.CapUserData
	require.NoError(t, unix.Capget(&header, &original[0]))
	restricted := original
	restricted[0].Effective, restricted[1].Effective = 0, 0
	require.NoError(t, os.Chmod(path, mode))
	require.NoError(t, unix.Capset(&header, &restricted[0]))
	t.Cleanup(func() {
		require.NoError(t, unix.Capset(&header, &original[0]))
		runtime.UnlockOSThread()
		require.NoError(t, os.Chmod(path, 0o700))
	})
}
