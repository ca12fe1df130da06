package policy_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func omitLoss(_, _ uint32) float64 { return 0 }

func TestExtendedRunHasANewResult(t *testing.T) {
	e := newEvaluatedRun(t, 3)
	e.run.Settings.Rounds = 2
	e.trainVersions(2, computeHealthyLoss)
	require.Equal(t, protocol.RunResult{Version: 2, LastVersion: 2}, e.run.GetResult())

	update := protocol.RunUpdate{Previous: e.run.Settings, Settings: e.run.Settings}
	update.Settings.Rounds = 3
	require.Nil(t, e.state.ApplyCommand(&round.Command{UpdateRun: &round.UpdateRun{Update: update}}).Refusal)
	e.trainVersions(3, computeHealthyLoss)
	e.requireResult(3, false)
}

func TestRemovedMembersLoseTheirVotesAtOnce(t *testing.T) {
	for _, action := range []protocol.MemberAction{protocol.ActionRevoke, protocol.ActionSuspend} {
		e := newEvaluatedRun(t, 9)
		e.trainVersions(1, computeHealthyLoss)
		e.publishVersion(false)
		e.stopRun()
		for member := uint32(1); member <= 4; member++ {
			e.reportLoss(member, 2, 9, 3)
			e.state.ApplyCommand(&round.Command{ChangeMember: &round.ChangeMember{Name: fmt.Sprint(member), Action: action}})
			require.False(t, e.reportLoss(member, 2, 9, 4), action)
		}
		for member, loss := range map[uint32]float64{5: 9, 6: 2, 7: 2, 8: 2} {
			e.reportLoss(member, 2, loss, 3)
		}
		e.requireResult(2, false)
	}
}

// A reported version can become the best, which must be downloadable.
func TestDeletedVersionTakesNoReportEvenAfterALongerRetention(t *testing.T) {
	e := newEvaluatedRun(t, 1)
	e.run.Settings.VersionRetention = 2
	e.trainVersions(10, omitLoss)
	require.False(t, e.reportLoss(1, 3, 2, 3))
	e.run.Settings.VersionRetention = 20
	e.publishVersion(false)
	require.False(t, e.reportLoss(1, 3, 2, 3))
}

// convertTrainedRun returns the converted state of a run of 3 members that has reached lastVersion in formatVersion.
func convertTrainedRun(t *testing.T, formatVersion int, lastVersion uint32, getLoss func(member, version uint32) float64) *evaluatedRun {
	state, err := legacy.ParseState(fmt.Appendf(nil, `{"format_version": %d, "members": [
		{"id": 1, "name": "1", "state": "active"}, {"id": 2, "name": "2", "state": "active"}, {"id": 3, "name": "3", "state": "active"}]}`, formatVersion))
	require.NoError(t, err)
	settings := protocol.GetDefaultRunSettings()
	settings.Rounds, settings.DurationSeconds = 1e6, 0
	state.ApplyCommand(&legacy.Command{CreateRun: &legacy.CreateRun{Request: protocol.RunRequest{Settings: settings}}})
	for version := range lastVersion + 1 {
		if version > 0 {
			state.GetLastRun().Round = &legacy.Round{
				Roster: map[uint32]uint32{1: 1, 2: 1, 3: 1}, Saved: map[uint32]legacy.SavedUpdate{1: {}, 2: {}, 3: {}}, Closed: true,
			}
			state.GetLastRun().Round.Descriptor.Round = version
			command := &legacy.Publish{Round: version, Delta: protocol.BlobReference{Digest: digest.Digest{1}}}
			command.Publication.SavedCount = 3
			state.ApplyCommand(&legacy.Command{Publish: command})
			state.ApplyCommand(&legacy.Command{AddCheckpoint: &legacy.AddCheckpoint{Version: version}})
		}
		for member := uint32(1); member <= 3; member++ {
			command := &legacy.Evaluate{Member: member}
			command.Evaluation.Version, command.Evaluation.Loss, command.Evaluation.BaseLoss = version, getLoss(member, version), 3
			state.ApplyCommand(&legacy.Command{Evaluate: command})
		}
	}
	converted, err := state.ConvertState()
	require.NoError(t, err)
	return &evaluatedRun{t: t, state: converted, run: converted.GetCurrentRun("")}
}

// The best version at the upgrade becomes the start, against which a later version has no tolerance.
func TestUpgradeKeepsTheBestVersionAndTheDamage(t *testing.T) {
	for formatVersion := legacy.BaseFormatVersion; formatVersion <= legacy.FormatVersion; formatVersion++ {
		for laterLoss, expectedVersion := range map[float64]uint32{2.95: 20, 2.801: 20, 2.8: 70} {
			t.Run(fmt.Sprintf("format %d, loss %g", formatVersion, laterLoss), func(t *testing.T) {
				getLoss := func(_, version uint32) float64 {
					if version > 20 {
						return laterLoss
					}
					return 3 - float64(version)/100
				}
				e := convertTrainedRun(t, formatVersion, 30, getLoss)
				e.trainVersions(70, getLoss)
				require.False(t, e.run.HasResult(), "the leader selects nothing for a run with a result")
				e.requireResult(expectedVersion, false)
			})
		}
	}
}
