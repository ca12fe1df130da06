package policy_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

// attendance is what a member does for some rounds.
type attendance int

const (
	attendancePresent attendance = iota
	attendanceAway
	attendanceDeclining
	attendanceCrashed
	attendanceCount
)

func (c *consortium) setAttendance(member uint32, value attendance) {
	c.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member, IsRejoin: true}})
	contacts := &round.RecordContacts{Absent: []uint32{member}}
	switch value {
	case attendancePresent:
		contacts.Present, contacts.Absent = contacts.Absent, nil
	case attendanceAway, attendanceDeclining:
		c.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: member, IsDecline: true, IsAway: value == attendanceAway}})
	default:
	}
	c.state.ApplyCommand(&round.Command{RecordContacts: contacts})
}

// The hostile members report anything, and change their attendance also between the planning and the opening of each round.
// The honest statistics are within 20% of the recipe's estimate, and round 1 has 1.5 times the bounds of that estimate.
func TestNoMinoritySteersARunWhoeverIsAway(t *testing.T) {
	const margin, firstRoundMargin = 2 * 1.2, 1.5
	for seed := range uint64(120) {
		s := newSimulatedRun(t, seed, 9+int(seed%20))
		learning := &s.run.Settings.Learning
		learning.AnnealFraction, learning.Gain, learning.LearningRate, learning.PartitionPeriod = 0, 3, typicalDeviation/3, 1
		s.falseEntryCount = []int{0, simulatedParameterCount}[s.random.IntN(2)]
		members := s.state.ListRunMembers(s.run)
		_, minimumUpdates := s.run.Settings.ComputeQuorum(len(members))
		s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		hostileCount := (len(members) - 1) / 2
		hostile, honest := members[:hostileCount-s.random.IntN(2)], members[hostileCount:]
		s.setSenders(honest...)
		first := s.openRound().Descriptor.Plan
		for range 4 {
			// In some shifts too few honest members train. Rounds need not save then, but the bounds must hold.
			presentCount, report := s.random.IntN(len(honest)+1), s.drawFalseReport()
			for position, index := range s.random.Perm(len(honest)) {
				value := attendancePresent
				if position >= presentCount {
					value = attendanceAway + attendance(s.random.IntN(int(attendanceCount-1)))
				}
				s.setAttendance(honest[index], value)
			}
			for _, member := range hostile {
				s.falseReports[member] = report
				s.setAttendance(member, attendancePresent)
			}
			s.beforeOpening = func() {
				s.setAttendance(hostile[s.random.IntN(len(hostile))], attendance(s.random.IntN(int(attendanceCount))))
			}
			savedRoundCount := 0
			for range 4 {
				if s.openRound() == nil {
					break
				}
				descriptor := s.run.Round.Descriptor
				require.Equal(t, minimumUpdates, descriptor.MinimumUpdates, "seed %d", seed)
				// Otherwise the bounds may fall, as in TestTheBoundsFollowThePresentMembersOnlyDownwardsIfTheOthersNeverReport.
				hasHonestMember := slices.ContainsFunc(honest, func(member uint32) bool {
					return s.run.Round.Present.HasMember(member) || s.run.Participants[member].Statistics.Magnitude > 0
				})
				for name, ratio := range map[string]float64{"norm": descriptor.Plan.NormBound / first.NormBound, "entry": descriptor.Plan.EntryBound / first.EntryBound} {
					require.True(t, ratio <= margin && (!hasHonestMember || ratio >= 1/margin/firstRoundMargin), "seed %d: the %s bound moved by a factor of %g", seed, name, ratio)
				}
				require.LessOrEqual(t, descriptor.Plan.Step/first.Step, margin, "seed %d", seed)
				if s.runRound() {
					savedRoundCount++
				}
				require.True(t, s.run.Round != nil || presentCount < minimumUpdates, "seed %d: the publication opened no round", seed)
			}
			if presentCount >= minimumUpdates { // The first round may have the previous shift's roster.
				require.GreaterOrEqual(t, savedRoundCount, 3, "seed %d", seed)
			}
		}
	}
}

