package blob

import (
	"container/list"
	"io"
	"sync"
)

// diskHealth observes the file operations of all callers.
type diskHealth struct {
	mutex sync.Mutex
	// operations holds the IDs of the operations in progress, in the order of their start.
	operations    list.List
	lastOperation uint64
	failure       error
}

// startOperation covers one step of bounded size that waits only for the disk. The caller must call finish.
func (h *diskHealth) startOperation() (finish func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastOperation++
	element := h.operations.PushBack(h.lastOperation)
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.operations.Remove(element)
	}
}

func (h *diskHealth) runOperation(operation func() error) error {
	defer h.startOperation()()
	return operation()
}

// recordFailure returns err.
func (h *diskHealth) recordFailure(err error) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failure = err
	return err
}

// observedReader makes each read an operation.
type observedReader struct {
	reader io.Reader
	health *diskHealth
}

func (r observedReader) Read(buffer []byte) (int, error) {
	defer r.health.startOperation()()
	return r.reader.Read(buffer)
}

// PollHealth identifies the oldest file operation in progress, or returns 0. err is the latest failure since the
// previous call that is not the damage of one file.
func (s *Store) PollHealth() (oldestOperation uint64, err error) {
	s.health.mutex.Lock()
	defer s.health.mutex.Unlock()
	if oldest := s.health.operations.Front(); oldest != nil {
		oldestOperation = oldest.Value.(uint64)
	}
	err, s.health.failure = s.health.failure, nil
	return oldestOperation, err
}
