package aggregator

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

const (
	heartbeatTimeout    = 5 * time.Second
	lateHeartbeatMargin = 250 * time.Millisecond
	// heartbeatRetryInterval follows a failed heartbeat.
	heartbeatRetryInterval = 200 * time.Millisecond
	// retentionPeriod is how long a coordinator that no reply lists still gets heartbeats. Replicas can disagree about the
	// membership for a moment.
	retentionPeriod = 10 * time.Minute
)

// coordinatorSet holds the coordinators that get heartbeats, by address.
type coordinatorSet struct {
	// departures leaves a coordinator whose heartbeat is late while another answers.
	departures wait.Departures

	mutex   sync.Mutex
	records map[string]coordinatorRecord
}

type coordinatorRecord struct {
	listingTime time.Time
	// roundTrip is that of the last heartbeat, or heartbeatTimeout if it failed.
	roundTrip time.Duration
	// The cache has applied the reply to the heartbeat that started at appliedTime and that listed the coordinators peers.
	appliedTime time.Time
	peers       []string
}

// recordListing returns those of addresses that are new.
func (s *coordinatorSet) recordListing(addresses []string) (added []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range addresses {
		record, isKnown := s.records[address]
		if !isKnown {
			added, record.roundTrip = append(added, address), heartbeatTimeout
		}
		record.listingTime = time.Now()
		s.records[address] = record
	}
	return added
}

// recordHeartbeat reports whether address needs further heartbeats.
func (s *coordinatorSet) recordHeartbeat(address string, roundTrip time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := s.records[address]
	if time.Since(record.listingTime) > retentionPeriod {
		delete(s.records, address)
		return false
	}
	record.roundTrip = roundTrip
	s.records[address] = record
	return true
}

// recordAppliedReply returns the other coordinators whose heartbeats have now become late.
func (s *coordinatorSet) recordAppliedReply(address string, startTime time.Time, peers []string) (lateAddresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := s.records[address]
	record.appliedTime, record.peers = startTime, peers
	s.records[address] = record
	for address, other := range s.records {
		// Two intervals lie between the start of a heartbeat and the reply to the next.
		if other.roundTrip < heartbeatTimeout && time.Since(other.appliedTime) > 2*shard.HeartbeatInterval+lateHeartbeatMargin+4*record.roundTrip {
			s.departures.LeaveServer(address)
			other.roundTrip = heartbeatTimeout
			s.records[address], lateAddresses = other, append(lateAddresses, address)
		}
	}
	return lateAddresses
}

// hasRecentReplies reports whether every current coordinator has answered within identity.LeaseDuration. A majority does not
// suffice, because the one that commits a revocation knows only the caches that reach it.
func (s *coordinatorSet) hasRecentReplies() (hasReply bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSilent := func(address string) bool { return time.Since(s.records[address].appliedTime) >= identity.LeaseDuration }
	for address, record := range s.records {
		if isSilent(address) {
			continue
		}
		if hasReply = true; slices.ContainsFunc(record.peers, isSilent) {
			return false
		}
	}
	return hasReply
}

func (s *coordinatorSet) listNearestFirst() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(s.records), func(left, right string) int {
		return cmp.Compare(s.records[left].roundTrip, s.records[right].roundTrip)
	})
}

// RunHeartbeats sends heartbeats to every coordinator until ctx ends, and then returns nil. Each coordinator
// has its own goroutine, so one that does not answer delays no heartbeat to the others.
func (s *Server) RunHeartbeats(ctx context.Context) error {
	message := shard.Heartbeat{Address: s.config.Address, Instance: rand.Text(), LinkMbit: s.config.LinkMbit}
	var senders sync.WaitGroup
	var addCoordinators func(addresses []string)
	addCoordinators = func(addresses []string) {
		for _, address := range s.coordinators.recordListing(slices.Concat(s.config.Coordinators, addresses)) {
			senders.Go(func() { s.sendHeartbeats(ctx, address, message, addCoordinators) })
		}
	}
	addCoordinators(nil)
	senders.Wait()
	return nil
}

func (s *Server) sendHeartbeats(ctx context.Context, address string, message shard.Heartbeat, addCoordinators func([]string)) {
	for wasFailing := false; ctx.Err() == nil; {
		if s.config.GetCertificateExpiry != nil {
			message.CertificateExpiry = s.config.GetCertificateExpiry()
		}
		startTime := time.Now()
		requestContext, cancel := context.WithTimeout(ctx, heartbeatTimeout)
		reply, err := client.CallServer[shard.HeartbeatReply](requestContext, s.config.Client, address, shard.RouteHeartbeat, message)
		cancel()
		roundTrip, delay := heartbeatTimeout, heartbeatRetryInterval
		if err == nil {
			roundTrip, delay = time.Since(startTime)-reply.HeldDuration, 0
			if reply.CacheState == message.CacheState { // A coordinator of release 0.5.0 answers at once.
				delay = shard.HeartbeatInterval - time.Since(startTime)
			}
			s.cache.applyReply(address, message.CacheState, reply)
			for _, lateAddress := range s.coordinators.recordAppliedReply(address, startTime, reply.Coordinators) {
				s.worker.Hedger.DemoteSource(lateAddress)
			}
			message.CacheState = reply.CacheState
		} else if !wasFailing && ctx.Err() == nil {
			s.config.Logger.Warn("coordinator does not accept heartbeats", "coordinator", address, "error", err)
		}
		wasFailing = err != nil
		if addCoordinators(reply.Coordinators); !s.coordinators.recordHeartbeat(address, roundTrip) {
			return
		}
		wait.SleepForDuration(ctx, delay)
	}
}
