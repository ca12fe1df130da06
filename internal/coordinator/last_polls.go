package coordinator

import (
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

var processStartTime = time.Now()

// lastPoll is the readiness in a member's newest view request with a tag, and the time since the start of that request.
type lastPoll struct {
	Readiness protocol.Readiness `json:"readiness"`
	Age       time.Duration      `json:"age_nanoseconds"`
}

// pollTracker retains, for this replica only, each member's last poll after the member has lost contact.
type pollTracker struct {
	mutex sync.Mutex
	polls map[uint32]timedReadiness
}

type timedReadiness struct {
	readiness protocol.Readiness
	startTime time.Time
}

func (t *pollTracker) recordPoll(member uint32, readiness protocol.Readiness, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.polls == nil {
		t.polls = map[uint32]timedReadiness{}
	}
	t.polls[member] = timedReadiness{readiness: readiness, startTime: now}
}

func (t *pollTracker) listPolls(now time.Time) map[uint32]lastPoll {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	polls := make(map[uint32]lastPoll, len(t.polls))
	for member, poll := range t.polls {
		polls[member] = lastPoll{Readiness: poll.readiness, Age: now.Sub(poll.startTime)}
	}
	return polls
}

// mergeLastPolls returns each member's newest poll of any replica.
func mergeLastPolls(peers []peerResponse) map[uint32]lastPoll {
	polls := map[uint32]lastPoll{}
	for _, peer := range peers {
		for member, poll := range peer.LastPolls {
			if newest, isKnown := polls[member]; !isKnown || poll.Age < newest.Age {
				polls[member] = poll
			}
		}
	}
	return polls
}

// getShortestUptime returns a lower bound of the silence of a member without a poll. It is 0 if a replica has not stated its uptime.
func getShortestUptime(peers []peerResponse) (shortest time.Duration) {
	for index, peer := range peers {
		if index == 0 || peer.Uptime < shortest {
			shortest = peer.Uptime
		}
	}
	return shortest
}
