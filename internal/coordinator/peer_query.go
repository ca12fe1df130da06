package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
)

const (
	routePeerState        protocol.Route = "GET /v1/peer-state"        // ?experiment=&notes -> peerState; between coordinators only
	routeUnreachablePeers protocol.Route = "GET /v1/unreachable-peers" // replica ids; between coordinators only
	queryNotes                           = "notes"
	peerQueryTimeout                     = time.Second
)

var errEarlierRelease = errors.New("it runs an earlier release")

// peerState is the unreplicated state of one replica on which the leader's proposals depend.
type peerState struct {
	FormatVersion int `json:"format_version"`
	// Ready and Preparing list the members that are in contact with the replica, for one experiment or for production.
	Ready     []uint32 `json:"ready"`
	Preparing []uint32 `json:"preparing"`
	// Idle lists those that are in contact without a trainer.
	Idle []uint32 `json:"idle,omitempty"`
	// LeadTimes has the lead time of each element of Ready.
	LeadTimes []time.Duration `json:"lead_times"`
	// Notes is sent only for queryNotes.
	Notes map[uint32]memberNote `json:"notes,omitempty"`
}

// peerResponse is one replica's peerState, or the reason for its absence.
type peerResponse struct {
	peerState
	id  uint64
	err error
}

// peerSet queries the replicas of the cluster.
type peerSet struct {
	ownID    uint64
	node     *replica.Node
	client   *http.Client
	contacts *contactTracker
}

func (p *peerSet) listCoordinators() []string {
	var addresses []string
	for _, voter := range p.node.GetStatus().Voters {
		addresses = append(addresses, voter.Address)
	}
	return addresses
}

func (p *peerSet) handlePeerState(call *apiCall) (any, error) {
	return p.contacts.getPeerState(call.request.URL.Query()), nil
}

// queryContacts returns each replica's contacts for an experiment, or for production.
func (p *peerSet) queryContacts(ctx context.Context, experiment string) []peerResponse {
	return p.queryPeers(ctx, url.Values{protocol.ParameterExperiment: {experiment}})
}

// queryPeers returns one response for each replica, including this one and a learner.
func (p *peerSet) queryPeers(ctx context.Context, query url.Values) []peerResponse {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	voters := p.node.GetStatus().Voters
	responses := make([]peerResponse, len(voters))
	var group sync.WaitGroup
	for index, voter := range voters {
		peer := &responses[index]
		if peer.id = voter.ID; voter.ID == p.ownID {
			peer.peerState = p.contacts.getPeerState(query)
		} else {
			group.Go(func() { peer.peerState, peer.err = p.queryPeer(ctx, voter.Address, query) })
		}
	}
	group.Wait()
	return responses
}

// listUnreachablePeers returns the ids of the replicas that do not answer this one.
func (p *peerSet) listUnreachablePeers(ctx context.Context) []uint64 {
	ids := []uint64{}
	for _, peer := range p.queryPeers(ctx, nil) {
		if peer.err != nil && !errors.Is(peer.err, errEarlierRelease) {
			ids = append(ids, peer.id)
		}
	}
	return ids
}

func (p *peerSet) queryPeer(ctx context.Context, address string, query url.Values) (state peerState, err error) {
	if err = p.callPeer(ctx, address, routePeerState, query, &state); err == nil && state.FormatVersion < round.FormatVersion {
		err = errEarlierRelease
	}
	return state, err
}

func (p *peerSet) callPeer(ctx context.Context, address string, route protocol.Route, query url.Values, output any) error {
	request, err := http.NewRequestWithContext(ctx, route.GetMethod(), "https://"+address+route.FormatPath()+"?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	reply, err := p.client.Do(request)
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
