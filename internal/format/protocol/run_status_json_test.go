package protocol_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestStatusWithoutAResultVersionHasTheLastVersionAsItsResult(t *testing.T) {
	var status protocol.Status
	require.NoError(t, json.Unmarshal([]byte(`{"runs": [{"version": 7}, {"version": 7, "result_version": 0}]}`), &status))
	require.Equal(t, []protocol.RunStatus{{Version: 7, ResultVersion: 7}, {Version: 7}}, status.Runs)
}
