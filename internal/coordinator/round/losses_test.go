package round

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const evaluatorCount = 100

// lossFixture drives a run through the commands of a cluster. Members are numbered from 1.
type lossFixture struct {
	state *State
	run   *Run
}

func newLossFixture(memberCount int) *lossFixture {
	f := &lossFixture{state: NewState()}
	for range memberCount {
		f.addMember()
	}
	settings := protocol.GetDefaultRunSettings()
	settings.Rounds, settings.DurationSeconds = 1e6, 0
	f.state.ApplyCommand(&Command{CreateRun: &CreateRun{Request: protocol.RunRequest{Settings: settings}}})
	f.run = f.state.GetLastRun()
	return f
}

func (f *lossFixture) addMember() uint32 {
	member := &Member{ID: uint32(len(f.state.Members) + 1), State: protocol.MemberActive}
	member.Name = fmt.Sprint(member.ID)
	f.state.Members, f.state.membersByName[member.Name] = append(f.state.Members, member), member
	return member.ID
}

// publishVersion completes a round that saves every member in contact, or none if isEmpty.
func (f *lossFixture) publishVersion(isEmpty bool) {
	command := &Publish{Round: f.run.GetVersion() + 1}
	f.run.Round = &Round{Descriptor: protocol.Descriptor{Round: command.Round}, Roster: map[uint32]uint32{}, Saved: map[uint32]SavedUpdate{}, Closed: true}
	for _, member := range f.state.Members {
		if !f.run.AdmitsMember(member) {
			continue
		}
		if f.run.Round.Roster[member.ID] = 1; !isEmpty && !f.run.Participants[member.ID].IsAbsent {
			f.run.Round.Saved[member.ID], command.Delta.Digest = SavedUpdate{}, digest.Digest{1}
			f.run.changeParticipant(member.ID, func(participant *Participant) { participant.SavedCount++ })
		}
	}
	command.Publication.SavedCount = len(f.run.Round.Saved)
	f.state.ApplyCommand(&Command{Publish: command})
	f.state.ApplyCommand(&Command{AddCheckpoint: &AddCheckpoint{Version: command.Round}})
}

func (f *lossFixture) reportLoss(member, version uint32, loss, baseLoss float64) {
	f.state.ApplyCommand(&Command{Evaluate: &Evaluate{Member: member, Evaluation: protocol.Evaluation{Version: version, Loss: loss, BaseLoss: baseLoss}}})
}

// finishRun stops the run, and returns its final result, which must be downloadable.
func (f *lossFixture) finishRun(t *testing.T) protocol.RunResult {
	f.state.ApplyCommand(&Command{ControlRun: &ControlRun{Action: protocol.ActionStop}})
	f.state.ApplyCommand(&Command{RecordResult: &RecordResult{RunResult: f.run.GetResult()}})
	result := f.run.GetResult()
	require.Nil(t, f.state.ApplyCommand(&Command{CreateRun: &CreateRun{Request: protocol.RunRequest{Run: protocol.RunID{1}}}}).Refusal)
	require.Equal(t, result, f.run.GetResult())
	_, err := f.run.PlanDownload(result.Version, nil)
	require.NoError(t, err)
	return result
}

// reportLosses publishes versions until the run pauses. Members report each version 5 rounds late, unless getLoss returns 0.
func reportLosses(versionCount uint32, getLoss func(member, version uint32) float64) *Run {
	const delay = 5
	f := newLossFixture(evaluatorCount)
	for range delay {
		f.publishVersion(false)
	}
	for version := uint32(0); version < versionCount && !f.run.Paused; version++ {
		for member := uint32(1); member <= evaluatorCount; member++ {
			if loss := getLoss(member, version); loss > 0 {
				f.reportLoss(member, version, loss, 3)
			}
		}
		f.publishVersion(false)
	}
	return f.run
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
		if version > 150 {
			return 2.99
		}
		return 3 - float64(version)/100
	})
	require.NotNil(t, run.Losses.getRegression())
	require.False(t, run.Paused)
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
