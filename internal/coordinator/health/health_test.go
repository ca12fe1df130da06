package health

import (
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestEachConditionHasOneWarning(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for expected, change := range map[string]func(*protocol.Status){
		"":                                  func(*protocol.Status) {},
		"warning replica_unreachable":       func(s *protocol.Status) { s.Replicas[0] = protocol.ReplicaStatus{Error: "refused"} },
		"critical replica_disk_error":       func(s *protocol.Status) { s.Replicas[0].DiskError = "no space" },
		"warning replica_transfers_failing": func(s *protocol.Status) { s.Replicas[0].FailingSources = []uint64{2} },
		"warning replica_recovering":        func(s *protocol.Status) { s.Replicas[0].Recovering = true },
		"warning replica_awaiting_peers":    func(s *protocol.Status) { s.Replicas[0].Recovering, s.Replicas[0].AwaitedPeers = true, []uint64{2} },
		"warning replica_lagging":           func(s *protocol.Status) { s.Replicas[0].AppliedIndex = 1 },
		"warning certificate_expiring":      func(s *protocol.Status) { s.Replicas[0].CertificateExpiry = now.AddDate(0, 0, 29) },
		"critical certificate_expiring":     func(s *protocol.Status) { s.Replicas[0].CertificateExpiry = now.AddDate(0, 0, 1) },
		"warning aggregator_unhealthy":      func(s *protocol.Status) { s.Aggregators[0].Healthy = false },
		"warning invitation_expired":        func(s *protocol.Status) { s.Members[0].InvitationExpiry = now.Add(-time.Second) },
		"warning aggregator_missing":        func(s *protocol.Status) { s.Aggregators = nil },
		"warning member_suspended":          func(s *protocol.Status) { s.Members[0].State = protocol.MemberSuspended },
		"warning member_screened":           func(s *protocol.Status) { s.Members[0].WeightLimited, s.Members[0].Weight = true, 10 },
		"warning empty_rounds":              func(s *protocol.Status) { s.Runs[0].LastPublication = &protocol.Publication{} },
		"warning loss_regression":           func(s *protocol.Status) { s.Runs[0].LossRegression = &protocol.LossRegression{} },
		"critical loss_regression": func(s *protocol.Status) {
			s.Runs[0].State, s.Runs[0].LossRegression = protocol.RunPaused, &protocol.LossRegression{CausedPause: true}
		},
		"warning other_run_paused": func(s *protocol.Status) {
			s.OtherRuns = []protocol.RunStatus{{State: protocol.RunPaused, LossRegression: &protocol.LossRegression{CausedPause: true}}}
		},
		"warning store_leaving": func(s *protocol.Status) {
			s.Stores = []protocol.StoreStatus{{Name: "aggregator-1", IsLeaving: true, IsDrained: true}}
		},
		"warning replica_awaiting_upgrade":     func(s *protocol.Status) { s.Replicas[0].AwaitsUpgrade = true },
		"critical replica_awaiting_upgrade":    func(s *protocol.Status) { s.Replicas[0].AwaitsUpgrade, s.Replicas[0].Role = true, "leader" },
		"warning replica_awaiting_signing_key": func(s *protocol.Status) { s.Replicas[0].IsAwaitingSigningKey = true },
		"warning member_misconfigured":         func(s *protocol.Status) { s.Members[1].IdleReason = protocol.ReasonInvalidConfiguration },
		"warning store_links_blocked": func(s *protocol.Status) {
			s.Stores = []protocol.StoreStatus{{Name: "aggregator-1", UnreachablePeers: []string{"aggregator-2"}}, {Name: "aggregator-2"}}
		},
		"warning run_waiting": func(s *protocol.Status) { s.Runs[0].Settings.MinimumMembers = 2 },
	} {
		replica := protocol.ReplicaStatus{CommitIndex: 9000, AppliedIndex: 8990, CertificateExpiry: now.AddDate(0, 0, 31)}
		status := protocol.Status{
			Replicas:    []protocol.ReplicaStatus{replica, replica},
			Aggregators: []protocol.AggregatorStatus{{Address: "listed", Healthy: true}, {Address: "removed"}},
			Members:     []protocol.MemberStatus{{State: protocol.MemberInvited, InvitationExpiry: now.Add(time.Hour)}, {State: protocol.MemberActive}},
			Runs:        []protocol.RunStatus{{State: protocol.RunWaiting, Settings: protocol.RunSettings{MinimumMembers: 1, MinimumUpdates: 1}}},
		}
		change(&status)
		var actual string
		for _, warning := range NewReport(Observation{Status: status, HasQuorum: true, Time: now, AggregatorAddresses: []string{"listed"}}).Warnings {
			actual += string(warning.Severity) + " " + warning.Code
		}
		require.Equal(t, expected, actual)
	}
}

func TestWarningNamesTheLinkSpeedThatAdmitsSlowMembers(t *testing.T) {
	report := NewReport(Observation{HasQuorum: true, Status: protocol.Status{Members: []protocol.MemberStatus{
		{State: protocol.MemberActive, LastContactSeconds: new(0.0), RequiredLinkMbit: 2.5},
		{State: protocol.MemberActive, LastContactSeconds: new(0.0), RequiredLinkMbit: 0.85},
	}}})
	require.Contains(t, report.Warnings[0].Message, "lower slowest_link_mbit to 0.85")
	require.Contains(t, report.Members[0].Note, "slowest_link_mbit = 2.5")
}

func TestWarningAdvisesTheRenewalOfAnExpiredCertificate(t *testing.T) {
	failure := x509.CertificateInvalidError{Reason: x509.Expired, Detail: "current time is after the expiry"}
	report := NewReport(Observation{HasQuorum: true, Status: protocol.Status{Replicas: []protocol.ReplicaStatus{{ID: 1, Error: "tls: " + failure.Error()}}}})
	require.Contains(t, report.Warnings[0].Message, "sparsemerge cluster renew")
}

func TestNotesStateEachMembersCondition(t *testing.T) {
	now := time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
	for expected, member := range map[string]protocol.MemberStatus{
		"":                          {State: protocol.MemberActive, LastContactSeconds: new(30.0)},
		"out of contact":            {State: protocol.MemberActive, LastContactSeconds: new(121.0)},
		"joined, not connected yet": {State: protocol.MemberActive},
		"out of contact; reported a lost disk (1)":       {State: protocol.MemberActive, SavedCount: 1, StateLossCount: 1},
		"invitation is valid until 2030-01-03T00:00:00Z": {State: protocol.MemberInvited, InvitationExpiry: now.AddDate(0, 0, 1)},
		"invitation expired at 2030-01-01T00:00:00Z":     {State: protocol.MemberInvited, InvitationExpiry: now.AddDate(0, 0, -1)},
	} {
		require.Equal(t, expected, AnnotateMembers([]protocol.MemberStatus{member}, now)[0].Note)
	}
}

func TestLoweringTheMinimumIsNotAdvisedOnceEveryMemberHasWithdrawn(t *testing.T) {
	require.Contains(t, DescribeMissingMembers(protocol.Status{
		Runs:    []protocol.RunStatus{{State: protocol.RunRunning, Settings: protocol.GetDefaultRunSettings()}},
		Members: []protocol.MemberStatus{{State: protocol.MemberActive, Withdrawn: true}},
	}), "every active member has withdrawn")
}

func TestInvitationsAreAdvisedAfterARestore(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		message := DescribeMissingMembers(protocol.Status{
			Runs:    []protocol.RunStatus{{State: protocol.RunWaiting, Settings: protocol.GetDefaultRunSettings()}},
			Members: []protocol.MemberStatus{{State: protocol.MemberInvited, Withdrawn: isWithdrawn, Away: isWithdrawn}},
		})
		require.Contains(t, message, "member invite --unjoined")
		require.NotContains(t, message, "sparsemerge run")
	}
}

