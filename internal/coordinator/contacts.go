package coordinator

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/statistics"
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
	machine  *machine
	mutex    sync.Mutex
	contacts map[contactKey]*contact
}

// contactKey includes the readiness, so that a member's other commands do not replace what its agent reports.
type contactKey struct {
	experiment string
	member     uint32
	readiness  protocol.Readiness
}

type contact struct {
	requestCount int
	lastEnd      time.Time
	report       contactReport
}

// contactReport is what a view request states about its member.
type contactReport struct {
	leadTime time.Duration
	memberNote
}

// memberNote is the part of a contactReport that only the operator's status shows.
type memberNote struct {
	RequiredLinkMbit float64 `json:"required_link_mbit,omitzero"`
	IdleReason       string  `json:"idle_reason,omitzero"`
}

func (t *contactTracker) beginView(key contactKey, report contactReport) (endView func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.contacts == nil {
		t.contacts = map[contactKey]*contact{}
	}
	if t.contacts[key] == nil {
		t.contacts[key] = new(contact)
	}
	entry := t.contacts[key]
	entry.requestCount, entry.report = entry.requestCount+1, report
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		entry.requestCount--
		entry.lastEnd = time.Now()
	}
}

// getPeerState answers the query of routePeerState, and forgets the contacts that have expired.
func (t *contactTracker) getPeerState(query url.Values) peerState {
	cycles := map[string]time.Duration{}
	t.machine.readState(func(state *round.State) {
		for _, run := range state.ListCurrentRuns() {
			if run.Round != nil {
				cycles[run.Experiment] = run.Round.Uploaders.Timeout
			}
		}
	})
	state := peerState{FormatVersion: round.FormatVersion, Notes: map[uint32]memberNote{}}
	experiment, hasNotes := query.Get(protocol.ParameterExperiment), query.Has(queryNotes)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, entry := range t.contacts {
		timeout := viewGapTimeout
		if key.readiness == protocol.ReadinessUnreported { // Such a client may be silent for a whole cycle.
			timeout += cycles[key.experiment]
		}
		if entry.requestCount == 0 && time.Since(entry.lastEnd) > timeout {
			delete(t.contacts, key)
			continue
		}
		if key.experiment != experiment {
			continue
		}
		switch {
		case key.readiness.IsReady():
			state.Ready, state.LeadTimes = append(state.Ready, key.member), append(state.LeadTimes, entry.report.leadTime)
		case key.readiness == protocol.ReadinessPreparing:
			state.Preparing = append(state.Preparing, key.member)
		default:
			state.Idle = append(state.Idle, key.member)
		}
		if hasNotes && entry.report.memberNote != (memberNote{}) {
			state.Notes[key.member] = entry.report.memberNote
		}
	}
	return state
}

// mergeReadiness returns the readiness of each member that is ready or preparing on any replica that has answered.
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

// summarizeLeadTimes omits the reports from outside the roster of current. It counts each present member without a report
// as 0, so that only a majority can raise the median.
func summarizeLeadTimes(peers []peerResponse, current *round.Round) round.LeadTimes {
	byMember := map[uint32]time.Duration{}
	for _, peer := range peers {
		for index, leadTime := range peer.LeadTimes {
			if member := peer.Ready[index]; current.Roster[member] > 0 {
				byMember[member] = max(byMember[member], leadTime)
			}
		}
	}
	leadTimes := slices.Collect(maps.Values(byMember))
	for _, member := range current.Present.ListMembers() {
		if _, hasReport := byMember[member]; !hasReport {
			leadTimes = append(leadTimes, 0)
		}
	}
	summary := round.LeadTimes{Median: statistics.ComputeMedian(leadTimes)}
	for _, leadTime := range byMember {
		summary.Longest = max(summary.Longest, cmp.Or(leadTime, unreportedLeadTime))
	}
	return summary
}

