package merging

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/learning/screening"
)

const (
	// RouteMeasure is served by an aggregator. It takes a MeasureRequest and returns the result of EncodeReport.
	RouteMeasure protocol.Route = "POST /v1/merge/measurements"
	// MaximumMeasureCount bounds both lists of a MeasureRequest, so an index fits in a byte. The references add a quarter to the reads of that many updates.
	MaximumMeasureCount = 256
)

// MeasureRequest names the updates to measure, and those from which screening.SelectReferences selects.
type MeasureRequest struct {
	ParameterCount      int
	Sample              screening.Sample
	Directory           placement.Directory
	Candidates, Updates []placement.Payload
}

// MeasureUpdates reads only the sampled partitions of each update.
func (w *Worker) MeasureUpdates(ctx context.Context, request MeasureRequest) (screening.Report, error) {
	partitioning, err := w.GetPartitioning(shard.Assignment{ParameterCount: request.ParameterCount, Partitions: request.Sample.Partitions})
	if err != nil {
		return screening.Report{}, err
	}
	visitSlices := func(payloads []placement.Payload, visit func(index int, update *codec.Update) error) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(windowSize / readSize / 2)
		for _, read := range planReads(partitioning, request.Sample.Partitions, payloads) {
			group.Go(func() error {
				updates, err := w.ReadSlices(ctx, partitioning, request.Sample.Partitions, request.Directory, read.payloads)
				for position := 0; err == nil && position < len(updates); position++ {
					err = visit(read.indices[position], updates[position])
				}
				return err
			})
		}
		return group.Wait()
	}
	references, indices, err := screening.SelectReferences(partitioning, request.Sample, len(request.Candidates), func(start, end int) ([]*codec.Update, error) {
		updates := make([]*codec.Update, end-start)
		return updates, visitSlices(request.Candidates[start:end], func(index int, update *codec.Update) error {
			updates[index] = update
			return nil
		})
	})
	if err != nil {
		return screening.Report{}, err
	}
	report := screening.Report{References: indices, Measurements: make([]screening.Measurement, len(request.Updates))}
	return report, visitSlices(request.Updates, func(index int, update *codec.Update) (err error) {
		report.Measurements[index], err = references.MeasureUpdate(update)
		return err
	})
}

// ServeMeasurements serves RouteMeasure. The caller admits only coordinators.
func (w *Worker) ServeMeasurements(writer http.ResponseWriter, request *http.Request) {
	serveJSONRequest(writer, request, func(input MeasureRequest) ([]byte, error) {
		report, err := w.MeasureUpdates(request.Context(), input)
		return EncodeReport(report, input.Sample), err
	})
}

// RequestMeasurements is MeasureUpdates on the aggregator at address. It checks only the shape of the report.
func RequestMeasurements(ctx context.Context, httpClient *http.Client, address string, request MeasureRequest) (screening.Report, error) {
	content, err := postJSONRequest(ctx, httpClient, address, RouteMeasure, request, getMaximumReportSize(request))
	if err != nil {
		return screening.Report{}, err
	}
	return DecodeReport(content, request)
}
