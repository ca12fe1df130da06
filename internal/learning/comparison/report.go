package comparison

import (
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// sampleTolerance is the relative difference up to which two base losses are those of one sample.
const sampleTolerance = 1e-4

// Score is one member's measurement of one version. The fields are those of protocol.Evaluation.
type Score struct {
	Loss        float64 `json:"loss"`
	Degradation float64 `json:"damage,omitzero"`
	IsPreview   bool    `json:"is_preview,omitzero"`
}

// Report has one member's scores, by version, on the one sample that BaseLoss and IsPublic identify.
type Report struct {
	BaseLoss float64          `json:"base_loss"`
	IsPublic bool             `json:"is_public,omitzero"`
	Scores   map[uint32]Score `json:"scores"`
}

// MatchesSample reports whether evaluation can be compared with the scores.
func (r Report) MatchesSample(evaluation protocol.Evaluation) bool {
	return r.Scores != nil && r.IsPublic == evaluation.IsPublic && math.Abs(evaluation.BaseLoss-r.BaseLoss) <= sampleTolerance*r.BaseLoss
}

// findReference returns the newest version up to limit that has a score. Slow members skip versions, and a rise above an
// earlier one also shows a regression. It accepts no version.
func (r Report) findReference(limit uint32) (reference uint32, isFound bool) {
	if _, isFound := r.Scores[limit]; isFound {
		return limit, true
	}
	for version := range r.Scores {
		if version <= limit && version >= reference {
			reference, isFound = version, true
		}
	}
	return reference, isFound
}

// HasScoreAfter reports whether a newer version than version has a score.
func (r Report) HasScoreAfter(version uint32) bool {
	return len(r.Scores) > 0 && r.listNewestVersions(1)[0] > version
}

// listNewestVersions returns the newest count versions that have a score, or all if there are fewer.
func (r Report) listNewestVersions(count int) []uint32 {
	versions := slices.AppendSeq(make([]uint32, 0, len(r.Scores)), maps.Keys(r.Scores))
	slices.Sort(versions)
	return versions[max(0, len(versions)-count):]
}

// PruneScores deletes the scores of versions below oldestVersion, except those that a comparison with one of
// referenceVersions needs.
func (r Report) PruneScores(oldestVersion uint32, referenceVersions ...uint32) {
	retained := r.listNewestVersions(pauseScoreCount)
	for _, version := range referenceVersions {
		if reference, isFound := r.findReference(version); isFound {
			retained = append(retained, reference)
		}
	}
	maps.DeleteFunc(r.Scores, func(version uint32, _ Score) bool {
		return version < oldestVersion && !slices.Contains(retained, version)
	})
}
