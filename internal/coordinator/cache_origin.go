package coordinator

import (
	"encoding/hex"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// listCaches returns the addresses of the aggregators from which members may download.
func (c *coordinator) listCaches() (addresses []string) {
	for _, health := range c.pool.ListAggregators() {
		if health.Healthy {
			addresses = append(addresses, health.Address)
		}
	}
	return addresses
}

// listCacheableBlobs returns what all members download at about the same time. Anything else would only evict it.
func (c *coordinator) listCacheableBlobs() (blobs []protocol.BlobReference) {
	c.machine.readState(func(state *round.State) {
		if run := state.GetLastRun(); run != nil && run.Ending != protocol.RunRestored {
			coordinateMap := protocol.BlobReference{Digest: run.CoordinateMap, Size: c.node.GetStore().GetSize(run.CoordinateMap)}
			blobs = append(blobs, run.Retained.Deltas[run.GetVersion()], run.Retained.Deltas[run.GetVersion()-1], coordinateMap)
		}
	})
	return slices.DeleteFunc(blobs, func(blob protocol.BlobReference) bool { return blob.Size == 0 })
}

// handleCacheIndex authorizes one request of a member to an aggregator.
func (c *coordinator) handleCacheIndex(call *apiCall) (_ any, err error) {
	if call.peer.MemberKey, err = hex.DecodeString(call.request.URL.Query().Get(protocol.QueryMemberKey)); err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "%s: %v", protocol.QueryMemberKey, err)
	}
	return c.listCacheableBlobs(), c.authenticateMember(call)
}

func (c *coordinator) handleCacheBlob(call *apiCall) (any, error) {
	blob, err := protocol.FindCachedBlob(c.listCacheableBlobs(), call.request.PathValue("digest"))
	if err != nil {
		return nil, err
	}
	return nil, c.serveBlob(call, blob.Digest)
}
