package dashboard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
)

// fakeCluster is a report source whose observation the test controls.
type fakeCluster struct {
	observation atomic.Pointer[health.Observation]
	// pageURL is the URL of the status page that shows the cluster.
	pageURL string
}

func startFakeCluster(t *testing.T, status protocol.Status) *fakeCluster {
	t.Helper()
	cluster := new(fakeCluster)
	cluster.setStatus(status, true)
	server, err := NewServer(0, func(context.Context, string) (*health.Report, error) {
		if observation := cluster.observation.Load(); observation != nil {
			return new(health.NewReport(*observation)), nil
		}
		return nil, errors.New("cluster.toml is missing")
	})
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- server.ServeRequests(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	cluster.pageURL = server.URL
	return cluster
}

func (c *fakeCluster) setStatus(status protocol.Status, hasQuorum bool) {
	c.observation.Store(&health.Observation{Status: status, HasQuorum: hasQuorum, Time: time.Now()})
}

const (
	suspensionReason = "the operator found that several of its updates opposed those of most other members, and waits for the firm's explanation"
	refusalMessage   = "the update's norm is 3.1, above the bound of 0.8"
)

// generateStatus returns made-up data for 400 members in round 38.
func generateStatus() protocol.Status {
	const version = 37
	random := rand.New(rand.NewPCG(1, 1))
	run := protocol.RunStatus{
		Name: "contracts-2027", State: protocol.RunRunning, Settings: protocol.GetDefaultRunSettings(), ParameterCount: 40_000_000,
		Version: version, ResultVersion: version, TrainedRoundCount: version, BestVersion: new(uint32(version - 1)),
		Round: &protocol.RoundStatus{
			Descriptor: protocol.Descriptor{Round: version + 1, RosterCount: 397, QuorumCount: 239, DeadlineSeconds: 600}, Open: true, ElapsedSeconds: 88,
		},
		LastPublication: &protocol.Publication{SavedCount: 239, Scale: 1, DeltaBytes: 13_400_000, UploadBytes: 528_000, MergeSeconds: 0.24, EntryCounts: map[string]int64{}},
	}
	for index := range uint32(version + 1) {
		loss := 2.6 + 1.1*math.Exp(-float64(index)/9) + 0.003*random.NormFloat64()
		run.Losses = append(run.Losses, protocol.LossPoint{Version: index, Loss: loss, ReportCount: 390, Representative: index < version})
	}
	run.LastMerge, run.CurrentLoss = run.LastPublication, &run.Losses[version-1]
	status := protocol.Status{RunRefusals: protocol.RefusalCounts{
		Refusals: map[protocol.Code]uint64{protocol.CodeNormBound: 59, protocol.CodeUnauthenticated: 9, protocol.CodeReplay: 3}, StaleCount: 61,
	}}
	for id := range uint32(400) {
		member := protocol.MemberStatus{
			ID: id + 1, Name: fmt.Sprintf("Firm %03d", id+1), State: protocol.MemberActive, ContractCount: uint32(50*math.Pow(40, random.Float64())) * 1000,
			SavedCount: 18 + random.IntN(12), EligibleCount: version, LastSavedRound: version - 1 + random.Uint32N(3), LongestMissedStreak: 1 + random.IntN(2),
			LastContactSeconds: new(25 * random.Float64()),
		}
		member.TokenCount, member.LossGain = uint64(member.SavedCount)*410_000, new(0.8+float64(id*37%100)/250)
		switch id {
		case 9:
			member.IdleReason = "the trainer is not running"
		case 40, 213:
			member.SavedCount, member.LastSavedRound, member.LongestMissedStreak, member.LastContactSeconds = 9, 16, 21, new(2400.0)
		case 77:
			member.State, member.StateReason = protocol.MemberSuspended, suspensionReason
			member.SavedCount, member.EligibleCount, member.LastSavedRound = 15, 35, version-3
		case 120:
			member.SavedCount, member.LastSavedRound, member.LongestMissedStreak = 6, 11, 26
			member.RecentRounds = strings.Repeat("sm", 6) + strings.Repeat("m", version-12)
			member.Refusals = map[protocol.Code]protocol.MemberRefusals{
				protocol.CodeNormBound: {Count: 59, LastRound: version, LastTime: time.Now(), LastMessage: refusalMessage},
				protocol.CodeReplay:    {Count: 3},
			}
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
