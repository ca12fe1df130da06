package member_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/identity"
)

// appendRecords stands for many rounds of the stopped agent.
func (m *testMember) appendRecords(records []member.LedgerRecord) {
	database, err := bbolt.Open(filepath.Join(m.directory, "state.db"), 0o600, nil)
	require.NoError(m.t, err)
	require.NoError(m.t, database.Update(func(transaction *bbolt.Tx) (err error) {
		ledger := transaction.Bucket([]byte("ledger"))
		for _, record := range records {
			number, sequenceError := ledger.NextSequence()
			content, encodingError := json.Marshal(record)
			err = errors.Join(err, sequenceError, encodingError, ledger.Put(binary.BigEndian.AppendUint64(nil, number), content))
		}
		return err
	}))
	require.NoError(m.t, database.Close())
}

// Invariant 6. Only the receipts that `verify` would accept may expire.
func TestLedgerStopsGrowingAndRetainsDisputedReceipts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(2)
	require.NoError(t, m.agent.StopProcess())

	credentials, err := identity.LoadCredentials(cluster.Coordinators[0].Directory)
	require.NoError(t, err)
	saved, _ := m.getManifest(1).FindUpdate(m.id)
	unmerged := digest.ComputeSHA256([]byte("update"))
	var records []member.LedgerRecord
	var expected []protocol.Signed[protocol.Receipt]
	for _, scenario := range []struct {
		round      uint32
		update     digest.Digest
		outcome    protocol.Outcome
		isDisputed bool
	}{
		{1, unmerged, protocol.OutcomeStale, false},
		{1, unmerged, protocol.OutcomeSaved, true},
		{1, saved.Update, protocol.OutcomeStale, true},
		{1000, saved.Update, protocol.OutcomeSaved, true},
	} {
		receipt := protocol.Receipt{Run: cluster.run, Member: m.id, Round: scenario.round, Update: scenario.update, Outcome: scenario.outcome}
		signed, err := protocol.SignMessage(credentials.SigningKey, receipt)
		require.NoError(t, err)
		if records = append(records, member.LedgerRecord{Event: member.EventSaved, Receipt: &signed}); scenario.isDisputed {
			expected = append(expected, signed)
		}
	}
	hidden, err := protocol.SignMessage(credentials.SigningKey, protocol.Receipt{Run: protocol.RunID{1}, Member: m.id, Round: 1, Outcome: protocol.OutcomeSaved})
	require.NoError(t, err)
	records = append(records, member.LedgerRecord{Event: member.EventSaved, Receipt: &hidden})
	m.appendRecords(append(records, slices.Repeat([]member.LedgerRecord{{Event: member.EventSelected}}, member.LedgerRecordLimit)...))

	m.startAgent()
	const roundCount = 6
	m.trainRounds(roundCount)
	// The last receipt may follow the last publication.
	waitUntil(t, "the ledger is within its limit", func() bool { return len(m.readLedger().Records) <= member.LedgerRecordLimit+1 })
	receipts, _, err := member.ReadReceipts(m.directory)
	require.NoError(t, err)
	require.Subset(t, receipts, expected)
	require.Contains(t, receipts, hidden, "the cluster shows no manifest of that run")
	require.Len(t, receipts, len(expected)+1+roundCount)
	ledger := m.readLedger()
	require.Equal(t, 2*(2+roundCount)+len(records)+len(expected)+member.LedgerRecordLimit, ledger.DeletedCount+len(ledger.Records))
	m.checkConservation()
}
