package round

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const evaluatorCount = 100

// reportLosses publishes versions until the run pauses. Members report each version 5 rounds late, unless getLoss returns 0.
func reportLosses(versionCount uint32, getLoss func(member, version uint32) float64) *Run {
	const delay = 5
	run := &Run{Settings: protocol.GetDefaultRunSettings(), Manifests: make([]digest.Digest, delay+1), Losses: Losses{Reports: map[uint32]reports{}}}
	state := &State{FormatVersion: PolicyFormatVersion, Runs: []*Run{run}}
	state.upgradeTrend(&run.Losses)
	for range evaluatorCount {
		state.Members = append(state.Members, &Member{State: protocol.MemberActive})
	}
	for version := uint32(0); version < versionCount && !run.Paused; version++ {
		for member := uint32(1); member <= evaluatorCount; member++ {
			if loss := getLoss(member, version); loss > 0 {
				state.ApplyCommand(&Command{Evaluate: &Evaluate{Member: member, Evaluation: protocol.Evaluation{Version: version, Loss: loss, BaseLoss: 3}}})
			}
		}
		run.Manifests = append(run.Manifests, digest.Digest{})
		state.advanceLosses(run, evaluatorCount, func(protocol.AuditRecord) {})
	}
	return run
}

func TestLateReportsOfSomeVersionsSelectTheResult(t *testing.T) {
	getLoss := func(member, version uint32) float64 {
		switch {
		case member <= evaluatorCount/4: // These claim an improvement at every version.
			return 3 - float64(version)/1000
		case version%8 != 0:
			return 0
		case version > 2000:
			return 2.5
		}
		return 3 - float64(version)/2000
	}
	run := reportLosses(2025, getLoss)
	require.True(t, run.Paused)
	require.EqualValues(t, 2000, run.GetResult().Version)
	require.Len(t, run.Losses.Final, maximumPointCount)
}

func TestMinorityCannotSelectTheResultWithSkippedVersions(t *testing.T) {
	run := reportLosses(100, func(member, version uint32) float64 {
		if member <= evaluatorCount/4 {
			return 3 + float64(version)
		} else if version%64 == 0 {
			return 3 - float64(version)/100
		}
		return 0
	})
	require.Equal(t, run.GetVersion(), run.GetResult().Version)
}

func TestSmallRiseDoesNotDeliverAnOutdatedBestVersion(t *testing.T) {
	run := reportLosses(200, func(member, version uint32) float64 {
		if version > 5 && member > 40 {
			return 0
		}
		return max(3-float64(version)/100, 1.8+float64(version)/500)
	})
	require.NotNil(t, run.Losses.getRegression())
	require.Equal(t, run.GetVersion(), run.GetResult().Version)
}

// Both increases are far below the tolerance that follows from the base loss.
func TestResultKeepsMostOfASmallImprovement(t *testing.T) {
	for increase, expectedVersion := range map[float64]uint32{0.001: 25, 0.005: 10} {
		run := reportLosses(20, func(_, version uint32) float64 {
			if version > 10 {
				return 2.95 + increase
			}
			return 3 - float64(version)/200
		})
		require.False(t, run.Paused)
		require.Equal(t, expectedVersion, run.GetResult().Version, "increase %g", increase)
	}
}

// The noise is that of the run with 400 members.
func TestPlateauOfThousandsOfVersionsDoesNotPause(t *testing.T) {
	random, versionNoise := rand.New(rand.NewPCG(1, 2)), 0.0
	require.False(t, reportLosses(3000, func(member, _ uint32) float64 {
		if member == 1 {
			versionNoise = 0.003 * random.NormFloat64()
		}
		return 2.5 + versionNoise + 0.013*random.NormFloat64()
	}).Paused)
}
