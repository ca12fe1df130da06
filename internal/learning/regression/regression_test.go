package regression

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

const rosterCount = 40

// listPauses returns the versions at which a run pauses, if the operator resumes it each time.
// getChange returns a member's loss minus its base loss, or false if the member does not report the version.
func listPauses(versionCount uint32, getChange func(member, version uint32) (float64, bool)) (pauses []uint32) {
	var trend Trend
	var lastPause protocol.LossRegression
	for version := range versionCount {
		evaluations := map[uint32]protocol.Evaluation{}
		for member := range uint32(rosterCount) {
			if change, isReported := getChange(member, version); isReported {
				baseLoss := 3 + float64(member)/rosterCount
				evaluations[member] = protocol.Evaluation{Loss: baseLoss + change, BaseLoss: baseLoss}
			}
		}
		if trend = trend.AddVersion(version, evaluations, rosterCount); ShouldPause(trend.Regression, lastPause) {
			pauses, lastPause = append(pauses, version), trend.Regression
		}
	}
	return pauses
}

func TestThreeRegressedVersionsPause(t *testing.T) {
	for name, test := range map[string]struct {
		changes  []float64
		expected []uint32
	}{
		"jump":                       {[]float64{0, -0.4, 1.2, 1.2, 1.2}, []uint32{4}},
		"slow drift":                 {[]float64{0, -0.4, -0.35, -0.3, -0.25, -0.2}, []uint32{5}},
		"worse than the base model":  {[]float64{0, 0.3, 0.3, 0.3}, []uint32{3}},
		"from a poor version 0":      {[]float64{2, 1.9, 1.8, 1.7, 1.6}, nil},
		"interrupted by a recovery":  {[]float64{0, 1, 1, 0, 1, 1}, nil},
		"within the tolerance":       {[]float64{0, -0.4, -0.35, -0.35, -0.35}, nil},
		"recovering after the pause": {[]float64{0, 1, 1, 1, 0.9, 0.8, 0.7, 0.6}, []uint32{3}},
		"growing after the pause":    {[]float64{0, 1, 1, 1, 2, 2, 2}, []uint32{3, 6}},
		"second regression":          {[]float64{0, 1, 1, 1, 0, 0.5, 0.5, 0.5}, []uint32{3, 7}},
	} {
		pauses := listPauses(uint32(len(test.changes)), func(_, version uint32) (float64, bool) { return test.changes[version], true })
		require.Equal(t, test.expected, pauses, name)
	}
}

func TestHalfOfTheRosterCannotCauseAPause(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for honestReportCount := range uint32(rosterCount/2 + 1) {
		require.Empty(t, listPauses(200, func(member, version uint32) (float64, bool) {
			if member >= rosterCount/2 {
				return float64(version), true
			}
			return -0.5 + 0.01*random.NormFloat64(), member < honestReportCount
		}), "%d honest reports", honestReportCount)
	}
}

func TestMinorityCannotPreventAPause(t *testing.T) {
	// Only the minority reports the odd versions.
	require.Equal(t, []uint32{6}, listPauses(7, func(member, version uint32) (float64, bool) {
		if member < rosterCount/2-1 {
			return -float64(version), true
		}
		return 0.2 * float64(version), version%2 == 0
	}))
}

func TestChangeOfReportersIsNotARegression(t *testing.T) {
	// The members that gain most stop reporting, which raises the median of the reported changes by 0.4.
	require.Empty(t, listPauses(10, func(member, version uint32) (float64, bool) {
		return -0.05 * float64(member), version < 3 || member < 24
	}))
}

func TestNoiseAboveTheToleranceDoesNotPause(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	require.Empty(t, listPauses(200, func(_, _ uint32) (float64, bool) { return -1.5 + 0.4*random.NormFloat64(), true }))
}
