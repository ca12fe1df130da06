package coordinator

import (
	"context"
	"errors"
	"sync"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// refusalCounts collects, between two flushes, the refusals that get no record of their own.
type refusalCounts struct {
	mutex   sync.Mutex
	pending round.CountRefusals
}

func (r *refusalCounts) add(counts round.CountRefusals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending.StaleCount += counts.StaleCount
	for code, count := range counts.Counts {
		if r.pending.Counts == nil {
			r.pending.Counts = map[protocol.Code]uint64{}
		}
		r.pending.Counts[code] += count
	}
}

func (r *refusalCounts) addRefusal(code protocol.Code) {
	r.add(round.CountRefusals{Counts: map[protocol.Code]uint64{code: 1}})
}

func (r *refusalCounts) addStale() {
	r.add(round.CountRefusals{StaleCount: 1})
}

func (r *refusalCounts) take() (counts round.CountRefusals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts, r.pending = r.pending, round.CountRefusals{}
	return counts
}

// flushCounts replicates the counts. They are approximate: a crash loses a second's worth, and a retry may repeat it.
func (c *coordinator) flushCounts(ctx context.Context) error {
	if !c.isConnected.Load() {
		return nil
	}
	counts := c.counts.take()
	if counts.StaleCount == 0 && len(counts.Counts) == 0 {
		return nil
	}
	_, err := c.execute(ctx, &round.Command{CountRefusals: &counts})
	if err != nil {
		c.counts.add(counts)
	}
	return err
}

// logRefusal commits the record of a refused update before the member learns of it, and returns the error to send.
func (c *coordinator) logRefusal(ctx context.Context, record round.LogRefusal, cause error) error {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](cause)
	if !isRefusal || refusal.Code == protocol.CodeRevoked {
		return cause
	}
	if refusal.Code.IsRetryable() {
		c.counts.addRefusal(refusal.Code)
		return cause
	}
	record.Refusal = *refusal
	// A sender that disconnects must not escape the log.
	result, err := c.execute(context.WithoutCancel(ctx), &round.Command{LogRefusal: &record})
	if result.Refusal != nil {
		c.counts.addRefusal(refusal.Code)
	} else if err != nil {
		return err
	}
	return cause
}
