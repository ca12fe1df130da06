package member

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const initialRetryInterval, maximumRetryInterval = 250 * time.Millisecond, 30 * time.Second

// retryLoops repeats the steps of a run after failures, and keeps the last failure for the status.
type retryLoops struct {
	store *runStore
	// unfinishedCount is the number of followCluster loops whose last attempt is in progress or has failed.
	unfinishedCount atomic.Int32
	lastError       atomic.Pointer[reportedError]
	warningLimiter  rate.Sometimes
}

type reportedError struct {
	message    string
	reportTime time.Time
}

func newRetryLoops(store *runStore) *retryLoops {
	return &retryLoops{store: store, warningLimiter: rate.Sometimes{Interval: 10 * time.Second}}
}

// followCluster calls apply, which brings the state in line with the view, after each change of either.
func (r *retryLoops) followCluster(ctx context.Context, apply func(context.Context, *timedView) error) {
	var err error
	for retryInterval := initialRetryInterval; ; {
		changed := r.store.changes.GetChannel()
		var wakeUp <-chan time.Time
		if view := r.store.view.Load(); view != nil {
			if err == nil {
				r.unfinishedCount.Add(1)
			}
			if err = apply(ctx, view); err == nil {
				if retryInterval = initialRetryInterval; r.unfinishedCount.Add(-1) == 0 {
					r.clearError(view)
				}
			} else if ctx.Err() == nil {
				r.reportError(err)
				wakeUp, retryInterval = time.After(retryInterval), min(2*retryInterval, maximumRetryInterval)
			}
		}
		select {
		case <-changed:
		case <-wakeUp:
		case <-ctx.Done():
			return
		}
	}
}

// clearError forgets a failure that precedes view. Steps that succeed with an older view prove nothing about the cluster.
func (r *retryLoops) clearError(view *timedView) {
	if last := r.lastError.Load(); last != nil && last.reportTime.Before(view.receiveTime) {
		r.lastError.CompareAndSwap(last, nil)
	}
}

// reportError shows a failure that the agent retries in the status and, at a limited rate, in the log.
func (r *retryLoops) reportError(err error) {
	message := explainError(err).Error()
	r.lastError.Store(&reportedError{message: message, reportTime: time.Now()})
	r.warningLimiter.Do(func() { r.store.logger.Warn("retrying after a failure", "error", message) })
}
