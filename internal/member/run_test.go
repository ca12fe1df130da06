package member_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
)

func TestRoundOneWaitsForTheTrainerTheMapAndTheVersion(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	m.startAgent()
	m.waitForStatus("the agent connects", func(status member.Status) bool { return status.RunState == protocol.RunNone })
	descriptions := make(chan *member.RunDescription)
	go func() {
		var description *member.RunDescription
		for err := error(nil); description == nil && err == nil; { // A long poll can time out before the run is created.
			description, err = m.trainer.GetRun(t.Context(), protocol.RunID{})
		}
		descriptions <- description
	}()
	m.waitForStatus("the trainer prepares", func(status member.Status) bool { return status.Readiness == protocol.ReadinessPreparing })
	waitForHeartbeats(m)

	cluster.coordinateMap = weights.ViewBytes(generateValues(100_000, 1))
	proxy.downloadAllowance.Store(200_000)
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.Rounds, settings.Overlap, settings.Privacy.Epsilon = 7, true, 8
	})
	description := <-descriptions
	require.NotNil(t, description)
	require.FileExists(t, description.SpecificationPath)
	require.Equal(t, 7, description.Rounds)
	require.EqualValues(t, 200_000, description.ContractCount)
	require.InDelta(t, 8, description.Privacy.Epsilon, 0)
	for _, name := range []string{"coordinate map", "version 0"} {
		status := m.waitForStatus("the status shows "+name, func(status member.Status) bool {
			return status.Download != nil && status.Download.Name == name && status.Download.ReceivedBytes > 0
		})
		require.Less(t, status.Download.ReceivedBytes, status.Download.TotalBytes)
		proxy.downloadAllowance.Add(450_000)
	}
	proxy.downloadAllowance.Store(unlimitedAllowance)
	m.waitForStatus("the downloads end", func(status member.Status) bool { return status.Download == nil })
	waitForHeartbeats(m)
	run, err := cluster.Operator.FindRun(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, protocol.RunWaiting, run.State)

	task := m.waitForTask()
	require.Equal(t, description.RunTerms, task.RunTerms)
	require.EqualValues(t, 10_000, task.Weight)
	require.Zero(t, task.OverlapSeconds, "a private round is planned from its task")
	corruptFile(t, task.CoordinateMapPath)
	m.agent.KillProcess()
	m.startAgent()
	content, err := os.ReadFile(m.waitForTask().CoordinateMapPath)
	require.NoError(t, err)
	require.Equal(t, cluster.coordinateMap, content)
}

// waitForHeartbeats returns once the agent's poll has received several heartbeats, so the cluster knows its readiness.
func waitForHeartbeats(m *testMember) {
	var previous member.Status
	for range 4 {
		m.waitForStatus("a heartbeat arrives", func(status member.Status) bool {
			defer func() { previous = status }()
			return status.BytesReceived > previous.BytesReceived && status.BytesSent == previous.BytesSent
		})
	}
}

func TestTrainerWithoutALevelIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	m.trainer.Level = 0
	cluster.createRun(nil)
	m.startAgent()
	m.waitForStatus("the agent enters the run", func(status member.Status) bool { return status.Run == cluster.run })
	_, err := m.trainer.GetTask(t.Context(), "")
	require.Equal(t, protocol.CodeMalformed, protocol.GetCode(err))
	require.ErrorContains(t, err, "upgrade the sparsemerge command and Python package")
}

func TestFastLinkTrainsForTheSlowestLinksTransferTime(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	// An update and a delta of about 25 kB each take 40 s on that link.
	cluster.createRun(func(settings *protocol.RunSettings) { settings.SlowestLinkMbit = 0.01 })
	m.startAgent()
	m.trainRounds(1)
	m.waitForStatus("the next task is ready", func(status member.Status) bool { return status.TaskReady })
	task := m.waitForTask()
	require.Greater(t, task.TrainingSeconds, 80.0)
	require.Zero(t, task.OverlapSeconds)
	status := m.waitForStatus("the agent answers", func(member.Status) bool { return true })
	require.False(t, status.TaskReady)
	require.Less(t, status.TrainingSecondsRemaining, task.TrainingSeconds)
	require.Greater(t, status.TrainingSecondsRemaining, 60.0)
}

func TestWithdrawnMemberGetsNoFurtherTask(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent = 50 })
	m.startAgent()
	m.waitForTask()
	require.NoError(t, m.trainer.WithdrawFromRun(t.Context(), member.WithdrawalRequest{Run: cluster.run, Withdrawal: protocol.Withdrawal{Reason: "budget"}}))
	m.trainRounds(1)
	status := m.waitForStatus("round 2 opens", func(status member.Status) bool { return status.Round == 2 && status.Version == 1 })
	require.True(t, status.Withdrawn)
	require.Nil(t, m.pollTask(30*pollInterval))
}

func TestMappedRunDecaysOnlyAfterASaveAndSignsTheReportedDivergence(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	cluster.coordinateMap = []byte("map")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.Learning.Decay = 50, 0.25 })
	m.startAgent()
	other.startAgent()
	lateTask := m.waitForTask()
	other.trainRounds(1)
	other.applyAction(protocol.ActionRevoke)
	m.waitForStatus("version 1 is held", func(status member.Status) bool { return status.Version == 1 })
	m.submitDelta(lateTask)

	task := m.waitForTask()
	require.Positive(t, task.LocalDivergence)
	require.Positive(t, task.RoundChange)
	require.Positive(t, task.NoiseTokens)
	m.deltaSeeds[task.Round] = m.writeDelta(task, 0)
	request := member.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepSeconds: -1}
	require.ErrorContains(t, m.trainer.SubmitDeltaRequest(t.Context(), request), "step_seconds is -1")
	request.StepSeconds = 0.125
	require.NoError(t, m.trainer.SubmitDeltaRequest(t.Context(), request))
	m.trainRounds(1)
	m.checkConservation()
	header, _ := m.readUpdate(m.getManifest(task.Round).Updates[0])
	require.InDelta(t, 0.125, header.StepSeconds, 0)
	var decays []float64
	for _, record := range m.readLedger().Records {
		if record.Event == member.EventAccepted {
			decays = append(decays, record.Decay)
		}
	}
	require.Equal(t, []float64{1, 1, 0.25}, decays)
}