func TestStoppingIsNotAdvisedWhileMembersOnlyDecline(t *testing.T) {
	message := DescribeMissingMembers(protocol.Status{
		Runs:    []protocol.RunStatus{{State: protocol.RunRunning, Settings: protocol.GetDefaultRunSettings()}},
		Members: []protocol.MemberStatus{{State: protocol.MemberActive, Withdrawn: true, Declining: true}},
	})
	require.Contains(t, message, "run update")
	require.NotContains(t, message, "run stop")
}

func TestARunThatWaitsBecauseOfDeclinersNamesThem(t *testing.T) {
	status := protocol.Status{Runs: []protocol.RunStatus{{State: protocol.RunWaiting, Settings: protocol.GetDefaultRunSettings()}}}
	for index := range 40 {
		status.Members = append(status.Members, protocol.MemberStatus{State: protocol.MemberActive, Withdrawn: index < 30, Declining: index < 30})
	}
	require.Contains(t, DescribeMissingMembers(status), "The 30 members that decline it raise its derived minimum_updates")
}

func TestWeightLimitIsReportedWhileTheRunIsPaused(t *testing.T) {
	for state, expectedCount := range map[protocol.RunState]int{protocol.RunPaused: 1, protocol.RunFinished: 0} {
		report := NewReport(Observation{HasQuorum: true, Status: protocol.Status{
			Members: []protocol.MemberStatus{{State: protocol.MemberActive, WeightLimited: true}},
			Runs:    []protocol.RunStatus{{State: state}},
		}})
		require.Len(t, report.Warnings, expectedCount, state)
	}
}

