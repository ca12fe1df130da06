package outbox_test

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member/outbox"
)

const coordinateCount = 4

type vector [coordinateCount]float64

func (v vector) addScaled(factor float64, other vector) vector {
	for index := range v {
		v[index] += factor * other[index]
	}
	return v
}

// member is all that a commit stores. Decays are powers of two and all other values small integers, so sums are nearly exact.
type member struct {
	account outbox.Account
	stored  vector
	// accepted and removed are the totals that the member declares: its deltas, and its decay and discards.
	accepted, removed vector
	// outboxShare is the product of the decays since the outbox was filled.
	outboxShare float64
}

// simulation plays a trainer, a cluster and crashes against one member.
type simulation struct {
	member
	t      *testing.T
	random *rand.Rand
	round  protocol.Descriptor
	// entries has the content of each update, numbered from 1 by its LevelValue. received has the one that the cluster got for each round.
	entries  []vector
	received map[uint32]float64
	// saved is the sum of the updates that the cluster has merged, and savedRounds has their rounds.
	saved       vector
	savedRounds map[uint32]bool
}

func (s *simulation) getEntries(update *outbox.Update) vector {
	if update == nil {
		return vector{}
	}
	return s.entries[int(update.LevelValue)-1]
}

func (s *simulation) getResidual() vector {
	update := s.account.Update
	if update != nil && update.IsSaved {
		return s.stored.addScaled(-s.account.GetStoredLevelValue()/update.LevelValue, s.getEntries(update))
	}
	return s.stored.addScaled(-1, s.getEntries(update))
}

// applyChange declares a decay of the residual and the outbox.
func (s *simulation) applyChange(change outbox.Change, delta vector) {
	if saved := change.Saved; saved != nil {
		s.stored = s.stored.addScaled(-change.SavedLevelValue/saved.LevelValue, s.getEntries(saved))
	}
	s.accepted, s.removed = s.accepted.addScaled(change.Gain, delta), s.removed.addScaled(1-change.Decay, s.stored)
	s.stored = vector{}.addScaled(change.Decay, s.stored).addScaled(change.Gain, delta)
	if s.account.GetOutbox() != nil {
		s.outboxShare *= change.Decay
	}
}

// resolveOutbox takes back the declared decay of a saved update.
func (s *simulation) resolveOutbox(isSaved bool) {
	if isSaved {
		s.removed = s.removed.addScaled(s.outboxShare-1, s.getEntries(s.account.Update))
	}
	s.account.ResolveOutbox(isSaved)
}

func (s *simulation) selectUpdate() {
	change := s.account.PrepareSelection(&s.round)
	change.Decay = cmp.Or(change.Decay, 1)
	s.applyChange(change, vector{})
	s.fillOutbox()
}

func (s *simulation) fillOutbox() {
	var entries vector
	for index, value := range s.stored {
		entries[index] = float64(int(value) * s.random.IntN(2))
	}
	s.entries, s.outboxShare = append(s.entries, entries), 1
	require.NoError(s.t, s.account.FillOutbox(outbox.Update{Round: s.round.Round, LevelValue: float64(len(s.entries))}))
}

func (s *simulation) acceptDelta() {
	var delta vector
	for index := range delta {
		delta[index] = float64(s.random.IntN(21) - 10)
	}
	demand := outbox.Demand(s.random.IntN(3))
	if unresolved := s.account.GetOutbox(); unresolved != nil && unresolved.Round < s.round.Round {
		demand = outbox.DemandNone // The delta is of an earlier task, because no task is issued while the outbox is filled.
	}
	change, needsUpdate := s.account.AcceptDelta(&s.round, s.random.IntN(2), demand)
	s.applyChange(change, delta)
	if needsUpdate {
		s.fillOutbox()
	}
}

