package legacy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func TestArchivedRunOfTheFirstReleasesDeliversItsBestVersionIfTheLastIsClearlyWorse(t *testing.T) {
	for lastChange, expected := range map[float64]uint32{0.5: 1, -0.4999: 2} {
		state, err := legacy.ParseState([]byte(`{"format_version": 2, "runs": [{}, {}]}`))
		require.NoError(t, err)
		for _, run := range state.Runs {
			run.Ending, run.Manifests = protocol.RunFinished, make([]digest.Digest, 3)
		}
		archived := state.Runs[0]
		for version, change := range []float64{0, -0.5, lastChange} {
			archived.Losses.Final = append(archived.Losses.Final,
				protocol.LossPoint{Version: uint32(version), Loss: 3 + change, Change: change, ReportCount: 6, Representative: true})
		}
		converted, err := state.ConvertState()
		require.NoError(t, err)
		require.Equal(t, expected, converted.Runs[0].GetResult().Version)
	}
}
