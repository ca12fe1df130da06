package coordinator

import (
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func (c *coordinator) handleStateMark(call *apiCall) (any, error) {
	var mark protocol.StateMark
	if err := call.readJSON(&mark); err != nil {
		return nil, err
	}
	_, err := c.log.executeCommand(call.request.Context(), &round.Command{RecordStateMark: &round.RecordStateMark{Member: call.member, Mark: mark}})
	if err == nil { // A follower gets the result before it applies the command.
		err = c.log.waitForBarrier(call.request.Context())
	}
	c.machine.readState(func(state *round.State) { mark = state.GetMember(call.member).StateMark })
	return mark, err
}
