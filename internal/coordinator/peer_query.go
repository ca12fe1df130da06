package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const (
	routePeerState   protocol.Route = "GET /v1/peer-state" // peerState; between coordinators only
	peerQueryTimeout                = time.Second
)

var errEarlierRelease = errors.New("it runs an earlier release")

// peerState is the unreplicated state of one replica on which the leader's proposals depend.
type peerState struct {
	FormatVersion int `json:"format_version"`
	// Ready and Preparing list the members that are in contact with the replica.
	Ready     []uint32 `json:"ready"`
	Preparing []uint32 `json:"preparing"`
	// ServingIDs lists, on the leader only, the replicas that it reaches. No other one can serve members.
	ServingIDs []uint64 `json:"serving_ids,omitempty"`
	// IsReconnecting is the result of contactTracker.isReconnecting.
	IsReconnecting bool `json:"is_reconnecting,omitempty"`
	// LastPolls has each member's last long poll of the replica, while a result is pending.
	LastPolls map[uint32]lastPoll `json:"last_polls,omitempty"`
	// Uptime is the time that LastPolls covers.
	Uptime time.Duration `json:"uptime_nanoseconds,omitempty"`
}

// peerResponse is one replica's peerState, or the reason for its absence.
type peerResponse struct {
	peerState
	id  uint64
	err error
}

func (c *coordinator) getPeerState() peerState {
	var cycle time.Duration
	var isResultPending bool
	c.machine.readState(func(state *round.State) {
		run := state.GetLastRun()
		if run != nil && run.Round != nil {
			cycle = run.Round.Reservations.Until
		}
		isResultPending = run != nil && state.IsResultPending(run)
	})
	ready, preparing := c.contacts.listMembers(cycle)
	state := peerState{FormatVersion: round.FormatVersion, Ready: ready, Preparing: preparing, IsReconnecting: c.contacts.isReconnecting(time.Now())}
	if isResultPending {
		state.LastPolls, state.Uptime = c.lastPolls.listPolls(time.Now()), time.Since(processStartTime)
	}
	if status := c.node.GetStatus(); status.Leader == status.ID {
		for _, voter := range status.Voters {
			if voter.Reachable {
				state.ServingIDs = append(state.ServingIDs, voter.ID)
			}
		}
	}
	return state
}

// queryPeers returns one response for each replica, including this one and a learner.
func (c *coordinator) queryPeers(ctx context.Context) []peerResponse {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	voters := c.node.GetStatus().Voters
	responses := make([]peerResponse, len(voters))
	var group sync.WaitGroup
	for index, voter := range voters {
		peer := &responses[index]
		if peer.id = voter.ID; voter.ID == c.Node.ID {
			peer.peerState = c.getPeerState()
		} else {
			group.Go(func() { peer.peerState, peer.err = c.queryPeer(ctx, voter.Address) })
		}
	}
	group.Wait()
	return responses
}

func (c *coordinator) queryPeer(ctx context.Context, address string) (state peerState, err error) {
	request, err := http.NewRequestWithContext(ctx, routePeerState.GetMethod(), "https://"+address+routePeerState.FormatPath(), nil)
	if err != nil {
		return state, err
	}
	reply, err := c.peerClient.Do(request)
	if err != nil {
		return state, err
	}
	defer reply.Body.Close()
	switch reply.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(reply.Body).Decode(&state)
	case http.StatusNotFound: // Release 0.1.0 does not have the route.
	default:
		err = fmt.Errorf("unexpected response %s", reply.Status)
	}
	if err == nil && state.FormatVersion < round.FormatVersion {
		err = errEarlierRelease
	}
	return state, err
}
