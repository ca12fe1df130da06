package coordinator

import (
	"strconv"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func (c *coordinator) handleCommandCount(*apiCall) (any, error) {
	var count uint64
	c.machine.readState(func(state *round.State) { count = state.CommandCount })
	return count, nil
}

// parseCommandCount returns the value of protocol.QueryCommandCount, or nil if the request has none.
func (a *apiCall) parseCommandCount() (expected *uint64, err error) {
	if query := a.request.URL.Query(); query.Has(protocol.QueryCommandCount) {
		expected = new(uint64)
		if *expected, err = strconv.ParseUint(query.Get(protocol.QueryCommandCount), 10, 64); err != nil {
			return nil, protocol.NewRefusal(protocol.CodeMalformed, "%s: %v", protocol.QueryCommandCount, err)
		}
	}
	return expected, nil
}
