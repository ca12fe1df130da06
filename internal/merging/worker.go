// Package merging is the work on saved updates that the leader distributes: it sums partitions and measures updates for the
// screening, from slices of the payloads that it reads from the stores. Aggregators run it, and a leader that has none.
package merging

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

const (
	// RouteSlice is served by a store. It takes a sliceRequest. It returns a codec payload, or the JSON array of the entry counts.
	RouteSlice protocol.Route = "POST /v1/merge/slices"

	// maximumRequestSize exceeds a list of all partitions of the largest adapter, or of the updates of a MeasureRequest.
	maximumRequestSize = 1 << 20
	// readTimeout ends a read that no store answers.
	readTimeout = time.Minute
	// namedStoresTimeout is how long a read asks only the stores that its payload names, unless they all fail sooner.
	namedStoresTimeout = 10 * time.Second
	// A read that all stores refuse is repeated for readRetryPeriod, which outlasts an election, so that its session keeps its sums.
	readRetryPeriod, readRetryInterval = 3 * time.Second, 250 * time.Millisecond
)

// Worker is safe for concurrent use.
type Worker struct {
	// Name is the common name of this process's certificate, and Client reaches coordinators and aggregators.
	Name   string
	Client *http.Client
	// OpenPayload opens an update in this process's store. It is nil without a store.
	OpenPayload func(digest.Digest) (*os.File, error)
	// ListCoordinators returns their addresses, the nearest first. A process without a store reads from the nearest's replica.
	ListCoordinators func() []string

	hedger client.Hedger
}

type sliceRequest struct {
	shard.Assignment
	Update digest.Digest `json:"update"`
	// CountsEntries requests the entry counts of all partitions in place of a slice.
	CountsEntries bool `json:"counts_entries,omitzero"`
}

// GetPartitioning validates assignment.
func (w *Worker) GetPartitioning(assignment shard.Assignment) (*codec.Partitioning, error) {
	partitioning, err := codec.GetPartitioning(assignment.ParameterCount)
	if err != nil {
		return nil, err
	}
	return partitioning, partitioning.CheckPartitions(assignment.Partitions)
}

// ServeSlice serves RouteSlice. The caller admits only coordinators and aggregators.
func (w *Worker) ServeSlice(writer http.ResponseWriter, request *http.Request) {
	serveJSONRequest(writer, request, w.readLocalSlice)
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

func (w *Worker) readLocalSlice(request sliceRequest) ([]byte, error) {
	partitioning, err := w.GetPartitioning(request.Assignment)
	if err != nil {
		return nil, err
	}
	if w.OpenPayload == nil {
		return nil, errors.New("this process has no store")
	}
	file, err := w.OpenPayload(request.Update)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	headerSize := min(int64(protocol.UpdateOverhead), size)
	update, err := codec.OpenUpdateFile(partitioning, io.NewSectionReader(file, headerSize, size-headerSize))
	if err != nil {
		return nil, err
	}
	if !request.CountsEntries {
		return update.ReadSlice(request.Partitions)
	}
	counts, err := update.CountEntries()
	if err != nil {
		return nil, err
	}
	return json.Marshal(counts)
}

// listSources returns the addresses of the stores, the best for payload first. This process's is "".
func (w *Worker) listSources(directory placement.Directory, payload placement.Payload) (addresses []string) {
	reader := w.Name
	if _, isListed := directory.FindStore(reader); !isListed && w.OpenPayload != nil {
		addresses = append(addresses, "")
	} else if !isListed {
		for _, address := range slices.Backward(w.ListCoordinators()) {
			if index := slices.IndexFunc(directory.Stores, func(store placement.Store) bool { return store.Address == address }); index >= 0 {
				reader = directory.Stores[index].Name
			}
		}
	}
	for _, store := range directory.ListSources(payload, reader) {
		if store.Name == w.Name {
			store.Address = ""
		}
		addresses = append(addresses, store.Address)
	}
	return addresses
}

// readFromStores returns the first answer to request that parse accepts.
func readFromStores[T any](ctx context.Context, w *Worker, directory placement.Directory, payload placement.Payload, request sliceRequest, parse func([]byte) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request.Update = payload.Digest
	fetch := func(ctx context.Context, address string) (result T, err error) {
		var content []byte
		if address == "" {
			content, err = w.readLocalSlice(request)
		} else {
			content, err = postJSONRequest(ctx, w.Client, address, RouteSlice, request, max(payload.Size, maximumRequestSize))
		}
		if err != nil {
			return result, err
		}
		return parse(content)
	}
	sources := w.listSources(directory, payload)
	// The other stores rarely have the payload, and asking each of them whenever its own are late would open a connection to each.
	if count := len(payload.Stores); count > 0 && count < len(sources) {
		namedContext, cancel := context.WithTimeout(ctx, namedStoresTimeout)
		defer cancel()
		if result, err := client.FetchHedged(namedContext, &w.hedger, sources[:count], fetch); err == nil {
			return result, nil
		}
	}
	for startTime := time.Now(); ; {
		result, err := client.FetchHedged(ctx, &w.hedger, sources, fetch)
		if err == nil {
			return result, nil
		}
		if time.Since(startTime) > readRetryPeriod || !wait.SleepForDuration(ctx, readRetryInterval) {
			return result, fmt.Errorf("read update %s of member %d: %w", payload.Digest, payload.Member, err)
		}
	}
}

// ReadFunc returns an update that has at least the entries of payload in the assigned partitions.
type ReadFunc func(ctx context.Context, partitioning *codec.Partitioning, partitions []int, directory placement.Directory, payload placement.Payload) (*codec.Update, error)

// ReadSlice is the ReadFunc that transfers only the assigned partitions. Only its store can compare a slice with the digest.
func (w *Worker) ReadSlice(ctx context.Context, partitioning *codec.Partitioning, partitions []int, directory placement.Directory, payload placement.Payload) (*codec.Update, error) {
	request := sliceRequest{Assignment: shard.Assignment{ParameterCount: partitioning.GetParameterCount(), Partitions: partitions}}
	return readFromStores(ctx, w, directory, payload, request, func(content []byte) (*codec.Update, error) { return codec.ParseUpdate(partitioning, content) })
}

// CountEntries returns the number of entries that payload has in each partition.
func (w *Worker) CountEntries(ctx context.Context, partitioning *codec.Partitioning, directory placement.Directory, payload placement.Payload) ([]int, error) {
	request := sliceRequest{Assignment: shard.Assignment{ParameterCount: partitioning.GetParameterCount()}, CountsEntries: true}
	return readFromStores(ctx, w, directory, payload, request, func(content []byte) (counts []int, _ error) {
		err := json.Unmarshal(content, &counts)
		if err != nil || len(counts) != partitioning.GetPartitionCount() || slices.Min(counts) < 0 || slices.Max(counts) > codec.MaximumPartitionLength {
			return nil, fmt.Errorf("%.80q are not the entry counts of %d partitions", content, partitioning.GetPartitionCount())
		}
		return counts, nil
	})
}
