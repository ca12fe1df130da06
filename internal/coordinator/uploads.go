package coordinator

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/platform/durable"
)

const (
	// receiveBufferBytes bounds the memory of the uploads that are still arriving. Further ones arrive in temporary files,
	// so no upload ever waits for another member's connection.
	receiveBufferBytes = 128 << 20
	spoolChunkSize     = 32 << 10
	// completeUploadLimit bounds the uploads in memory that have arrived and have no reply yet.
	completeUploadLimit = 256
)

// uploadSlots admits one upload per member, and bounds the memory of all uploads.
type uploadSlots struct {
	receiveBuffer, completeUploads *semaphore.Weighted
	// validations leaves one core to Raft, replication and the merge's prefetch. Go schedules goroutines in arrival order,
	// so each of their steps would otherwise wait for a whole burst of validations. See journal/server-cpu.md.
	validations chan struct{}

	mutex    sync.Mutex
	byMember map[uint32]*uploadSlot
}

type uploadSlot struct {
	slots  *uploadSlots
	member uint32
	// interruptRead is nil once the request body has arrived. It is guarded by slots.mutex.
	interruptRead func()
	isComplete    bool
	released      chan struct{}
}

func newUploadSlots() *uploadSlots {
	return &uploadSlots{
		receiveBuffer:   semaphore.NewWeighted(receiveBufferBytes),
		completeUploads: semaphore.NewWeighted(completeUploadLimit),
		validations:     make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)), byMember: map[uint32]*uploadSlot{},
	}
}

// acquireSlot waits for the member's slot. It interrupts an earlier upload that is still arriving, because a member
// retries when its connection has failed, which the replica may not notice for a long time.
func (u *uploadSlots) acquireSlot(ctx context.Context, member uint32, interruptRead func()) (*uploadSlot, error) {
	slot := &uploadSlot{slots: u, member: member, interruptRead: interruptRead, released: make(chan struct{})}
	for earlier := u.registerSlot(slot); earlier != nil; earlier = u.registerSlot(slot) {
		select {
		case <-earlier.released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return slot, nil
}

// registerSlot returns nil on success. Otherwise it interrupts and returns the member's earlier slot.
func (u *uploadSlots) registerSlot(slot *uploadSlot) *uploadSlot {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	earlier := u.byMember[slot.member]
	if earlier == nil {
		u.byMember[slot.member] = slot
	} else if earlier.interruptRead != nil {
		earlier.interruptRead()
	}
	return earlier
}

// receiveContent returns header followed by the payloadSize bytes that readFull delivers.
func (s *uploadSlot) receiveContent(ctx context.Context, spoolDirectory string, header []byte, payloadSize int64, readFull func([]byte) error) ([]byte, error) {
	readContent := func(readPayload func([]byte) error) ([]byte, error) {
		content := make([]byte, int64(len(header))+payloadSize)
		return content, readPayload(content[copy(content, header):])
	}
	if s.slots.receiveBuffer.TryAcquire(payloadSize) {
		defer s.slots.receiveBuffer.Release(payloadSize)
		content, err := readContent(readFull)
		if err != nil {
			return nil, err
		}
		return content, s.markComplete(ctx)
	}
	file, err := durable.CreateTemporary(spoolDirectory)
	if err != nil {
		return nil, fmt.Errorf("buffer the upload: %w", err)
	}
	defer file.DiscardFile()
	if err := spoolPayload(file, payloadSize, readFull); err != nil {
		return nil, err
	}
	if err := s.markComplete(ctx); err != nil {
		return nil, err
	}
	return readContent(func(payload []byte) error {
		_, err := file.ReadAt(payload, 0)
		return err
	})
}

func spoolPayload(file io.Writer, size int64, readFull func([]byte) error) error {
	for buffer := make([]byte, spoolChunkSize); size > 0; size -= spoolChunkSize {
		chunk := buffer[:min(size, spoolChunkSize)]
		if err := readFull(chunk); err != nil {
			return err
		}
		if _, err := file.Write(chunk); err != nil {
			return fmt.Errorf("buffer the upload: %w", err)
		}
	}
	return nil
}

// markComplete protects an upload that has arrived from interruption, and waits until it may be processed.
func (s *uploadSlot) markComplete(ctx context.Context) error {
	s.slots.mutex.Lock()
	s.interruptRead = nil
	s.slots.mutex.Unlock()
	err := s.slots.completeUploads.Acquire(ctx, 1)
	s.isComplete = err == nil
	return err
}

// releaseMemory follows the last use of the upload's content.
func (s *uploadSlot) releaseMemory() {
	if s.isComplete {
		s.isComplete = false
		s.slots.completeUploads.Release(1)
	}
}

func (s *uploadSlot) releaseSlot() {
	s.releaseMemory()
	s.slots.mutex.Lock()
	defer s.slots.mutex.Unlock()
	delete(s.slots.byMember, s.member)
	close(s.released)
}