// The members that are not present have never reported, and the others' residuals are far from the recipe's estimate.
func TestTheBoundsFollowThePresentMembersOnlyDownwardsIfTheOthersNeverReport(t *testing.T) {
	for seed := range uint64(24) {
		s := newSimulatedRun(t, seed, 12+4*int(seed))
		learning := &s.run.Settings.Learning
		learning.AnnealFraction, learning.Gain, learning.LearningRate, learning.PartitionPeriod = 0, 3, typicalDeviation/3, 1
		members, factor := s.state.ListRunMembers(s.run), []float64{0.002, 50}[seed%2]
		_, minimumUpdates := s.run.Settings.ComputeQuorum(len(members))
		presentCount := minimumUpdates + s.random.IntN(len(members)/2-minimumUpdates)
		s.openRound()
		for index, member := range members {
			if index < presentCount {
				s.deviations[member] = factor * typicalDeviation
			} else {
				s.setAttendance(member, attendanceAway+attendance(s.random.IntN(int(attendanceCount-1))))
			}
		}
		for index := range 5 {
			require.True(t, s.runRound() || index < 2, "seed %d: round %d is empty", seed, index+1)
		}
		plan, report := s.run.Round.Descriptor.Plan, s.run.Participants[1].Statistics
		if factor > 1 { // A hostile minority could send the same reports.
			require.Less(t, plan.EntryBound, learning.EntryBoundRatio*float64(report.Magnitude)/2, "seed %d", seed)
			continue
		}
		require.InEpsilon(t, learning.EntryBoundRatio*float64(report.Magnitude), plan.EntryBound, 0.2, "seed %d", seed)
		require.InEpsilon(t, learning.NormBoundRatio*float64(report.Norm), plan.NormBound, 0.2, "seed %d", seed)
	}
}

// Eleven of 20 members never report, and one reports about the estimate. The other eight have far smaller residuals.
func TestOneLargeReportEmptiesNoRoundIfHalfNeverReport(t *testing.T) {
	s := newSimulatedRun(t, 1, 20)
	s.openRound()
	announceAbsence(s.state, 10)
	for member := range uint32(8) {
		s.deviations[member+1] = typicalDeviation / 500
	}
	s.deviations[9] = typicalDeviation
	for index := range 12 {
		require.True(t, s.runRound() || index < 2, "round %d is empty", index+1)
	}
}

// The minimum of 4 needs one of the two hostile members, whose updates are full.
func TestSmallReportsOfANeededMinorityDoNotLowerTheStepOfSavedRounds(t *testing.T) {
	s := newSimulatedRun(t, 1, 6)
	s.run.Settings.Learning.AnnealFraction, s.run.Settings.Learning.Gain, s.falseEntryCount = 0, 3, simulatedParameterCount
	s.setSenders(3, 4, 5, 6)
	s.falseReports = map[uint32]round.Statistics{1: {Magnitude: 1e-9, Norm: 1}, 2: {Magnitude: 1e-9, Norm: 1}}
	s.openRound()
	for range 4 {
		require.True(t, s.runRound())
	}
	expected := s.run.Round.Descriptor.Plan.Step
	announceAbsence(s.state, 6)
	for range 4 {
		require.True(t, s.runRound())
		require.Greater(t, s.run.Round.Descriptor.Plan.Step, expected/2)
	}
}

