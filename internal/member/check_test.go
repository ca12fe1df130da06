package member

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckDiskComparesTheRunWithTheFreeSpace(t *testing.T) {
	require.Equal(t, SeverityOK, checkDisk(t.TempDir(), 1000).Severity)
	finding := checkDisk(t.TempDir(), 1e15)
	require.Equal(t, SeverityFailure, finding.Severity)
	require.Contains(t, finding.Detail, "28000000067 MB needed")
	require.Contains(t, finding.Fix, "larger disk")
}
