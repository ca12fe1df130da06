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

// parseCommandNumber returns the successor of protocol.QueryCommandCount, or 0 if the request has none.
func (a *apiCall) parseCommandNumber() (uint64, error) {
	query := a.request.URL.Query()
	if !query.Has(protocol.QueryCommandCount) {
		return 0, nil
	}
	count, err := strconv.ParseUint(query.Get(protocol.QueryCommandCount), 10, 63)
	if err != nil {
		return 0, protocol.NewRefusal(protocol.CodeMalformed, "%s: %v", protocol.QueryCommandCount, err)
	}
	return count + 1, nil
}
