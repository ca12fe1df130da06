package member_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/history"
)

// deltaScale is half the root mean square of generateValues.
const deltaScale = 5e-4

func (m *testMember) generateInt8Delta(round uint32) (levels []byte, delta []float32) {
	for _, value := range generateValues(m.cluster.parameterCount, uint64(round)) {
		level := int8(math.Round(float64(value / deltaScale)))
		levels, delta = append(levels, byte(level)), append(delta, deltaScale*float32(level))
	}
	return levels, delta
}

func (m *testMember) writeInt8Delta(task *member.Task) member.DeltaRequest {
	levels, _ := m.generateInt8Delta(task.Round)
	require.NoError(m.t, os.WriteFile(task.ResultPath, levels, 0o600))
	return member.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1, Scale: deltaScale}
}

func (m *testMember) submitInt8Delta(task *member.Task) member.DeltaRequest {
	request := m.writeInt8Delta(task)
	require.NoError(m.t, m.trainer.SubmitDeltaRequest(m.t.Context(), request))
	return request
}

func (m *testMember) getVector(minimumVersion uint32, hasStepAhead bool) []float32 {
	return m.waitForVector(minimumVersion, hasStepAhead).Values
}

func (m *testMember) waitForVector(minimumVersion uint32, hasStepAhead bool) (vector member.Vector) {
	waitUntil(m.t, "the agent holds the version", func() bool {
		var err error
		vector, err = m.trainer.GetVector(m.t.Context(), m.cluster.run, minimumVersion, hasStepAhead)
		require.NoError(m.t, err)
		return vector.Values != nil
	})
	require.Len(m.t, vector.Values, m.cluster.parameterCount)
	return vector
}

// checkInt8Conservation requires a delta for each of the first roundCount rounds. It takes only the order of the events
// from the agent, and returns how many deltas were accepted while an update was unresolved.
func (m *testMember) checkInt8Conservation(roundCount uint32) (overlapCount int) {
	m.cluster.waitForVersion(roundCount)
	expected, ledger := history.NewLedger(m.cluster.parameterCount), m.readLedger()
	var deltaCount uint32
	savedRounds := map[uint32]bool{}
	for _, record := range ledger.Records {
		require.NotEqual(m.t, member.EventLost, record.Event)
		manifest := m.getManifest(record.Round)
		if record.Event == member.EventAccepted {
			deltaCount++
			_, delta := m.generateInt8Delta(deltaCount)
			if expected.AddDelta(manifest.Plan, delta); expected.OutboxRound != 0 {
				overlapCount++
			}
		}
		if saved, isSaved := manifest.FindUpdate(m.id); isSaved && record.Event == member.EventSaved {
			_, entries := m.readUpdate(saved)
			expected.SubtractUpdate(record.Round, manifest.Plan, saved.Weight, entries)
			require.NotContains(m.t, savedRounds, record.Round)
			savedRounds[record.Round] = true
		}
		if record.Event == member.EventSelected {
			expected.SelectUpdate(manifest.Plan.Decay)
		}
		if !record.Update.IsZero() {
			if expected.OutboxRound = 0; record.Event == member.EventAccepted || record.Event == member.EventSelected {
				expected.OutboxRound = record.Round
			}
		}
	}
	require.Equal(m.t, roundCount, deltaCount)
	for round := range m.cluster.getVersion() {
		_, isSaved := m.getManifest(round + 1).FindUpdate(m.id)
		require.Equal(m.t, isSaved, savedRounds[round+1])
	}
	require.NoError(m.t, expected.CompareResidual(ledger.Residual, nil))
	return overlapCount
}

func setShortPipelinedRounds(settings *protocol.RunSettings) {
	settings.Overlap, settings.TrainingSeconds, settings.SlowestLinkMbit, settings.QuorumPercent = true, 0.2, 1000, 50
	settings.Learning.Decay, settings.Learning.StepAhead, settings.Learning.Gain = 0.5, 0.5, 4
}

