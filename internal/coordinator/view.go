package coordinator

import (
	"errors"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const viewTimeout = 30 * time.Second

// handleView returns the view once its tag differs from the client's. The state only moves forward from the barrier
// at the start of the request, so the answer is linearizable whenever it is sent.
func (c *coordinator) handleView(exchange *exchange) (any, error) {
	query := exchange.request.URL.Query()
	knownTag, readiness := query.Get("tag"), protocol.Readiness(query.Get(protocol.ParameterReadiness))
	if err := readiness.Validate(); err != nil {
		return nil, err
	}
	if exchange.member != 0 {
		// A member that is refused is not in contact.
		if _, _, err := c.readView(exchange); err != nil {
			return nil, err
		}
		defer c.contacts.beginView(contactKey{member: exchange.member, readiness: readiness})()
		if readiness.IsReady() {
			c.recordPresence(exchange.request.Context(), exchange.member)
		}
	}
	timeout := time.After(viewTimeout)
	for hasTimedOut, hasWaited := false, false; ; hasWaited = true {
		progress := c.machine.watchProgress()
		view, descriptor, err := c.readView(exchange)
		if err != nil {
			return nil, err
		}
		if view.Tag != knownTag || hasTimedOut {
			return c.completeView(view, descriptor)
		}
		if hasWaited && !c.isConnected.Load() {
			return nil, errors.New("this replica has lost its quorum")
		}
		select {
		case <-progress:
		case <-timeout:
			hasTimedOut = true
		case <-exchange.request.Context().Done():
			return nil, exchange.request.Context().Err()
		}
	}
}

func (c *coordinator) readView(exchange *exchange) (view protocol.View, descriptor *protocol.Descriptor, err error) {
	c.machine.readWithClock(func(state *round.State, elapsed time.Duration) {
		var member *round.Member
		run := state.GetLastRun()
		if exchange.peer.Role == identity.RoleMember {
			if member, err = findMember(state, exchange); err == nil && run != nil {
				err = run.CheckProtocolLevel(exchange.getProtocolLevel())
			}
			if err != nil {
				return
			}
		}
		// Time that only this replica has counted may be lost with it, and the remaining time would then rise again.
		if run != nil && run.Round != nil {
			elapsed = min(elapsed, run.Round.Elapsed+tickInterval)
		}
		view, descriptor = state.BuildView(member, elapsed)
	})
	return view, descriptor, err
}

func (c *coordinator) completeView(view protocol.View, descriptor *protocol.Descriptor) (protocol.View, error) {
	view.Coordinators = c.listCoordinators()
	if descriptor == nil {
		return view, nil
	}
	signed, err := protocol.Sign(c.Credentials.SigningKey, *descriptor)
	view.Descriptor = &signed
	return view, err
}
