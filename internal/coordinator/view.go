package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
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
)

// handleView returns the view once its tag differs from the client's. The state only moves forward from the barrier
// at the start of the request, so the answer is linearizable whenever it is sent.
func (c *coordinator) handleView(call *apiCall) (any, error) {
	query := call.request.URL.Query()
	knownTag, readiness := query.Get("tag"), protocol.Readiness(query.Get(protocol.ParameterReadiness))
	if err := readiness.ValidateValue(); err != nil {
		return nil, err
	}
	if call.member != 0 {
		// A member that is refused is not in contact.
		if err := call.checkProtocolLevel(); err != nil {
			return nil, err
		}
		if _, _, err := c.readView(call); err != nil {
			return nil, err
		}
		if readiness != protocol.ReadinessUnreported { // The member's other commands know nothing of its link.
			if err := c.members.recordRequiredLink(call.member, query.Get(protocol.ParameterRequiredLink)); err != nil {
				return nil, err
			}
		}
		leadTime, err := parseLeadTime(query.Get(protocol.ParameterLeadSeconds))
		if err != nil {
			return nil, err
		}
		defer c.contacts.beginView(contactKey{member: call.member, readiness: readiness}, leadTime)()
		c.recordContact(call.request.Context(), call.member, readiness.IsReady())
	}
	timeout := time.After(viewTimeout)
	for hasTimedOut, hasWaited := false, false; ; hasWaited = true {
		progress := c.machine.watchProgress()
		view, content, err := c.readView(call)
		if err != nil {
			return nil, err
		}
		if view.Tag != knownTag || hasTimedOut {
			view.Excerpt = c.encodeNewestExcerpt(call, view)
			return c.completeView(view, content)
		}
		if hasWaited && !c.isConnected.Load() {
			return nil, errors.New("this replica has lost its quorum")
		}
		if call.member != 0 && httpserver.IsShortOfConnections(call.request.Context()) {
			return nil, protocol.NewBusyRefusal(busyPollInterval, "replica %d has too many connections to keep this request waiting; raise its limit on open files", c.Node.ID)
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

// unsignedContent has the messages that completeView signs into a view. Each may be nil.
type unsignedContent struct {
	descriptor *protocol.Descriptor
	disclosure *protocol.Disclosure
}

func (c *coordinator) readView(call *apiCall) (view protocol.View, content unsignedContent, err error) {
	c.machine.readWithClock(func(state *round.State, elapsed time.Duration) {
		var member *round.Member
		run := state.GetLastRun()
		if call.peer.Role == identity.RoleMember {
			if member, err = findMember(state, call); err != nil {
				return
			}
		}
		// Time that only this replica has counted may be lost with it, and the remaining time would then rise again.
		if run != nil && run.Round != nil {
			elapsed = min(elapsed, run.Round.Elapsed+tickInterval)
		}
		view, content.descriptor = state.BuildView(member, elapsed)
		content.disclosure = state.GetDisclosure(member)
	})
	if offer := content.disclosure; offer != nil { // Its other fields change only with the run, or change no minimum.
		view.Tag += fmt.Sprintf(".%d.%t", offer.ComputeMinimumUpdates(offer.RosterCount), offer.HasUnequalWeights)
	}
	if view.Coordinators = c.listCoordinators(); call.member != 0 && c.Node.MemberAddress != "" {
		view.Coordinators = []string{c.Node.MemberAddress}
	}
	view.Tag += "." + digest.ComputeSHA256(fmt.Append(nil, slices.Sorted(slices.Values(view.Coordinators)))).String()[:8]
	return view, content, err
}

// newMembershipTask wakes the view requests when the coordinators change. A member whose only coordinator is replaced
// can learn the new address only from the old one, before its removal.
func (c *coordinator) newMembershipTask() task {
	var previous []string
	return task{name: "announce coordinators", getInterval: func() time.Duration { return membershipCheckInterval }, step: func(context.Context) error {
		if current := c.listCoordinators(); !slices.Equal(current, previous) {
			previous = current
			c.machine.wakeWatchers()
		}
		return nil
	}}
}

func (c *coordinator) completeView(view protocol.View, content unsignedContent) (protocol.View, error) {
	view.Caches = c.caches.assignCaches(view, c.Node.LinkMbit)
	if view.Member.ID != 0 {
		view.Stores = c.stores.GetDirectory().ListUploadAddresses(view.Member.ID)
	}
	if content.disclosure != nil {
		signed, err := signMessage(c, *content.disclosure)
		if err != nil {
			return view, err
		}
		view.Disclosure = &signed
	}
	if content.descriptor == nil {
		return view, nil
	}
	signed, err := signMessage(c, *content.descriptor)
	view.Descriptor = &signed
	return view, err
}
