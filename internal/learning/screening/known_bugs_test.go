package screening_test

import (
	"fmt"
	"slices"
	"testing"

	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/testbed/knownbug"
)

// The run starts from a fitted adapter: member 0 descends towards an optimum on the other side of it.
func TestHonestMemberThatOpposesTheOthersFromTheStartIsNotSuspended(t *testing.T) {
	t.Parallel()
	getCohortDescent := func(c components) float64 { return 0.1*(-4*c.common-c.merged) + c.own }
	getOtherDescent := func(c components) float64 { return 0.1*(c.common-c.merged) + c.own }
	var err error
	if rounds := (scenario{5, 1, 20, getCohortDescent, getOtherDescent}).runRounds(t, 1, true).suspensionRounds[0]; len(rounds) > 0 {
		err = fmt.Errorf("honest member 0 was suspended in rounds %v", rounds)
	}
	knownbug.ExpectFailure(t, "Screening can suspend an honest member", err)
}

func TestNoMemberWithUnrelatedDataIsLimitedIn5000Rounds(t *testing.T) {
	t.Parallel()
	var err error
	if limitedCount := countLimitedMembers(0, 3, 0.5); limitedCount > 0 {
		err = fmt.Errorf("%d of %d honest members were suspended or limited", limitedCount, syntheticMemberCount)
	}
	knownbug.ExpectFailure(t, "Screening can suspend an honest member", err)
}

// Its evidence is far above the suspension limit, and each honest update cancels little of it.
func TestMemberIsNotSuspendedAgainAfterALongAttack(t *testing.T) {
	t.Parallel()
	const lastBadRound = 40
	var err error
	rounds := scenario{12, 1, 70, limitToRounds(1, lastBadRound, getInflatedNoise), getHonestValue}.runRounds(t, 1, true).suspensionRounds[0]
	if slices.Max(rounds) > lastBadRound+2*screening.SuspensionLength {
		err = fmt.Errorf("the last bad delta was in round %d, but the member was suspended in rounds %v", lastBadRound, rounds)
	}
	knownbug.ExpectFailure(t, "A member that is honest again recovers slowly from screening", err)
}
