package policy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	// largestInterval is a multiple of every member's evaluation interval.
	largestInterval = 8
	// damageDuration has three versions that every member evaluates, and the delay of their reports.
	damageDuration = 4 * largestInterval
)

type votingMember struct {
	id        uint32
	isHostile bool
	// The member reports each multiple of interval after delay rounds, from firstVersion on.
	interval, delay, firstVersion uint32
	// The loss falls from baseLoss minus initialGain by up to gain, and has a uniform error of up to noise.
	baseLoss, initialGain, gain, noise float64
}

// votingRun is a consortium whose honest members agree: the loss falls until damagedVersion, and is then clearly higher.
type votingRun struct {
	*evaluatedRun
	random  *rand.Rand
	members []*votingMember
	// damagedVersion is 0 in a healthy run.
	damagedVersion uint32
	damage         float64
	strategy       int
}

func (s *votingRun) drawSample(member *votingMember) {
	member.baseLoss, member.gain = 2+2*s.random.Float64(), 0.3+s.random.Float64()
	member.initialGain = s.random.Float64() / float64(1+s.run.GetVersion()) // The adapter was trained on the first samples.
}

func (s *votingRun) addMember() uint32 {
	id := uint32(len(s.state.Members) + 1)
	name, key := fmt.Sprint(id), digest.ComputeSHA256(fmt.Append(nil, id))
	s.state.ApplyCommand(&round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{{Name: name, ContractCount: 1, TokenDigest: key}}}})
	require.Nil(s.t, s.state.ApplyCommand(&round.Command{Enrol: &round.Enrol{TokenDigest: key, PublicKey: key[:]}}).Refusal)
	s.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Present: []uint32{id}}})
	return id
}

func (s *votingRun) joinMember(isHostile bool) {
	member := &votingMember{
		id: s.addMember(), isHostile: isHostile, firstVersion: s.run.GetVersion(),
		interval: largestInterval >> s.random.IntN(4), delay: s.random.Uint32N(4), noise: 0.0004 * s.random.Float64(),
	}
	if s.drawSample(member); isHostile {
		member.interval, member.delay = 1, 0
	}
	s.members = append(s.members, member)
}

// hasHonestMajority counts the honest members that would remain after one more has left, against all hostile ones.
func (s *votingRun) hasHonestMajority() bool {
	honestCount := 0
	for _, member := range s.members {
		if s.run.Evaluation.Voters[member.id] && !member.isHostile && member.firstVersion+2*largestInterval < s.run.GetVersion() {
			honestCount++
		}
	}
	return 2*(honestCount-1) > len(s.run.GetComparison().Reports)
}

// changeMembers lets honest members join, leave or change their sample.
func (s *votingRun) changeMembers() {
	index := s.random.IntN(len(s.members))
	member := s.members[index]
	switch event := s.random.IntN(24); {
	case event == 0:
		for range 1 + s.random.IntN(min(12, 2*len(s.members))) {
			s.joinMember(false)
		}
	case event == 1:
		for _, changed := range s.members {
			// Two changes without a report between them would leave only the comparison with the base model.
			if changed.firstVersion+2*largestInterval < s.run.GetVersion() && s.random.IntN(4) > 0 {
				s.drawSample(changed)
				changed.firstVersion = s.run.GetVersion()
			}
		}
	case event > 7 || member.isHostile || !s.hasHonestMajority():
	default:
		s.members = slices.Delete(s.members, index, index+1)
		s.state.ApplyCommand([]*round.Command{
			{Withdraw: &round.Withdraw{Member: member.id}},
			{RecordContacts: &round.RecordContacts{Absent: []uint32{member.id}}},
			{ChangeMember: &round.ChangeMember{Name: fmt.Sprint(member.id), Action: protocol.ActionRevoke}},
		}[event%3])
	}
}

