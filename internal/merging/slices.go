package merging

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

const (
	// RouteSlice is served by a store. It takes a sliceRequest. For each update it returns a uint32 size and a codec payload or the
	// JSON array of the entry counts. The size is 0 for an update that the store cannot read, or that follows maximumResponseSize.
	RouteSlice protocol.Route = "POST /v1/merge/slices"

	// readSize bounds the memory of the slices of one request, unless one alone exceeds it. Each also has decoding tables of tableSize.
	readSize, tableSize = 2 << 20, 80 << 10
	// A response takes no further slice from maximumResponseSize on, and a peer gets peerResponseLimit responses at a time.
	maximumResponseSize, peerResponseLimit = 2 * readSize, windowSize / readSize
	// maximumSliceCount is the most updates that planReads puts into one request.
	maximumSliceCount = readSize / tableSize
	// readTimeout ends a read that no store answers.
	readTimeout = time.Minute
	// namedStoresTimeout is how long a read asks only the stores that its payloads name, unless they all fail sooner.
	namedStoresTimeout = 10 * time.Second
	// A read that all stores refuse is repeated for readRetryPeriod, which outlasts an election, so that its session keeps its sums.
	readRetryPeriod, readRetryInterval = 3 * time.Second, 250 * time.Millisecond
)

type sliceRequest struct {
	shard.Assignment
	Updates []digest.Digest `json:"updates"`
	// CountsEntries requests the entry counts of all partitions in place of a slice.
	CountsEntries bool `json:"counts_entries,omitzero"`
}

// ServeSlice serves RouteSlice. The caller admits only coordinators and aggregators.
func (w *Worker) ServeSlice(writer http.ResponseWriter, request *http.Request) {
	var peerName string
	if request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		peerName = request.TLS.PeerCertificates[0].Subject.CommonName
	}
	stored, _ := w.responseSlots.LoadOrStore(peerName, semaphore.NewWeighted(peerResponseLimit))
	if slots := stored.(*semaphore.Weighted); slots.Acquire(request.Context(), 1) == nil {
		defer slots.Release(1)
		serveJSONRequest(writer, request, w.readLocalSlices)
	}
}

// readLocalSlices fails unless it can read at least one of the updates.
func (w *Worker) readLocalSlices(request sliceRequest) (output []byte, _ error) {
	if len(request.Updates) > maximumSliceCount {
		return nil, fmt.Errorf("the request names %d updates, expected at most %d", len(request.Updates), maximumSliceCount)
	}
	if w.OpenPayload == nil {
		return nil, errors.New("this process has no store")
	}
	var failures []error
	for index, name := range request.Updates {
		if output = append(output, 0, 0, 0, 0); len(output) >= maximumResponseSize {
			continue
		}
		start := len(output)
		extended, err := w.appendSlice(output, request, name)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		binary.LittleEndian.PutUint32(extended[start-4:], uint32(len(extended)-start))
		if output = extended; index == 0 { // The others have about the same size.
			output = slices.Grow(output, min(readSize, (len(request.Updates)-1)*len(output)*9/8))
		}
	}
	if len(failures) == len(request.Updates) {
		return nil, errors.Join(failures...)
	}
	return output, nil
}

