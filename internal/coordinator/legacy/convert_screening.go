package legacy

import "sparsemerge/internal/format/protocol"

// The bounds of the single sum of evidence in format6.FormatVersion: the largest without a weight limit, the one at which a
// limit starts, and the largest.
const convertedEvidenceLimit, convertedInitialEvidence, convertedMaximumEvidence = 6, 9, 12

// convertScreening replaces each automatic suspension by a weight limit, and merges the two sums of evidence into NoiseSums.
func (s *State) convertScreening() {
	run := s.GetLastRun()
	if run == nil {
		return
	}
	evidence, sums := run.Screening.State, map[uint32]float64{}
	for _, member := range s.Members {
		sum := max(min(evidence.EvidenceSums[member.ID], convertedEvidenceLimit), min(evidence.NoiseSums[member.ID], convertedMaximumEvidence))
		if member.SuspensionEnd > 0 {
			sum = max(sum, convertedInitialEvidence)
			member.endSuspension(func(protocol.AuditRecord) {})
		}
		if sum > 0 {
			sums[member.ID] = sum
		}
	}
	run.Screening.State = ScreeningState{NoiseSums: sums}
}