// Eleven of 20 members send nothing, and members 10 to lastReadyMember are ready. Member 9 reports about the estimate, and eight far less.
func TestReadyMembersWithoutAReportEmptyNoRound(t *testing.T) {
	for name, test := range map[string]struct {
		lastReadyMember uint32
		reportsOnce     bool
		// Three coarse rounds refine the step. Members that have reported must first miss two deadlines of saved rounds.
		initialRoundCount int
	}{"they leave the quorum": {17, false, 3}, "they stay in the quorum": {14, false, 3}, "they report once": {17, true, 11}} {
		t.Run(name, func(t *testing.T) {
			s := newSimulatedRun(t, 1, 20)
			s.openRound()
			announceAbsence(s.state, int(test.lastReadyMember)+1)
			for member := uint32(9); member <= test.lastReadyMember; member++ {
				s.deviations[member] = typicalDeviation
			}
			if test.reportsOnce {
				require.True(t, s.runRound())
			}
			s.deviations = map[uint32]float64{9: typicalDeviation}
			for member := range uint32(8) {
				s.deviations[member+1] = typicalDeviation / 500
			}
			for index := range 20 {
				require.True(t, s.runRound() || index < test.initialRoundCount, "round %d is empty", index+1)
			}
		})
	}
}

// Members 10 to 14 send one large update. The other senders are a quorum without them, so no saved round reaches its deadline.
func TestSilentMembersWithALargeReportEmptyNoRoundWhileTheyStayInTheQuorum(t *testing.T) {
	s := newSimulatedRun(t, 1, 20)
	s.openRound()
	announceAbsence(s.state, 15)
	s.setSenders(9, 10, 11, 12, 13, 14)
	require.True(t, s.runRound())
	s.deviations = map[uint32]float64{9: typicalDeviation}
	for member := range uint32(8) {
		s.deviations[member+1] = typicalDeviation / 500
	}
	var err error
	for index := range 24 {
		if !s.runRound() && index >= 16 {
			err = fmt.Errorf("round %d is empty", index+2)
		}
	}
	knownbug.ExpectFailure(t, "Rounds can be empty in turns", err)
}

// The hostile members cause three coarse rounds before the honest ones begin, and then send full updates with small reports.
func TestARefinementEndsOnceEnoughHonestMembersReport(t *testing.T) {
	for _, memberCount := range []uint32{9, 13, 20, 41} {
		s := newSimulatedRun(t, 1, int(memberCount))
		learning := &s.run.Settings.Learning
		learning.AnnealFraction, learning.Gain, learning.LearningRate = 0, 3, typicalDeviation/3
		hostileCount := (memberCount - 1) / 2
		for member := range hostileCount {
			s.falseReports[member+1] = round.Statistics{Magnitude: 1e-9, Norm: 1}
		}
		first := s.openRound().Descriptor
		for range 3 {
			require.False(t, s.runRound())
		}
		s.falseEntryCount = simulatedParameterCount
		for range 4 {
			require.True(t, s.runRound())
		}
		for index := range min(hostileCount, uint32(first.MinimumUpdates)) {
			s.deviations[memberCount-index] = typicalDeviation
		}
		require.True(t, s.runRound())
		require.Greater(t, s.run.Round.Descriptor.Plan.Step, first.Plan.Step/2.4, "%d members", memberCount)
	}
}

// The partitions of the first phase never change, like LoRA's A while B is 0.
func TestAPhaseWithoutResidualsDoesNotKeepRoundsEmpty(t *testing.T) {
	s := newSimulatedRun(t, 1, 6)
	s.run.Settings.Learning.PartitionPeriod = 2
	s.openRound()
	for range 24 {
		for member := range s.run.Round.Roster {
			s.deviations[member] = typicalDeviation * float64(s.run.Round.Descriptor.Plan.PartitionPhase)
		}
		s.runRound()
	}
	require.GreaterOrEqual(t, s.run.TrainedRoundCount, 8)
}

func TestNoRequestOfAMemberInvalidatesAnOpening(t *testing.T) {
	c := newConsortium(t, 12)
	c.inviteMember("newcomer")
	c.setAttendance(12, attendanceAway)
	c.openRound()
	c.submitUpdates(c.listRoster(), 0)
	publication := c.preparePublication(0)
	c.enrolMember("newcomer")
	c.setAttendance(12, attendancePresent)
	c.setAttendance(11, attendanceAway)
	c.setAttendance(10, attendanceDeclining)
	c.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: 9}})
	c.state.ApplyCommand(publication)
	current := c.run.Round
	require.Equal(t, []int{11, 7}, []int{current.Descriptor.RosterCount, current.Descriptor.QuorumCount})

	c.submitUpdates([]uint32{8, 7, 6, 5, 4}, 0)
	c.commitTick(time.Second)
	require.True(t, current.Closed, "5 are a quorum of the 8 that remain")
}

