package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/statistics"
	"sparsemerge/internal/replica"
)

const (
	// viewGapTimeout is how long a reported readiness stays valid after the end of its view request.
	viewGapTimeout = 2 * time.Second
	// absenceDelay is how long no replica must list a member as ready before it is absent. It outlasts the member's
	// failover from a replica that has died with its contacts.
	absenceDelay = 3 * time.Second
	// presenceTimeout bounds the delay of a returning member's view.
	presenceTimeout = time.Second
	// unreportedLeadTime gives a client that reports none a timeout of 1 s.
	unreportedLeadTime = 2 * time.Second / 3
	// leadTimeTolerance is the relative change of the lead times that needs no log entry.
	leadTimeTolerance = 0.1
)

// contactTracker knows, for this replica only, the readiness in each member's recent view requests.
type contactTracker struct {
	mutex    sync.Mutex
	contacts map[contactKey]*contact
}

// contactKey includes the readiness, so that a member's other commands do not replace what its agent reports.
type contactKey struct {
	member    uint32
	readiness protocol.Readiness
}

type contact struct {
	requestCount int
	lastEnd      time.Time
	leadTime     time.Duration
}

func (t *contactTracker) beginView(key contactKey, leadTime time.Duration) (endView func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.contacts == nil {
		t.contacts = map[contactKey]*contact{}
	}
	if t.contacts[key] == nil {
		t.contacts[key] = new(contact)
	}
	entry := t.contacts[key]
	entry.requestCount, entry.leadTime = entry.requestCount+1, leadTime
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		entry.requestCount--
		entry.lastEnd = time.Now()
	}
}

// listMembers returns the members in contact. A client that reports no readiness may be silent for a whole cycle.
func (t *contactTracker) listMembers(cycle time.Duration) (ready, preparing []uint32, leadTimes []time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, entry := range t.contacts {
		timeout := viewGapTimeout
		if key.readiness == protocol.ReadinessUnreported {
			timeout += cycle
		}
		switch {
		case entry.requestCount == 0 && time.Since(entry.lastEnd) > timeout:
			delete(t.contacts, key)
		case key.readiness.IsReady():
			ready, leadTimes = append(ready, key.member), append(leadTimes, entry.leadTime)
		case key.readiness == protocol.ReadinessPreparing:
			preparing = append(preparing, key.member)
		}
	}
	return ready, preparing, leadTimes
}

// collectReadiness returns the readiness of each member that is ready or preparing on any replica that answers.
func (c *coordinator) collectReadiness(ctx context.Context) map[uint32]protocol.Readiness {
	return mergeReadiness(c.queryPeers(ctx))
}

func mergeReadiness(peers []peerResponse) map[uint32]protocol.Readiness {
	readiness := map[uint32]protocol.Readiness{}
	for _, peer := range peers {
		for _, member := range peer.Preparing {
			readiness[member] = protocol.ReadinessPreparing
		}
	}
	for _, peer := range peers {
		for _, member := range peer.Ready {
			readiness[member] = protocol.ReadinessReady
		}
	}
	return readiness
}

// summarizeLeadTimes counts each member without a report as 0, so that only a majority of memberCount can raise the median.
func summarizeLeadTimes(peers []peerResponse, memberCount int) round.LeadTimes {
	byMember := map[uint32]time.Duration{}
	for _, peer := range peers {
		for index, leadTime := range peer.LeadTimes {
			byMember[peer.Ready[index]] = max(byMember[peer.Ready[index]], leadTime)
		}
	}
	leadTimes := slices.AppendSeq(make([]time.Duration, max(0, memberCount-len(byMember))), maps.Values(byMember))
	summary := round.LeadTimes{Median: statistics.ComputeMedian(leadTimes)}
	for _, leadTime := range byMember {
		summary.Longest = max(summary.Longest, cmp.Or(leadTime, unreportedLeadTime))
	}
	return summary
}

func parseLeadTime(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if isValid := seconds >= 0 && seconds <= 1e6; err != nil || !isValid {
		return 0, protocol.NewRefusal(protocol.CodeMalformed, "%s is %.40q, expected 0 to 1000000", protocol.ParameterLeadSeconds, text)
	}
	return protocol.ConvertSeconds(seconds), nil
}

// recordContact commits a member's first contact, and the return of an absent member, at once: many short rounds can pass
// before the leader's next query. The member's next view request repairs a failure.
func (c *coordinator) recordContact(ctx context.Context, member uint32, isReady bool) {
	var commands []*round.Command
	c.machine.readState(func(state *round.State) {
		if run := state.GetLastRun(); isReady && run != nil && (run.Participants[member].IsAbsent || run.IsAwaitingTrainers()) {
			commands = append(commands, &round.Command{RecordContacts: &round.RecordContacts{Run: run.ID, Present: []uint32{member}}})
		}
		if !state.GetMember(member).HasConnected {
			commands = append(commands, &round.Command{RecordConnection: &round.RecordConnection{Member: member}})
		}
	})
	for _, command := range commands {
		ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
		_, _ = c.executeCommand(ctx, command)
		cancel()
	}
}

// contactRecorder is the leader's task that replicates which members are in contact.
type contactRecorder struct {
	machine        *machine
	queryPeers     func(context.Context) []peerResponse
	executeCommand func(context.Context, *round.Command, ...replica.Blob) (round.Result, error)
	// missingSince has the time of the first of the consecutive queries in which a present member was not ready.
	missingSince map[uint32]time.Time
	lastQuery    time.Time
}

func (r *contactRecorder) recordContacts(ctx context.Context) error {
	var command round.RecordContacts
	r.machine.readState(func(state *round.State) {
		if run := state.GetLastRun(); run != nil && run.Ending == "" {
			command.Run = run.ID
		}
	})
	if command.Run.IsZero() {
		return nil
	}
	peers := r.queryPeers(ctx)
	readiness, now, previous := mergeReadiness(peers), time.Now(), r.missingSince
	if now.Sub(r.lastQuery) > absenceDelay { // This replica was not the leader, or no run was active.
		previous = nil
	}
	r.missingSince, r.lastQuery = map[uint32]time.Time{}, now
	r.machine.readState(func(state *round.State) {
		run := state.GetLastRun()
		if run.Round != nil {
			isChanged := func(a, b time.Duration) bool { return float64((a - b).Abs()) > leadTimeTolerance*float64(b) }
			if times := summarizeLeadTimes(peers, len(run.Round.Roster)); isChanged(times.Median, run.LeadTimes.Median) || isChanged(times.Longest, run.LeadTimes.Longest) {
				command.LeadTimes = &times
			}
		}
		for _, member := range state.Members {
			isReady, isAbsent := readiness[member.ID] == protocol.ReadinessReady, run.Participants[member.ID].IsAbsent
			since, wasMissing := previous[member.ID]
			switch {
			case isReady && (isAbsent || run.IsAwaitingTrainers()):
				command.Present = append(command.Present, member.ID)
			case isReady || isAbsent:
			case !wasMissing:
				r.missingSince[member.ID] = now
			case now.Sub(since) < absenceDelay:
				r.missingSince[member.ID] = since
			default:
				command.Absent = append(command.Absent, member.ID)
			}
		}
	})
	_, err := r.executeCommand(ctx, &round.Command{RecordContacts: &command})
	return err
}
