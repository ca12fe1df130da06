package screening_test

import (
	"fmt"
	"testing"

	"sparsemerge/internal/testbed/knownbug"
)

func TestMemberIsNotSuspendedAgainAfterItsLastBadDelta(t *testing.T) {
	t.Parallel()
	getInflatedValue := func(c components) float64 { return 100 * getFlippedValue(c) }
	var err error
	if rounds := (scenario{16, 1, 40, limitToRounds(1, 2, getInflatedValue), getHonestValue}).runRounds(t, 1).suspensionRounds[0]; len(rounds) > 1 {
		err = fmt.Errorf("the last bad delta was in round 2, but the member was suspended in rounds %v", rounds)
	}
	knownbug.ExpectFailure(t, "Screening can suspend a member that is honest again", err)
}
