package aggregator

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

const (
	heartbeatTimeout = 5 * time.Second
	// retentionPeriod is how long a coordinator that no reply lists still gets heartbeats.
	retentionPeriod = 10 * time.Minute
	// busyHeartbeatInterval applies after a failure, and while a request is in progress, when the leader must tell a busy
	// aggregator from a paused one.
	busyHeartbeatInterval = 200 * time.Millisecond
)

// RunHeartbeats sends heartbeats to every coordinator until ctx ends, and then returns nil. Each coordinator
// has its own goroutine, so one that does not answer delays no heartbeat to the others.
func (s *Server) RunHeartbeats(ctx context.Context) error {
	message, err := json.Marshal(shard.Heartbeat{Address: s.config.Address, Instance: rand.Text()})
	if err != nil {
		return err
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	replies := make(chan shard.HeartbeatReply)
	cancels := map[string]context.CancelFunc{}
	// Replicas can disagree about the membership for a moment, so an address is dropped only
	// after no reply has listed it for a while.
	lastListed := map[string]time.Time{}
	var reply shard.HeartbeatReply
	for {
		for _, address := range slices.Concat(s.config.Coordinators, reply.Coordinators) {
			lastListed[address] = time.Now()
			if cancels[address] == nil {
				senderContext, cancel := context.WithCancel(ctx)
				cancels[address] = cancel
				senders.Go(func() { s.sendHeartbeats(senderContext, address, message, replies) })
			}
		}
		for address, cancel := range cancels {
			if time.Since(lastListed[address]) > retentionPeriod {
				cancel()
				delete(cancels, address)
				delete(lastListed, address)
			}
		}
		select {
		case reply = <-replies:
			s.origin.SetCoordinators(reply.Coordinators)
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Server) sendHeartbeats(ctx context.Context, address string, message []byte, replies chan<- shard.HeartbeatReply) {
	for failing := false; ; {
		reply, err := s.sendHeartbeat(ctx, address, message)
		if err != nil && !failing && ctx.Err() == nil {
			s.config.Logger.Warn("coordinator does not accept heartbeats", "coordinator", address, "error", err)
		}
		interval := busyHeartbeatInterval
		if failing = err != nil; !failing {
			interval = shard.HeartbeatInterval
		}
		select {
		case replies <- reply:
		case <-ctx.Done():
		}
		select {
		case <-time.After(interval):
		case <-s.heartbeatSignal.GetChannel():
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) sendHeartbeat(ctx context.Context, address string, message []byte) (shard.HeartbeatReply, error) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	response, err := client.PostMergeRequest(ctx, s.config.Client, address, shard.HeartbeatPath, [][]byte{message})
	if err != nil {
		return shard.HeartbeatReply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, shard.MaximumControlSize))
	if err != nil {
		return shard.HeartbeatReply{}, err
	}
	var reply shard.HeartbeatReply
	err = json.Unmarshal(body, &reply)
	return reply, err
}

// sendBusyHeartbeats makes every sender send a heartbeat each busyHeartbeatInterval until ctx ends.
func (s *Server) sendBusyHeartbeats(ctx context.Context) {
	for wait.SleepForDuration(ctx, busyHeartbeatInterval) {
		s.heartbeatSignal.NotifySubscribers()
	}
}
