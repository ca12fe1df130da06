package coordinator

import (
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

// memberRequestLimit bounds the concurrent requests of one member on one replica.
const memberRequestLimit = 32

// memberTracker knows, for this replica only, each member's last contact and requests in progress.
type memberTracker struct {
	mutex    sync.Mutex
	activity map[uint32]*memberActivity
}

type memberActivity struct {
	lastContact  time.Time
	requestCount int
}

func (t *memberTracker) beginRequest(member uint32) (release func(), err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.activity == nil {
		t.activity = map[uint32]*memberActivity{}
	}
	activity := t.activity[member]
	if activity == nil {
		activity = new(memberActivity)
		t.activity[member] = activity
	}
	if activity.requestCount >= memberRequestLimit {
		return nil, protocol.NewBusyRefusal(busyPollInterval, "member %d already has %d requests in progress", member, memberRequestLimit)
	}
	activity.requestCount++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		activity.requestCount--
		activity.lastContact = time.Now()
	}, nil
}

// getContactSeconds returns the time since each member's last request.
func (t *memberTracker) getContactSeconds() map[uint32]float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	seconds := make(map[uint32]float64, len(t.activity))
	for member, activity := range t.activity {
		if seconds[member] = 0; activity.requestCount == 0 {
			seconds[member] = time.Since(activity.lastContact).Seconds()
		}
	}
	return seconds
}
