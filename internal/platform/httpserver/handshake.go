package httpserver

import (
	"container/list"
	"errors"
	"runtime"
	"sync"
	"time"

	"sparsemerge/internal/platform/wait"
)

// handshakeWaitTimeout is below headerTimeout. A client keeps a late connection for its next request.
const handshakeWaitTimeout = 15 * time.Second

// handshakesPerCore callers of each core may be in the queue at a time.
const handshakesPerCore = 4

var errHandshakeTimeout = errors.New("newer handshakes have used all the CPU time")

// handshakeStack lets a few callers at a time into a wait.YieldQueue, the newest first. In arrival order, an overloaded server would
// spend its time on handshakes that their clients have abandoned, and complete none.
type handshakeStack struct {
	// waiterLimit keeps the waiting connections, most of which are abandoned, from displacing established ones.
	waiterLimit int

	mutex       sync.Mutex
	activeCount int
	// waiters holds a channel for each waiting caller.
	waiters list.List
}

func (s *handshakeStack) waitForTurn(queue wait.YieldQueue) error {
	turn := make(chan error, 1)
	s.mutex.Lock()
	element := s.waiters.PushFront(turn)
	if s.waiters.Len() > s.waiterLimit {
		s.waiters.Remove(s.waiters.Back()).(chan error) <- errHandshakeTimeout
	}
	s.mutex.Unlock()
	defer time.AfterFunc(handshakeWaitTimeout, func() { s.removeWaiter(element) }).Stop()
	s.passTurn(0)
	if err := <-turn; err != nil {
		return err
	}
	queue.YieldProcessor()
	s.passTurn(1)
	return nil
}

func (s *handshakeStack) passTurn(finishedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.activeCount -= finishedCount; s.activeCount < handshakesPerCore*runtime.GOMAXPROCS(0) && s.waiters.Len() > 0 {
		s.activeCount++
		s.waiters.Remove(s.waiters.Front()).(chan error) <- nil
	}
}

func (s *handshakeStack) removeWaiter(element *list.Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waiterCount := s.waiters.Len()
	if turn := s.waiters.Remove(element).(chan error); s.waiters.Len() < waiterCount {
		turn <- errHandshakeTimeout
	}
}
