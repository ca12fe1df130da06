package faults_test

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/faults"
	"sparsemerge/internal/testbed/loadgen"
)

func (f fixture) getAgentStatus(agent *faults.Target) protocol.MemberStatus {
	f.t.Helper()
	config, err := member.LoadConfig(agent.DataDirectory)
	require.NoError(f.t, err)
	members := f.getStatus().Members
	return members[slices.IndexFunc(members, func(status protocol.MemberStatus) bool { return status.ID == config.Member })]
}

func (f fixture) waitForSavedUpdate(agent *faults.Target) {
	f.t.Helper()
	count := f.getAgentStatus(agent).SavedCount
	f.waitUntil("the agent has another saved update", func() bool { return f.getAgentStatus(agent).SavedCount > count })
}

// An agent and 19 simulated members, all on 5 Mbit/s links, lose the replies of one round. The simulated members resend
// at once and again after the round's payloads and delta have left retention; the agent returns only then.
func TestAcknowledgementLostOnSlowLink(t *testing.T) {
	options := getOptions(20)
	options.AgentCount, options.MinimumUpdates, options.Links = 1, 1, loadgen.LinkRange{Minimum: 5, Maximum: 5}
	f := startFixture(t, options)
	agent, trainer := f.Testbed.Agents[0], f.Trainers[0]
	f.waitUntil("the agent is saved in round 1", func() bool { return f.getAgentStatus(agent).LastSavedRound == 1 })
	resumeTrainer := trainer.PauseTraining()

	round := f.startGatedRound()
	heal := f.Testbed.Network.AddRules(faults.Rule{Source: faults.SimulatedMembers, Effect: faults.DropRepliesAfterHandshake})
	round.releaseAll()
	f.waitUntil("round 1 is published without a reply", func() bool { return f.getStatus().Runs[0].Version == 1 })
	require.Zero(t, round.countReplies())
	heal()
	round.finishRound()

	f.waitUntil("the agent has the task of round 2", func() bool { return trainer.GetCheckedRound() == 2 })
	healUploads := f.dropUploadReplies(agent.Name)
	resumeTrainer()
	f.waitUntil("the agent is saved in round 2", func() bool { return f.getAgentStatus(agent).LastSavedRound == 2 })
	heal = f.Testbed.Network.AddRules(faults.Rule{Source: agent.Name, Effect: faults.DropRepliesAfterHandshake})
	healUploads()
	retention := protocol.GetDefaultRunSettings().VersionRetention
	require.NoError(t, f.Workload.RunRounds(t.Context(), func() bool { return f.Workload.GetProgress().Version > 2*retention }))
	status, err := member.GetRunStatus(t.Context(), agent.DataDirectory, "")
	require.NoError(t, err)
	require.EqualValues(t, 2, status.OutboxRound, "only a receipt or a manifest may resolve the outbox")
	heal()

	// The last checks resend the updates of round 1, and compare the residual with one subtraction of the agent's update.
	require.Positive(t, f.requireNoViolation().Counts["resent_old_updates"])
	ledger, err := member.ReadLedger(agent.DataDirectory)
	require.NoError(t, err)
	// An agent that is on standby when it gets the delta records the selection of its update separately.
	resolutions := slices.DeleteFunc(ledger.Records, func(record member.LedgerRecord) bool {
		return record.Round != 2 || record.Event == member.EventAccepted || record.Event == member.EventSelected
	})
	require.Len(t, resolutions, 1)
	require.Equal(t, member.EventSaved, resolutions[0].Event)
}

// The history checks that the residual restarts at zero, so that merged mass is not sent again.
func TestMemberReportsOldAndEmptyDisk(t *testing.T) {
	f := startFixture(t, getAsynchronousOptions(10))
	agent, stop := f.Testbed.Agents[0], f.startRounds()
	f.waitForSavedUpdate(agent)

	rollBack, err := f.Testbed.CopyDisk(agent)
	require.NoError(t, err)
	f.waitForSavedUpdate(agent) // The copy may hold this update in its outbox.
	f.waitForSavedUpdate(agent)
	restart, err := rollBack()
	require.NoError(t, err)
	require.NoError(t, restart())
	f.waitUntil("the old disk is reported", func() bool { return f.getAgentStatus(agent).StateLossCount == 1 })
	f.waitForSavedUpdate(agent)

	restart, err = faults.EraseDisk(agent)
	require.NoError(t, err)
	require.NoError(t, restart())
	f.waitUntil("the empty disk is reported", func() bool { return f.getAgentStatus(agent).StateLossCount == 2 })
	f.waitForSavedUpdate(agent)

	stop()
	require.Equal(t, 2, f.requireNoViolation().Counts["declared_residual_losses"])
}

