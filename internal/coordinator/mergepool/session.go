package mergepool

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/shard"
)

const (
	// localAddress is the address of a session in this process.
	localAddress = ""
	// batchInterval lets the updates of an open round form batches, during which a partition's sums stay in cache.
	batchInterval = 100 * time.Millisecond
)

// session is one attempt of one process to merge some partitions.
type session struct {
	worker
	merge      *merge
	partitions []int
	// predecessors are the names of the workers that had these partitions before.
	predecessors []string
	// startTime is the same for the sessions that have divided some work, and whose speeds are compared.
	startTime time.Time
	// isFinal selects whole payloads in place of slices.
	isFinal bool
	cancel  context.CancelFunc

	// The fields below are guarded by merge.mutex.
	mergedCount, progressFrameCount int
	// frameTime is that of the last frame, and progressTime that of the last one that was not a repetition.
	frameTime, progressTime time.Time
	// longestSilence is the longest time between two frames, and longestLag the largest lag at a frame.
	longestSilence, longestLag time.Duration
	// endTime is zero until all sums have arrived, or err is set.
	endTime    time.Time
	err        error
	isReplaced bool
}

// runSession returns once the sums of all its partitions have been passed to the merge.
func (s *session) runSession(ctx context.Context) error {
	input, inputWriter := io.Pipe()
	defer input.Close()
	go func() { _ = inputWriter.CloseWithError(s.writeRequest(ctx, inputWriter)) }()
	config := s.merge.pool.config
	if s.address == localAddress {
		read := config.Worker.ReadSlices
		if s.isFinal {
			read = s.merge.pool.readVerifiedUpdates
		}
		output, outputWriter := io.Pipe()
		defer output.Close()
		go func() {
			_ = outputWriter.CloseWithError(config.Worker.RunSession(ctx, read, input, func() { _ = input.Close() }, func(frame shard.Frame) error {
				_, err := outputWriter.Write(shard.EncodeFrame(frame))
				return err
			}))
		}()
		return s.readResponse(output)
	}
	response, err := client.SendServerRequest(ctx, config.Client, shard.RouteMerge.GetMethod(), s.address, shard.RouteMerge.FormatPath(), input)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return s.readResponse(response.Body)
}

// writeRequest sends the job's updates as they are saved, and returns when the round has closed.
func (s *session) writeRequest(ctx context.Context, output io.Writer) error {
	m, encoder := s.merge, json.NewEncoder(output)
	if err := encoder.Encode(shard.Assignment{ParameterCount: m.partitioning.GetParameterCount(), Partitions: s.partitions}); err != nil {
		return err
	}
	var sentDirectory *placement.Directory
	for sentCount := 0; ; {
		m.mutex.Lock()
		batch, directory, isClosed := shard.Batch{Payloads: m.payloads[sentCount:]}, m.directory, m.isClosed()
		m.mutex.Unlock()
		if len(batch.Payloads) > 0 {
			if sentDirectory == nil || !sentDirectory.Equal(directory) {
				batch.Directory, sentDirectory = &directory, &directory
			}
			if err := encoder.Encode(batch); err != nil {
				return err
			}
			sentCount += len(batch.Payloads)
		}
		if isClosed {
			return nil
		}
		select {
		case <-time.After(batchInterval):
		case <-m.closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// readResponse decodes the sums on all cores while later ones arrive.
func (s *session) readResponse(response io.Reader) error {
	decoders, ctx := errgroup.WithContext(context.Background())
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for awaited := slices.Clone(s.partitions); len(awaited) > 0 && ctx.Err() == nil; {
		frame, err := shard.ReadFrame(response)
		if err == nil {
			awaited, err = s.recordFrame(frame, awaited)
		}
		if err != nil {
			return errors.Join(decoders.Wait(), err)
		}
		if frame.Partition >= 0 {
			decoders.Go(func() error { return s.merge.acceptSums(s, frame) })
		}
	}
	if err := decoders.Wait(); err != nil {
		return err
	}
	_, _ = io.CopyN(io.Discard, response, 1<<10) // At the end of the response, the connection is reusable.
	return nil
}

// recordFrame returns the partitions that are still awaited.
func (s *session) recordFrame(frame shard.Frame, awaited []int) ([]int, error) {
	s.merge.mutex.Lock()
	defer s.merge.mutex.Unlock()
	s.longestSilence, s.frameTime = max(s.longestSilence, time.Since(s.frameTime)), time.Now()
	s.longestLag = max(s.longestLag, s.measureLag(s.frameTime))
	switch index, isAwaited := slices.BinarySearch(awaited, frame.Partition); {
	case frame.Partition == shard.FrameFailure:
		return nil, fmt.Errorf("the session failed: %.500q", frame.Content)
	case frame.Partition == shard.FrameProgress:
		if s.progressFrameCount++; len(frame.Content) > 0 || s.progressFrameCount > 2*int(1+time.Since(s.startTime)/shard.ProgressInterval) {
			return nil, fmt.Errorf("%w: progress frame %d has %d bytes of content, or is too early", codec.ErrMalformed, s.progressFrameCount, len(frame.Content))
		}
		if count := int(min(frame.Count, int64(len(s.merge.payloads)))); count > s.mergedCount {
			s.mergedCount, s.progressTime = count, s.frameTime
		}
		return awaited, nil
	case isAwaited && s.merge.isClosed():
		s.progressTime = s.frameTime
		return slices.Delete(awaited, index, index+1), nil
	default:
		return nil, fmt.Errorf("%w: the sums of partition %d were not requested", codec.ErrMalformed, frame.Partition)
	}
}
