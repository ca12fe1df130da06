package protocol

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"

	"sparsemerge/internal/format/digest"
)

// RunID identifies a run. Its text form is hexadecimal.
type RunID [16]byte

// NewRunID returns a random run id.
func NewRunID() RunID {
	var id RunID
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	return id
}

// IsZero reports whether id names no run.
func (id RunID) IsZero() bool { return id == RunID{} }

func (id RunID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id RunID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RunID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("run id %.40q is not %d hexadecimal digits", text, 2*len(id))
	}
	*id = RunID(decoded)
	return nil
}

// RunState is the life-cycle state of a run.
type RunState string

// Run states.
const (
	RunNone     RunState = "none"     // no run exists
	RunWaiting  RunState = "waiting"  // too few members are active, or they are preparing for round 1
	RunRunning  RunState = "running"  // rounds open one after another
	RunPaused   RunState = "paused"   // the open round completes; no further round opens
	RunStopping RunState = "stopping" // the last round is closed and awaits publication
	RunFinished RunState = "finished"
	RunRestored RunState = "restored" // read from a backup; only the operator can see and export it
)

// RunSettings are the operator's settings of a run.
type RunSettings struct {
	// Rounds is the number of rounds with at least one saved update after which the run finishes.
	Rounds int `json:"rounds" toml:"rounds"`
	// DurationSeconds, unless 0, replaces Rounds by the total time of those rounds.
	DurationSeconds float64 `json:"duration_seconds,omitzero" toml:"duration_seconds"`
	// PlannedClock counts each round at its planned length, and puts its timeout shortly before the deadline. The
	// run is then independent of the machines' speed. It is off because the run can last far longer than its duration, and
	// one member can delay every round. Turn it on if the members are simulated; see journal/round-length.md.
	PlannedClock bool `json:"planned_clock,omitzero" toml:"planned_clock"`

	QuorumPercent   int     `json:"quorum_percent"   toml:"quorum_percent"`
	MinimumMembers  int     `json:"minimum_members"  toml:"minimum_members"`
	DeadlineSeconds float64 `json:"deadline_seconds" toml:"deadline_seconds"`
	// TrainingSeconds is the training time in a round. 0 derives it from the transfers and the members' steps.
	TrainingSeconds float64 `json:"training_seconds" toml:"training_seconds"`
	// MinimumUpdates is the fewest updates, not counting nearly empty ones, that a round saves. With 1 a version can be
	// one member's update, and with 2 each of two members can subtract its own to get the other's. 0 derives it from the roster.
	MinimumUpdates int `json:"minimum_updates,omitzero" toml:"minimum_updates"`
	// LocalSteps ends local training before TrainingSeconds; 0 means no step limit.
	LocalSteps int `json:"local_steps" toml:"local_steps"`
	// Overlap pipelines the rounds: members train during their upload and download. Without it they wait.
	Overlap bool `json:"overlap,omitzero" toml:"overlap"`
	// SlowestLinkMbit is the slowest link, in Mbit/s, on which a member still trains for TrainingSeconds in each round.
	SlowestLinkMbit float64 `json:"slowest_link_mbit" toml:"slowest_link_mbit"`
	// WeightCap caps the contract count that becomes a member's weight.
	WeightCap uint32 `json:"weight_cap" toml:"weight_cap"`
	// WeightCapRatio selects the weights. Up to 1 they are equal. Above 1 they are the contract counts, capped at this
	// multiple of their median. 0 selects the contract counts without that cap.
	WeightCapRatio float64 `json:"weight_cap_ratio,omitzero" toml:"weight_cap_ratio"`

	CheckpointInterval uint32 `json:"checkpoint_interval" toml:"checkpoint_interval"`
	VersionRetention   uint32 `json:"version_retention"   toml:"version_retention"` // in trained rounds
	PayloadRetention   uint32 `json:"payload_retention"   toml:"payload_retention"` // in trained rounds

	// Screening limits the weight of members whose updates persistently oppose the others' or repeat.
	Screening bool             `json:"screening" toml:"screening"`
	Learning  LearningSettings `json:"learning"  toml:"learning"`
	Privacy   Privacy          `json:"privacy,omitzero" toml:"privacy"`
}

