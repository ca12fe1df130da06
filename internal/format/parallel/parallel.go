// Package parallel runs CPU-bound loops on all cores.
package parallel

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// RunTasks calls task for every index from 0 to count-1 on at most GOMAXPROCS goroutines. Each
// goroutine passes its own scratch value, initially zero, to all its calls. After a task fails, no
// further task starts, and the first error is returned once the running tasks have ended.
func RunTasks[Scratch any](count int, task func(scratch *Scratch, index int) error) error {
	var group errgroup.Group
	var started atomic.Int64
	for range min(count, runtime.GOMAXPROCS(0)) {
		group.Go(func() error {
			var scratch Scratch
			for index := started.Add(1) - 1; index < int64(count); index = started.Add(1) - 1 {
				if err := task(&scratch, int(index)); err != nil {
					started.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// RunLoop is RunTasks for a body that needs no scratch value and cannot fail.
func RunLoop(count int, body func(index int)) {
	_ = RunTasks(count, func(_ *struct{}, index int) error { // No task returns an error.
		body(index)
		return nil
	})
}
