package round

import (
	"maps"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// GetNextRoster returns the weight of each member of a round that opened now, or nil if no round may open.
func (s *State) GetNextRoster(run *Run) map[uint32]uint32 {
	if run.Paused || run.Ending != "" {
		return nil
	}
	roster := map[uint32]uint32{}
	suspendedCount := 0
	for _, member := range s.Members {
		switch {
		case run.Participants[member.ID].IsWithdrawn:
		case member.State == protocol.MemberActive:
			roster[member.ID] = min(member.ContractCount, run.Settings.WeightCap)
		case member.State == protocol.MemberSuspended:
			suspendedCount++
		}
	}
	// MinimumMembers delays only the start: a later revocation or suspension must not halt the run.
	if len(roster) == 0 || (len(roster) < run.Settings.MinimumMembers && run.GetVersion() == 0 && run.Round == nil) {
		return nil
	}
	// Suspended members count, because their probation ends only while rounds continue.
	if len(roster)+suspendedCount < run.Settings.MinimumUpdates {
		return nil
	}
	ratio := run.Settings.WeightCapRatio
	s.capWeights(run, roster, ratio)
	run.Screening.State.LimitWeights(roster)
	if ratio > 0 {
		s.capWeights(run, roster, max(1, ratio)) // Screening may have lowered the reference weight.
	}
	return roster
}

// capWeights caps at ratio times the reference weight unless ratio is 0. A cap below the smallest weight would only
// scale all weights alike.
func (s *State) capWeights(run *Run, roster map[uint32]uint32, ratio float64) {
	if ratio == 0 {
		return
	}
	smallest := slices.Min(slices.Collect(maps.Values(roster)))
	limit := max(ratio*float64(s.computeReferenceWeight(run, roster)), float64(smallest)) // A single product is rounded alike on every machine.
	for member, weight := range roster {
		roster[member] = uint32(min(float64(weight), limit))
	}
}

// computeReferenceWeight returns the lower median or, if that is less, the weight that minimum_updates members of every
// possible quorum and majority reach. A lighter member sends fewer entries, which would not conceal a heavy member's update.
func (s *State) computeReferenceWeight(run *Run, roster map[uint32]uint32) uint32 {
	weights := slices.Sorted(maps.Values(roster))
	sufficientCount := run.ComputeQuorumCount(len(weights))
	if s.HasCurrentFormat() {
		sufficientCount = min(sufficientCount, len(weights)/2+1)
	}
	return weights[min((len(weights)-1)/2, max(0, sufficientCount-run.Settings.MinimumUpdates))]
}

// Withdraw removes a member, at its own request, from the roster of every later round of a run.
type Withdraw struct {
	Run    protocol.RunID `json:"run"`
	Member uint32         `json:"member"`
	Reason string         `json:"reason"`
}

func (c *Withdraw) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run != s.GetLastRun() || run.Participants[c.Member].IsWithdrawn {
		return decision{}, err
	}
	return newEffect(func(log auditor) {
		run.changeParticipant(c.Member, func(participant *Participant) {
			participant.IsWithdrawn, participant.WithdrawalReason = true, truncateDetail(c.Reason)
		})
		log(protocol.AuditRecord{Event: protocol.EventWithdrawn, Run: run.ID, Round: run.GetVersion() + 1, Member: c.Member, Detail: c.Reason})
	}), nil
}