// The history checks the decay of each update without a delta, which the other tests' short steps rarely cause.
func TestAgentsAreSavedFromTheirResidualsAcrossARestart(t *testing.T) {
	const updateCount = 3
	f := startFixture(t, getAsynchronousOptions(10))
	stop := f.startRounds()
	for index, agent := range f.Testbed.Agents {
		go func() { // A trainer's open request keeps it attached during a long step.
			for client := member.NewTrainerClient(agent.DataDirectory); wait.SleepForDuration(t.Context(), pollPeriod); {
				_, _ = client.GetVector(t.Context(), f.Workload.Run, math.MaxUint32, true)
			}
		}()
		f.waitForSavedUpdate(agent)
		resume := sync.OnceFunc(f.Trainers[index].PauseTraining())
		defer resume()
		for range updateCount {
			f.waitForSavedUpdate(agent)
		}
		require.NoError(t, faults.KillTargets(agent)())
		for range updateCount {
			f.waitForSavedUpdate(agent)
		}
		resume()
	}
	stop()
	require.Zero(t, f.requireNoViolation().Counts["declared_residual_losses"])
}

func TestInvalidInputIsRefusedWhileRoundsCloseOnTime(t *testing.T) {
	const (
		hostileCount, honestQuorumCount, roundCount = 10, 24, 10
		// recordLimit is the documented number of refusals that are logged at once per member and round. Each replica adds
		// one more per second.
		recordLimit = 8
	)
	options := getOptions(40)
	options.HostileCount, options.TrainingSeconds, options.DeadlineSeconds = hostileCount, 1, 30
	f := startFixture(t, options)
	startTime := time.Now()
	require.NoError(t, f.Workload.RunRounds(t.Context(), func() bool { return f.Workload.GetRoundCount() == roundCount }))
	for version := range uint32(roundCount) {
		require.Len(t, f.getManifest(version+1).Updates, honestQuorumCount, "round %d closed by its deadline", version+1)
	}
	report := f.requireNoViolation()

	status := f.getStatus()
	for _, code := range []protocol.Code{
		protocol.CodeBadSignature, protocol.CodeReplay, protocol.CodeMalformed, protocol.CodeTooLarge, protocol.CodeIncomplete,
		protocol.CodeEntryBound, protocol.CodeNormBound, protocol.CodeWeightMismatch, protocol.CodePreviousRound,
	} {
		require.Positive(t, status.Refusals[code], code)
	}
	recordCount, codeCounts := 0, map[protocol.Code]uint64{}
	require.NoError(t, f.Operator.Client.ReadAudit(t.Context(), 0, func(record protocol.AuditRecord) error {
		if record.Event == protocol.EventRefused {
			recordCount++
			codeCounts[record.Code]++
		}
		return nil
	}))
	for _, code := range []protocol.Code{protocol.CodeBadSignature, protocol.CodeReplay, protocol.CodeNormBound} {
		require.GreaterOrEqual(t, codeCounts[code], status.Refusals[code], code)
	}
	delayedCount := len(status.Replicas) * int(time.Since(startTime).Seconds()+1)
	require.LessOrEqual(t, recordCount, hostileCount*(recordLimit*int(status.Runs[0].Version+1)+delayedCount))
	require.Less(t, report.PeakResidentBytes, int64(256<<20))
	require.Less(t, report.Usage[len(report.Usage)-1].DiskBytes, int64(16<<20))
}

// The pipelined agent misses each of these rounds, because its trainer waits for the checker.
func TestResidualsAreCheckedAfterEmptyRounds(t *testing.T) {
	const emptyRoundCount = 10
	options := getAsynchronousOptions(5)
	options.DeadlineSeconds = 2
	f := startFixture(t, options)
	require.NoError(t, f.Workload.RunRounds(t.Context(), func() bool { return f.Workload.GetProgress().Version >= 3 }))
	lastVersion := f.getStatus().Runs[0].Version + emptyRoundCount
	f.waitUntil("the empty rounds have passed", func() bool { return f.getStatus().Runs[0].Version >= lastVersion })
	require.Empty(t, f.getManifest(lastVersion).Updates)
	require.NoError(t, f.Workload.ReadView(t.Context())) // The final check needs a task after the newest version that a client has seen.
	f.requireNoViolation()
}