func (w *Worker) appendSlice(output []byte, request sliceRequest, name digest.Digest) ([]byte, error) {
	file, err := w.OpenPayload(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	headerSize := min(int64(protocol.UpdateOverhead), size)
	payload := io.NewSectionReader(file, headerSize, size-headerSize)
	// Only the count of a stored update may cost the memory of a partitioning.
	if err := codec.CheckUpdateHeader(payload, request.ParameterCount); err != nil {
		return nil, err
	}
	partitioning, err := w.GetPartitioning(request.Assignment)
	if err != nil {
		return nil, err
	}
	update, err := codec.OpenUpdateFile(partitioning, payload)
	if err != nil {
		return nil, err
	}
	if !request.CountsEntries {
		return update.AppendSlice(output, request.Partitions)
	}
	counts, err := update.CountEntries()
	if err != nil {
		return nil, err
	}
	content, err := json.Marshal(counts)
	return append(output, content...), err
}

// parseSlices returns nil for each of the count updates that the response of RouteSlice lacks.
func parseSlices[T any](response []byte, count int, parse func([]byte) (*T, error)) (results []*T, err error) {
	results = make([]*T, count)
	for index := range results {
		if len(response) < 4 || int64(binary.LittleEndian.Uint32(response)) > int64(len(response)-4) {
			return nil, fmt.Errorf("the response ends in slice %d of %d", index, count)
		}
		end := 4 + int(binary.LittleEndian.Uint32(response))
		if end > 4 {
			if results[index], err = parse(response[4:end]); err != nil {
				return nil, err
			}
		}
		response = response[end:]
	}
	if !slices.ContainsFunc(results, func(result *T) bool { return result != nil }) {
		return nil, errors.New("the response has no slice")
	}
	return results, nil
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

// readFromStores returns, for each of payloads, the first answer to request that parse accepts. The payloads name the same stores.
func readFromStores[T any](ctx context.Context, w *Worker, directory placement.Directory, payloads []placement.Payload, request sliceRequest, parse func([]byte) (*T, error)) ([]*T, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	results := make([]*T, len(payloads))
	for firstIndex := 0; firstIndex >= 0; firstIndex = slices.Index(results, nil) {
		var indices []int
		pending, maximumSize := request, maximumRequestSize
		for index, payload := range payloads {
			if results[index] == nil {
				indices, pending.Updates, maximumSize = append(indices, index), append(pending.Updates, payload.Digest), maximumSize+payload.Size
			}
		}
		found, err := fetchFromStores(ctx, w, directory, payloads[firstIndex], func(ctx context.Context, address string) (_ []*T, err error) {
			var response []byte
			if address == "" {
				response, err = w.readLocalSlices(pending)
			} else {
				response, err = postJSONRequest(ctx, w.Client, address, RouteSlice, pending, maximumSize)
			}
			if err != nil {
				return nil, err
			}
			return parseSlices(response, len(indices), parse)
		})
		if err != nil {
			return nil, fmt.Errorf("read update %s of member %d: %w", payloads[firstIndex].Digest, payloads[firstIndex].Member, err)
		}
		for position, index := range indices {
			results[index] = found[position]
		}
	}
	return results, nil
}

// fetchFromStores returns the first result of fetch for a source of payload.
func fetchFromStores[T any](ctx context.Context, w *Worker, directory placement.Directory, payload placement.Payload, fetch func(context.Context, string) (T, error)) (T, error) {
	sources := w.listSources(directory, payload)
	// The other stores rarely have the payload, and asking each of them whenever its own are late would open a connection to each.
	// If directory, which may be outdated, has all of its own as unavailable, they are last, and the first sources are not named.
	hasAvailableStore := slices.ContainsFunc(directory.Stores, func(store placement.Store) bool {
		return !store.IsUnavailable && slices.Contains(payload.Stores, store.Name)
	})
	if count := len(payload.Stores); hasAvailableStore && count < len(sources) {
		namedContext, cancel := context.WithTimeout(ctx, namedStoresTimeout)
		defer cancel()
		if result, err := wait.FetchHedged(namedContext, &w.Hedger, sources[:count], fetch); err == nil {
			return result, nil
		}
	}
	for startTime := time.Now(); ; {
		result, err := wait.FetchHedged(ctx, &w.Hedger, sources, fetch)
		if err == nil || time.Since(startTime) > readRetryPeriod || !wait.SleepForDuration(ctx, readRetryInterval) {
			return result, err
		}
	}
}

// plannedRead is one request for slices.
type plannedRead struct {
	payloads []placement.Payload
	// indices are those of payloads in the argument of planReads, and size estimates the memory of their slices.
	indices []int
	size    int
}

// planReads groups the payloads that name the same stores. A replica with n stores has about n such groups.
func planReads(partitioning *codec.Partitioning, partitions []int, payloads []placement.Payload) (reads []*plannedRead) {
	openReads := map[string]*plannedRead{}
	for index, payload := range payloads {
		key, size := strings.Join(slices.Sorted(slices.Values(payload.Stores)), " "), tableSize+payload.Size*len(partitions)/partitioning.GetPartitionCount()
		if openReads[key] == nil || openReads[key].size+size > readSize {
			openReads[key] = new(plannedRead)
			reads = append(reads, openReads[key])
		}
		read := openReads[key]
		read.payloads, read.indices, read.size = append(read.payloads, payload), append(read.indices, index), read.size+size
	}
	return reads
}

// ReadFunc returns, for each of payloads, an update that has at least its entries in partitions. The payloads name the same stores.
type ReadFunc func(ctx context.Context, partitioning *codec.Partitioning, partitions []int, directory placement.Directory, payloads []placement.Payload) ([]*codec.Update, error)

// ReadSlices is the ReadFunc that transfers only the given partitions. Only its store can compare a slice with the digest.
func (w *Worker) ReadSlices(ctx context.Context, partitioning *codec.Partitioning, partitions []int, directory placement.Directory, payloads []placement.Payload) ([]*codec.Update, error) {
	request := sliceRequest{Assignment: shard.Assignment{ParameterCount: partitioning.GetParameterCount(), Partitions: partitions}}
	return readFromStores(ctx, w, directory, payloads, request, func(content []byte) (*codec.Update, error) { return codec.ParseUpdate(partitioning, content) })
}

// CountEntries returns the number of entries that payload has in each partition.
func (w *Worker) CountEntries(ctx context.Context, partitioning *codec.Partitioning, directory placement.Directory, payload placement.Payload) ([]int, error) {
	request := sliceRequest{Assignment: shard.Assignment{ParameterCount: partitioning.GetParameterCount()}, CountsEntries: true}
	results, err := readFromStores(ctx, w, directory, []placement.Payload{payload}, request, func(content []byte) (*[]int, error) {
		var counts []int
		err := json.Unmarshal(content, &counts)
		if err != nil || len(counts) != partitioning.GetPartitionCount() || slices.Min(counts) < 0 || slices.Max(counts) > codec.MaximumPartitionLength {
			return nil, fmt.Errorf("%.80q are not the entry counts of %d partitions", content, partitioning.GetPartitionCount())
		}
		return &counts, nil
	})
	if err != nil {
		return nil, err
	}
	return *results[0], nil
}
