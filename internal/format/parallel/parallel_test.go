package parallel

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunLoopVisitsEveryIndexOnce(t *testing.T) {
	for _, count := range []int{0, 1, 1000} {
		visitCounts := make([]int, count)
		RunLoop(count, func(index int) { visitCounts[index]++ })
		require.Equal(t, slices.Repeat([]int{1}, count), visitCounts)
	}
}

func TestRunTasksStopsAfterAnError(t *testing.T) {
	errTask := errors.New("task failed")
	var repeated atomic.Bool
	err := RunTasks(1000, func(hasFailed *bool, _ int) error {
		repeated.CompareAndSwap(false, *hasFailed)
		*hasFailed = true
		return errTask
	})
	require.ErrorIs(t, err, errTask)
	require.False(t, repeated.Load())
}
