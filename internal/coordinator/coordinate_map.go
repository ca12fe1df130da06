package coordinator

import (
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func (c *coordinator) handleCoordinateMap(call *apiCall) (any, error) {
	var name digest.Digest
	err := c.readRequestedVersion(call, func(run *round.Run, _ uint32) error {
		if name = run.CoordinateMap; name.IsZero() {
			return protocol.NewRefusal(protocol.CodeNotFound, "run %s has no coordinate map", run.ID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, c.serveBlob(call, name)
}