// Invariant 7 with an update in flight and more training done. In each round the agent takes an update from the residual,
// then accepts the round's delta, and only then reaches the cluster.
func TestAgentKilledWithAnUpdateInFlightAndANewDeltaConservesMass(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m, other := cluster.joinMember("firm", proxy.URL), cluster.joinMember("other firm", "")
	cluster.coordinateMap, m.trainer.Mode = []byte("map"), member.ModePipelined
	cluster.createRun(setShortPipelinedRounds)
	m.startAgent()
	other.startAgent()
	firstTask := m.waitForTask()
	cluster.controlRun(protocol.ActionPause)
	other.trainRounds(1)
	other.applyAction(protocol.ActionRevoke)
	m.getVector(1, false)
	request := m.submitInt8Delta(firstTask)

	steps := []string{
		"selected.before_commit", "selected.after_commit", "residual.before_write", "delta.before_commit", "delta.after_commit",
		"upload.before_send", "upload.after_receipt", "saved.before_commit", "saved.after_commit",
	}
	for _, step := range steps {
		m.agent.KillProcess()
		m.startCrashingAgent(step)
		proxy.dropsUploads.Store(true)
		cluster.controlRun(protocol.ActionResume)
		m.trainer.Mode = member.ModeLockstep // The agent could otherwise take the update, and crash, before it answers.
		task, hasCrashed := m.waitForTask(), false
		m.trainer.Mode = member.ModePipelined
		cluster.controlRun(protocol.ActionPause)
		// The repeated request shows each new agent process that the trainer is alive.
		repeatRequestUntil := func(description string, condition func(member.Status) bool) {
			waitUntil(t, description+" around "+step, func() bool {
				if !m.agent.IsRunning() {
					hasCrashed = true
					m.startAgent()
				}
				m.pollTask(5 * pollInterval)
				status, err := m.trainer.GetStatus(t.Context())
				return m.trainer.SubmitDeltaRequest(t.Context(), request) == nil && err == nil && condition(status)
			})
		}
		repeatRequestUntil("the update is in flight", func(status member.Status) bool { return status.OutboxRound == task.Round })
		request = m.writeInt8Delta(task)
		repeatRequestUntil("the delta is accepted", func(status member.Status) bool { return status.AcceptedSequence == task.Sequence })
		proxy.dropsUploads.Store(false)
		repeatRequestUntil("the round ends", func(status member.Status) bool {
			return status.LastSavedRound == task.Round && status.Version == task.Round
		})
		require.True(t, hasCrashed, step)
	}
	require.Len(t, steps, m.checkInt8Conservation(request.Round))
	decays := slices.DeleteFunc(m.readLedger().Records, func(record member.LedgerRecord) bool { return record.Decay == 0 || record.Decay == 1 })
	require.Len(t, decays, m.countEvents(member.EventSaved), "each saved update has one decay, although every delta arrives during an upload")
}

func TestLockstepStartFileEqualsThePipelinedStartPointAfterADelta(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	m.trainer.Mode, other.trainer.Mode = member.ModeLockstep, member.ModeLockstep
	cluster.createRun(func(settings *protocol.RunSettings) {
		setShortPipelinedRounds(settings)
		settings.QuorumPercent = 100
	})
	m.startAgent()
	other.startAgent()
	m.submitInt8Delta(m.waitForTask())
	other.trainRounds(1)

	task := m.waitForTask()
	before := m.getVector(1, true)
	m.submitInt8Delta(task)
	expected := m.getVector(1, true)
	require.NotEqual(t, expected, before)
	content, err := os.ReadFile(task.StartPath)
	require.NoError(t, err)
	require.Equal(t, weights.ViewBytes(expected), content)
}

// Invariant 9 for a member whose step outlasts many rounds.
func TestMemberIsSavedWithoutAStepBoundary(t *testing.T) {
	t.Parallel()
	for mode, expectedRounds := range map[member.TrainerMode][]uint32{member.ModePipelined: {2, 4, 6}, member.ModeBlocking: {3, 6}, member.ModeLockstep: nil} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			slow, fast := cluster.joinMember("slow firm", ""), cluster.joinMember("fast firm", "")
			slow.trainer.Mode, fast.trainer.Mode = mode, member.ModeLockstep
			cluster.createRun(slow.setRoundsOfLongStep)
			slow.startAgent()
			fast.startAgent()
			slow.submitLateDelta(slow.waitForTask(), fast)
			go slow.keepRequestOpen()
			slow.checkSavedRounds(fast, expectedRounds)
		})
	}
}

// setRoundsOfLongStep keeps a pipelined member from being called as a substitute when the other member is late.
func (m *testMember) setRoundsOfLongStep(settings *protocol.RunSettings) {
	setShortPipelinedRounds(settings)
	settings.PlannedClock = m.trainer.Mode == member.ModePipelined
}

// checkSavedRounds requires that of rounds 2 to 6, exactly expectedRounds save an update without a delta. other trains the rest.
func (m *testMember) checkSavedRounds(other *testMember, expectedRounds []uint32) {
	for round := uint32(2); round <= 6; round++ {
		isExpected := slices.Contains(expectedRounds, round)
		if !isExpected {
			other.waitForStatus("the round opens", func(status member.Status) bool { return status.Round == round })
			other.trainRounds(1)
		}
		m.cluster.waitForVersion(round)
		_, isSaved := m.getManifest(round).FindUpdate(m.id)
		require.Equal(m.t, isExpected, isSaved, "round %d", round)
	}
	require.Len(m.t, expectedRounds, m.countEvents(member.EventSelected))
}

