package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestCheckDiskComparesTheRunWithTheFreeSpace(t *testing.T) {
	require.Equal(t, SeverityOK, checkDisk(t.TempDir(), "", protocol.Specification{ParameterCount: 1000}).Severity)
	finding := checkDisk(t.TempDir(), "", protocol.Specification{ParameterCount: 1e15})
	require.Equal(t, SeverityFailure, finding.Severity)
	require.Contains(t, finding.Detail, "64000000067 MB needed")
	require.Contains(t, finding.Fix, "larger disk")
}
