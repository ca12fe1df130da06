package merging

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

// A session reads at most windowSize bytes ahead of its sums. That fills a link of 1 Gbit/s across regions, and its queue
// stays below the delay after which a second store is asked.
const windowSize = 8 * readSize

// ServeSession serves shard.RouteMerge and pauses its frames while hasLease is false. The caller admits only coordinators.
func (w *Worker) ServeSession(writer http.ResponseWriter, request *http.Request, hasLease func() bool) {
	controller := http.NewResponseController(writer)
	// A session lasts as long as its round. The progress frames detect a lost leader.
	if err := errors.Join(controller.EnableFullDuplex(), controller.SetReadDeadline(time.Time{})); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	send := func(frame shard.Frame) error {
		for !hasLease() {
			if !wait.SleepForDuration(request.Context(), shard.ProgressInterval) {
				return request.Context().Err()
			}
		}
		if _, err := writer.Write(shard.EncodeFrame(frame)); err != nil {
			return err
		}
		return controller.Flush()
	}
	if err := w.RunSession(request.Context(), w.ReadSlices, request.Body, func() { _ = controller.SetReadDeadline(time.Now()) }, send); err != nil {
		_ = send(shard.Frame{Partition: shard.FrameFailure, Content: []byte(err.Error())}) // Otherwise the leader sees the response end.
	}
}

// RunSession takes the request of shard.RouteMerge from input, and passes the frames to send, one at a time. interruptInput
// must end a blocked read of input.
func (w *Worker) RunSession(ctx context.Context, read ReadFunc, input io.Reader, interruptInput func(), send func(shard.Frame) error) error {
	var mutex sync.Mutex
	s := &session{worker: w, read: read, input: json.NewDecoder(input), send: func(frame shard.Frame) error {
		mutex.Lock()
		defer mutex.Unlock()
		return send(frame)
	}}
	group, groupContext := errgroup.WithContext(ctx)
	progressContext, endProgress := context.WithCancel(groupContext)
	defer endProgress()
	group.Go(func() error { return s.sendProgress(progressContext) })
	group.Go(func() error {
		defer endProgress()
		return s.computeSums(groupContext, interruptInput)
	})
	return group.Wait()
}

type session struct {
	worker *Worker
	read   ReadFunc
	input  *json.Decoder
	send   func(shard.Frame) error

	mergedCount atomic.Int64
}

// arrival is the result of one read, which occupies weight bytes of the window.
type arrival struct {
	updates []*codec.Update
	weight  int64
}

func (s *session) sendProgress(ctx context.Context) error {
	for {
		if err := s.send(shard.Frame{Partition: shard.FrameProgress, Count: s.mergedCount.Load()}); err != nil || !wait.SleepForDuration(ctx, shard.ProgressInterval) {
			return err
		}
	}
}

func (s *session) computeSums(parent context.Context, interruptInput func()) error {
	group, ctx := errgroup.WithContext(parent)
	stopInterruption := context.AfterFunc(ctx, interruptInput)
	defer stopInterruption()
	var assignment shard.Assignment
	if err := s.input.Decode(&assignment); err != nil {
		return fmt.Errorf("read the assignment: %w", err)
	}
	partitioning, err := s.worker.GetPartitioning(assignment)
	if err != nil {
		return err
	}
	sums, window, arrivals := newAccumulator(partitioning, assignment.Partitions), semaphore.NewWeighted(windowSize), make(chan arrival, windowSize/tableSize)
	group.Go(func() error {
		for first := range arrivals {
			updates, weight := first.updates, first.weight
			for len(arrivals) > 0 {
				next := <-arrivals
				updates, weight = append(updates, next.updates...), weight+next.weight
			}
			if err := sums.addUpdates(updates); err != nil {
				return err
			}
			s.mergedCount.Add(int64(len(updates)))
			window.Release(weight)
		}
		return nil
	})
	group.Go(func() error {
		var reads sync.WaitGroup
		defer func() { go func() { reads.Wait(); close(arrivals) }() }()
		defer stopInterruption() // An interruption after the end of the request would close a reusable connection.
		return s.readBatches(func(directory placement.Directory, payloads []placement.Payload) error {
			for _, read := range planReads(partitioning, assignment.Partitions, payloads) {
				weight := int64(min(read.size, windowSize/4))
				if err := window.Acquire(ctx, weight); err != nil {
					return err
				}
				reads.Add(1)
				group.Go(func() error {
					defer reads.Done()
					updates, err := s.read(ctx, partitioning, assignment.Partitions, directory, read.payloads)
					if err == nil {
						arrivals <- arrival{updates, weight} // The window bounds its length.
					}
					return err
				})
			}
			return nil
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return sums.encodeSums(s.send)
}

// readBatches passes the payloads of each batch of the request to visit.
func (s *session) readBatches(visit func(placement.Directory, []placement.Payload) error) error {
	var directory placement.Directory
	for updateCount := 0; ; {
		var batch shard.Batch
		if err := s.input.Decode(&batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read a batch: %w", err)
		}
		if batch.Directory != nil {
			directory = *batch.Directory
		}
		if updateCount += len(batch.Payloads); updateCount > codec.MaximumUpdateCount {
			return fmt.Errorf("%d updates exceed the limit of %d in one merge", updateCount, codec.MaximumUpdateCount)
		}
		if err := visit(directory, batch.Payloads); err != nil {
			return err
		}
	}
}