// keepRequestOpen requests a future start point until the test ends, as a pipelined trainer does during a step.
func (m *testMember) keepRequestOpen() {
	for ctx := m.t.Context(); wait.SleepForDuration(ctx, pollInterval); {
		_, _ = m.trainer.GetVector(ctx, m.cluster.run, math.MaxUint32, true)
	}
}

// Invariant 9 for a step that outlasts many rounds and is the first of a new agent process.
func TestRestartedAgentIsSavedBeforeItsFirstDelta(t *testing.T) {
	t.Parallel()
	requestTask := func(m *testMember) {
		m.waitForStatus("the agent listens", func(member.Status) bool { return true })
		m.pollTask(10 * pollInterval)
		go m.keepRequestOpen()
	}
	continueStep := func(m *testMember) { go m.keepRequestOpen() }
	for _, scenario := range []struct {
		name           string
		mode           member.TrainerMode
		resumeTrainer  func(*testMember)
		expectedRounds []uint32
	}{
		{"pipelined trainer restarts", member.ModePipelined, requestTask, []uint32{2, 4, 6}},
		{"pipelined trainer continues", member.ModePipelined, continueStep, []uint32{2, 4, 6}},
		{"blocking trainer restarts", member.ModeBlocking, requestTask, []uint32{3, 6}},
		{"blocking trainer continues", member.ModeBlocking, continueStep, []uint32{3, 6}},
		{"lockstep trainer continues", member.ModeLockstep, continueStep, nil},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			slow, fast := cluster.joinMember("slow firm", ""), cluster.joinMember("fast firm", "")
			slow.trainer.Mode, fast.trainer.Mode = scenario.mode, member.ModeLockstep
			cluster.createRun(slow.setRoundsOfLongStep)
			slow.startAgent()
			fast.startAgent()
			slow.submitLateDelta(slow.waitForTask(), fast)
			slow.pollTask(10 * pollInterval) // The agent may have used round 2 already.
			slow.agent.KillProcess()
			slow.startAgent()
			scenario.resumeTrainer(slow)
			slow.checkSavedRounds(fast, scenario.expectedRounds)
		})
	}
}

func TestPipelinedMemberTakesPartWhileItDownloadsButFallsNoFurtherBehind(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	m.trainer.Mode = member.ModePipelined
	cluster.createRun(setShortPipelinedRounds)
	m.startAgent()
	m.submitInt8Delta(m.waitForTask())
	version := m.getVector(1, false)
	proxy.downloadAllowance.Store(0)
	for _, round := range []uint32{2, 3} {
		task := m.waitForTask()
		require.Equal(t, round, task.Round)
		require.Positive(t, task.OverlapSeconds)
		m.submitInt8Delta(task)
		m.waitForStatus("the update is saved", func(status member.Status) bool { return status.LastSavedRound == round })
	}
	require.Nil(t, m.pollTask(30*pollInterval))
	require.Equal(t, version, m.getVector(1, false))

	proxy.downloadAllowance.Store(unlimitedAllowance)
	expected := m.getVector(3, false)
	for index, value := range m.readLedger().Residual {
		expected[index] += value / 8
	}
	require.Equal(t, expected, m.getVector(3, true))
	m.checkInt8Conservation(3)
}

// startLaggingMember returns a pipelined member that was saved in round 1 and cannot download a later version, and its task
// of round 2. Until resume is called, its agent takes no update from the residual.
func startLaggingMember(t *testing.T) (slow, fast *testMember, task *member.Task, resume func()) {
	cluster, proxy := startCluster(t), startProxy(t)
	slow, fast = cluster.joinMember("slow firm", proxy.URL), cluster.joinMember("fast firm", "")
	slow.trainer.Mode, fast.trainer.Mode = member.ModePipelined, member.ModeLockstep
	cluster.createRun(setShortPipelinedRounds)
	slow.startAgent()
	fast.startAgent()
	slow.submitInt8Delta(slow.waitForTask())
	slow.getVector(1, false)
	proxy.downloadAllowance.Store(0)
	go slow.keepRequestOpen()
	lock, err := os.Create(filepath.Join(slow.directory, "hold.lock"))
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	task = slow.waitForTask()
	require.EqualValues(t, 2, task.Round)
	return slow, fast, task, func() { require.NoError(t, errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_UN), lock.Close())) }
}

