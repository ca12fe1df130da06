package regression

import (
	"compress/gzip"
	"encoding/json"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

const rosterCount = 40

func createVoters(count uint32) Voters {
	voters := Voters{}
	for member := range count {
		voters[member] = 0
	}
	return voters
}

func collectReporters(evaluations map[uint32]protocol.Evaluation) map[uint32]bool {
	reporters := map[uint32]bool{}
	for member := range evaluations {
		reporters[member] = true
	}
	return reporters
}

// listPauses returns the versions at which a run pauses, if the operator resumes it each time.
// getChange returns a member's loss minus its base loss, or false if the member does not report the version.
func listPauses(versionCount uint32, getChange func(member, version uint32) (float64, bool)) (pauses []uint32) {
	var tally Tally
	var lastPause protocol.LossRegression
	for version := range versionCount {
		evaluations := map[uint32]protocol.Evaluation{}
		for member := range uint32(rosterCount) {
			if change, isReported := getChange(member, version); isReported {
				baseLoss := 3 + float64(member)/rosterCount
				evaluations[member] = protocol.Evaluation{Loss: baseLoss + change, BaseLoss: baseLoss}
			}
		}
		if tally = tally.AddVersion(version, evaluations, createVoters(rosterCount), collectReporters(evaluations)); tally.ShouldPause(lastPause) {
			pauses, lastPause = append(pauses, version), tally.Regression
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
		"drift":                      {[]float64{0, -0.4, -0.35, -0.3, -0.25, -0.2}, []uint32{4}},
		"slow drift":                 {[]float64{0, -0.4, -0.385, -0.37, -0.355, -0.34}, []uint32{5}},
		"worse than the base model":  {[]float64{0, 0.3, 0.3, 0.3}, []uint32{3}},
		"from a poor version 0":      {[]float64{2, 1.9, 1.8, 1.7, 1.6}, nil},
		"interrupted by a recovery":  {[]float64{0, 1, 1, 0, 1, 1}, nil},
		"within the tolerance":       {[]float64{0, -0.4, -0.385, -0.385, -0.385}, nil},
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

// The file has the held-out losses that 400 real trainers logged in docs/full-size-run.md, by version and member.
// They fall with small rises at versions 9 and 11, and rise by up to 2% after version 14.
func TestTheFullSizeRunWarnsFromVersion15AndPauses(t *testing.T) {
	file, err := os.Open("testdata/full_size_run.json.gz")
	require.NoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	require.NoError(t, err)
	var versions []map[uint32]protocol.Evaluation
	require.NoError(t, json.NewDecoder(content).Decode(&versions))
	require.Len(t, versions, 21)
	var tally Tally
	for version, evaluations := range versions {
		tally = tally.AddVersion(uint32(version), evaluations, createVoters(400), collectReporters(evaluations))
		require.Equal(t, version >= 15, tally.Regression.Version > 0, "warning at version %d", version)
		require.Equal(t, version >= 19, tally.ShouldPause(protocol.LossRegression{}), "pause at version %d", version)
	}
	require.EqualValues(t, 14, *tally.BestVersion)
}

func TestAQuarterOfTheRosterCannotMoveTheBestVersion(t *testing.T) {
	for honestCount := range uint32(rosterCount*3/4 + 1) {
		for _, slope := range []float64{-0.5, 0.5} {
			var tally Tally
			for version, loss := range []float64{3, 2.9, 2.8, 2.81, 2.82} {
				evaluations := map[uint32]protocol.Evaluation{}
				for member := range rosterCount/4 + honestCount {
					if evaluations[member] = (protocol.Evaluation{Loss: loss, BaseLoss: 3}); member >= honestCount {
						evaluations[member] = protocol.Evaluation{Loss: 3 + slope*float64(version), BaseLoss: 3}
					}
				}
				tally = tally.AddVersion(uint32(version), evaluations, createVoters(rosterCount), collectReporters(evaluations))
			}
			if honestCount <= rosterCount/4 {
				require.Nil(t, tally.BestVersion)
			} else {
				require.EqualValues(t, 2, *tally.BestVersion, "%d honest reports", honestCount)
			}
		}
	}
}
