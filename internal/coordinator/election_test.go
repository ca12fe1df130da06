package coordinator_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// An election on a starved machine can outlast the follower's wait, so the test allows several.
func TestAFollowerKeepsAnUploadWhileASilentLeaderIsReplaced(t *testing.T) {
	const maximumElectionCount = 5
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	member := f.members[0]
	for round := uint32(1); ; round++ {
		update := f.signUpdate(member.key, f.createHeader(member, round), 100, 1)
		leader, err := f.cluster.FindLeader(f.getContext())
		require.NoError(t, err)
		follower := f.cluster.Coordinators[(slices.Index(f.cluster.Coordinators, leader)+1)%len(f.cluster.Coordinators)]
		_, err = member.SelectReplica(follower.Address, 0).GetView(f.getContext(), "")
		require.NoError(t, err)

		require.NoError(t, leader.SendSignal(syscall.SIGSTOP))
		receipt, _, err := member.SelectReplica(follower.Address, 1).SubmitUpdate(f.getContext(), f.run, update)
		require.NoError(t, leader.SendSignal(syscall.SIGCONT))
		if err == nil {
			require.Equal(t, protocol.OutcomeSaved, receipt.Outcome)
			return
		}
		require.Less(t, round, uint32(maximumElectionCount), "every election needed a second upload: %v", err)
		f.submitUpdate(member.Client, update, protocol.OutcomeSaved)
	}
}
