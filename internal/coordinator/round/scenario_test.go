package round_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/comparison"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/platform/config"
)

// TestScenarios runs each file in testdata. After every command the state is replaced by its own snapshot, and the
// command's preview must equal its result. Regenerate the expected output with -rewrite, and review it.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		runner := &scenario{state: round.NewState(), now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
		datadriven.RunTest(t, path, func(t *testing.T, step *datadriven.TestData) string {
			runner.t, runner.step = t, step
			return runner.runStep()
		})
	})
}

type scenario struct {
	t     *testing.T
	step  *datadriven.TestData
	state *round.State
	now   time.Time
}

func (s *scenario) getText(name, fallback string) string {
	s.step.MaybeScanArgs(s.t, name, &fallback)
	return fallback
}

func (s *scenario) getNumber(name string, fallback uint32) uint32 {
	value := int(fallback)
	s.step.MaybeScanArgs(s.t, name, &value)
	return uint32(value)
}

func (s *scenario) getFloat(name string, fallback float64) float64 {
	s.step.MaybeScanArgs(s.t, name, &fallback)
	return fallback
}

func (s *scenario) getSeconds(name string) time.Duration {
	return time.Duration(s.getNumber(name, 0)) * time.Second
}

// applyForEachMember applies the command of each listed member, one output line each.
func (s *scenario) applyForEachMember(build func(member uint32) round.Command) string {
	var members []int
	s.step.ScanArgs(s.t, "members", &members)
	var lines []string
	for _, member := range members {
		lines = append(lines, fmt.Sprintf("%d: %s", member, s.applyCommand(build(uint32(member)))))
	}
	return strings.Join(lines, "\n")
}

func computeDigest(parts ...any) digest.Digest {
	return digest.ComputeSHA256(fmt.Appendln(nil, parts...))
}

func createKey(name string) []byte {
	key := computeDigest("key", name)
	return key[:]
}

func (s *scenario) applyCommand(original round.Command) string {
	original.FormatVersion, original.Time, original.IdempotencyKey = max(original.FormatVersion, s.state.FormatVersion), s.now, s.getText("idempotency-key", "")
	encoded, err := json.Marshal(original)
	require.NoError(s.t, err)
	command := new(round.Command)
	require.NoError(s.t, json.Unmarshal(encoded, command))
	require.True(s.t, command.IsSupported())

	before := s.encodeState()
	expected, changesState := s.state.PreviewCommand(command)
	require.Equal(s.t, before, s.encodeState(), "Preview changed the state")
	result := s.state.ApplyCommand(command)
	require.Equal(s.t, expected, result)
	s.state, err = round.ParseState([]byte(s.encodeState()))
	require.NoError(s.t, err)

	text := "ok"
	switch {
	case result.IsDeferred:
		text = "deferred (" + string(result.Refusal.Code) + ")"
	case result.Refusal != nil:
		text = "refused " + result.Refusal.Error()
	case result.Outcome != "":
		text = string(result.Outcome)
	}
	if !changesState {
		require.Equal(s.t, before, s.encodeState())
		text += ", no change"
	}
	return text
}

func (s *scenario) encodeState() string {
	content, err := s.state.EncodeSnapshot()
	require.NoError(s.t, err)
	return string(content)
}

