package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestStoreThatDoesNotAnswerConfirmsNoPayloadOfARemovedOne(t *testing.T) {
	removed := protocol.StoreStatus{Name: "aggregator-1", IsLeaving: true, IsDrained: true, Problem: "connection refused"}
	remaining := protocol.StoreStatus{Name: "aggregator-2", Problem: "connection refused"}
	require.ErrorContains(t, checkRemainingStores([]protocol.StoreStatus{removed, remaining}), "aggregator-2 cannot confirm")
	remaining.IsAbandoned = true
	require.NoError(t, checkRemainingStores([]protocol.StoreStatus{removed, remaining, {Name: "coordinator-1"}}))
}
