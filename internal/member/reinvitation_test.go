package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// The round needs both members, and its deadline exceeds waitTimeout.
func TestMemberWithAnUpdateOfItsEarlierKeyGivesUpTheRound(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m, other := c.joinMember("reinvited", ""), c.joinMember("other", "")
	c.createRun(func(settings *protocol.RunSettings) { settings.MinimumUpdates = 2 })
	m.startAgent()
	other.startAgent()
	m.submitDelta(m.waitForTask())
	waitUntil(t, "the update is pending", func() bool {
		status, err := c.Operator.Client.GetStatus(t.Context())
		return err == nil && status.Runs[0].Round.PendingCount == 1
	})
	m.agent.KillProcess()
	m.rejoinCluster(false)
	m.startAgent()
	c.waitForVersion(1)
	trainTogether(m, other)
	require.Len(t, m.getManifest(2).Updates, 2)
}
