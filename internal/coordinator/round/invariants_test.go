package round_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// behaviour is what a member does in one round of a simulation.
type behaviour int

const (
	behaviourHonest      behaviour = iota // uploads at the target time, after every hostile member
	behaviourHonestLight                  // likewise, but its updates are nearly empty
	behaviourEarly
	behaviourEarlyEmpty
	behaviourSilent // stays in contact and never uploads
	behaviourRandom // draws one of the three hostile behaviours in each round
)

const simulatedCycle = 62 * time.Second

type simulation struct {
	state      *round.State
	run        *round.Run
	random     *rand.Rand
	behaviours []behaviour // indexed by member id minus 1
}

// newSimulation opens round 1 of a run with at least three honest members and any number of hostile ones.
func newSimulation(seed uint64) *simulation {
	settings := protocol.GetDefaultRunSettings()
	settings.TrainingSeconds, settings.Overlap, settings.MinimumUpdates = 60, false, 3
	return newSimulationWithSettings(seed, settings, 3)
}

func newSimulationWithSettings(seed uint64, settings protocol.RunSettings, minimumMemberCount int) *simulation {
	s := &simulation{state: round.NewState(), random: rand.New(rand.NewPCG(seed, 0))}
	s.state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, Upgrade: &round.Upgrade{}})
	memberCount := minimumMemberCount + s.random.IntN(30)
	honestCount := 3 + s.random.IntN(memberCount-2)
	for index, position := range s.random.Perm(memberCount) {
		if s.behaviours = append(s.behaviours, behaviourHonest); position >= honestCount {
			s.behaviours[index] = behaviourHonestLight + behaviour(s.random.IntN(int(behaviourRandom)))
		}
		name := fmt.Sprint(index)
		s.state.ApplyCommand(&round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{{Name: name, ContractCount: 100, TokenDigest: computeDigest(name)}}}})
		s.state.ApplyCommand(&round.Command{Enrol: &round.Enrol{TokenDigest: computeDigest(name), PublicKey: createKey(name)}})
	}
	settings.Rounds, settings.DurationSeconds, settings.QuorumPercent = 1000, 0, []int{20, 40, 60, 60, 90}[s.random.IntN(5)]
	s.state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: protocol.RunRequest{Settings: settings}, ParameterCount: 1 << 20}})
	s.state.ApplyCommand(&round.Command{OpenRound: &round.OpenRound{Round: 1, Opening: round.NewOpening(s.state, s.state.GetCurrentRun(""), planRound(s.state, s.state.GetCurrentRun(""), 0))}})
	s.run = s.state.GetCurrentRun("")
	return s
}

func (s *simulation) publishRound() {
	command := &round.Publish{Round: s.run.Round.Descriptor.Round, Publication: protocol.Publication{SavedCount: len(s.run.Round.Saved)}}
	preview := s.run.SimulatePublication(command)
	command.Opening = round.NewOpening(s.state, preview, planRound(s.state, preview, 0))
	s.state.ApplyCommand(&round.Command{Publish: command})
}

// submitAt advances the open round to the elapsed time and submits the members' updates.
func (s *simulation) submitAt(elapsed time.Duration, members []uint32, entryCounts map[uint32]int) {
	number := s.run.Round.Descriptor.Round
	s.state.ApplyCommand(&round.Command{Tick: policy.PlanTick(s.run, elapsed)})
	for _, member := range members {
		command := &round.Command{Save: &round.Save{
			Round: number, Member: member, Weight: s.run.Round.Roster[member], PreviousRound: s.run.Participants[member].LastSavedRound,
			Update: round.SavedUpdate{Digest: computeDigest(member)}, EntryCount: entryCounts[member],
		}}
		if result := s.state.ApplyCommand(command); result.Outcome == protocol.OutcomeSaved && s.run.Participants[member].LastSavedRound != number {
			panic(fmt.Sprintf("member %d got the outcome saved, but round %d has not saved it", member, number))
		}
	}
}

// runRound closes the open round. It returns the entry count of each member that uploaded.
func (s *simulation) runRound() map[uint32]int {
	current, entryCounts := s.run.Round, map[uint32]int{}
	var hostile, honest []uint32
	for _, index := range s.random.Perm(len(s.behaviours)) {
		member, action := uint32(index+1), s.behaviours[index]
		if action == behaviourRandom {
			action = behaviourEarly + behaviour(s.random.IntN(3))
		}
		if action == behaviourSilent {
			continue
		}
		if entryCounts[member] = testPlan.EntryLimit; action == behaviourEarlyEmpty || action == behaviourHonestLight {
			entryCounts[member] = s.random.IntN(50)
		}
		if action <= behaviourHonestLight {
			honest = append(honest, member)
		} else {
			hostile = append(hostile, member)
		}
	}
	s.submitAt(time.Millisecond, hostile, entryCounts)
	for _, elapsed := range []time.Duration{simulatedCycle, simulatedCycle * 11 / 10, current.GetDeadline()} {
		s.submitAt(elapsed, append(hostile, honest...), entryCounts)
	}
	return entryCounts
}

