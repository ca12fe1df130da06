package wait

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// The next source is asked after hedgeFactor times the typical duration of a fetch, and at least after minimumHedgeDelay.
	// The delay thus grows under a load that slows all sources, and adds no requests to it.
	minimumHedgeDelay = 250 * time.Millisecond
	hedgeFactor       = 3
	// durationSmoothing is the number of fetches that the typical duration averages.
	durationSmoothing = 16
	// demotionPeriod is how long a source is asked last after a later one has answered sooner.
	demotionPeriod = 30 * time.Second
)

// Hedger holds what FetchHedged has learnt about one kind of fetch. The zero value is ready for use.
type Hedger struct {
	mutex           sync.Mutex
	typicalDuration time.Duration
	demotionTimes   map[string]time.Time
}

// FetchHedged returns the first result of any source, and cancels the other calls of fetch. It asks the sources in order: the next
// one when a call fails or the newest is late.
func FetchHedged[T any](ctx context.Context, hedger *Hedger, sources []string, fetch func(ctx context.Context, source string) (T, error)) (result T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		index    int
		value    T
		duration time.Duration
		err      error
	}
	sources, delay := hedger.orderSources(sources)
	outcomes, failures := make(chan outcome, len(sources)), make([]error, len(sources))
	for index, failureCount := 0, 0; failureCount < len(sources); index++ {
		var timeout <-chan time.Time
		if index < len(sources) {
			timeout = time.After(delay)
			go func() {
				startTime := time.Now()
				value, err := fetch(ctx, sources[index])
				outcomes <- outcome{index, value, time.Since(startTime), err}
			}()
		}
		select {
		case <-timeout:
		case <-ctx.Done():
			return result, ctx.Err()
		case first := <-outcomes:
			if first.err == nil {
				hedger.recordFetch(first.duration, sources[:first.index], failures)
				return first.value, nil
			}
			failures[first.index], failureCount = fmt.Errorf("%s: %w", sources[first.index], first.err), failureCount+1
		}
	}
	return result, errors.Join(append(failures, fmt.Errorf("none of %d sources answered", len(sources)))...)
}

func (h *Hedger) orderSources(sources []string) (_ []string, delay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var preferred, demoted []string
	for _, source := range sources {
		if time.Since(h.demotionTimes[source]) < demotionPeriod {
			demoted = append(demoted, source)
		} else {
			preferred = append(preferred, source)
		}
	}
	return slices.Concat(preferred, demoted), max(minimumHedgeDelay, hedgeFactor*h.typicalDuration)
}

// recordFetch demotes the earlier sources that have not answered. A failure costs no time, and needs no demotion.
func (h *Hedger) recordFetch(duration time.Duration, earlierSources []string, failures []error) {
	h.mutex.Lock()
	h.typicalDuration += (duration - h.typicalDuration) / durationSmoothing
	h.mutex.Unlock()
	for index, source := range earlierSources {
		if failures[index] == nil {
			h.DemoteSource(source)
		}
	}
}

// DemoteSource makes the next fetches ask source last.
func (h *Hedger) DemoteSource(source string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.demotionTimes == nil {
		h.demotionTimes = map[string]time.Time{}
	}
	h.demotionTimes[source] = time.Now()
}
