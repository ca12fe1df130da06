package operator_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func TestScreeningLimitsTheWeightOfRepeatedUpdatesUntilItsMemberAgrees(t *testing.T) {
	t.Parallel()
	t.Run("spikes, default settings", func(t *testing.T) {
		t.Parallel()
		spikes := make([]float32, parameterCount)
		for index := 0; index < parameterCount; index += 200 {
			spikes[index] = 4e-3
		}
		checkWeightLimit(t, spikes)
	})
	// With the default decay, error feedback selects other entries of a constant dense delta in each round.
	t.Run("dense delta, almost no residual", func(t *testing.T) {
		t.Parallel()
		checkWeightLimit(t, generateValues(2, parameterCount), "learning.decay=0.1")
	})
}

// checkWeightLimit lets one of 8 members submit repeatedDelta until it is limited, and then deltas that agree with the others'.
func checkWeightLimit(t *testing.T, repeatedDelta []float32, assignments ...string) {
	c := startConsortium(t, 0)
	firms := c.inviteFirms(8)
	c.writeAdapter("initial")
	c.createRun("initial", append([]string{"screening=true", "rounds=100"}, assignments...)...)
	getWeightRatio := func() float64 {
		members := c.getReport().Members
		return float64(members[0].Weight) / float64(members[1].Weight)
	}

	// The other members have no common direction, or the repetition would suspend its member at once.
	for version := uint32(0); version == 0 || getWeightRatio() == 1; version++ {
		require.Less(t, int(version), 10, "the member that repeats its updates still has its full weight")
		c.completeScreenedRound(firms, func(index int, task *member.Task) {
			values := generateValues(uint64(task.Round)<<8+uint64(index), parameterCount)
			if index == 0 {
				values = repeatedDelta
			}
			c.submitValues(firms[index], task, values)
		})
	}
	require.InEpsilon(t, 0.1, getWeightRatio(), 0.01)
	require.Contains(t, c.runCommand("member", "list"), "weight limited by screening")
	require.Contains(t, c.runCommand("audit"), protocol.EventWeightLimited)

	for getWeightRatio() < 1 {
		require.Less(t, int(c.trainWithCommonDirection(firms, nil).Version), 20, "the weight is still limited")
	}
	require.Regexp(t, `^s+$`, c.getReport().Members[0].RecentRounds)
	require.Contains(t, c.runCommand("audit"), protocol.EventWeightRestored)
	c.runCommand("status", "--strict")
}

func TestScreeningSuspendsASignFlipperAmongFourMembers(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(4)
	c.writeAdapter("initial")
	c.createRun("initial", "screening=true", "rounds=100")

	for run := c.getRun(); run.Round == nil || run.Round.Descriptor.RosterCount == len(firms); {
		require.Less(t, int(run.Version), 10, "the sign flipper is still in the roster")
		run = c.trainWithCommonDirection(firms, firms[0])
	}
	for index, status := range c.getReport().Members {
		require.Equal(t, index == 0, status.State == protocol.MemberSuspended, status.Name)
	}
}

func TestSuspendedMemberDiscardsItsResidualAndIsNotSuspendedAgain(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(6)
	c.writeAdapter("initial")
	run := c.createRun("initial", "screening=true", "rounds=100")

	for run.Round == nil || run.Round.Descriptor.RosterCount == len(firms) {
		require.Less(t, int(run.Version), 10, "the sign flipper is still in the roster")
		run = c.completeScreenedRound(firms, func(index int, task *member.Task) {
			values := generateValues(uint64(task.Round)<<8+uint64(index), parameterCount)
			for position, common := range generateValues(1, parameterCount) {
				if values[position] += common / 2; index == 0 {
					values[position] *= -100
				}
			}
			c.submitValues(firms[index], task, values)
		})
	}
	for run.Round.Descriptor.RosterCount < len(firms) {
		require.Less(t, int(run.Version), 20, "the suspension has not ended")
		run = c.trainWithCommonDirection(firms[1:], nil)
	}
	for range 3 {
		run = c.trainWithCommonDirection(firms, nil)
		require.Equal(t, 1, c.getReport().Members[0].SuspensionCount, "suspensions at version %d", run.Version)
	}
	for index, trained := range firms {
		ledger, err := member.ReadLedger(trained.directory)
		require.NoError(t, err)
		discards := slices.DeleteFunc(ledger.Records, func(record member.LedgerRecord) bool { return record.Event != member.EventDiscarded })
		require.Len(t, discards, max(0, 1-index), "discards of member %d", index)
	}
}
