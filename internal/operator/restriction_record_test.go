package operator

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

// The reasons are those of release 0.1.0.
const (
	screeningStatistics = " in several rounds: the last has 90 sampled entries (median 91) and sign agreement -0.100 (median 0.900)"
	screeningReason     = "updates opposed those of the other members" + screeningStatistics
)

const quotedReasonIssue = "A suspension by the operator of 0.1.0 counts as automatic if its `--reason` quotes the screening's"

// countRestrictionsAfterChange applies change to a member of a state of format 1, and returns the count of restrictions to record.
func countRestrictionsAfterChange(t *testing.T, memberState protocol.MemberState, reason string, change protocol.MemberChange) int {
	state, err := round.ParseState(fmt.Appendf(nil,
		`{"format_version":1,"members":[{"id":1,"name":"first","contract_count":1,"state":%q,"state_reason":%q}]}`, memberState, reason))
	require.NoError(t, err)
	change.Name = "first"
	state.ApplyCommand(&round.Command{FormatVersion: 1, ChangeMember: (*round.ChangeMember)(&change)})
	require.Len(t, state.Audit.Pending, 1, "the command has no effect")
	snapshot, err := state.EncodeSnapshot()
	require.NoError(t, err)
	var header stateHeader
	require.NoError(t, json.Unmarshal(snapshot, &header))
	return len(header.listUnrecordedRestrictions(nil, time.Time{}))
}

func TestAutomaticSuspensionGetsNoRecord(t *testing.T) {
	for name, test := range map[string]struct {
		formatVersion int
		member        protocol.MemberStatus
		expectedCount int
	}{
		"screening of format 1":       {1, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: screeningReason}, 0},
		"empty updates of format 1":   {1, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: "updates were empty or nearly empty" + screeningStatistics}, 0},
		"copied updates of format 1":  {1, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: "updates repeated those of other members" + screeningStatistics}, 0},
		"suspension of format 1":      {1, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: "set_weight"}, 1},
		"revocation of format 1":      {1, protocol.MemberStatus{State: protocol.MemberRevoked, StateReason: screeningReason}, 1},
		"screening of a later format": {2, protocol.MemberStatus{State: protocol.MemberSuspended, SuspensionEnd: 9}, 0},
		"command of a later format":   {2, protocol.MemberStatus{State: protocol.MemberSuspended, StateReason: screeningReason}, 1},
	} {
		state := stateHeader{FormatVersion: test.formatVersion, Members: []protocol.MemberStatus{test.member}}
		require.Len(t, state.listUnrecordedRestrictions(nil, time.Time{}), test.expectedCount, name)
	}

	setWeight := protocol.MemberChange{Action: protocol.ActionSetWeight, ContractCount: 10, Reason: "recounted"}
	require.Zero(t, countRestrictionsAfterChange(t, protocol.MemberSuspended, screeningReason, setWeight), "screening, then set-weight")
	for _, reason := range []string{
		"set_weight", screeningStatistics, "confirmed: " + screeningReason, screeningReason + "; confirmed", screeningReason + "\n",
		"confirmed: opposed updates in several rounds: the last has 90 sampled entries",
	} {
		suspension := protocol.MemberChange{Action: protocol.ActionSuspend, Reason: reason}
		require.Equal(t, 1, countRestrictionsAfterChange(t, protocol.MemberSuspended, screeningReason, suspension), "screening, then suspend with reason %q", reason)
	}
}

func TestSuspensionWithTheExactScreeningReasonGetsARecord(t *testing.T) {
	var err error
	suspension := protocol.MemberChange{Action: protocol.ActionSuspend, Reason: screeningReason}
	if count := countRestrictionsAfterChange(t, protocol.MemberActive, "", suspension); count != 1 {
		err = fmt.Errorf("%d restrictions are recorded, expected 1", count)
	}
	knownbug.ExpectFailure(t, quotedReasonIssue, err)
}

func TestUpgradeGivesNoEndToASuspensionThatQuotesTheScreeningReason(t *testing.T) {
	state, err := round.ParseState(fmt.Appendf(nil,
		`{"format_version":1,"runs":[{}],"members":[{"id":1,"name":"first","state":"suspended","state_reason":%q}]}`, "confirmed: "+screeningReason))
	require.NoError(t, err)
	state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, Upgrade: &round.Upgrade{}})
	require.Equal(t, round.FormatVersion, state.FormatVersion)
	if end := state.Members[0].SuspensionEnd; end != 0 {
		err = fmt.Errorf("the suspension ends at version %d, expected no end", end)
	}
	knownbug.ExpectFailure(t, quotedReasonIssue, err)
}