// GetDefaultRunSettings returns the settings of a run that the operator does not adjust. To use Rounds, clear DurationSeconds.
func GetDefaultRunSettings() RunSettings {
	return RunSettings{
		DurationSeconds: 3600, QuorumPercent: 60, MinimumMembers: 3, DeadlineSeconds: 600, Overlap: true, SlowestLinkMbit: 5, WeightCap: 2_000_000,
		CheckpointInterval: 32, VersionRetention: 64, PayloadRetention: 3, Screening: true, Learning: GetDefaultLearningSettings(),
		WeightCapRatio: 1, Privacy: Privacy{Delta: defaultPrivacyDelta},
	}
}

const (
	// MaximumRoundCount is the limit of RunSettings.Rounds.
	MaximumRoundCount = 1_000_000
	// LeastDerivedMinimum is the fewest updates of which no other member's is half of what a member can compute.
	LeastDerivedMinimum = 4
	// LeastDerivedRoster is the smallest roster whose default quorum, and every majority, has LeastDerivedMinimum members.
	LeastDerivedRoster = 6

	// largestDerivedMinimum is where further updates no longer lower the exposure much; see journal/minimum-updates.md.
	largestDerivedMinimum  = 20
	maximumDurationSeconds = 365 * 24 * 3600
	maximumDeadlineSeconds = 30 * 24 * 3600
	minimumWeightCapRatio  = 0.01
	maximumWeightCapRatio  = 1e6
)

// HasEqualWeights reports whether the members' weights are independent of their contract counts.
func (s RunSettings) HasEqualWeights() bool { return s.WeightCapRatio > 0 && s.WeightCapRatio <= 1 }

// GetLeastUpdateCount returns the fewest updates that a round saves with any roster.
func (s RunSettings) GetLeastUpdateCount() int { return cmp.Or(s.MinimumUpdates, LeastDerivedMinimum) }

// ComputeQuorum returns the number of saved updates that close a round, and the fewest that it saves.
func (s RunSettings) ComputeQuorum(rosterCount int) (quorumCount, minimumUpdates int) {
	quorumCount, minimumUpdates = (rosterCount*s.QuorumPercent+99)/100, s.GetLeastUpdateCount()
	if s.MinimumUpdates == 0 {
		minimumUpdates = min(max(minimumUpdates, (quorumCount+1)/2), largestDerivedMinimum)
	}
	return max(quorumCount, min(minimumUpdates, rosterCount)), minimumUpdates
}

// CountRequiredMembers returns the number of members that a round needs. memberCount counts all of the run's members.
// The first round needs more, so that a later revocation or suspension does not halt the run.
func (s RunSettings) CountRequiredMembers(memberCount int, isFirstRound bool) int {
	_, minimumUpdates := s.ComputeQuorum(memberCount)
	if !isFirstRound {
		return minimumUpdates
	}
	return max(minimumUpdates, s.MinimumMembers, cmp.Or(s.MinimumUpdates, LeastDerivedRoster))
}

// CountMissingMembers returns how many more of memberCount members the roster needs for a round to open.
func (s RunSettings) CountMissingMembers(memberCount, rosterCount, awayCount int, isFirstRound bool) int {
	return max(s.CountRequiredMembers(memberCount, false), s.CountRequiredMembers(memberCount, isFirstRound)-awayCount) - rosterCount
}

