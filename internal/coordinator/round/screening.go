package round

import (
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
)

// Screening is the replicated memory of the defence against hostile members.
type Screening struct {
	State screening.State `json:"state"`
	// Version is the newest version whose updates have been judged.
	Version uint32 `json:"version"`
	// Revision counts the changes of State, so that a judgement made before a reinstatement is discarded.
	Revision uint64 `json:"revision"`
}

func (s *Screening) forgetMember(member uint32) {
	s.State = s.State.ForgetMember(member)
	s.Revision++
}

// Screen commits the judgement of a published round. Suspensions apply to rosters that are formed later.
type Screen struct {
	Run         protocol.RunID         `json:"run"`
	Version     uint32                 `json:"version"`
	Revision    uint64                 `json:"revision"`
	State       screening.State        `json:"state"`
	Suspensions []screening.Suspension `json:"suspensions,omitempty"`
}

func (c *Screen) decide(s *State, _ *Command) (decision, error) {
	run := s.GetLastRun()
	if run == nil || run.ID != c.Run || run.Screening.Revision != c.Revision {
		return decision{}, nil
	}
	return decide(func(log auditor) {
		run.Screening = Screening{State: c.State, Version: c.Version, Revision: c.Revision + 1}
		for _, suspension := range c.Suspensions {
			if member := s.GetMember(suspension.Member); member.State == protocol.MemberActive {
				member.State, member.StateReason = protocol.MemberSuspended, suspension.Reason
				log(protocol.AuditRecord{Event: protocol.EventScreened, Run: run.ID, Round: c.Version, Member: member.ID, Detail: suspension.Reason})
			}
		}
	}), nil
}
