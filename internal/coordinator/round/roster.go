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
	capWeights(roster, run.Settings.WeightCapRatio, run.Settings.MinimumUpdates)
	return roster
}

// capWeights limits each weight to ratio times the lower median, or times the weight that minimumUpdates members reach
// if that is less. Otherwise the lightest of three members could send only nearly empty updates, and no round would
// save any. The single product is rounded alike on every machine.
func capWeights(roster map[uint32]uint32, ratio float64, minimumUpdates int) {
	if ratio == 0 {
		return
	}
	weights := slices.Sorted(maps.Values(roster))
	limit := ratio * float64(weights[min((len(weights)-1)/2, max(0, len(weights)-minimumUpdates))])
	for member, weight := range roster {
		roster[member] = uint32(min(float64(weight), limit))
	}
}

// Withdraw removes a member, at its own request, from the roster of every later round of a run.
type Withdraw struct {
	Run    protocol.RunID `json:"run"`
	Member uint32         `json:"member"`
	Reason string         `json:"reason"`
}

func (c *Withdraw) decide(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run != s.GetLastRun() || run.Participants[c.Member].IsWithdrawn {
		return decision{}, err
	}
	return decide(func(log auditor) {
		run.changeParticipant(c.Member, func(participant *Participant) {
			participant.IsWithdrawn, participant.WithdrawalReason = true, truncateDetail(c.Reason)
		})
		log(protocol.AuditRecord{Event: protocol.EventWithdrawn, Run: run.ID, Round: run.GetVersion() + 1, Member: c.Member, Detail: c.Reason})
	}), nil
}
