package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestAutomaticSuspensionGetsNoRecord(t *testing.T) {
	const screeningReason = "opposed updates in several rounds: the last has 90 sampled entries (median 91) and sign agreement 0.100 (median 0.900)"
	for name, test := range map[string]struct {
		formatVersion int
		member        protocol.MemberStatus
		expectedCount int
	}{
		"screening of format 1":       {1, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: screeningReason}, 0},
		"suspension of format 1":      {1, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: "set_weight"}, 1},
		"revocation of format 1":      {1, protocol.MemberStatus{State: protocol.MemberRevoked, StateReason: screeningReason}, 1},
		"screening of a later format": {2, protocol.MemberStatus{State: protocol.MemberSuspended, SuspensionEnd: 9}, 0},
		"command of a later format":   {2, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: screeningReason}, 1},
	} {
		state := stateHeader{FormatVersion: test.formatVersion, Members: []protocol.MemberStatus{test.member}}
		require.Len(t, state.listUnrecordedRestrictions(nil, time.Time{}), test.expectedCount, name)
	}
}
