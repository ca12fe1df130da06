// Package round is the replicated state machine: members, runs, rounds and the audit log. It is deterministic and has
// no I/O, clock or goroutine; time, signatures and every floating-point product arrive inside commands.
package round

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
)

// State is the whole replicated state. Callers read its fields, and change them only through Apply.
type State struct {
	FormatVersion int       `json:"format_version"`
	Members       []*Member `json:"members"` // a member's id is its index plus 1
	Runs          []*Run    `json:"runs"`
	Audit         AuditLog  `json:"audit"`
	// RecentKeys are the idempotency keys of the latest commands that had one.
	RecentKeys  []string             `json:"recent_keys"`
	Revocations protocol.Revocations `json:"revocations,omitempty"`
	// CommandCount counts the commands with an idempotency key that had an effect or a Number.
	CommandCount uint64 `json:"command_count,omitzero"`
	// KeyEpochs are in ascending order. IsKeyRotationDue holds from a restore or the revocation of a coordinator until the next one.
	KeyEpochs        []KeyEpoch `json:"key_epochs,omitempty"`
	IsKeyRotationDue bool       `json:"is_key_rotation_due,omitzero"`
	// Stores lists the processes that keep the payloads.
	Stores placement.Directory `json:"stores,omitzero"`
	// AggregatorExclusions has the latest exclusion of each aggregator, by the name of its certificate.
	AggregatorExclusions map[string]shard.Exclusion `json:"aggregator_exclusions,omitempty"`

	membersByKey  map[string]*Member
	membersByName map[string]*Member
}

// NewState returns the state of a new cluster.
func NewState() *State {
	return &State{
		FormatVersion: FormatVersion,
		Audit:         AuditLog{RefusalCounts: map[protocol.Code]uint64{}, UnloggedCounts: map[protocol.Code]uint64{}},
		membersByKey:  map[string]*Member{},
		membersByName: map[string]*Member{},
	}
}

// ParseState decodes a state that Encode returned.
func ParseState(content []byte) (*State, error) {
	state := NewState()
	state.FormatVersion = 0
	if err := json.Unmarshal(content, state); err != nil {
		return nil, fmt.Errorf("decode round state: %w", err)
	}
	if state.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("round state has format version %d, expected %d or less", state.FormatVersion, FormatVersion)
	}
	for _, member := range state.Members {
		state.membersByName[member.Name] = member
		if member.PublicKey != nil {
			state.membersByKey[string(member.PublicKey)] = member
		}
	}
	return state, nil
}

// EncodeSnapshot returns the snapshot of the state.
func (s *State) EncodeSnapshot() ([]byte, error) {
	return json.Marshal(s)
}

// ListBlobs returns the digest of every blob that the state refers to and that no store keeps, without duplicates.
func (s *State) ListBlobs() []digest.Digest {
	blobs := map[digest.Digest]bool{}
	for _, archive := range s.Audit.Archives {
		blobs[archive.Digest] = true
	}
	for _, run := range s.Runs {
		for _, name := range run.listBlobs() {
			blobs[name] = true
		}
	}
	delete(blobs, digest.Digest{}) // An empty round has no delta.
	return slices.Collect(maps.Keys(blobs))
}

// GetCurrentRun returns the run of an experiment, or the production run if experiment is empty. It returns nil if there is none.
func (s *State) GetCurrentRun(experiment string) *Run {
	for _, run := range slices.Backward(s.Runs) {
		if run.Experiment == experiment && !run.IsArchived {
			return run
		}
	}
	return nil
}

// ListCurrentRuns returns the runs that are not archived, oldest first.
func (s *State) ListCurrentRuns() (runs []*Run) {
	for _, run := range s.Runs {
		if !run.IsArchived {
			runs = append(runs, run)
		}
	}
	return runs
}

// SelectRun returns the newest run whose name is selector or whose id starts with it, or a refusal.
// For an empty selector it returns the production run, which may be nil.
func (s *State) SelectRun(selector string) (*Run, error) {
	if selector == "" {
		return s.GetCurrentRun(""), nil
	}
	for _, run := range slices.Backward(s.Runs) {
		if protocol.MatchesRun(selector, run.Name, run.ID) {
			return run, nil
		}
	}
	return nil, protocol.NewRefusal(protocol.CodeNotFound, "no run has the name or id %.200q; see `sparsemerge run list`", selector)
}

// FindRun returns the run with the given id, or a refusal.
func (s *State) FindRun(id protocol.RunID) (*Run, error) {
	for _, run := range slices.Backward(s.Runs) {
		if run.ID == id {
			return run, nil
		}
	}
	return nil, protocol.NewRefusal(protocol.CodeNotFound, "run %s does not exist", id)
}