// Such a member gets its task only late in the round, when an upload would miss the timeout.
func TestMemberTwoVersionsBehindStillUsesItsTurn(t *testing.T) {
	t.Parallel()
	slow, fast, task, resume := startLaggingMember(t)
	slow.submitInt8Delta(task)
	resume()
	fast.waitForStatus("round 3 opens", func(status member.Status) bool { return status.Round == 3 })
	fast.trainRounds(1)
	status := slow.waitForStatus("round 4 saves the member", func(status member.Status) bool { return status.LastSavedRound == 4 })
	require.EqualValues(t, 1, status.Version)
	_, isSaved := fast.getManifest(3).FindUpdate(fast.id)
	require.True(t, isSaved)
}

// The late delta is saved in round 3, so in round 4 the member has neither missed a round nor an unsent delta.
func TestMemberThatIsTooFarBehindForATaskServesAsASubstitute(t *testing.T) {
	t.Parallel()
	slow, fast, task, resume := startLaggingMember(t)
	fast.trainRounds(1)
	slow.waitForStatus("round 3 opens", func(status member.Status) bool { return status.Round == 3 })
	slow.submitInt8Delta(task)
	resume()
	status := slow.waitForStatus("round 4 saves the member", func(status member.Status) bool { return status.LastSavedRound >= 4 })
	require.EqualValues(t, 1, status.Version)
	for _, round := range []uint32{3, 4} {
		slow.cluster.waitForVersion(round)
		_, isSaved := slow.getManifest(round).FindUpdate(slow.id)
		require.True(t, isSaved, "round %d", round)
	}
}

// The agent changes both vectors in place. The response is larger than the socket's buffers, so the agent is still sending it.
func TestPausedReaderAndRefusedDeltaChangeNoVector(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.parameterCount, m.trainer.Mode = 1_000_000, member.ModePipelined
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Overlap, settings.Learning.StepAhead = true, 0.5 })
	m.startAgent()
	m.submitInt8Delta(m.waitForTask())
	m.submitInt8Delta(m.waitForTask())
	task, expected := m.waitForTask(), m.getVector(2, true)

	delta := generateValues(cluster.parameterCount, 1)
	delta[len(delta)-1] = float32(math.NaN())
	writeVector(t, task.ResultPath, delta)
	require.Equal(t, protocol.CodeMalformed, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)))

	socketPath, err := os.ReadFile(filepath.Join(m.directory, "agent.address"))
	require.NoError(t, err)
	connection, err := new(net.Dialer).DialContext(t.Context(), "unix", string(socketPath))
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = fmt.Fprintf(connection, "GET /v1/start?run_id=%s&minimum_version=2 HTTP/1.0\r\n\r\n", cluster.run)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()

	m.submitInt8Delta(task)
	require.Equal(t, weights.ComputeDigest(m.getPartitioning(), m.getVector(3, false)), m.getManifest(3).Preview.Weights)
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.True(t, slices.Equal(weights.ViewBytes(expected), content), "the paused response mixes two start points")
	m.waitForTask()
	m.checkInt8Conservation(3)
}

func TestLogsReplaceDenseFilesAndSurviveARestart(t *testing.T) {
	t.Parallel()
	const roundCount = 36
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	m.trainer.Mode = member.ModePipelined
	cluster.createRun(setShortPipelinedRounds)
	m.startAgent()
	fileSizes := map[string]int64{}
	for round := range uint32(roundCount) {
		m.submitInt8Delta(m.waitForTask())
		m.getVector(round+1, false)
		entries, err := os.ReadDir(filepath.Join(m.directory, "tensors"))
		require.NoError(t, err)
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil && !strings.HasPrefix(entry.Name(), ".") && !strings.Contains(entry.Name(), "-delta-") { // The trainer writes those.
				fileSizes[entry.Name()] = info.Size()
			}
		}
	}
	var writtenBytes int64
	for _, size := range fileSizes {
		writtenBytes += size
	}
	require.Less(t, float64(writtenBytes)/roundCount, 0.35*4*testParameterCount)
	paths, err := filepath.Glob(filepath.Join(m.directory, "tensors", "*-residual_change-*"))
	require.NoError(t, err)
	require.Len(t, paths, 2, "a checkpoint has replaced the first log")

	m.agent.KillProcess()
	startBytes := proxy.downloadAllowance.Load()
	m.startAgent()
	m.trainer.Mode = member.ModeBlocking
	m.checkVersion(m.waitForTask())
	require.Less(t, startBytes-proxy.downloadAllowance.Load(), int64(testParameterCount), "the version was downloaded again")
	m.checkInt8Conservation(roundCount)

	m.agent.KillProcess()
	require.NoError(t, os.Truncate(paths[0], 1000))
	m.startAgent()
	m.waitForTask()
	require.Equal(t, 1, m.countEvents(member.EventLost))
}