func (s *scenario) runStep() string {
	if output, isQuery := s.runQuery(); isQuery {
		return output
	}
	run := s.state.GetCurrentRun(s.getText("experiment", ""))
	switch name := s.getText("name", ""); s.step.Cmd {
	case "add-members":
		for range s.getNumber("count", 0) {
			name := strconv.Itoa(len(s.state.Members) + 1)
			require.Equal(s.t, "ok", s.inviteMember(name, name))
			require.Equal(s.t, "ok", s.applyCommand(round.Command{Enrol: &round.Enrol{TokenDigest: computeDigest(name), PublicKey: createKey(name)}}))
		}
		return "ok"
	case "invite":
		return s.inviteMember(name, s.getText("token", name))
	case "enrol":
		s.now = s.now.Add(s.getSeconds("after-seconds"))
		return s.applyCommand(round.Command{Enrol: &round.Enrol{TokenDigest: computeDigest(s.getText("token", "")), PublicKey: createKey(s.getText("key", ""))}})
	case "rotate-key":
		return s.applyCommand(round.Command{RotateKey: &round.RotateKey{OldKey: createKey(s.getText("old", "")), NewKey: createKey(s.getText("new", ""))}})
	case "change-member":
		action := protocol.MemberAction(s.getText("action", ""))
		return s.applyCommand(round.Command{ChangeMember: &round.ChangeMember{Name: name, Action: action, ContractCount: s.getNumber("contracts", 0)}})
	case "create-run":
		return s.createRun()
	case "update-run":
		update := protocol.RunUpdate{Previous: run.Settings, Settings: s.parseSettings(run.Settings)}
		update.Previous.Rounds = int(s.getNumber("previous-rounds", uint32(run.Settings.Rounds)))
		return s.applyCommand(round.Command{UpdateRun: &round.UpdateRun{Run: run.ID, Update: update}})
	case "record-contacts":
		return s.applyForEachMember(func(member uint32) round.Command {
			if s.step.HasArg("absent") {
				return round.Command{RecordContacts: &round.RecordContacts{Run: run.ID, Absent: []uint32{member}}}
			}
			return round.Command{RecordContacts: &round.RecordContacts{Run: run.ID, Present: []uint32{member}}}
		})
	case "withdraw":
		return s.applyForEachMember(func(member uint32) round.Command {
			return round.Command{Withdraw: &round.Withdraw{Run: run.ID, Member: member, Reason: "privacy budget", IsDecline: s.step.HasArg("temporary"), IsAway: s.step.HasArg("away")}}
		})
	case "rejoin":
		return s.applyForEachMember(func(member uint32) round.Command {
			return round.Command{Withdraw: &round.Withdraw{Run: run.ID, Member: member, IsRejoin: true}}
		})
	case "control-run":
		return s.applyCommand(round.Command{ControlRun: &round.ControlRun{Run: run.ID, Action: protocol.RunAction(s.getText("action", ""))}})
	case "record-best":
		return s.applyCommand(round.Command{RecordSelection: &round.RecordSelection{
			Run: run.ID, Revision: run.Evaluation.Revision, Selection: &comparison.Selection{BestVersion: run.GetVersion(), ConfirmedVersion: run.GetVersion()},
		}})
	case "record-result":
		return s.applyCommand(round.Command{RecordSelection: &round.RecordSelection{
			Run: run.ID, Revision: run.Evaluation.Revision, LastVersion: run.GetVersion(), IsDecided: !run.GetResult().IsUndecided, IsUndecided: run.GetResult().IsUndecided,
		}})
	case "restore":
		backup := s.encodeState()
		if s.step.HasArg("empty-cluster") {
			s.state = round.NewState()
		}
		return s.applyCommand(round.Command{Restore: &round.Restore{State: []byte(backup)}})
	}
	return s.runRoundStep(run, s.getNumber("round", run.GetVersion()+1))
}

func (s *scenario) inviteMember(name, token string) string {
	return s.applyCommand(round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{{
		Name: name, ContractCount: s.getNumber("contracts", 100), TokenDigest: computeDigest(token),
		ExpiresAt: s.now.Add(time.Hour), Reinvite: s.step.HasArg("reinvite"),
	}}}})
}

// parseSettings overrides settings with the step's input, which is TOML.
func (s *scenario) parseSettings(settings protocol.RunSettings) protocol.RunSettings {
	require.NoError(s.t, config.DecodeTOML(s.step.Pos, []byte(s.step.Input), &settings))
	require.NoError(s.t, settings.ValidateFields())
	return settings
}

func (s *scenario) createRun() string {
	settings := protocol.GetDefaultRunSettings()
	settings.DurationSeconds = 0
	settings.Rounds, settings.MinimumMembers = int(s.getNumber("rounds", 100)), int(s.getNumber("minimum-members", 1))
	settings.VersionRetention, settings.PayloadRetention, settings.WeightCap = 2, 1, 1000
	settings.MinimumUpdates, settings.WeightCapRatio, settings.TrainingSeconds, settings.Overlap = 1, 0, 60, false
	settings = s.parseSettings(settings)
	id := protocol.RunID{byte(len(s.state.Runs) + 1)}
	request := protocol.RunRequest{
		Run: id, Name: s.getText("experiment", "test"), IsExperiment: s.step.HasArg("experiment"), Settings: settings,
		Specification: computeDigest(id), Checkpoint: computeDigest(id, "checkpoint", 0),
	}
	s.step.MaybeScanArgs(s.t, "members", &request.Members)
	return s.applyCommand(round.Command{CreateRun: &round.CreateRun{
		Request:        request,
		ParameterCount: 1000, CheckpointSize: 25, Manifest: computeDigest(id, "manifest", 0),
	}})
}

