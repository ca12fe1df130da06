package mergepool

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/wait"
)

// No round waits for a measurement, and an overload must not move it to the leader's link.
const measurementTimeoutFactor = 6

// secondReportFactor is the multiple of the first report's time for which the second is awaited, beyond the lag timeout.
const secondReportFactor = 4

// MeasureUpdates returns the report of request, whose lists may have any length. Each group of updates is measured by two
// aggregators, so that one cannot get a member limited or cleared. This process measures a group for which two do not agree.
func (p *Pool) MeasureUpdates(ctx context.Context, request merging.MeasureRequest) (screening.Report, error) {
	request.Candidates = request.Candidates[:min(len(request.Candidates), merging.MaximumMeasureCount)]
	workers := p.registry.listWorkers(p.timeouts.liveness)
	rand.Shuffle(len(workers), func(left, right int) { workers[left], workers[right] = workers[right], workers[left] })
	groups := slices.Collect(slices.Chunk(request.Updates, merging.MaximumMeasureCount))
	reports := make([]screening.Report, len(groups))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(max(1, len(workers)/2))
	for index, updates := range groups {
		part := request
		part.Updates = updates
		tasks.Go(func() (err error) {
			if len(workers) >= 2 {
				if reports[index], err = p.measureTwice(ctx, rotateList(workers, 2*index), part); err == nil || ctx.Err() != nil {
					return err
				}
				p.config.Logger.Warn("the leader measures updates for the screening itself", "error", err)
			}
			reports[index], err = p.config.Worker.MeasureUpdates(ctx, part)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return screening.Report{}, err
	}
	var total screening.Report
	for _, report := range reports { // All have the same references.
		total.References, total.Measurements = report.References, append(total.Measurements, report.Measurements...)
	}
	return total, nil
}

// measureTwice asks the workers at even and at odd indices for one report each.
func (p *Pool) measureTwice(ctx context.Context, workers []worker, request merging.MeasureRequest) (screening.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeoutFactor*p.timeouts.stall)
	defer cancel()
	var halves [2][]string
	for index, asked := range workers {
		halves[index%2] = append(halves[index%2], asked.address)
	}
	var reports [2]screening.Report
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for index, half := range halves {
		group.Go(func() (err error) {
			reports[index], err = wait.FetchHedged(ctx, &p.measureHedger, half[:min(len(half), 2)], func(ctx context.Context, address string) (screening.Report, error) {
				// A canceled request closes its connection, so it must not take the one that the next merge needs at full speed.
				return merging.RequestMeasurements(ctx, p.config.Worker.Client, address, request)
			})
			timer := time.AfterFunc(p.timeouts.lag+secondReportFactor*time.Since(startTime), cancel)
			context.AfterFunc(ctx, func() { timer.Stop() })
			return err
		})
	}
	err := group.Wait()
	if err == nil && !reflect.DeepEqual(reports[0], reports[1]) {
		err = errors.New("two aggregators have returned different measurements")
	}
	return reports[0], err
}
