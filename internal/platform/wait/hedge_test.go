package wait

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fetchWithDelays returns the source that answered and the number of calls. A source without a delay fails.
func fetchWithDelays(t *testing.T, hedger *Hedger, delays map[string]time.Duration) (string, int64, error) {
	var callCount atomic.Int64
	source, err := FetchHedged(t.Context(), hedger, []string{"a", "b", "c"}, func(ctx context.Context, source string) (string, error) {
		callCount.Add(1)
		if delays[source] == 0 || !SleepForDuration(ctx, delays[source]) {
			return "", errors.New("no answer")
		}
		return source, nil
	})
	return source, callCount.Load(), err
}

func TestSlowSourceDelaysOneFetchPerDemotionPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hedger Hedger
		for _, expected := range []time.Duration{minimumHedgeDelay, 0, minimumHedgeDelay} {
			startTime := time.Now()
			source, _, err := fetchWithDelays(t, &hedger, map[string]time.Duration{"a": time.Hour, "c": time.Millisecond})
			require.NoError(t, err)
			require.Equal(t, "c", source)
			require.Equal(t, expected+time.Millisecond, time.Since(startTime))
			time.Sleep(demotionPeriod / 2)
		}
	})
}

func TestHedgingStopsWhenAllSourcesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hedger Hedger
		var callCount int64
		for range durationSmoothing {
			_, callCount, _ = fetchWithDelays(t, &hedger, map[string]time.Duration{"a": 5 * time.Second, "b": 5 * time.Second, "c": 5 * time.Second})
		}
		require.EqualValues(t, 1, callCount)
		_, _, err := fetchWithDelays(t, &hedger, nil)
		require.ErrorContains(t, err, "c: no answer")
	})
}
