package wait_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/wait"
)

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.True(t, wait.SleepForDuration(ctx, time.Millisecond))
	cancel()
	require.False(t, wait.SleepForDuration(ctx, time.Hour))
}

func TestNotifyWakesOnlyEarlierSubscribers(t *testing.T) {
	var changes wait.Broadcaster
	changes.NotifySubscribers()
	first, second := changes.GetChannel(), changes.GetChannel()
	require.False(t, isClosed(first))
	changes.NotifySubscribers()
	require.True(t, isClosed(first))
	require.True(t, isClosed(second))
	require.False(t, isClosed(changes.GetChannel()))
}
