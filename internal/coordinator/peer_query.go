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
	routePeerState        protocol.Route = "GET /v1/peer-state"        // peerState; between coordinators only
	routeUnreachablePeers protocol.Route = "GET /v1/unreachable-peers" // replica ids; between coordinators only
	peerQueryTimeout                     = time.Second
)

var errEarlierRelease = errors.New("it runs an earlier release")

// peerState is the unreplicated state of one replica on which the leader's proposals depend.
type peerState struct {
	FormatVersion int `json:"format_version"`
	// Ready and Preparing list the members that are in contact with the replica.
	Ready     []uint32 `json:"ready"`
	Preparing []uint32 `json:"preparing"`
	// LeadTimes has the lead time of each element of Ready.
	LeadTimes []time.Duration `json:"lead_times"`
}

// peerResponse is one replica's peerState, or the reason for its absence.
type peerResponse struct {
	peerState
	id  uint64
	err error
}

func (c *coordinator) getPeerState() peerState {
	var cycle time.Duration
	c.machine.readState(func(state *round.State) {
		run := state.GetLastRun()
		if run != nil && run.Round != nil {
			cycle = run.Round.Uploaders.Timeout
		}
	})
	ready, preparing, leadTimes := c.contacts.listMembers(cycle)
	return peerState{FormatVersion: round.FormatVersion, Ready: ready, Preparing: preparing, LeadTimes: leadTimes}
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

// listUnreachablePeers returns the ids of the replicas that do not answer this one.
func (c *coordinator) listUnreachablePeers(ctx context.Context) []uint64 {
	ids := []uint64{}
	for _, peer := range c.queryPeers(ctx) {
		if peer.err != nil && !errors.Is(peer.err, errEarlierRelease) {
			ids = append(ids, peer.id)
		}
	}
	return ids
}

func (c *coordinator) queryPeer(ctx context.Context, address string) (state peerState, err error) {
	if err = c.callPeer(ctx, address, routePeerState, &state); err == nil && state.FormatVersion < round.FormatVersion {
		err = errEarlierRelease
	}
	return state, err
}

func (c *coordinator) callPeer(ctx context.Context, address string, route protocol.Route, output any) error {
	request, err := http.NewRequestWithContext(ctx, route.GetMethod(), "https://"+address+route.FormatPath(), nil)
	if err != nil {
		return err
	}
	reply, err := c.peerClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	switch reply.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(reply.Body).Decode(output)
	case http.StatusNotFound:
		return errEarlierRelease
	}
	return fmt.Errorf("unexpected response %s", reply.Status)
}