// changeMember applies one random transition under the conditions on which the agent would.
func (s *simulation) changeMember() {
	unresolved := s.account.GetOutbox()
	switch action := s.random.IntN(12); {
	case action < 4:
		s.acceptDelta()
	case action < 6 && unresolved == nil && s.account.LastUpdateRound < s.round.Round:
		s.selectUpdate()
	case action == 6:
		s.account.RetractOutbox()
	case action == 7 && unresolved == nil:
		s.removed, s.stored = s.removed.addScaled(1, s.getResidual()), vector{}
		s.account.ClearMass()
	case action < 10 && unresolved != nil:
		s.account.ReleaseOutbox()
	case unresolved != nil && (s.savedRounds[unresolved.Round] || unresolved.Round < s.round.Round):
		s.resolveOutbox(s.savedRounds[unresolved.Round])
	}
}

// changeCluster delivers a released outbox, saves the received update, or opens the next round.
func (s *simulation) changeCluster() {
	number := s.round.Round
	if unresolved := s.account.GetOutbox(); unresolved != nil && !s.account.IsOutboxUnsent && unresolved.Round == number {
		if earlier, isReceived := s.received[number]; isReceived {
			require.InDelta(s.t, earlier, unresolved.LevelValue, 0, "round %d got two different updates", number)
		}
		s.received[number] = unresolved.LevelValue
	}
	if index, isReceived := s.received[number]; isReceived && !s.savedRounds[number] && s.random.IntN(2) == 0 {
		s.saved, s.savedRounds[number] = s.saved.addScaled(1, s.entries[int(index)-1]), true
	} else if s.random.IntN(4) == 0 {
		s.round.Round++
		s.round.Progress += float64(s.random.IntN(2))
	}
}

// Invariant 7: for every coordinate, the accepted deltas equal the saved updates, residual, outbox and declared decay or discard.
func TestAnySequenceOfTransitionsAndCrashesConservesMass(t *testing.T) {
	for seed := range uint64(200) {
		s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), received: map[uint32]float64{}, savedRounds: map[uint32]bool{}}
		s.round = protocol.Descriptor{Round: 1, Plan: protocol.Plan{Gain: 2, Anneal: 0.5, Decay: []float64{0, 0.5, 1}[seed%3], DecaysAfterSave: seed%2 == 0}}
		for step := range 300 {
			committed := s.member
			if s.changeMember(); s.random.IntN(8) == 0 { // A crash precedes the commit, and the agent reads its stored state.
				encoded, err := json.Marshal(committed.account)
				require.NoError(t, err)
				s.member, s.account = committed, outbox.Account{}
				require.NoError(t, json.Unmarshal(encoded, &s.account))
			}
			s.changeCluster()
			total := s.saved.addScaled(1, s.getResidual()).addScaled(1, s.removed)
			if unresolved := s.account.GetOutbox(); unresolved != nil && !s.savedRounds[unresolved.Round] {
				total = total.addScaled(1, s.getEntries(unresolved))
			}
			require.InDeltaSlice(t, s.accepted[:], total[:], 1e-9, "seed %d, step %d", seed, step)
		}
		require.NotEmpty(t, s.savedRounds, "seed %d", seed)
		require.InDelta(t, len(s.savedRounds), s.account.SavedCount, 1, "seed %d", seed)
	}
}

// The oracle is a member in lockstep, whose every delta follows the receipt.
func TestEachSavedUpdateDecaysItsRemainderOnceWheneverTheDeltasArrive(t *testing.T) {
	for seed := range uint64(50) {
		s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0))}
		s.round = protocol.Descriptor{Round: 1, Plan: protocol.Plan{Gain: 1, Anneal: 1, Decay: 0.5, DecaysAfterSave: true}}
		var expected vector
		acceptDeltas := func() (sum vector) {
			for range s.random.IntN(3) {
				delta := vector{64, float64(s.random.IntN(99)), -7, 1}
				change, _ := s.account.AcceptDelta(&s.round, 1, outbox.DemandNone)
				s.applyChange(change, delta)
				sum = sum.addScaled(1, delta)
			}
			return sum
		}
		for ; s.round.Round <= 30; s.round.Round++ {
			s.selectUpdate()
			require.InDeltaSlice(t, expected[:], s.stored[:], 1e-9, "seed %d, round %d", seed, s.round.Round)
			remainder, deltasDuringUpload := s.getResidual(), acceptDeltas()
			s.resolveOutbox(true)
			expected = deltasDuringUpload.addScaled(1, acceptDeltas()).addScaled(0.5, remainder)
		}
	}
}
