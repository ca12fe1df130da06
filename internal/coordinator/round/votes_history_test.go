package round

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// From version 10 on, a majority improves at every version, but every honest member's loss rises over several.
func TestChangingMajoritiesDoNotHideRisingLosses(t *testing.T) {
	const lastHealthyVersion = 10
	for seed := range uint64(60) {
		random, isRotating := rand.New(rand.NewPCG(seed, 2)), seed%2 == 0
		memberCount := 10 + random.Uint32N(21)
		f, rises := newLossFixture(int(memberCount)), map[uint32][]float64{}
		for member := uint32(1); member <= memberCount; member++ {
			rises[member] = make([]float64, 101)
			for version := uint32(lastHealthyVersion + 1); version <= 100; version++ {
				step, risingCount := 0.003, 2*memberCount/5
				if isRotating {
					if step = -0.005; (member+version*risingCount)%memberCount < risingCount {
						step = 0.04
					}
				}
				rises[member][version] = rises[member][version-1] + step
			}
		}
		f.trainVersions(100, func(member, version uint32) float64 {
			loss := 3 - 0.04*float64(min(version, lastHealthyVersion))
			switch {
			case isRotating:
				return loss + rises[member][version]
			case 3*member <= memberCount:
				return loss - float64(version)/1000
			}
			return loss + rises[member][version] + 0.012*random.NormFloat64()
		})
		require.True(t, f.run.Paused, "seed %d", seed)
		require.Less(t, rises[memberCount][f.finishRun(t).Version], 0.06, "seed %d", seed)
	}
}

// Versions 4 to 6 overshoot. A majority joins then, and gains less from the adapter.
func TestNewcomersDoNotKeepTheVerdictOfAnOvershoot(t *testing.T) {
	for lastDamagedVersion, expectedVersion := range map[uint32]uint32{6: 30, 30: 3} {
		f := newLossFixture(6)
		getLoss := func(member, version uint32) float64 {
			gain := 0.1*float64(min(version, 3)) + 0.001*float64(version)
			if version >= 4 && version <= lastDamagedVersion {
				gain -= 0.35
			}
			if member > 6 {
				gain /= 5
			}
			return 3 - gain
		}
		f.trainVersions(5, getLoss)
		f.publishVersion(false)
		for range 7 {
			f.addMember()
		}
		f.trainVersions(30, getLoss)
		require.Equal(t, expectedVersion, f.finishRun(t).Version)
	}
}

func TestLastMinuteMembersDoNotCancelDamage(t *testing.T) {
	for _, isFinished := range []bool{true, false} {
		f := newLossFixture(6)
		f.trainVersions(8, computeLossWithDamage(8, 4))
		if isFinished {
			f.state.ApplyCommand(&Command{ControlRun: &ControlRun{Action: protocol.ActionStop}})
		}
		for range 8 {
			f.addMember()
		}
		f.reportLoss(7, 8, 4, 3)
		require.Equal(t, protocol.RunResult{Version: 7, LastVersion: 8, IsLastUnconfirmed: !isFinished}, f.finishRun(t))
	}
}

func TestLaterMajorityThatNeverEvaluatesGetsTheLastVersion(t *testing.T) {
	f := newLossFixture(3)
	f.trainVersions(8, computeHealthyLoss)
	for range 4 {
		f.addMember()
	}
	f.trainVersions(16, func(member, version uint32) float64 {
		if member > 3 {
			return 0
		}
		return computeHealthyLoss(member, version)
	})
	require.EqualValues(t, 16, f.finishRun(t).Version)
}

func TestEmptyRoundsDoNotConfirmAnUnevaluatedVersion(t *testing.T) {
	f := newLossFixture(6)
	f.trainVersions(8, computeHealthyLoss)
	f.publishVersion(false)
	for range 100 {
		f.publishVersion(true)
	}
	require.Equal(t, protocol.RunResult{Version: 8, LastVersion: 109, IsLastUnconfirmed: true}, f.finishRun(t))
}

func TestNewcomersThatGainMoreDoNotConfirmKnownDamage(t *testing.T) {
	f, getLoss := newLossFixture(6), computeLossWithDamage(11, 2.99)
	f.trainVersions(12, getLoss)
	f.publishVersion(false)
	for range 7 {
		f.addMember()
	}
	f.trainVersions(20, func(member, version uint32) float64 {
		if member > 6 {
			return 2.5
		}
		return getLoss(member, version)
	})
	require.EqualValues(t, 10, f.finishRun(t).Version)
}

// From version 13 on, each report has another sample.
func TestRepeatedSampleChangesDoNotClearKnownDamage(t *testing.T) {
	for change, expectedVersion := range map[float64]uint32{-0.01: 10, -0.2: 20} {
		f := newLossFixture(3)
		f.trainVersions(12, computeLossWithDamage(11, 2.99))
		for f.run.GetVersion() < 20 {
			f.publishVersion(false)
			for member := range uint32(3) {
				baseLoss := 3 + float64(f.run.GetVersion())/100
				f.reportLoss(member+1, f.run.GetVersion(), baseLoss+change, baseLoss)
			}
		}
		require.Equal(t, expectedVersion, f.finishRun(t).Version, "change %g", change)
	}
}
