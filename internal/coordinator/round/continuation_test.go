package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// continueRun replaces the run by one that starts from its result.
func (f *lossFixture) continueRun(t *testing.T) {
	f.state.ApplyCommand(&Command{ControlRun: &ControlRun{Action: protocol.ActionStop}})
	f.state.ApplyCommand(&Command{RecordResult: &RecordResult{RunResult: f.run.GetResult()}})
	manifest := digest.Digest{1}
	f.run.Manifests[f.run.GetResult().Version], f.run.ID = manifest, protocol.RunID{2} // The fixture's commands name the zero id.
	create := &CreateRun{Request: protocol.RunRequest{Settings: f.run.Settings}, SourceManifest: manifest}
	require.Nil(t, f.state.ApplyCommand(&Command{CreateRun: create}).Refusal)
	f.run = f.state.GetLastRun()
}

// The previous result has the loss 2.8, unless its evaluations have ended early.
func TestBaselinesOfThePreviousResultReplaceMissingReportsOfVersion0(t *testing.T) {
	for name, test := range map[string]struct {
		previousVersion             uint32
		initialLoss, loss, baseLoss float64
		expectedVersion             uint32
	}{
		"damage":                    {20, 0, 2.9, 3, 0},
		"improvement":               {20, 0, 2.7, 3, 5},
		"another sample":            {20, 0, 3, 3.1, 5},
		"version 0 is reported":     {20, 2.95, 2.9, 3, 5},
		"unevaluated former result": {100, 0, 2.9, 3, 5},
		"no evaluation":             {20, 0, 0, 3, 5},
	} {
		f := newLossFixture(3)
		f.trainVersions(20, computeHealthyLoss)
		f.trainVersions(test.previousVersion, func(_, _ uint32) float64 { return 0 })
		f.continueRun(t)
		for version := range uint32(6) {
			loss := test.initialLoss
			if version > 0 {
				loss = test.loss
				f.publishVersion(false)
			}
			for member := uint32(1); member <= 3 && loss > 0; member++ {
				f.reportLoss(member, version, loss, test.baseLoss)
			}
		}
		require.Equal(t, test.expectedVersion == 0, f.run.Paused, name)
		require.Equal(t, test.expectedVersion, f.finishRun(t).Version, name)
	}
}
