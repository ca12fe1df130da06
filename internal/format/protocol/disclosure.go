package protocol

import "cmp"

// EventRejoined is the audit event of the end of a temporary withdrawal.
const EventRejoined = "member_rejoined"

// Disclosure has the settings of a run that determine what the other members learn of a member's updates. It is
// signed apart from the Descriptor, because a member decides on a run also while no round is open.
type Disclosure struct {
	Run RunID `json:"run" toml:"run"`
	// RosterCount counts the run's members, also those that are away or decline, and the one that receives the message.
	RosterCount int `json:"roster_count" toml:"roster_count"`
	// MinimumUpdates is the setting. If it is 0, QuorumPercent and RosterCount give the value.
	MinimumUpdates    int     `json:"minimum_updates"              toml:"minimum_updates"`
	QuorumPercent     int     `json:"quorum_percent"               toml:"quorum_percent"`
	HasUnequalWeights bool    `json:"has_unequal_weights,omitzero" toml:"unequal_weights"`
	Privacy           Privacy `json:"privacy,omitzero"             toml:"privacy,omitempty"`
}

func (Disclosure) getSigningContext() string { return "sparsemerge disclosure\n" }

// GetDisclosure returns the disclosure of the later rounds of run.
func (s RunSettings) GetDisclosure(run RunID, rosterCount int) Disclosure {
	return Disclosure{
		Run: run, RosterCount: rosterCount, MinimumUpdates: s.MinimumUpdates, QuorumPercent: s.QuorumPercent,
		HasUnequalWeights: !s.HasEqualWeights(), Privacy: s.Privacy.GetRequirement(),
	}
}

// GetDisclosure returns the disclosure of the descriptor's round. A minimum that the default settings give for its
// members counts as derived.
func (d *Descriptor) GetDisclosure() Disclosure {
	disclosure := GetDefaultRunSettings().GetDisclosure(d.Run, cmp.Or(d.MemberCount, d.RosterCount))
	if minimum := max(1, d.MinimumUpdates); disclosure.ComputeMinimumUpdates(disclosure.RosterCount) != minimum {
		disclosure.MinimumUpdates = minimum
	}
	disclosure.HasUnequalWeights, disclosure.Privacy = d.HasUnequalWeights, d.Privacy
	return disclosure
}

// ComputeMinimumUpdates returns the fewest updates that a round saves if the run has at most rosterCount members.
func (d Disclosure) ComputeMinimumUpdates(rosterCount int) int {
	_, minimum := RunSettings{MinimumUpdates: d.MinimumUpdates, QuorumPercent: d.QuorumPercent}.ComputeQuorum(min(rosterCount, d.RosterCount))
	return minimum
}
