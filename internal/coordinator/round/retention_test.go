package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func TestEmptyRoundsDoNotGrowTheRetainedEntriesWithoutBound(t *testing.T) {
	settings := protocol.GetDefaultRunSettings()
	retained := NewRetained(protocol.BlobReference{Size: 1}, protocol.BlobReference{})
	retained.Deltas[1], retained.Payloads[1] = protocol.BlobReference{Digest: digest.Digest{1}}, make([]RetainedUpdate, 1)
	for version := uint32(2); version <= 3*emptyRoundLimit; version++ {
		if retained.Deltas[version], retained.Payloads[version] = (protocol.BlobReference{}), nil; version%settings.CheckpointInterval == 0 {
			retained.Checkpoints[version] = protocol.BlobReference{Size: 1}
			retained.ApplyRetention(version, settings)
			require.Equal(t, version <= emptyRoundLimit, retained.Payloads[1] != nil)
			require.LessOrEqual(t, max(len(retained.Deltas), len(retained.Payloads)), int(emptyRoundLimit+settings.VersionRetention+settings.CheckpointInterval))
		}
	}
}
