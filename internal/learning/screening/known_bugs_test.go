package screening_test

import (
	"errors"
	"fmt"
	"testing"

	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/testbed/knownbug"
)

const honestLimitIssue = "Screening can limit an honest member's weight"

// The run starts from a fitted adapter: member 0 descends towards an optimum on the other side of it.
func TestHonestMemberThatOpposesTheOthersFromTheStartIsNotLimited(t *testing.T) {
	t.Parallel()
	getCohortDescent := func(c components) float64 { return 0.1*(-4*c.common-c.merged) + c.own }
	getOtherDescent := func(c components) float64 { return 0.1*(c.common-c.merged) + c.own }
	var err error
	if rounds := (scenario{5, 1, 20, getCohortDescent, getOtherDescent}).runRounds(t, 1, 1)[0]; len(rounds) > 0 {
		err = fmt.Errorf("honest member 0 was limited in rounds %v", rounds)
	}
	knownbug.ExpectFailure(t, honestLimitIssue, err)
}

// With the gradient negated, member 0 is honest and the other nine senders are a hostile minority. See journal/bug-lone-flipper-unlimited-in-shift.md.
func TestALoneFlipperIsLimitedWhileHalfOfTheMembersAreAway(t *testing.T) {
	t.Parallel()
	var err error
	if (scenario{20, 1, 30, scaleGradient(1, -1), scaleGradient(1, 1)}).runShift(t, 1, 1, shift{awayCount: 10, awayRound: 4})[0] == nil {
		err = errors.New("sign flipper 0 was never limited")
	}
	knownbug.ExpectFailure(t, "Sign flippers are not limited while half of the members send nothing", err)
}

func TestNoMemberWithUnrelatedDataIsLimitedIn5000Rounds(t *testing.T) {
	t.Parallel()
	var err error
	if limitedCount := countLimitedMembers(0, 3, 0.5); limitedCount > 0 {
		err = fmt.Errorf("%d of %d honest members were limited", limitedCount, syntheticMemberCount)
	}
	knownbug.ExpectFailure(t, honestLimitIssue, err)
}

// The scores are the means of a slow bounded-flip member in a recorded run. See journal/attacks-in-shifts.md.
func TestASlowFlipperIsLimited(t *testing.T) {
	var err error
	if !(memberRecord{}).addUpdates(120, screening.Score{Agreement: -1.25, MedianAgreement: 1.55}).IsWeightLimited(0) {
		err = errors.New("the flipper has its full weight after 120 updates")
	}
	knownbug.ExpectFailure(t, "Slow sign flippers can escape", err)
}

// Seven flippers and one honest member are every second round.
func TestAMinorityGetsNoHonestMemberLimitedAtAQuorumOfHalf(t *testing.T) {
	t.Parallel()
	var err error
	for member := range (scenario{16, 7, 24, scaleGradient(-0.6, -0.6), scaleGradient(0.6, 0.6)}).runShift(t, 1, 1, shift{quorumPercent: 50}) {
		if member >= 7 {
			err = fmt.Errorf("honest member %d was limited", member)
		}
	}
	knownbug.ExpectFailure(t, honestLimitIssue, err)
}
