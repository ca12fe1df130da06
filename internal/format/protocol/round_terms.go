package protocol

import "fmt"

// Quorum describes the roster of a round, on which the scale of a round below its quorum depends.
type Quorum struct {
	RosterCount  int    `json:"roster_count"`
	QuorumCount  int    `json:"quorum_count"`
	RosterWeight uint64 `json:"roster_weight"`
}

// RoundTerms are the values of a Descriptor that determine what an update adds to the weights. A member retains them,
// because an update does not state the step for which it was built.
type RoundTerms struct {
	Run         RunID   `json:"run"`
	Round       uint32  `json:"round"`
	Step        float64 `json:"step"`
	DeltaBound  float64 `json:"delta_bound"`
	RosterCount int     `json:"roster_count"`
	QuorumCount int     `json:"quorum_count"`
}

// GetTerms returns the terms of the descriptor's round.
func (d *Descriptor) GetTerms() RoundTerms {
	return RoundTerms{Run: d.Run, Round: d.Round, Step: d.Plan.Step, DeltaBound: d.Plan.DeltaBound, RosterCount: d.RosterCount, QuorumCount: d.QuorumCount}
}

// CheckManifest reports a difference between the terms and the manifest of their round.
func (t RoundTerms) CheckManifest(manifest Manifest) error {
	switch quorum := manifest.Quorum; {
	case manifest.Plan.Step != t.Step:
		return fmt.Errorf("version %d has step %g, but the round's descriptor had %g", t.Round, manifest.Plan.Step, t.Step)
	case manifest.Plan.DeltaBound != t.DeltaBound:
		return fmt.Errorf("version %d has delta_bound %g, but the round's descriptor had %g", t.Round, manifest.Plan.DeltaBound, t.DeltaBound)
	case quorum != Quorum{} && (quorum.QuorumCount != t.QuorumCount || quorum.RosterCount != t.RosterCount):
		return fmt.Errorf("version %d has a quorum of %d of %d members, but the round's descriptor had %d of %d",
			t.Round, quorum.QuorumCount, quorum.RosterCount, t.QuorumCount, t.RosterCount)
	}
	return nil
}