func TestTheOpenRoundKeepsItsQuorumShare(t *testing.T) {
	c := newConsortium(t, 10)
	current := c.openRound()
	c.submitUpdates([]uint32{1, 2, 3, 4}, 0)
	c.setAttendance(10, attendanceAway)
	require.Nil(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.QuorumPercent = 40 }))
	c.commitTick(time.Second)
	require.False(t, current.Closed)
}

func TestAnAbsenceOutlastsTheRun(t *testing.T) {
	c := newConsortium(t, 12)
	announceAbsence(c.state, 6)
	c.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Member: 1, IsDecline: true}})
	c.state.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
	c.run.Evaluation.Result = new(protocol.RunResult)
	request := protocol.RunRequest{Run: protocol.RunID{1}, Settings: c.run.Settings}
	require.Nil(t, c.state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: request}}).Refusal)
	c.state.ApplyCommand(&round.Command{Withdraw: &round.Withdraw{Run: c.run.ID, Member: 5, IsDecline: true, IsAway: true}})
	next := c.state.GetCurrentRun("")
	members := c.state.ListRunMembers(next)
	require.Len(t, members, 12)
	require.Equal(t, []uint32{1, 2, 3, 4}, next.ListRoster(members), "a refusal concerns only its run")
	require.True(t, next.CanOpenRound(members, true))
}

func TestTheDisclosureCountsMembersThatAreAwayOrDecline(t *testing.T) {
	c := newConsortium(t, 20)
	for member := range uint32(10) {
		c.setAttendance(member+1, attendanceAway+attendance(member%2))
	}
	for range 2 { // The first view has no round.
		for _, member := range c.state.Members {
			offer := c.state.BuildView("", member, 0).UnsignedDisclosure
			require.Equal(t, []int{20, 6}, []int{offer.RosterCount, offer.ComputeMinimumUpdates(offer.RosterCount)})
		}
		require.Equal(t, 20, c.openRound().Descriptor.GetDisclosure().RosterCount)
	}
}

func TestNewcomersCountOnceTheyAreReady(t *testing.T) {
	c := newConsortium(t, 6)
	c.openRound()
	for index := range 30 {
		c.inviteMember(string(rune('A' + index)))
		c.enrolMember(string(rune('A' + index)))
	}
	c.trainRound(time.Second)
	descriptor := c.run.Round.Descriptor
	require.Equal(t, []int{6, 4, 4}, []int{descriptor.RosterCount, descriptor.QuorumCount, descriptor.MinimumUpdates})
	c.setAttendance(7, attendancePresent)
	c.trainRound(time.Second)
	require.Len(t, c.run.Round.Roster, 7)
}

func TestCrashedMembersLeaveTheQuorumButNotTheMinimum(t *testing.T) {
	c := newConsortium(t, 40)
	c.openRound()
	survivors := c.listRoster()[:22]
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: c.listRoster()[22:]}})
	c.submitUpdates(survivors, 0)
	c.publishAtDeadline()
	descriptor := c.run.Round.Descriptor
	require.Equal(t, []int{40, 22, 14, 12}, []int{descriptor.RosterCount, descriptor.PresentCount, descriptor.QuorumCount, descriptor.MinimumUpdates})

	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: survivors}})
	c.publishAtDeadline()
	require.Equal(t, 24, c.run.Round.Descriptor.QuorumCount, "after an outage, the first members that return are no quorum")

	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: survivors}})
	c.run.Settings.QuorumPercent = 100
	c.publishAtDeadline()
	require.Equal(t, 40, c.run.Round.Descriptor.QuorumCount)
}

