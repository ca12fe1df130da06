package round_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const isolationMemberCount = 9

// drawRunCommand returns a random command that the leader or a member of run could propose.
func drawRunCommand(random *rand.Rand, state *round.State, run *round.Run) round.Command {
	member, number := uint32(1+random.IntN(isolationMemberCount)), run.GetVersion()+1
	switch kind := random.IntN(20); {
	case run.Round == nil:
		return round.Command{OpenRound: &round.OpenRound{Run: run.ID, Round: number, Opening: round.NewOpening(state, run, planRound(state, run, 0))}}
	case run.Round.Closed:
		command := &round.Publish{Run: run.ID, Round: number, Manifest: computeDigest(run.ID, number)}
		published := run.SimulatePublication(command)
		command.Opening = round.NewOpening(state, published, planRound(state, published, 0))
		return round.Command{Publish: command}
	case kind == 0 || !run.IncludesMember(member):
		return round.Command{Tick: policy.PlanTick(run, run.Round.Elapsed+time.Duration(random.IntN(60))*time.Second)}
	case kind == 1:
		return round.Command{Withdraw: &round.Withdraw{Run: run.ID, Member: member, IsDecline: true, IsRejoin: run.Participants[member].IsWithdrawn}}
	case kind == 2:
		return round.Command{RecordContacts: &round.RecordContacts{Run: run.ID, Absent: []uint32{member}}}
	case kind < 6:
		return round.Command{Evaluate: &round.Evaluate{Run: run.ID, Member: member, Evaluation: protocol.Evaluation{Version: number - 1, Loss: random.Float64(), BaseLoss: 1}}}
	}
	return round.Command{Save: &round.Save{
		Run: run.ID, Round: number, Member: member, Weight: run.Round.Roster[member], PreviousRound: run.Participants[member].LastSavedRound,
		Update: round.SavedUpdate{Digest: computeDigest(run.ID, number, member)}, EntryCount: testPlan.EntryLimit,
	}}
}

// Isolation: a run has the state and the results that it would have as the cluster's only run. So every invariant of one
// run holds with several. Changes of the membership apply to all of them.
func TestEachRunProceedsAsIfItWereTheOnlyOne(t *testing.T) {
	settings := protocol.GetDefaultRunSettings()
	settings.Rounds, settings.DurationSeconds, settings.MinimumUpdates, settings.MinimumMembers, settings.TrainingSeconds = 1000, 0, 2, 2, 60
	requests := []protocol.RunRequest{
		{Run: protocol.RunID{1}, Name: "first", Settings: settings, IsExperiment: true, Members: []string{"1", "2", "3", "4", "5"}},
		{Run: protocol.RunID{2}, Name: "production", Settings: settings},
		{Run: protocol.RunID{3}, Name: "second", Settings: settings, IsExperiment: true, Members: []string{"4", "5", "6", "7", "8"}},
	}
	for seed := range uint64(20) {
		random, shared := rand.New(rand.NewPCG(seed, 0)), round.NewState()
		separate := []*round.State{round.NewState(), round.NewState(), round.NewState()}
		applyCommand := func(command round.Command, states ...*round.State) {
			content, err := json.Marshal(command) // A state keeps parts of a command.
			require.NoError(t, err)
			expected := shared.ApplyCommand(&command)
			for _, state := range states {
				var copied round.Command
				require.NoError(t, json.Unmarshal(content, &copied))
				require.Equal(t, expected, state.ApplyCommand(&copied), "seed %d, %s", seed, content)
			}
		}
		inviteMember := func(name, token string, isKnown bool) {
			invitation := protocol.InvitationRequest{Name: name, ContractCount: 100, TokenDigest: computeDigest(token), Reinvite: isKnown}
			applyCommand(round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{invitation}}}, separate...)
			applyCommand(round.Command{Enrol: &round.Enrol{TokenDigest: computeDigest(token), PublicKey: createKey(token)}}, separate...)
		}
		for index := range isolationMemberCount {
			inviteMember(fmt.Sprint(index+1), fmt.Sprint(index), false)
		}
		for index, request := range requests {
			applyCommand(round.Command{CreateRun: &round.CreateRun{Request: request, ParameterCount: 1 << 20}}, separate[index])
		}
		for step := range 1000 {
			switch name, index := fmt.Sprint(1+random.IntN(isolationMemberCount)), random.IntN(len(requests)); random.IntN(100) {
			case 0:
				inviteMember(name, fmt.Sprint("step ", step), true)
			case 1, 2:
				action := []protocol.MemberAction{protocol.ActionSuspend, protocol.ActionReinstate, protocol.ActionReinstate}[index]
				applyCommand(round.Command{ChangeMember: &round.ChangeMember{Name: name, Action: action}}, separate...)
			default:
				applyCommand(drawRunCommand(random, shared, shared.Runs[index]), separate[index])
			}
		}
		for index, run := range shared.Runs {
			expected, _ := json.Marshal(separate[index].Runs[0])
			actual, err := json.Marshal(run)
			require.NoError(t, err)
			require.JSONEq(t, string(expected), string(actual), "seed %d", seed)
			require.Positive(t, run.TrainedRoundCount, "seed %d", seed)
			for member := range run.Participants {
				require.True(t, run.IncludesMember(member), "seed %d", seed)
			}
			for member := range run.Evaluation.Voters {
				require.True(t, run.IncludesMember(member), "seed %d", seed)
			}
		}
	}
}
