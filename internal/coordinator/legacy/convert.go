package legacy

import (
	"cmp"
	"encoding/json"
	"fmt"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

// ConvertState returns the state in round.FormatVersion, and leaves s unusable. Fields carry over by their JSON names.
// The result refers to the same blobs as s.
func (s *State) ConvertState() (*round.State, error) {
	if !s.HasFormat(FormatVersion) {
		s.upgradeFormat(FormatVersion)
	}
	var evaluations []round.Evaluation
	for _, run := range s.Runs {
		evaluations = append(evaluations, run.convertEvaluation())
	}
	s.convertScreening()
	s.FormatVersion = round.FormatVersion
	content, err := json.Marshal(s)
	if err != nil {
		return nil, fmt.Errorf("encode the converted state: %w", err)
	}
	converted, err := round.ParseState(content)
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

func moveRecentRounds(activities map[uint32]protocol.MemberActivity, participants map[uint32]round.Participant) {
	for member, activity := range activities {
		if participant := participants[member]; activity.RecentRounds != "" {
			participant.RecentRounds, activity.RecentRounds = activity.RecentRounds, ""
			participants[member], activities[member] = participant, activity
		}
	}
}

// IsEarlierFormat reports whether content is a snapshot or a command that this package reads.
func IsEarlierFormat(content []byte) bool {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	return json.Unmarshal(content, &header) == nil && header.FormatVersion >= BaseFormatVersion && header.FormatVersion <= FormatVersion
}

// ParseBackup returns the state in a backup of any release.
func ParseBackup(content []byte) (*round.State, error) {
	if !IsEarlierFormat(content) {
		return round.ParseState(content)
	}
	state, err := ParseState(content)
	if err != nil {
		return nil, err
	}
	return state.ConvertState()
}