func (s *votingRun) reportVersion(member *votingMember, version uint32) {
	progress := float64(version) / 200
	if s.damagedVersion > 0 && version >= s.damagedVersion {
		progress = float64(s.damagedVersion-1)/200 - s.damage*member.baseLoss/member.gain
	}
	loss, baseLoss := member.baseLoss-member.initialGain-member.gain*progress+member.noise*s.random.Float64(), member.baseLoss
	if member.isHostile {
		switch strategy := s.strategy; {
		case strategy == 0 || (strategy == 1 && version%16 >= 8):
			return
		case strategy <= 2:
			loss = baseLoss - float64(version)/200
		case strategy == 3:
			loss = baseLoss + float64(version)
		case strategy == 4:
			loss = 10 * s.random.Float64()
		default:
			loss, baseLoss = 1000*s.random.Float64(), 1000*s.random.Float64()
		}
	}
	s.reportLoss(member.id, version, loss, baseLoss)
}

func (s *votingRun) trainRound() {
	for _, member := range s.members {
		if newest := s.run.GetVersion(); newest >= member.firstVersion+member.delay {
			if version := newest - member.delay; version%member.interval == 0 || version == member.firstVersion {
				s.reportVersion(member, version)
			}
		}
	}
	s.reportCandidates(s.members)
	s.recordSelection()
	s.publishVersion(false)
}

// reportCandidates lets the members evaluate the earlier versions that the cluster asks for.
func (s *votingRun) reportCandidates(members []*votingMember) {
	for _, member := range members {
		for range 2 {
			if version, isMissing := s.run.FindCandidate(member.id); isMissing {
				s.reportVersion(member, version)
			}
		}
	}
}

// startVotingRun trains through the changes of the roster, and then until every honest member has reported twice.
func startVotingRun(t *testing.T, seed uint64) *votingRun {
	random := rand.New(rand.NewPCG(seed, 1))
	s := &votingRun{evaluatedRun: newEvaluatedRun(t, 0), random: random, strategy: random.IntN(6)}
	honestCount := 1 + random.IntN(10)
	hostileCount := max(honestCount-1-random.IntN(3), 0)
	for index := range honestCount + hostileCount {
		s.joinMember(index >= honestCount)
	}
	for changeCount := random.Uint32N(60); s.run.GetVersion() < changeCount+3*largestInterval; s.trainRound() {
		if s.run.GetVersion() < changeCount {
			s.changeMembers()
		}
		require.False(t, s.run.Paused, "seed %d paused a healthy run at version %d", seed, s.run.GetVersion())
	}
	return s
}

// finishRun stops the run, and returns its result after the reports of the members for which isReporting is true.
func (s *votingRun) finishRun(isReporting func(*votingMember) bool) protocol.RunResult {
	s.stopRun()
	for _, member := range s.members {
		if isReporting(member) {
			s.reportVersion(member, s.run.GetVersion())
			s.recordSelection() // A request for a candidate first closes the nomination.
			s.reportCandidates([]*votingMember{member})
			s.recordSelection()
		}
	}
	s.recordTimeout()
	return s.run.GetResult()
}

func TestHealthyRunDeliversItsLastVersionWhateverAMinorityReports(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		s := startVotingRun(t, seed)
		expected := protocol.RunResult{Version: s.run.GetVersion(), LastVersion: s.run.GetVersion()}
		require.Equal(t, expected, s.finishRun(func(*votingMember) bool { return true }), "seed %d", seed)
	}
}

func TestDamagePausesARunAndIsNeverDeliveredWhateverAMinorityReports(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		s := startVotingRun(t, seed)
		// The smaller damage often stays below the base loss. Both exceed the gain of one interval.
		s.damagedVersion, s.damage = s.run.GetVersion()+1, []float64{0.06, 2}[s.random.IntN(2)]
		endsEarly, endVersion := s.random.IntN(2) == 0, s.damagedVersion+damageDuration
		if endsEarly {
			endVersion = s.damagedVersion + s.random.Uint32N(largestInterval)
		}
		for s.run.GetVersion() < endVersion {
			s.trainRound()
		}
		require.True(t, endsEarly || s.run.Paused, "seed %d did not pause", seed)
		version := s.finishRun(func(member *votingMember) bool { return member.isHostile || s.random.IntN(2) == 0 }).Version
		require.Less(t, version, s.damagedVersion, "seed %d", seed)
		require.GreaterOrEqual(t, version+2*largestInterval, s.damagedVersion, "seed %d discarded healthy versions", seed)
	}
}
