package dashboard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// fakeCoordinator serves the page with a status that the test controls.
type fakeCoordinator struct {
	*httptest.Server
	mutex     sync.Mutex
	status    protocol.Status
	hasQuorum bool
}

func startCoordinator(t *testing.T, status protocol.Status) *fakeCoordinator {
	t.Helper()
	coordinator := &fakeCoordinator{status: status, hasQuorum: true}
	coordinator.Server = httptest.NewTLSServer(NewHandler(func(context.Context) (protocol.Status, error) {
		coordinator.mutex.Lock()
		defer coordinator.mutex.Unlock()
		if !coordinator.hasQuorum {
			return coordinator.status, errors.New("no quorum")
		}
		return coordinator.status, nil
	}))
	t.Cleanup(coordinator.Close)
	return coordinator
}

func (c *fakeCoordinator) setStatus(status protocol.Status, hasQuorum bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.status, c.hasQuorum = status, hasQuorum
}

// startProxy returns the URL of a proxy in front of coordinators.
func startProxy(t *testing.T, coordinators ...*fakeCoordinator) string {
	t.Helper()
	var addresses []string
	for _, coordinator := range coordinators {
		addresses = append(addresses, coordinator.Listener.Addr().String())
	}
	proxy, err := ListenProxy(0, coordinators[0].Client(), addresses)
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- proxy.Serve(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return proxy.URL
}

// generateStatus returns made-up data for 400 members in round 38.
func generateStatus() protocol.Status {
	const version = 37
	random := rand.New(rand.NewPCG(1, 1))
	run := protocol.RunStatus{
		Name: "contracts-2027", State: protocol.RunRunning, Settings: protocol.GetDefaultRunSettings(), ParameterCount: 40_000_000,
		Version: version, TrainedRoundCount: version, BestVersion: new(uint32(version - 1)),
		Round: &protocol.RoundStatus{
			Descriptor: protocol.Descriptor{Round: version + 1, RosterCount: 397, QuorumCount: 239, DeadlineSeconds: 600}, Open: true, ElapsedSeconds: 88,
		},
		LastPublication: &protocol.Publication{SavedCount: 239, Scale: 1, DeltaBytes: 13_400_000, UploadBytes: 528_000, MergeSeconds: 0.24, EntryCounts: map[string]int64{}},
	}
	for index := range uint32(version + 1) {
		loss := 2.6 + 1.1*math.Exp(-float64(index)/9) + 0.003*random.NormFloat64()
		run.Losses = append(run.Losses, protocol.LossPoint{Version: index, Loss: loss, ReportCount: 390, Representative: index < version})
	}
	status := protocol.Status{
		Refusals: map[protocol.Code]uint64{protocol.CodeNormBound: 14, protocol.CodeUnauthenticated: 9, protocol.CodeReplay: 3, protocol.CodeBadSignature: 1}, StaleCount: 61,
	}
	for id := range uint32(400) {
		member := protocol.MemberStatus{
			ID: id + 1, Name: fmt.Sprintf("Firm %03d", id+1), State: protocol.MemberActive, ContractCount: uint32(50*math.Pow(40, random.Float64())) * 1000,
			SavedCount: 18 + random.IntN(12), EligibleCount: version, LastSavedRound: version - 1 + random.Uint32N(3), LongestMissedStreak: 1 + random.IntN(2),
			LastContactSeconds: new(25 * random.Float64()),
		}
		switch id {
		case 40, 213:
			member.SavedCount, member.LastSavedRound, member.LongestMissedStreak, member.LastContactSeconds = 9, 16, 21, new(2400.0)
		case 77:
			member.State, member.StateReason, member.SavedCount, member.EligibleCount, member.LastSavedRound = protocol.MemberSuspended, "updates oppose the others'", 4, 9, 9
		case 398, 399:
			member = protocol.MemberStatus{ID: member.ID, Name: member.Name, State: protocol.MemberInvited, ContractCount: 80_000, InvitationExpiry: time.Now().AddDate(0, 0, 9)}
		}
		if member.LastSavedRound > version {
			run.Round.SavedCount++
		}
		status.Members = append(status.Members, member)
	}
	for index, role := range []string{"follower", "leader", "follower"} {
		status.Replicas = append(status.Replicas, protocol.ReplicaStatus{
			ID: uint64(index + 1), Address: fmt.Sprintf("c%d.consortium.example:7400", index+1), Role: role, Leader: 2, Term: 5, CommitIndex: 24810, AppliedIndex: 24810,
		})
	}
	for index := range 4 {
		address := fmt.Sprintf("192.0.2.%d:7401", 21+index)
		status.Aggregators = append(status.Aggregators, protocol.AggregatorStatus{Address: address, Healthy: true})
		run.LastPublication.EntryCounts[address] = 23_500_000 + random.Int64N(600_000)
	}
	status.Runs = []protocol.RunStatus{run}
	return status
}
