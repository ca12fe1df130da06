// Package legacy opens the replicated state of releases 0.1.0 to 0.6.0. Machine replays their log entries with their rules,
// and then converts the state to a round.State. Every replica must reach the same state from the same log, so the effect of an
// entry never changes. State has the rules up to 0.5.0, and borrows from package format6 what 0.6.0 did not change.
package legacy

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

// State is the whole replicated state. Callers read its fields, and change them only through Apply.
type State struct {
	// FormatVersion is BaseFormatVersion until Upgrade is applied.
	FormatVersion int       `json:"format_version"`
	Members       []*Member `json:"members"` // a member's id is its index plus 1
	Runs          []*Run    `json:"runs"`
	Audit         AuditLog  `json:"audit"`
	// RecentKeys are the idempotency keys of the latest commands that had one.
	RecentKeys  []string             `json:"recent_keys"`
	Revocations protocol.Revocations `json:"revocations,omitempty"`
	// CommandCount counts the commands with an idempotency key that had an effect or a Number, from ResultFormatVersion on.
	CommandCount uint64 `json:"command_count,omitzero"`

	membersByKey  map[string]*Member
	membersByName map[string]*Member
	// commandTime is the Time of the command that is being applied.
	commandTime time.Time
}

// NewState returns the state of a new cluster.
func NewState() *State {
	return &State{
		FormatVersion: BaseFormatVersion,
		Audit:         AuditLog{AuditLog: format6.NewState().Audit},
		membersByKey:  map[string]*Member{},
		membersByName: map[string]*Member{},
	}
}

// ParseState decodes a state that TakeSnapshot returned.
func ParseState(content []byte) (*State, error) {
	state := NewState()
	state.FormatVersion = 0
	if err := json.Unmarshal(content, state); err != nil {
		return nil, fmt.Errorf("decode round state: %w", err)
	}
	if state.FormatVersion < BaseFormatVersion || state.FormatVersion > FormatVersion {
		return nil, fmt.Errorf("round state has format version %d, expected %d to %d", state.FormatVersion, BaseFormatVersion, FormatVersion)
	}
	for _, member := range state.Members {
		state.membersByName[member.Name] = member
		if member.PublicKey != nil {
			state.membersByKey[string(member.PublicKey)] = member
		}
	}
	return state, nil
}

// GetLastRun returns the newest run, the only one that can be active, or nil.
func (s *State) GetLastRun() *Run {
	if len(s.Runs) == 0 {
		return nil
	}
	return s.Runs[len(s.Runs)-1]
}

// findRun returns the run with the given id, or nil.
func (s *State) findRun(id protocol.RunID) *Run {
	if index := slices.IndexFunc(s.Runs, func(run *Run) bool { return run.ID == id }); index >= 0 {
		return s.Runs[index]
	}
	return nil
}