func TestOnlyALastingAbsenceLowersTheQuorum(t *testing.T) {
	c := newConsortium(t, 20)
	c.openRound()
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: c.listRoster()[15:]}})
	for _, expected := range []int{12, 12, 9, 9} {
		c.submitUpdates(c.listRoster()[:15], 0)
		c.state.ApplyCommand(c.preparePublication(time.Second))
		require.Equal(t, expected, c.run.Round.Descriptor.QuorumCount)
	}
	c.setAttendance(20, attendancePresent)
	c.setAttendance(20, attendanceCrashed)
	c.trainRound(time.Second)
	require.Equal(t, 16, c.run.Round.Descriptor.PresentCount, "any contact restarts the count")
}

func TestReadyMembersThatMissTwoDeadlinesLeaveTheQuorumUntilTheySend(t *testing.T) {
	c := newConsortium(t, 20)
	c.openRound()
	for range 3 {
		c.publishAtDeadline()
	}
	senders, silent := c.listRoster()[:11], c.listRoster()[11:]
	for range 2 {
		require.Equal(t, 12, c.run.Round.Descriptor.QuorumCount, "an empty round counts against nobody")
		c.submitUpdates(senders, 0)
		c.publishAtDeadline()
	}
	for range 12 {
		descriptor := c.run.Round.Descriptor
		require.Equal(t, []int{20, 11, 7, 6}, []int{descriptor.RosterCount, descriptor.PresentCount, descriptor.QuorumCount, descriptor.MinimumUpdates})
		c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: silent}})
		c.submitUpdates(senders, 0)
		c.commitTick(c.run.Round.Uploaders.Timeout)
		c.state.ApplyCommand(c.preparePublication(time.Second))
	}
	for _, member := range senders {
		require.Greater(t, c.run.Participants[member].LastSavedRound+3, c.run.GetVersion(), "member %d", member)
	}
	for range 10 {
		c.submitUpdates(c.listRoster(), 0)
		c.commitTick(c.run.Round.Uploaders.Timeout)
		c.state.ApplyCommand(c.preparePublication(time.Second))
	}
	require.Equal(t, 12, c.run.Round.Descriptor.QuorumCount)
}

// Nine of 20 ready members send only while they are outside the quorum, which brings them back into it.
func TestAMinorityThatSendsRarelyHoldsFewRoundsUntilTheirDeadline(t *testing.T) {
	const roundCount = 40
	c := newConsortium(t, 20)
	c.openRound()
	honest, hostile, deadlineCount := c.listRoster()[:11], c.listRoster()[11:], 0
	for range roundCount {
		current := c.run.Round
		c.submitUpdates(slices.DeleteFunc(slices.Clone(hostile), current.Present.HasMember), 0)
		c.submitUpdates(honest, 0)
		if c.commitTick(current.Uploaders.Timeout); !current.Closed {
			deadlineCount++
			c.commitTick(current.GetDeadline())
		}
		require.NotEmpty(t, current.Saved)
		c.state.ApplyCommand(c.preparePublication(time.Second))
	}
	var err error
	if deadlineCount > roundCount/4 {
		err = fmt.Errorf("%d of %d rounds waited for their deadline", deadlineCount, roundCount)
	}
	knownbug.ExpectFailure(t, "Members that are ready but send nothing can make two rounds wait for their deadline", err)
}

func TestASuspendedOrRevokedMemberLeavesTheOpenRound(t *testing.T) {
	for _, action := range []protocol.MemberAction{protocol.ActionSuspend, protocol.ActionRevoke} {
		c := newConsortium(t, 10)
		current := c.openRound()
		c.submitUpdates([]uint32{1, 2, 3, 4, 5}, 0)
		for index, name := range []string{"9", "10"} {
			require.False(t, current.Closed)
			require.Nil(t, c.state.ApplyCommand(&round.Command{ChangeMember: &round.ChangeMember{Name: name, Action: action}}).Refusal)
			c.commitTick(current.Uploaders.Timeout + time.Duration(index))
		}
		require.True(t, current.Closed, "after %s, 5 are a quorum of the 8 that remain", action)
	}
}