// An upload of testPlan takes 2 s on the slowest link, and an update with fewer than 50 entries is nearly empty.
var testPlan = protocol.Plan{EntryLimit: 1000, ByteLimit: 1_250_000, Gain: 5}

func planRound(state *round.State, run *round.Run, sinceClose time.Duration) *round.Round {
	return policy.PlanRound(state, run, sinceClose, computeDigest(run.GetVersion()), func(recipe.Settings, recipe.State, recipe.RoundInput) protocol.Plan { return testPlan })
}

func (s *scenario) runRoundStep(run *round.Run, number uint32) string {
	revision := s.getNumber("settings-revision", run.SettingsRevision)
	switch s.step.Cmd {
	case "open":
		opening := round.NewOpening(s.state, run, planRound(s.state, run, 0))
		opening.SettingsRevision = revision
		if opening.Next == nil {
			return "no round is planned"
		}
		return s.applyCommand(round.Command{OpenRound: &round.OpenRound{Run: run.ID, Round: number, Opening: opening}})
	case "save":
		return s.applyForEachMember(func(member uint32) round.Command {
			return round.Command{Save: &round.Save{
				Run: run.ID, Round: number, Member: member, Weight: s.getNumber("weight", 100),
				PreviousRound: s.getNumber("previous", run.Participants[member].LastSavedRound),
				Update:        round.SavedUpdate{Digest: computeDigest(number, member, s.getText("content", ""))},
				EntryCount:    int(s.getNumber("entries", 1000)),
			}}
		})
	case "tick":
		tick := policy.PlanTick(run, s.getSeconds("seconds"))
		tick.Round = number
		return s.applyCommand(round.Command{Tick: tick})
	case "publish":
		command := &round.Publish{
			Run: run.ID, Round: number, Manifest: computeDigest("manifest", number),
		}
		if run.Round != nil && len(run.Round.Saved) > 0 {
			command.Delta = protocol.BlobReference{Digest: computeDigest("delta", number), Size: 10}
			command.Publication.SavedCount = len(run.Round.Saved)
		}
		if run.Round != nil {
			preview := run.SimulatePublication(command)
			command.Opening = round.NewOpening(s.state, preview, planRound(s.state, preview, s.getSeconds("since-close")))
			command.SettingsRevision = revision
		}
		return s.applyCommand(round.Command{Publish: command})
	case "checkpoint":
		reference := protocol.BlobReference{Digest: computeDigest("checkpoint", run.GetVersion()), Size: 25}
		return s.applyCommand(round.Command{AddCheckpoint: &round.AddCheckpoint{Run: run.ID, Version: run.GetVersion(), Checkpoint: reference}})
	case "evaluate":
		evaluation := protocol.Evaluation{Version: s.getNumber("version", run.GetVersion()), Loss: s.getFloat("loss", 0), BaseLoss: s.getFloat("base-loss", 4)}
		return s.applyForEachMember(func(member uint32) round.Command {
			return round.Command{Evaluate: &round.Evaluate{Run: run.ID, Member: member, Evaluation: evaluation}}
		})
	case "screen":
		state := screening.State{EvidenceSums: map[uint32]float64{s.getNumber("limit", 0): 9}}
		return s.applyCommand(round.Command{Screen: &round.Screen{Run: run.ID, Revision: uint64(s.getNumber("revision", 0)), State: state}})
	case "log-refusal":
		return s.applyForEachMember(func(member uint32) round.Command {
			return round.Command{LogRefusal: &round.LogRefusal{Run: run.ID, Round: number, Member: member, Refusal: protocol.Refusal{Code: protocol.CodeNormBound}}}
		})
	case "count-refusals":
		counts := map[protocol.Code]uint64{protocol.CodeNormBound: uint64(s.getNumber("count", 0))}
		return s.applyCommand(round.Command{CountRefusals: &round.CountRefusals{Counts: counts}})
	case "log-state-loss":
		return s.applyForEachMember(func(member uint32) round.Command {
			return round.Command{LogStateLoss: &round.LogStateLoss{Run: run.ID, Member: member, Loss: protocol.StateLoss{ClusterSavedRound: 1}}}
		})
	case "archive-audit":
		first, last := uint64(s.getNumber("first", 0)), uint64(s.getNumber("last", 0))
		return s.applyCommand(round.Command{ArchiveAudit: &round.ArchiveAudit{FirstSequence: first, LastSequence: last, Digest: computeDigest(first)}})
	}
	s.t.Fatalf("%s: unknown command %q", s.step.Pos, s.step.Cmd)
	return ""
}

