// Package merging is the work on saved updates that the leader distributes: it sums partitions and measures updates for the
// screening, from slices of the payloads that it reads from the stores. Aggregators run it, and a leader that has none.
package merging

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

// maximumRequestSize exceeds a list of all partitions of the largest adapter, or of the updates of a MeasureRequest.
const maximumRequestSize = 1 << 20

// Worker is safe for concurrent use.
type Worker struct {
	// Name is the common name of this process's certificate, and Client reaches coordinators and aggregators.
	Name   string
	Client *http.Client
	// OpenPayload opens an update in this process's store. It is nil without a store.
	OpenPayload func(digest.Digest) (*os.File, error)
	// ListCoordinators returns their addresses, the nearest first. A process without a store reads from the nearest's replica.
	ListCoordinators func() []string

	// Hedger orders the stores of each read.
	Hedger wait.Hedger

	// responseSlots holds a semaphore for the name of each certificate that has requested slices.
	responseSlots sync.Map
}

// GetPartitioning validates assignment.
func (w *Worker) GetPartitioning(assignment shard.Assignment) (*codec.Partitioning, error) {
	partitioning, err := codec.GetPartitioning(assignment.ParameterCount)
	if err != nil {
		return nil, err
	}
	return partitioning, partitioning.CheckPartitions(assignment.Partitions)
}

func serveJSONRequest[Input any](writer http.ResponseWriter, request *http.Request, compute func(Input) ([]byte, error)) {
	var input Input
	content, err := io.ReadAll(io.LimitReader(request.Body, maximumRequestSize))
	if err == nil {
		err = json.Unmarshal(content, &input)
	}
	if err == nil {
		content, err = compute(input)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = writer.Write(content) // A client that stops reading has the result from elsewhere.
}

// postJSONRequest returns the response of serveJSONRequest, which must have at most maximumSize bytes.
func postJSONRequest(ctx context.Context, httpClient *http.Client, address string, route protocol.Route, input any, maximumSize int) ([]byte, error) {
	content, err := json.Marshal(input)
	if err != nil {
		return nil, err
	}
	return client.ReadFromServer(ctx, httpClient, route.GetMethod(), address, route.FormatPath(), bytes.NewReader(content), maximumSize)
}