func TestOfflineMembersAndNewcomersStayOutOfTheNextRunsQuorum(t *testing.T) {
	c := newConsortium(t, 12)
	c.openRound()
	c.inviteMember("newcomer")
	c.enrolMember("newcomer")
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: c.listRoster()[6:]}})
	c.submitUpdates(c.listRoster()[:6], 0)
	c.publishAtDeadline()
	c.state.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
	c.publishAtDeadline()
	c.run.Evaluation.Result = new(protocol.RunResult)
	request := protocol.RunRequest{Run: protocol.RunID{1}, Settings: c.run.Settings}
	require.Nil(t, c.state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: request, ParameterCount: 1 << 20}}).Refusal)
	next := c.state.GetCurrentRun("")
	descriptor := c.planRound(next).Next.Descriptor
	require.Equal(t, []int{13, 6}, []int{descriptor.MemberCount, descriptor.PresentCount})
	c.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Run: next.ID, Present: []uint32{12, 13}}})
	require.Equal(t, 8, c.planRound(next).Next.Descriptor.PresentCount)
}

// Members that were too slow for one deadline can meet the next, but only if rounds wait for them.
func TestSilentMembersReturnToTheQuorumInTheNextRunOrWithALongerDeadline(t *testing.T) {
	createConsortium := func() *consortium {
		c := newConsortium(t, 20)
		c.openRound()
		for range 2 {
			c.submitUpdates(c.listRoster()[:9], 0)
			c.publishAtDeadline()
		}
		require.Equal(t, 9, c.run.Round.Descriptor.PresentCount)
		return c
	}
	for factor, expectedCount := range map[float64]int{0.5: 9, 2: 20} {
		c := createConsortium()
		require.Nil(t, c.updateSettings(func(settings *protocol.RunSettings) { settings.DeadlineSeconds *= factor }))
		c.submitUpdates(c.listRoster()[:9], 0)
		c.publishAtDeadline()
		require.Equal(t, expectedCount, c.run.Round.Descriptor.PresentCount, "the deadline was multiplied by %g", factor)
	}

	c := createConsortium()
	c.state.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
	c.publishAtDeadline()
	c.run.Evaluation.Result = new(protocol.RunResult)
	request := protocol.RunRequest{Run: protocol.RunID{1}, Settings: c.run.Settings}
	require.Nil(t, c.state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: request, ParameterCount: 1 << 20}}).Refusal)
	require.Equal(t, 20, c.planRound(c.state.GetCurrentRun("")).Next.Descriptor.PresentCount)
}

func TestMemberThatEnrolsBetweenTwoRunsIsPresentInTheSecond(t *testing.T) {
	c := newConsortium(t, 12)
	c.openRound()
	c.state.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
	c.publishAtDeadline()
	c.inviteMember("newcomer")
	c.enrolMember("newcomer")
	require.Len(t, c.state.ListRunMembers(c.run), 12, "the newcomer has no vote on the finished run")
	c.run.Evaluation.Result = new(protocol.RunResult)
	request := protocol.RunRequest{Run: protocol.RunID{1}, Settings: c.run.Settings}
	require.Nil(t, c.state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: request, ParameterCount: 1 << 20}}).Refusal)
	require.Equal(t, 13, c.planRound(c.state.GetCurrentRun("")).Next.Descriptor.PresentCount)
}

// Each firm demands a minimum of 6, and declines as it enrols. The offer reaches that with the 17th.
func TestMembersThatDeclineInTurnRaiseTheOfferedMinimum(t *testing.T) {
	c := newConsortium(t, 0)
	var minimum int
	for index := range uint32(17) {
		require.Less(t, minimum, 6)
		c.inviteMember(string(rune('A' + index)))
		c.enrolMember(string(rune('A' + index)))
		c.setAttendance(index+1, attendanceDeclining)
		offer := c.state.BuildView("", c.state.Members[0], 0).UnsignedDisclosure
		minimum = offer.ComputeMinimumUpdates(offer.RosterCount)
	}
	require.Equal(t, 6, minimum)
}

