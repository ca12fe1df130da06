package member_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func TestExpiredTermsAreRetainedIfTheManifestContradictsThem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	m.waitForTask()
	require.NoError(t, m.agent.StopProcess())
	_, terms, err := member.ReadReceipts(m.directory)
	require.NoError(t, err)
	require.Len(t, terms, 1)
	require.NoError(t, terms[0].CheckManifest(m.getManifest(1)))

	contradicted := terms[0]
	contradicted.Step *= 1000
	records := []member.LedgerRecord{{Event: member.EventSaved, Terms: contradicted}}
	m.appendRecords(append(records, slices.Repeat([]member.LedgerRecord{{Event: member.EventSelected}}, member.LedgerRecordLimit)...))
	m.startAgent()
	waitUntil(t, "the terms are disputed", func() bool { return m.countEvents(member.EventDisputed) == 1 })
	_, terms, err = member.ReadReceipts(m.directory)
	require.NoError(t, err)
	require.Equal(t, []protocol.RoundTerms{contradicted}, terms)
}
