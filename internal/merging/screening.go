package merging

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/learning/screening"
)

const (
	// RouteMeasure is served by an aggregator. It takes a MeasureRequest and returns a screening.Report in gob.
	RouteMeasure protocol.Route = "POST /v1/merge/measurements"
	// MaximumMeasureCount bounds both lists of a MeasureRequest. The references add a quarter to the reads of that many updates.
	MaximumMeasureCount = 256

	// maximumMeasurementSize exceeds the gob of a measurement with the most sketches.
	maximumMeasurementSize = 64 << 10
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
		var content bytes.Buffer
		if err == nil {
			err = gob.NewEncoder(&content).Encode(report)
		}
		return content.Bytes(), err
	})
}

// RequestMeasurements is MeasureUpdates on the aggregator at address. It checks only the shape of the report.
func RequestMeasurements(ctx context.Context, httpClient *http.Client, address string, request MeasureRequest) (report screening.Report, _ error) {
	content, err := postJSONRequest(ctx, httpClient, address, RouteMeasure, request, maximumMeasurementSize*(1+len(request.Updates)))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(&report)
	}
	if err == nil && !report.HasShape(len(request.Candidates), len(request.Updates)) {
		err = fmt.Errorf("the report does not fit %d candidates and %d updates", len(request.Candidates), len(request.Updates))
	}
	return report, err
}
