package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

const (
	viewTimeout = 30 * time.Second
	// busyPollInterval, with its jitter, keeps a member in contact.
	busyPollInterval = viewGapTimeout / 3
	// membershipCheckInterval is far below the time that a new coordinator needs to replace the old one.
	membershipCheckInterval = 100 * time.Millisecond
	// excerptTimeout keeps a slow disk from delaying views.
	excerptTimeout = 50 * time.Millisecond
	// After a barrier longer than slowBarrierTime, a view has no excerpt. A member cannot tell that a view is late, but it
	// leaves a replica whose manifests are.
	slowBarrierTime = 250 * time.Millisecond
)

// viewService serves protocol.RouteView.
type viewService struct {
	config   config.Node
	machine  *machine
	log      *commandLog
	peers    *peerSet
	keys     *keyring
	versions *versionSource
	caches   *cacheOrigin
}

// handleView returns the view once its tag differs from the client's. The state only moves forward from the barrier
// at the start of the request, so the answer is linearizable whenever it is sent.
func (v *viewService) handleView(call *apiCall) (any, error) {
	query := call.request.URL.Query()
	knownTag := query.Get("tag")
	key := contactKey{experiment: query.Get(protocol.ParameterExperiment), member: call.member, readiness: protocol.Readiness(query.Get(protocol.ParameterReadiness))}
	report, err := parseContactReport(query)
	if key.experiment != "" {
		err = cmp.Or(err, protocol.ValidateExperiment(key.experiment))
	}
	if err := cmp.Or(err, key.readiness.ValidateValue()); err != nil {
		return nil, err
	}
	if call.member != 0 {
		// A member that is refused is not in contact.
		view, err := v.readView(call, key.experiment)
		if err := cmp.Or(call.checkProtocolLevel(), err); err != nil {
			return nil, err
		}
		if key.experiment == "" || !view.Run.IsZero() { // Arbitrary names would take unbounded memory.
			defer v.peers.contacts.beginView(key, report)()
		}
		recordContact(call.request.Context(), v.log, key)
	}
	timeout := time.After(viewTimeout)
	for hasTimedOut, hasWaited := false, false; ; hasWaited = true {
		progress := v.machine.watchProgress()
		view, err := v.readView(call, key.experiment)
		if err != nil {
			return nil, err
		}
		if view.Tag != knownTag || hasTimedOut {
			view.Excerpt = v.encodeNewestExcerpt(call, view.View)
			return v.completeView(view)
		}
		if hasWaited && !v.log.isConnected.Load() {
			return nil, errors.New("this replica has lost its quorum")
		}
		if call.member != 0 && httpserver.IsShortOfConnections(call.request.Context()) {
			return nil, protocol.NewBusyRefusal(busyPollInterval, "replica %d has too many connections to keep this request waiting; raise its limit on open files", v.config.ID)
		}
		select {
		case <-progress:
			wait.YieldProcessor(call.request.Context())
		case <-timeout:
			hasTimedOut = true
		case <-call.request.Context().Done():
			return nil, call.request.Context().Err()
		}
	}
}

func (v *viewService) readView(call *apiCall, experiment string) (view round.View, err error) {
	v.machine.readState(func(state *round.State) {
		var member *round.Member
		if call.peer.Role == identity.RoleMember {
			if member, err = findMember(state, call); err != nil {
				return
			}
		}
		var elapsed time.Duration
		if run := state.GetCurrentRun(experiment); run != nil && run.Round != nil {
			// Time that only this replica has counted may be lost with it, and the remaining time would then rise again.
			elapsed = min(v.machine.getElapsedTime(run), run.Round.Elapsed+tickInterval)
		}
		view = state.BuildView(experiment, member, elapsed)
	})
	if view.Coordinators = v.peers.listCoordinators(); call.member != 0 && v.config.MemberAddress != "" {
		view.Coordinators = []string{v.config.MemberAddress}
	}
	view.Tag += "." + digest.ComputeSHA256(fmt.Append(nil, slices.Sorted(slices.Values(view.Coordinators)))).String()[:8]
	return view, err
}

// newMembershipTask wakes the view requests when the coordinators change. A member whose only coordinator is replaced
// can learn the new address only from the old one, before its removal.
func newMembershipTask(machine *machine, peers *peerSet) task {
	var previous []string
	return task{name: "announce coordinators", getInterval: func() time.Duration { return membershipCheckInterval }, step: func(context.Context) error {
		if current := peers.listCoordinators(); !slices.Equal(current, previous) {
			previous = current
			machine.wakeWatchers()
		}
		return nil
	}}
}

func (v *viewService) completeView(view round.View) (_ protocol.View, err error) {
	view.Caches = v.caches.assignCaches(view.View, v.config.LinkMbit)
	if view.Member.ID != 0 {
		v.machine.readState(func(state *round.State) {
			view.Stores, view.SlowServers = state.Stores.ListUploadAddresses(view.Member.ID), state.Stores.ListSlowAddresses()
		})
		view.SlowServers = slices.DeleteFunc(view.SlowServers, func(address string) bool {
			return v.config.MemberAddress != "" && slices.Contains(v.peers.listCoordinators(), address)
		})
		view.Caches = slices.DeleteFunc(view.Caches, func(address string) bool { return slices.Contains(view.SlowServers, address) })
	}
	if view.UnsignedDisclosure != nil {
		view.Disclosure, err = signMessage(v.keys, *view.UnsignedDisclosure)
	}
	if view.UnsignedDescriptor != nil && err == nil {
		view.Descriptor, err = signMessage(v.keys, *view.UnsignedDescriptor)
	}
	return view.View, err
}

// encodeNewestExcerpt returns View.Excerpt, or nil if no round has just opened, or it would delay the view.
func (v *viewService) encodeNewestExcerpt(call *apiCall, view protocol.View) []byte {
	if call.member == 0 || !view.RoundOpen || view.Version == 0 || call.barrierTime > slowBarrierTime {
		return nil
	}
	ctx, cancel := context.WithTimeout(call.request.Context(), excerptTimeout)
	defer cancel()
	stored, err := v.versions.readManifest(ctx, view.Run, view.Version)
	if err != nil || !stored.Manifest.HasDelta() {
		return nil
	}
	response, err := v.keys.signExcerpt(stored, call.member)
	if err != nil {
		return nil
	}
	content, _ := json.Marshal(response) // The member requests a missing excerpt.
	return content
}