func TestLimitedMembersDoNotCountTowardsTheMinimumWithUnequalWeights(t *testing.T) {
	c := newConsortium(t, 9)
	c.run.Settings.WeightCapRatio = 4
	c.limitWeights(7, 8, 9)
	current := c.openRound()
	c.submitUpdates([]uint32{6, 7, 8, 9}, 0)
	require.Empty(t, current.Saved)
}

func TestAReturnIsNeverRefusedAndOnlyItsOwnRunRenewsTheLimit(t *testing.T) {
	c := newConsortium(t, 6)
	applyWithdrawal := func(withdrawal round.Withdraw) *protocol.Refusal {
		withdrawal.Member = 1
		return c.state.ApplyCommand(&round.Command{Withdraw: &withdrawal}).Refusal
	}
	for index := range 32 {
		require.Nil(t, applyWithdrawal(round.Withdraw{IsDecline: true, IsAway: index < 16}))
		require.Nil(t, applyWithdrawal(round.Withdraw{IsRejoin: true}))
	}
	experiment := protocol.RunID{1}
	request := protocol.RunRequest{Run: experiment, Name: "other", IsExperiment: true, Settings: c.run.Settings}
	c.state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: request, ParameterCount: 1 << 20}})
	other := c.state.GetCurrentRun("other")
	require.Nil(t, applyWithdrawal(round.Withdraw{Run: experiment, IsDecline: true, IsAway: true}))
	require.Nil(t, applyWithdrawal(round.Withdraw{Run: experiment, IsRejoin: true}))
	c.state.ApplyCommand(&round.Command{OpenRound: &round.OpenRound{Run: experiment, Round: 1, Opening: c.planRound(other)}})
	c.state.ApplyCommand(&round.Command{Tick: policy.PlanTick(other, other.GetDeadline())})
	c.state.ApplyCommand(&round.Command{Publish: &round.Publish{Run: experiment, Round: 1}})
	require.EqualValues(t, 1, other.GetVersion())
	require.ErrorContains(t, applyWithdrawal(round.Withdraw{IsDecline: true}), "32 times")

	c.openRound()
	c.trainRound(time.Second)
	require.Nil(t, applyWithdrawal(round.Withdraw{IsDecline: true, IsAway: true}))
}

func TestALateMinorityAddsAtMostTwoLengthsToTheTrainedTime(t *testing.T) {
	c := newConsortium(t, 7)
	c.openRound()
	for range 6 {
		before, length := c.run.TrainedTime, protocol.ConvertSeconds(c.run.Round.Descriptor.RoundSeconds)
		c.commitTick(length)
		c.submitUpdates([]uint32{1, 2, 3, 4}, 0)
		c.commitTick(c.run.GetDeadline() - time.Second)
		c.trainRound(c.run.GetDeadline() - time.Second)
		require.Equal(t, 3*length+time.Second, c.run.TrainedTime-before)
	}
}

// Two thirds of the members leave in round 4, and their reports would keep the step of the run's start.
func TestOldReportsFollowTheAnnealing(t *testing.T) {
	s := newSimulatedRun(t, 1, 30)
	s.run.Settings.Rounds, s.run.Settings.Learning.AnnealFraction = 20, 1
	members := s.state.ListRunMembers(s.run)
	for s.openRound(); s.run.GetVersion() < 19; {
		for _, member := range members {
			s.deviations[member] = s.run.Round.EstimatedMagnitude
		}
		require.True(t, s.runRound(), "round %d", s.run.GetVersion())
		if s.run.GetVersion() == 3 {
			announceAbsence(s.state, 11)
		}
	}
	expected := s.run.Settings.Learning.EntryBoundRatio * float64(s.run.Participants[1].Statistics.Magnitude)
	require.InEpsilon(t, expected, s.run.Round.Descriptor.Plan.EntryBound, 0.5)
}
