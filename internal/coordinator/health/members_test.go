package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestRefusedMemberIsNotReportedAsLate(t *testing.T) {
	member := protocol.MemberStatus{State: protocol.MemberActive, LastContactSeconds: new(0.0), TimeoutCount: protocol.LateMemberThreshold}
	member.Refusals = map[protocol.Code]protocol.MemberRefusals{protocol.CodeBadSignature: {Count: 7, LastRound: 7}}
	createReport := func() Report {
		return NewReport(Observation{HasQuorum: true, Status: protocol.Status{Members: []protocol.MemberStatus{member}}})
	}
	require.Empty(t, createReport().Warnings)
	require.Equal(t, "updates refused, most often for bad_signature", createReport().Members[0].Note)

	member.LastSavedRound = 8
	require.Equal(t, "member_late", createReport().Warnings[0].Code, "the refusals are older than the missed rounds")
}

func TestReconnectingMemberIsNotReportedAsIdle(t *testing.T) {
	run := protocol.RunStatus{State: protocol.RunRunning, Round: &protocol.RoundStatus{ElapsedSeconds: 60}}
	run.Settings.MinimumUpdates, run.Round.Descriptor.Round, run.Round.Descriptor.QuorumCount = 1, 1, 1
	for isPresent, expectedCount := range map[bool]int{true: 0, false: 1} {
		member := protocol.MemberStatus{State: protocol.MemberActive, Weight: 1, Readiness: protocol.ReadinessIdle, IsPresent: isPresent}
		status := protocol.Status{Runs: []protocol.RunStatus{run}, Members: []protocol.MemberStatus{member}}
		require.Len(t, NewReport(Observation{HasQuorum: true, Status: status}).Warnings, expectedCount)
	}
}

func TestOnlyAnActiveMemberOutsideItsWindowsReturnsByItself(t *testing.T) {
	for expected, member := range map[string]protocol.MemberStatus{
		"returns by itself:":                   {State: protocol.MemberActive, WithdrawalReason: protocol.ReasonOutsideWindows},
		"returns once its trainer runs again:": {State: protocol.MemberActive, WithdrawalReason: "its trainer has failed"},
		"away:":                                {State: protocol.MemberSuspended, WithdrawalReason: protocol.ReasonOutsideWindows},
	} {
		member.Withdrawn, member.Away = true, true
		require.Contains(t, AnnotateMembers([]protocol.MemberStatus{member}, time.Time{})[0].Note, expected)
	}
}
