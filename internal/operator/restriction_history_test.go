package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestRestrictionHistoryDistinguishesScreeningFromCommands(t *testing.T) {
	for detail, isScreened := range map[string]bool{"set_weight 10": true, "suspend: set_weight": false, "revoke": false} {
		history := restrictionHistory{lastChanges: map[uint32]protocol.AuditRecord{}}
		require.NoError(t, history.addRecord(protocol.AuditRecord{Event: protocol.EventScreened, Member: 1}))
		require.NoError(t, history.addRecord(protocol.AuditRecord{Event: protocol.EventMemberChanged, Member: 1, Detail: detail}))
		require.Equal(t, isScreened, history.isScreened(1), detail)
	}
}