// Inclusion: an honest member is saved once in any 10 rounds. No exposure: a version sums at least minimum_updates
// updates that are not nearly empty. Round close: a round whose quorum has uploaded closes, within 110% of the cycle.
func TestHostileMembersNeitherExcludeNorExposeNorDelayHonestOnes(t *testing.T) {
	for seed := range uint64(300) {
		s := newSimulation(seed)
		for range 40 {
			current := s.run.Round
			entryCounts := s.runRound()
			if len(entryCounts) >= current.Descriptor.QuorumCount {
				require.LessOrEqual(t, current.Elapsed, simulatedCycle*11/10, "seed %d", seed)
			}
			fullCount := 0
			for member := range current.Saved {
				if entryCounts[member] == testPlan.EntryLimit {
					fullCount++
				}
			}
			require.GreaterOrEqual(t, fullCount, 3, "seed %d", seed)
			require.True(t, len(current.Saved) <= current.Descriptor.QuorumCount || fullCount == 3, "seed %d exceeds the quorum", seed)
			s.publishRound()
		}
		for index, action := range s.behaviours {
			if action <= behaviourHonestLight {
				require.Less(t, s.run.Participants[uint32(index+1)].LongestMissedStreak, 10, "seed %d, member %d", seed, index+1)
			}
		}
	}
}

// Inclusion when the honest members need and report 2 to 4 times the cycle that the settings imply, and a quarter uploads at once.
func TestMembersAreIncludedWhenTheQuorumIsSlowerThanTheSettings(t *testing.T) {
	require.NoError(t, checkInclusionWithLateQuorum(t, round.LeadTimes{Median: 3 * simulatedCycle, Longest: 4 * simulatedCycle}, 2))
}

func TestMembersThatReportNoLeadTimeAreIncludedWhenTheQuorumIsSlowerThanTheSettings(t *testing.T) {
	require.NoError(t, checkInclusionWithLateQuorum(t, round.LeadTimes{}, 9))
}

func checkInclusionWithLateQuorum(t *testing.T, leadTimes round.LeadTimes, streakLimit int) error {
	for seed := range uint64(30) {
		s := newSimulation(seed)
		s.run.Settings.QuorumPercent = 60
		order := s.random.Perm(len(s.behaviours))
		s.run.LeadTimes = leadTimes
		for range 20 {
			current, entryCounts := s.run.Round, map[uint32]int{}
			var arrived []uint32
			for position, index := range order {
				arrivalTime := time.Millisecond
				if position >= len(order)/4 {
					arrivalTime = 2*simulatedCycle + 2*simulatedCycle*time.Duration(position)/time.Duration(len(order))
				}
				for !current.Closed && policy.GetNextEvent(s.run) < arrivalTime {
					s.submitAt(max(policy.GetNextEvent(s.run), current.Elapsed+1), arrived, entryCounts)
				}
				arrived, entryCounts[uint32(index+1)] = append(arrived, uint32(index+1)), testPlan.EntryLimit
				s.submitAt(arrivalTime, arrived, entryCounts)
			}
			require.True(t, current.Closed, "seed %d", seed)
			s.publishRound()
		}
		for member, participant := range s.run.Participants {
			if participant.LongestMissedStreak > streakLimit {
				return fmt.Errorf("with seed %d, member %d missed %d rounds in a row, expected at most %d", seed, member, participant.LongestMissedStreak, streakLimit)
			}
		}
	}
	return nil
}

// Inclusion when a member's fixed costs exceed the whole cycle, and a quorum uploads at once.
func TestMemberIsIncludedWhenTheCycleIsShorterThanItsLatency(t *testing.T) {
	s := newSimulation(1)
	s.run.Settings.QuorumPercent, s.run.Settings.TrainingSeconds, s.run.Settings.SlowestLinkMbit = 60, 0.05, 1e6
	members, entryCounts := slices.Sorted(maps.Keys(s.run.Round.Roster)), map[uint32]int{}
	for _, member := range members {
		entryCounts[member] = testPlan.EntryLimit
	}
	const latency = 2900 * time.Millisecond
	s.run.LeadTimes.Longest = latency
	for range 40 {
		current := s.run.Round
		s.submitAt(time.Millisecond, members[1:], entryCounts)
		s.submitAt(min(policy.GetNextEvent(s.run), latency), members[1:], entryCounts)
		s.submitAt(latency, members, entryCounts)
		require.True(t, current.Closed)
		s.publishRound()
	}
	require.LessOrEqual(t, s.run.Participants[members[0]].LongestMissedStreak, 2)
}

