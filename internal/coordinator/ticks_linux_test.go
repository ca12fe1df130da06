package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/format/protocol"
)

// A follower that cannot apply entries never sees its own tick, so its tick stays due.
func TestAFollowerThatIsBehindProposesNoTicks(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	sender := f.members[0]
	update := f.signUpdate(sender.key, f.createHeader(sender, 1), 10, 1)
	leaderID, err := f.cluster.Operator.FindLeader(f.getContext())
	require.NoError(t, err)
	leader, follower := f.cluster.Coordinators[leaderID-1], f.cluster.Coordinators[leaderID%3]
	getReplicaStatus := func(address string) protocol.ReplicaStatus {
		report, err := f.cluster.Operator.Client.GetReplicaReport(f.getContext(), address)
		require.NoError(t, err)
		return report.Replica
	}
	require.NoError(t, unix.Prlimit(follower.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)) // Its log writes fail from now on.
	f.submitUpdate(sender.SelectReplica(leader.Address, 0), update, protocol.OutcomeSaved)

	startTime, startIndex := time.Now(), getReplicaStatus(leader.Address).CommitIndex
	time.Sleep(5 * time.Second) // A follower's tick is due after 2 s.
	entryCount := getReplicaStatus(leader.Address).CommitIndex - startIndex
	require.Less(t, getReplicaStatus(follower.Address).AppliedIndex, startIndex)
	require.Less(t, float64(entryCount), 3*time.Since(startTime).Seconds(), "expected at most one tick per second and replica")
}
