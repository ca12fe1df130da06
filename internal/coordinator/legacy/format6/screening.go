package format6

import (
	"sparsemerge/internal/format/protocol"
)

// evidenceLimit is the largest sum of evidence without a weight limit.
const evidenceLimit = 6

// ScreeningState has the cumulative evidence against each member.
type ScreeningState struct {
	EvidenceSums map[uint32]float64 `json:"noise_sums,omitempty"`
}

// IsWeightLimited reports whether the evidence limits the weight of member.
func (s ScreeningState) IsWeightLimited(member uint32) bool {
	return s.EvidenceSums[member] > evidenceLimit
}

// Screening is the replicated state of the screening of updates.
type Screening struct {
	State ScreeningState `json:"state"`
	// Version is the newest version whose updates have been screened.
	Version uint32 `json:"version"`
	// Revision counts the changes of State, so that a result computed before a reinstatement is discarded.
	Revision uint64 `json:"revision"`
}

func (s *Screening) clearEvidence(member uint32) {
	delete(s.State.EvidenceSums, member)
	s.Revision++
}

func (s *Screening) endWeightLimit(member uint32) {
	if s.State.IsWeightLimited(member) {
		s.State.EvidenceSums[member] = evidenceLimit
	}
	s.Revision++
}

// Screen commits the screening of a published round. Weight limits apply to rosters that are formed later.
type Screen struct {
	Run      protocol.RunID `json:"run"`
	Version  uint32         `json:"version"`
	Revision uint64         `json:"revision"`
	State    ScreeningState `json:"state"`
	// Reasons has the audit detail of each weight limit that starts.
	Reasons map[uint32]string `json:"reasons,omitempty"`
}

func (c *Screen) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.IsArchived || run.Screening.Revision != c.Revision {
		return decision{}, err
	}
	return newEffect(func(log auditor) { c.replaceEvidence(s, run, log) }), nil
}

// replaceEvidence also records the members whose weight limit starts or ends.
func (c *Screen) replaceEvidence(s *State, run *Run, log auditor) {
	for _, member := range s.Members {
		if isLimited := c.State.IsWeightLimited(member.ID); isLimited != run.Screening.State.IsWeightLimited(member.ID) {
			event := protocol.EventWeightRestored
			if isLimited {
				event = protocol.EventWeightLimited
			}
			log(protocol.AuditRecord{Event: event, Run: run.ID, Round: c.Version, Member: member.ID, Detail: c.Reasons[member.ID]})
		}
	}
	run.Screening = Screening{State: c.State, Version: c.Version, Revision: run.Screening.Revision + 1}
}

// endScreening ends every weight limit, and discards a screening that is in progress.
func (s *State) endScreening(run *Run, log auditor) {
	(&Screen{Version: run.GetVersion()}).replaceEvidence(s, run, log)
}
