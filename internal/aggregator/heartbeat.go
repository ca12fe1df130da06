package aggregator

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/platform/wait"
)

const heartbeatTimeout = 5 * time.Second

// Run sends heartbeats to every coordinator until ctx ends, and then returns nil. Each coordinator
// has its own goroutine, so one that does not answer delays no heartbeat to the others.
func (s *Server) Run(ctx context.Context) error {
	message, err := json.Marshal(heartbeat{Address: s.config.Address, Instance: rand.Text()})
	if err != nil {
		return err
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	replies := make(chan heartbeatReply)
	cancels := map[string]context.CancelFunc{}
	// Replicas can disagree about the membership for a moment, so an address is dropped only
	// after no reply has listed it for a while.
	lastListed := map[string]time.Time{}
	var reply heartbeatReply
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
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Server) sendHeartbeats(ctx context.Context, address string, message []byte, replies chan<- heartbeatReply) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for failing := false; ; {
		reply, err := s.sendHeartbeat(ctx, address, message)
		if err != nil && !failing && ctx.Err() == nil {
			s.config.Logger.Warn("coordinator does not accept heartbeats", "coordinator", address, "error", err)
		}
		failing = err != nil
		select {
		case replies <- reply:
		case <-ctx.Done():
		}
		select {
		case <-ticker.C:
		case <-s.heartbeatSignal.Subscribe():
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) sendHeartbeat(ctx context.Context, address string, message []byte) (heartbeatReply, error) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	response, err := postRequest(ctx, s.config.Client, address, HeartbeatPath, [][]byte{message})
	if err != nil {
		return heartbeatReply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maximumControlSize))
	if err != nil {
		return heartbeatReply{}, err
	}
	var reply heartbeatReply
	err = json.Unmarshal(body, &reply)
	return reply, err
}

// sendBusyHeartbeats makes every sender send a heartbeat each busyHeartbeatInterval until ctx ends.
func (s *Server) sendBusyHeartbeats(ctx context.Context) {
	for wait.Sleep(ctx, busyHeartbeatInterval) {
		s.heartbeatSignal.Notify()
	}
}