// ValidateFields names the first setting that is out of range.
func (s RunSettings) ValidateFields() error {
	for _, check := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"rounds", float64(s.Rounds), 0, MaximumRoundCount},
		{"duration_seconds", s.DurationSeconds, 0, maximumDurationSeconds},
		{"quorum_percent", float64(s.QuorumPercent), 1, 100},
		{"minimum_members", float64(s.MinimumMembers), 1, MaximumMemberCount},
		{"minimum_updates", float64(s.MinimumUpdates), 0, MaximumMemberCount},
		{"deadline_seconds", s.DeadlineSeconds, 0.1, maximumDeadlineSeconds},
		{"training_seconds", s.TrainingSeconds, 0, s.DeadlineSeconds},
		{"local_steps", float64(s.LocalSteps), 0, 1e9},
		{"slowest_link_mbit", s.SlowestLinkMbit, 1e-4, 1e6},
		{"weight_cap", float64(s.WeightCap), 1, 1e9},
		{"checkpoint_interval", float64(s.CheckpointInterval), 1, 1e6},
		{"version_retention", float64(s.VersionRetention), 2, 1e6},
		{"payload_retention", float64(s.PayloadRetention), 1, 1e6},
	} {
		if !(check.value >= check.minimum && check.value <= check.maximum) {
			return NewRefusal(CodeMalformed, "%s is %g, expected %g to %g", check.name, check.value, check.minimum, check.maximum)
		}
	}
	if s.Rounds == 0 && s.DurationSeconds == 0 {
		return NewRefusal(CodeMalformed, "rounds is 0, expected 1 to %d unless duration_seconds is set", MaximumRoundCount)
	}
	if s.WeightCapRatio != 0 && !(s.WeightCapRatio >= minimumWeightCapRatio && s.WeightCapRatio <= maximumWeightCapRatio) {
		return NewRefusal(CodeMalformed, "weight_cap_ratio is %g, expected %g to %g, or 0 for no cap", s.WeightCapRatio, minimumWeightCapRatio, maximumWeightCapRatio)
	}
	if err := s.Learning.ValidateFields(); err != nil {
		return NewRefusal(CodeMalformed, "learning settings: %v", err)
	}
	return s.Privacy.ValidateFields()
}

// RunRequest creates a run from two staged blobs: the encoded Specification and the checkpoint of version 0.
type RunRequest struct {
	Run           RunID         `json:"run"`
	Name          string        `json:"name"`
	Settings      RunSettings   `json:"settings"`
	Specification digest.Digest `json:"specification"`
	Checkpoint    digest.Digest `json:"checkpoint"`
	// IsExperiment makes the run the current one of the experiment Name, beside the production run.
	IsExperiment bool `json:"is_experiment,omitzero"`
	// Members names the only members of the run. If it is empty, the run has all, also those who join later.
	Members []string `json:"members,omitempty"`
}

// GetExperiment returns the name of the experiment, or "" for a production run.
func (r RunRequest) GetExperiment() string {
	if r.IsExperiment {
		return r.Name
	}
	return ""
}

// ValidateFields refuses a request with a zero id, an invalid name, invalid settings or too few members.
func (r RunRequest) ValidateFields() error {
	if r.Run.IsZero() {
		return NewRefusal(CodeMalformed, "run id must not be zero")
	}
	if err := cmp.Or(ValidateName(r.Name), r.Settings.ValidateFields()); err != nil {
		return err
	}
	count := len(slices.Compact(slices.Sorted(slices.Values(r.Members))))
	if required := r.Settings.CountRequiredMembers(count, true); count > 0 && count < required {
		return NewRefusal(CodeMalformed, "members has %d names, but the first round needs %d; name more members, or lower minimum_updates and minimum_members, "+
			"which reveals more of each member's update", count, required)
	}
	if r.IsExperiment {
		return ValidateExperiment(r.Name)
	}
	return nil
}

// RunAction is an operator action on a run.
type RunAction string

// Run actions.
const (
	ActionPause  RunAction = "pause"
	ActionResume RunAction = "resume"
	ActionStop   RunAction = "stop" // closes the open round, publishes it and finishes the run
	// ActionDeleteWeights applies only to a replaced run, which keeps its manifests.
	ActionDeleteWeights RunAction = "delete-weights"
)

// RunControl is the body of RouteControlRun.
type RunControl struct {
	Action RunAction `json:"action"`
}

// RunUpdate is the body of RouteUpdateRun. Settings take effect with the next round that opens.
type RunUpdate struct {
	// Previous are the settings that the operator read. The update is refused if they have changed since.
	Previous RunSettings `json:"previous"`
	Settings RunSettings `json:"settings"`
}

// Audit events of run updates and withdrawals.
const (
	EventRunUpdated = "run_updated"
	EventWithdrawn  = "member_withdrawn"
)