func (s *scenario) runQuery() (output string, isQuery bool) {
	run := s.state.GetCurrentRun(s.getText("experiment", ""))
	var text strings.Builder
	switch s.step.Cmd {
	case "show-run":
		fmt.Fprintf(&text, "%s, version %d, %d trained\n", run.GetState(), run.GetVersion(), run.TrainedRoundCount)
		if current := run.Round; current != nil {
			fmt.Fprintf(&text, "round %d: closed %t, elapsed %s, quorum %d, roster %v, saved %v\n", current.Descriptor.Round, current.Closed,
				current.Elapsed, current.Descriptor.QuorumCount, current.Roster, slices.Sorted(maps.Keys(current.Saved)))
		}
	case "show-runs":
		for index, kept := range s.state.GetRetention() {
			run := s.state.Runs[index]
			fmt.Fprintf(&text, "%s: %s, archived %t, keeps payloads %t\n", run.Name, run.GetState(), run.IsArchived, kept.Last > 0)
		}
	case "show-schedule":
		current := run.Round
		uploaders := current.Uploaders
		fmt.Fprintf(&text, "target %s, timeout %s, deadline %s, selected %v, behind %v, overdue %v, pending %v\n", current.Target.Round(time.Millisecond),
			uploaders.Timeout.Round(time.Millisecond), current.GetDeadline(), uploaders.Selected.ListMembers(), uploaders.Behind.ListMembers(),
			uploaders.Overdue.ListMembers(), slices.Sorted(maps.Keys(current.Pending)))
	case "show-updates":
		for _, record := range s.state.Audit.Pending {
			if record.Event == protocol.EventRunUpdated {
				fmt.Fprintf(&text, "round %d: %s\n", record.Round, record.Detail)
			}
		}
	case "show-views":
		for _, member := range s.state.Members {
			view := s.state.BuildView(s.getText("experiment", ""), member, s.getSeconds("seconds"))
			fmt.Fprintf(&text, "%d: %s, run %s, standby %t for %.1fs\n", member.ID, view.Member.State, view.RunState, view.Member.IsStandby, view.Member.TimeoutSeconds)
		}
	case "show-retained":
		run = s.state.Runs[s.getNumber("run", uint32(len(s.state.Runs)))-1]
		fmt.Fprintf(&text, "checkpoints %v, deltas %v, payloads %v, %d blobs in the state\n", slices.Sorted(maps.Keys(run.Retained.Checkpoints)),
			slices.Sorted(maps.Keys(run.Retained.Deltas)), slices.Sorted(maps.Keys(run.Retained.Payloads)), len(s.state.ListBlobs()))
	case "plan":
		var from *uint32
		if s.step.HasArg("from") {
			from = new(s.getNumber("from", 0))
		}
		plan, err := run.PlanDownload(s.getNumber("version", run.GetVersion()), from)
		if err != nil {
			return err.Error(), true
		}
		fmt.Fprintf(&text, "base %d, checkpoint %t\n", plan.BaseVersion, plan.Checkpoint.Size > 0)
	case "show-losses":
		status := s.state.GetStatus(s.state.GetCurrentRun(""), func(*round.Run) time.Duration { return 0 }).Runs[0]
		fmt.Fprintf(&text, "%+v\n", status.Losses)
	case "show-audit":
		for _, record := range s.state.Audit.Pending {
			fmt.Fprintf(&text, "%d %s member=%d code=%s count=%d\n", record.Sequence, record.Event, record.Member, record.Code, record.Count)
		}
		fmt.Fprintf(&text, "totals %v\n", s.state.Audit.RefusalCounts)
	default:
		return "", false
	}
	return text.String(), true
}
