package screening

import (
	"fmt"
	"maps"
	"slices"
)

const (
	minimumUpdateCount     = 8
	minimumMedianAgreement = 0.03
	smoothing              = 0.3
	suspensionThreshold    = 0.2
)

// State is the replicated memory of the screening. The zero value starts a run. Its methods do not modify it.
type State struct {
	// Deficits holds each member's moving average of 1 - agreement/median agreement.
	Deficits map[uint32]float64 `json:"deficits,omitempty"`
}

// Suspension names a member to suspend and the reason for the audit log.
type Suspension struct {
	Member uint32 `json:"member"`
	Reason string `json:"reason"`
}

// ForgetMember returns the state without the history of member.
func (s State) ForgetMember(member uint32) State {
	s.Deficits = maps.Clone(s.Deficits)
	delete(s.Deficits, member)
	return s
}

// Judge adds one round's scores to state and returns the members to suspend.
func Judge(state State, scores []Score) (next State, suspensions []Suspension) {
	if len(scores) < minimumUpdateCount {
		return state, nil
	}
	agreements := make([]float64, len(scores))
	for i, score := range scores {
		agreements[i] = float64(score.Margin) / float64(max(1, score.EntryCount))
	}
	median := slices.Sorted(slices.Values(agreements))[len(scores)/2]
	if median < minimumMedianAgreement {
		return state, nil
	}
	next.Deficits = map[uint32]float64{}
	maps.Copy(next.Deficits, state.Deficits)
	for i, score := range scores {
		next.Deficits[score.Member] += smoothing * (1 - agreements[i]/median - next.Deficits[score.Member])
		if next.Deficits[score.Member] > 1-suspensionThreshold {
			suspensions = append(suspensions, Suspension{score.Member, fmt.Sprintf("sign agreement is %.3f, and the median is %.3f", agreements[i], median)})
		}
	}
	return next, suspensions
}
