package legacy

import (
	"cmp"
	"encoding/json"
	"fmt"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

// convertToFormat6 leaves s unusable. Fields carry over by their JSON names.
// The result refers to the same blobs as s.
func (s *State) convertToFormat6() (*format6.State, error) {
	if !s.HasFormat(FormatVersion) {
		s.upgradeFormat(FormatVersion)
	}
	var evaluations []format6.Evaluation
	for _, run := range s.Runs {
		evaluations = append(evaluations, run.convertEvaluation())
	}
	s.convertScreening()
	s.FormatVersion = format6.FormatVersion
	content, err := json.Marshal(s)
	if err != nil {
		return nil, fmt.Errorf("encode the converted state: %w", err)
	}
	converted, err := format6.ParseState(content)
	if err != nil {
		return nil, err
	}
	for index, run := range converted.Runs {
		run.Evaluation, run.IsArchived = evaluations[index], index < len(converted.Runs)-1
		if run.LastPublication != nil && run.LastPublication.SavedCount > 0 {
			run.LastMerge = run.LastPublication
		}
		if !run.IsArchived {
			run.LastMerge = cmp.Or(run.LastMerge, s.Audit.Activity.LastMerge)
			moveRecentRounds(converted.Audit.Activity.Members, run.Participants)
		}
	}
	return converted, nil
}

func moveRecentRounds(activities map[uint32]protocol.MemberActivity, participants map[uint32]format6.Participant) {
	for member, activity := range activities {
		if participant := participants[member]; activity.RecentRounds != "" {
			participant.RecentRounds, activity.RecentRounds = activity.RecentRounds, ""
			participants[member], activities[member] = participant, activity
		}
	}
}
