package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
)

func TestASavedUpdateHasAChecksumThatNoAggregatorCanCompute(t *testing.T) {
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	member := f.members[0]
	update := f.signUpdate(member.key, f.createHeader(member, 1), 10, 1)
	f.submitUpdate(member.Client, update, protocol.OutcomeSaved)
	backup, err := f.cluster.Operator.Client.GetBackup(f.getContext())
	require.NoError(t, err)
	state, err := round.ParseState(backup.State)
	require.NoError(t, err)
	public, err := codec.InspectUpdate(f.partitioning, update[protocol.UpdateOverhead:])
	require.NoError(t, err)
	require.NotContains(t, []uint64{0, public.Checksum}, state.GetCurrentRun("").Round.Saved[1].Checksum)
}