func parseContactReport(query url.Values) (report contactReport, err error) {
	parseNumber := func(name string, maximum float64) float64 {
		value, parseError := strconv.ParseFloat(cmp.Or(query.Get(name), "0"), 64)
		if isValid := value >= 0 && value <= maximum; parseError != nil || !isValid {
			err = protocol.NewRefusal(protocol.CodeMalformed, "%s is %.40q, expected a finite number from 0 to %g", name, query.Get(name), maximum)
		}
		return value
	}
	report.leadTime = protocol.ConvertSeconds(parseNumber(protocol.ParameterLeadSeconds, 1e6))
	report.RequiredLinkMbit, report.IdleReason = parseNumber(protocol.ParameterRequiredLink, math.MaxFloat32), query.Get(protocol.ParameterIdleReason)
	if len(report.IdleReason) > protocol.MaximumIdleReasonSize || strings.ContainsFunc(report.IdleReason, unicode.IsControl) {
		err = protocol.NewRefusal(protocol.CodeMalformed, "%s is %.40q, expected at most %d bytes without control characters",
			protocol.ParameterIdleReason, report.IdleReason, protocol.MaximumIdleReasonSize)
	}
	return report, err
}

// needsPresenceRecord reports whether run changes once it learns that member is ready.
func needsPresenceRecord(run *round.Run, member *round.Member) bool {
	return (run.IncludesMember(member.ID) && run.Participants[member.ID].IsAbsent) || (run.IsAwaitingTrainers() && run.AdmitsMember(member))
}

// recordContact commits a member's first contact, and the return of an absent member, at once: many short rounds can pass
// before the leader's next query. The member's next view request repairs a failure.
func recordContact(ctx context.Context, log *commandLog, key contactKey) {
	var commands []*round.Command
	log.machine.readState(func(state *round.State) {
		member, run := key.member, state.GetCurrentRun(key.experiment)
		if key.readiness.IsReady() && run != nil && needsPresenceRecord(run, state.GetMember(member)) {
			commands = append(commands, &round.Command{RecordContacts: &round.RecordContacts{Run: run.ID, Present: []uint32{member}}})
		}
		if !state.GetMember(member).HasConnected {
			commands = append(commands, &round.Command{RecordConnection: &round.RecordConnection{Member: member}})
		}
	})
	for _, command := range commands {
		ctx, cancel := context.WithTimeout(ctx, presenceTimeout)
		_, _ = log.executeCommand(ctx, command)
		cancel()
	}
}

// contactRecorder is the leader's task that replicates which members are in contact.
type contactRecorder struct {
	run   *runMachine
	log   *commandLog
	peers *peerSet
	// missingSince has the time of the first of the consecutive queries in which a present member was not ready.
	missingSince map[uint32]time.Time
	lastQuery    time.Time
}

func (r *contactRecorder) recordContacts(ctx context.Context) error {
	command, isActive := round.RecordContacts{Run: r.run.id}, false
	r.run.readRun(func(_ *round.State, run *round.Run) { isActive = run.Ending == "" })
	if !isActive {
		return nil
	}
	peers := r.peers.queryContacts(ctx, r.run.experiment)
	readiness, now, previous := mergeReadiness(peers), time.Now(), r.missingSince
	if now.Sub(r.lastQuery) > absenceDelay { // This replica was not the leader, or the run had finished.
		previous = nil
	}
	r.missingSince, r.lastQuery = map[uint32]time.Time{}, now
	r.run.readRun(func(state *round.State, run *round.Run) {
		if run.Round != nil {
			isChanged := func(a, b time.Duration) bool { return float64((a - b).Abs()) > leadTimeTolerance*float64(b) }
			if times := summarizeLeadTimes(peers, run.Round); isChanged(times.Median, run.LeadTimes.Median) || isChanged(times.Longest, run.LeadTimes.Longest) {
				command.LeadTimes = &times
			}
		}
		for _, member := range state.Members {
			isReady, isAbsent := readiness[member.ID] == protocol.ReadinessReady, run.Participants[member.ID].IsAbsent
			since, wasMissing := previous[member.ID]
			switch {
			case !run.IncludesMember(member.ID):
			case isReady && needsPresenceRecord(run, member):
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
	_, err := r.log.executeCommand(ctx, &round.Command{RecordContacts: &command})
	return err
}