// Round close: three members that fall silent one after another delay no round beyond its timeout.
func TestAMinorityDelaysNoRoundBeyondItsTimeout(t *testing.T) {
	for name, test := range map[string]struct{ cycle, quorumTime, medianLeadTime, reportedLeadTime, expected time.Duration }{
		"punctual quorum":             {time.Minute, time.Minute, 0, time.Hour, 66 * time.Second},
		"late quorum":                 {time.Minute, 100 * time.Second, time.Second, time.Hour, 100 * time.Second},
		"late quorum without reports": {time.Minute, 100 * time.Second, 0, time.Hour, 200 * time.Second},
		"short cycle":                 {100 * time.Millisecond, time.Millisecond, 0, 0, 110 * time.Millisecond},
		"short cycle, false report":   {100 * time.Millisecond, time.Millisecond, 0, time.Hour, 3 * time.Second},
	} {
		s := newSimulation(1)
		s.run.Settings.QuorumPercent, s.run.Settings.TrainingSeconds, s.run.Settings.SlowestLinkMbit = 60, test.cycle.Seconds(), 1e6
		members, entryCounts := slices.Sorted(maps.Keys(s.run.Round.Roster)), map[uint32]int{}
		for _, member := range members {
			entryCounts[member] = testPlan.EntryLimit
		}
		s.run.LeadTimes = round.LeadTimes{Median: test.medianLeadTime, Longest: test.reportedLeadTime}
		s.submitAt(time.Millisecond, members[1:], entryCounts)
		for number := 2; number < 40; number++ {
			s.publishRound()
			current, uploading := s.run.Round, members[min(3, 1+number/3):]
			s.submitAt(min(policy.GetNextEvent(s.run), test.quorumTime), nil, nil)
			for elapsed := test.quorumTime; !current.Closed; elapsed = max(policy.GetNextEvent(s.run), current.Elapsed+1) {
				s.submitAt(elapsed, uploading, entryCounts)
			}
			require.LessOrEqual(t, current.Elapsed, test.expected+time.Millisecond, "%s, round %d", name, number)
		}
	}
}

// Members with uneven contract counts upload in random subsets, so rounds end at their quorum or at their deadline.
// The round length, the weights and minimum_updates have their defaults. Member 1 always uploads last, but on time.
func TestDerivedSettingsSaveFourEqualWeightsAndIncludeAPunctualMember(t *testing.T) {
	for seed := range uint64(300) {
		s := newSimulationWithSettings(seed, protocol.GetDefaultRunSettings(), protocol.LeastDerivedRoster)
		for _, member := range s.state.Members {
			member.ContractCount = []uint32{50_000, 100_000, 1_000_000, 2_000_000}[s.random.IntN(4)]
		}
		missedCount := 0
		for range 30 {
			current, entryCounts := s.run.Round, map[uint32]int{1: testPlan.EntryLimit}
			var members []uint32
			for _, index := range s.random.Perm(len(s.behaviours) - 1)[:s.random.IntN(len(s.behaviours))] {
				members, entryCounts[uint32(index+2)] = append(members, uint32(index+2)), testPlan.EntryLimit
			}
			s.submitAt(time.Millisecond, members, entryCounts)
			members = append(members, 1)
			length := protocol.ConvertSeconds(current.Descriptor.RoundSeconds)
			s.submitAt(length, members, entryCounts)
			s.submitAt(length*11/10, members, entryCounts)
			require.Equal(t, len(members) >= current.Descriptor.QuorumCount, current.Closed, "seed %d", seed)
			s.submitAt(current.GetDeadline()*9/10, members, entryCounts)
			s.submitAt(current.GetDeadline(), nil, nil)
			updates := current.ListUpdates()
			require.Equal(t, len(members) >= current.Descriptor.MinimumUpdates, len(updates) > 0, "seed %d", seed)
			for _, update := range updates {
				require.GreaterOrEqual(t, len(updates), max(4, current.Descriptor.QuorumCount/2), "seed %d", seed)
				require.Equal(t, updates[0].Weight, update.Weight, "seed %d", seed)
			}
			if _, isSaved := current.Saved[1]; isSaved {
				missedCount = 0
			} else if len(updates) > 0 {
				missedCount++
			}
			require.Less(t, missedCount, 10, "seed %d", seed)
			s.publishRound()
		}
	}
}