func TestRoundIsOverdueOnlyLongAfterItsDeadlineOrItsClose(t *testing.T) {
	for _, test := range []struct {
		isOpen         bool
		elapsedSeconds float64
		expectedCount  int
	}{{true, 659, 0}, {true, 661, 1}, {false, 79, 0}, {false, 81, 1}} {
		round := &protocol.RoundStatus{Open: test.isOpen, ElapsedSeconds: test.elapsedSeconds, Descriptor: protocol.Descriptor{DeadlineSeconds: 600}}
		run := protocol.RunStatus{Round: round, LastMerge: &protocol.Publication{MergeSeconds: 10}}
		require.Len(t, NewReport(Observation{HasQuorum: true, Status: protocol.Status{OtherRuns: []protocol.RunStatus{run}}}).Warnings, test.expectedCount, test)
	}
}

func TestLostStoreAlwaysHasTheCautionAndNoRawError(t *testing.T) {
	for _, aggregators := range [][]protocol.AggregatorStatus{{{Address: "store", Healthy: true}}, {{Address: "store"}}, nil} {
		status := protocol.Status{Aggregators: aggregators, Stores: []protocol.StoreStatus{{Address: "store", Replica: 2, Problem: "dial tcp", IsUnreachable: true}}}
		warnings := NewReport(Observation{HasQuorum: true, Status: status, AggregatorAddresses: []string{"store"}}).Warnings
		require.Len(t, warnings, 1)
		require.Regexp(t, "replica 2.*stop no machine of another replica", warnings[0].Message)
		require.NotContains(t, warnings[0].Message, "dial tcp")
	}
}

func TestWarningNamesTheAggregatorWhoseCertificateExpires(t *testing.T) {
	status := protocol.Status{Aggregators: []protocol.AggregatorStatus{{Address: "store:7401", Healthy: true, CertificateExpiry: time.Now().AddDate(0, 0, 1)}}}
	warnings := NewReport(Observation{HasQuorum: true, Status: status, Time: time.Now()}).Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0].Message, "the certificate of aggregator store:7401")
}

func TestWarningNamesTheStoreWhoseLinkLimitsAllUploads(t *testing.T) {
	for linkMbit, expectedCount := range map[float64]int{0: 0, 0.5: 1, 9: 1, 10: 0, 1000: 0} {
		stores := []protocol.StoreStatus{{Name: "aggregator-1", IntakeLinkMbit: linkMbit}, {IntakeLinkMbit: 20}, {IntakeLinkMbit: 20}, {}, {}, {}}
		warnings := NewReport(Observation{HasQuorum: true, Status: protocol.Status{Stores: stores}}).Warnings
		require.Len(t, warnings, expectedCount, linkMbit)
		for _, warning := range warnings {
			require.Equal(t, "store_link_low", warning.Code)
			require.Contains(t, warning.Message, "aggregator-1 has link_mbit")
		}
	}
}

func TestFastStoresCauseNoWarningAboutAsManyCoordinators(t *testing.T) {
	stores := slices.Repeat([]protocol.StoreStatus{{IntakeLinkMbit: 1000}, {IntakeLinkMbit: 10_000}}, 3)
	require.Empty(t, NewReport(Observation{HasQuorum: true, Status: protocol.Status{Stores: stores}}).Warnings)
}
