package screening_test

import (
	"fmt"
	"testing"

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

func TestNoMemberWithUnrelatedDataIsLimitedIn5000Rounds(t *testing.T) {
	t.Parallel()
	var err error
	if limitedCount := countLimitedMembers(0, 3, 0.5); limitedCount > 0 {
		err = fmt.Errorf("%d of %d honest members were limited", limitedCount, syntheticMemberCount)
	}
	knownbug.ExpectFailure(t, honestLimitIssue, err)
}
