package coordinator

import (
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

func (c *coordinator) handleTaskScores(call *apiCall) (_ any, err error) {
	record := &round.RecordTaskScores{Member: call.member}
	if record.Run, err = call.readRunRequest(&record.Report); err != nil {
		return nil, err
	}
	if err := protocol.ValidateTaskScores(record.Report.Scores); err != nil {
		return nil, err
	}
	return c.log.executeRequest(call, &round.Command{RecordTaskScores: record})
}
