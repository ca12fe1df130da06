package operator_test

import (
	"fmt"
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

// Invariants 7 and 9 hold for a member that screening limits, whether or not it is honest.
func TestLimitedSignFlipperIsSavedInEachRoundAndKeepsItsResidual(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 6} {
		t.Run(fmt.Sprintf("%d members", memberCount), func(t *testing.T) {
			t.Parallel()
			c := startConsortium(t, 0)
			firms := c.inviteFirms(memberCount)
			c.writeAdapter("initial")
			run := c.createRun("initial", "screening=true", "rounds=100")
			getFlipper := func() protocol.MemberStatus { return c.getReport().Members[0] }

			for !getFlipper().WeightLimited {
				require.Less(t, int(run.Version), 10, "the sign flipper still has its full weight")
				run = c.trainWithCommonDirection(firms, firms[0])
			}
			c.trainWithCommonDirection(firms, firms[0])
			for index, status := range c.getReport().Members {
				require.Equal(t, protocol.MemberActive, status.State, status.Name)
				require.Equal(t, index == 0, status.WeightLimited, status.Name)
			}
			require.Contains(t, c.runCommand("audit", "--member", "firm-0"), "opposed")
			output, _ := c.expectExit(5, "status", "--strict")
			require.Contains(t, output, `screening has limited the weight of "firm-0"`)
			t.Run("status page", func(t *testing.T) {
				page := openMemberDetail(t, c.startDashboard(), getFlipper().ID)
				page.WaitForText("dialog", "limited")
				page.WaitForText("#warnings", `"firm-0"`)
			})

			for range 3 {
				c.trainWithCommonDirection(firms, nil)
			}
			c.runCommand("member", "reinstate", "firm-0")
			require.Regexp(t, `^s+$`, getFlipper().RecentRounds)
			c.runCommand("status", "--strict")
			for index, trained := range firms {
				ledger, err := member.ReadLedger(trained.directory)
				require.NoError(t, err)
				require.False(t, slices.ContainsFunc(ledger.Records, func(record member.LedgerRecord) bool { return record.Event == member.EventDiscarded }), "member %d", index)
			}
		})
	}
}

// Such a limit would empty the next rounds until the leader ends it, and the member's next update would renew it.
func TestScreeningStartsNoLimitThatLeavesFewerThanMinimumUpdates(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(4)
	c.writeAdapter("initial")
	c.createRun("initial", "screening=true", "rounds=100", "minimum_updates=4")
	for range 10 {
		c.trainWithCommonDirection(firms, firms[0])
		require.NotContains(t, c.runCommand("audit"), protocol.EventWeightLimited)
	}
}
