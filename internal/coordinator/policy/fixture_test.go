package policy_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/screening"
)

// At 5 Mbit/s an upload takes 2 s, and a delta 10 s.
var testPlan = protocol.Plan{EntryLimit: 1000, ByteLimit: 1_250_000}

const deltaSize = 6_250_000

// consortium drives the state machine with the policy, as a leader does.
type consortium struct {
	t     *testing.T
	state *round.State
	run   *round.Run
	// input is what the recipe was given for the newest round.
	input recipe.RoundInput
	// recipe replaces testPlan.
	recipe policy.Recipe
	// beforeOpening, if set, runs between the planning of a publication and its log entry.
	beforeOpening func()
}

// newConsortium has a run with the default settings. Member i has 1,000 times i contracts.
func newConsortium(t *testing.T, memberCount int) *consortium {
	state := round.NewState()
	state.ApplyCommand(&round.Command{FormatVersion: round.FormatVersion, Upgrade: &round.Upgrade{}})
	c := &consortium{t: t, state: state}
	for index := range memberCount {
		c.inviteMember(fmt.Sprint(index + 1))
		c.enrolMember(fmt.Sprint(index + 1))
	}
	settings := protocol.GetDefaultRunSettings()
	settings.Rounds, settings.DurationSeconds = 60, 0
	state.ApplyCommand(&round.Command{CreateRun: &round.CreateRun{Request: protocol.RunRequest{Settings: settings}, ParameterCount: 1 << 20}})
	c.run = state.GetCurrentRun("")
	return c
}

func (c *consortium) inviteMember(name string) {
	invitation := protocol.InvitationRequest{Name: name, ContractCount: 1000 * uint32(len(c.state.Members)+1), TokenDigest: digest.ComputeSHA256([]byte(name))}
	c.state.ApplyCommand(&round.Command{Invite: &round.Invite{Invitations: []protocol.InvitationRequest{invitation}}})
}

func (c *consortium) enrolMember(name string) {
	c.state.ApplyCommand(&round.Command{Enrol: &round.Enrol{TokenDigest: digest.ComputeSHA256([]byte(name)), PublicKey: []byte(name)}})
}

func (c *consortium) planRound(run *round.Run) round.Opening {
	return round.NewOpening(c.state, run, policy.PlanRound(c.state, run, 0, digest.ComputeSHA256(fmt.Append(nil, run.GetVersion())), func(settings recipe.Settings, state recipe.State, input recipe.RoundInput) protocol.Plan {
		c.input = input
		if c.recipe != nil {
			return c.recipe(settings, state, input)
		}
		return testPlan
	}))
}

func (c *consortium) openRound() *round.Round {
	c.state.ApplyCommand(&round.Command{OpenRound: &round.OpenRound{Round: c.run.GetVersion() + 1, Opening: c.planRound(c.run)}})
	return c.run.Round
}

func (c *consortium) listRoster() []uint32 { return slices.Sorted(maps.Keys(c.run.Round.Roster)) }

func (c *consortium) submitUpdates(members []uint32, stepSeconds float32) {
	for _, member := range members {
		c.state.ApplyCommand(&round.Command{Save: &round.Save{
			Round: c.run.GetVersion() + 1, Member: member, Weight: c.run.Round.Roster[member], PreviousRound: c.run.Participants[member].LastSavedRound,
			Update: round.SavedUpdate{Digest: digest.ComputeSHA256(fmt.Append(nil, member))}, EntryCount: testPlan.EntryLimit, Statistics: round.Statistics{StepSeconds: stepSeconds},
		}})
	}
}

func (c *consortium) commitTick(elapsed time.Duration) {
	c.state.ApplyCommand(&round.Command{Tick: policy.PlanTick(c.run, elapsed)})
}

func (c *consortium) preparePublication(closeTime time.Duration) *round.Command {
	require.True(c.t, c.run.Round.Closed)
	command := &round.Publish{Round: c.run.GetVersion() + 1, TrainedTime: policy.ComputeTrainedTime(c.run, closeTime)}
	command.Correction = policy.PlanCorrection(c.state, c.run)
	if len(c.run.Round.Saved) > 0 {
		command.Delta = protocol.BlobReference{Digest: digest.ComputeSHA256(fmt.Append(nil, command.Round)), Size: deltaSize}
		command.Publication.SavedCount = len(c.run.Round.Saved)
	}
	command.Opening = c.planRound(c.run.SimulatePublication(command))
	if c.beforeOpening != nil {
		c.beforeOpening()
	}
	return &round.Command{Publish: command}
}

func (c *consortium) trainRound(closeTime time.Duration) {
	c.submitUpdates(c.listRoster(), 0)
	c.state.ApplyCommand(c.preparePublication(closeTime))
}

func (c *consortium) publishAtDeadline() {
	c.commitTick(c.run.GetDeadline())
	c.state.ApplyCommand(c.preparePublication(c.run.GetDeadline()))
}

// limitWeights limits the weight of exactly members, to a tenth.
func (c *consortium) limitWeights(members ...uint32) {
	command := &round.Screen{Revision: c.run.Screening.Revision, State: screening.State{EvidenceSums: map[uint32]float64{}}}
	for _, member := range members {
		command.State.EvidenceSums[member] = 9
	}
	c.state.ApplyCommand(&round.Command{Screen: command})
}
