package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

// trainWithPublicLosses publishes 30 versions. The last publicCount of 5 members report losses on public text.
func trainWithPublicLosses(publicCount uint32, getPublicLoss, getHeldOutLoss func(member, version uint32) float64) *lossFixture {
	f := newLossFixture(5)
	for version := range uint32(31) {
		if version > 0 {
			f.publishVersion(false)
		}
		for member := uint32(1); member <= 5; member++ {
			getLoss, isPublic := getHeldOutLoss, member > 5-publicCount
			if isPublic {
				getLoss = getPublicLoss
			}
			report := protocol.Evaluation{Version: version, Loss: getLoss(member, version), BaseLoss: 3, IsPublic: isPublic}
			f.state.ApplyCommand(&Command{Evaluate: &Evaluate{Member: member, Evaluation: report}})
		}
	}
	return f
}

func TestPublicLossesOfAnOrdinaryRunShowOnlySevereDamage(t *testing.T) {
	computeDrift := func(_, version uint32) float64 { return 3 + float64(version)/20 }
	computeDriftWithDamage := func(member, version uint32) float64 {
		if version > 20 {
			return 9
		}
		return computeDrift(member, version)
	}
	computeFalseRise := func(_, version uint32) float64 { return 3 + float64(version) }
	computeSlowDrift := func(_, version uint32) float64 { return 3 + float64(version)/100 }
	computeDamage := computeLossWithDamage(21, 9)
	computeDamageOrFalseRise := func(member, version uint32) float64 {
		if member <= 2 {
			return computeFalseRise(member, version)
		}
		return computeDamage(member, version)
	}
	// One of the three members with held-out losses keeps improving.
	computeSlowRise := func(member, version uint32) float64 {
		if member == 3 || version <= 10 {
			return computeHealthyLoss(member, version)
		}
		return 2.9 + float64(version-10)/100
	}
	for name, test := range map[string]struct {
		publicCount                          uint32
		getPublicLoss, getHeldOutLoss        func(member, version uint32) float64
		expectedBestVersion, expectedVersion uint32
		isPaused                             bool
	}{
		"drift":                      {3, computeDrift, computeHealthyLoss, 30, 30, false},
		"drift of all":               {5, computeDrift, nil, 30, 30, false},
		"drift and a false minority": {3, computeDrift, computeFalseRise, 30, 30, false},
		"damage":                     {3, computeDriftWithDamage, computeHealthyLoss, 20, 20, true},
		"damage of held-out losses":  {2, computeHealthyLoss, computeLossWithDamage(21, 2.9), 20, 20, true},
		"public minority":            {2, computeSlowDrift, computeSlowRise, 10, 30, false},
		"falling public minority":    {2, computeHealthyLoss, computeSlowRise, 30, 30, false},
		"false held-out majority":    {2, computeDamage, computeDamageOrFalseRise, 20, 20, true},
	} {
		f := trainWithPublicLosses(test.publicCount, test.getPublicLoss, test.getHeldOutLoss)
		require.Equal(t, test.expectedBestVersion, *f.run.Losses.findBestVersion(), name)
		status := f.run.getStatus(0)
		for _, point := range status.Losses {
			require.EqualValues(t, 5-test.publicCount, point.ReportCount, name)
		}
		require.Equal(t, test.publicCount < 5, len(status.Losses) == 31, name)
		require.Equal(t, test.publicCount > 2, status.BestVersion == nil, name)
		require.Equal(t, test.isPaused, f.run.Paused, name)
		require.Equal(t, test.expectedVersion, f.finishRun(t).Version, name)
		require.Equal(t, status.BestVersion, f.run.getStatus(0).BestVersion, name)
	}
}

const ownBudgetIssue = "Members with their own budget notice only sudden, severe damage"

func TestMembersWithPublicLossesRejectGradualDamage(t *testing.T) {
	computeLoss := func(member, version uint32) float64 {
		return computeHealthyLoss(member, version) + float64(max(version, 20)-20)/2
	}
	f := trainWithPublicLosses(3, computeLoss, computeLoss)
	knownbug.ExpectFailure(t, ownBudgetIssue, checkResult(f.finishRun(t), 20))
}

func TestMinorityCannotHoldTheBestVersionWhilePublicLossesDrift(t *testing.T) {
	computeLoss := func(member, version uint32) float64 {
		if member != 3 && version <= 20 {
			return 3 + float64(version)/100
		}
		return computeLossWithDamage(21, 9)(member, version)
	}
	f := trainWithPublicLosses(2, computeLoss, computeLoss)
	knownbug.ExpectFailure(t, ownBudgetIssue, checkResult(f.finishRun(t), 20))
}

func TestPrivateRunDoesNotDeliverAVersionBelowTheBaseModel(t *testing.T) {
	f := newLossFixture(3)
	f.run.Settings.Privacy.Epsilon = 8
	f.run.Losses.Votes.Tally.IsPrivate = true
	f.trainVersions(2, computeLossWithDamage(1, 3.03))
	require.Zero(t, f.finishRun(t).Version)
}
