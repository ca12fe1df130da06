package member_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func (m *testMember) getJSON(path string, output any) error {
	socketPath, err := os.ReadFile(filepath.Join(m.directory, "agent.address"))
	require.NoError(m.t, err)
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", string(socketPath))
	}}
	request, err := http.NewRequestWithContext(m.t.Context(), http.MethodGet, "http://agent"+path, nil)
	require.NoError(m.t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(m.t, err)
	return errors.Join(json.NewDecoder(response.Body).Decode(output), response.Body.Close())
}

// acceptLastVersion takes the finished task, and reports that its version is better than the start.
func (m *testMember) acceptLastVersion() {
	task := m.waitForTask()
	require.Equal(m.t, member.TaskFinished, task.State)
	for _, evaluation := range []protocol.Evaluation{{Loss: 3, BaseLoss: 3}, {Version: task.Version, Loss: 2, BaseLoss: 3}} {
		require.NoError(m.t, m.trainer.SubmitEvaluation(m.t.Context(), member.EvaluationRequest{Run: task.Run, Evaluation: evaluation}))
	}
}

func TestResultHasAFileUnlessTheTrainerHoldsItsVersion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Rounds = 2 })
	m.startAgent()
	m.trainRounds(1)
	_, err := m.trainer.GetResult(t.Context(), cluster.run)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err), "the run is not finished")

	m.trainRounds(1)
	m.waitForStatus("the agent's coordinator has finished the run", func(status member.Status) bool { return status.RunState == protocol.RunFinished })
	result, err := m.trainer.GetResult(t.Context(), cluster.run)
	require.NoError(t, err)
	require.NotEmpty(t, result.VersionPath, "the trainer has had no finished task")
	require.True(t, result.IsUndecided)
	require.Equal(t, m.getManifest(0).Weights, weights.ComputeDigest(m.getPartitioning(), readVector(t, result.VersionPath)))
	var staged map[string]any
	require.NoError(t, m.getJSON("/v1/adapter?run_id="+cluster.run.String(), &staged))
	require.Empty(t, staged["adapter_path"], "an undecided result replaces no adapter")

	m.acceptLastVersion()
	result, err = m.trainer.GetResult(t.Context(), cluster.run)
	require.NoError(t, err)
	require.Equal(t, m.getManifest(2).Weights, weights.ComputeDigest(m.getPartitioning(), readVector(t, result.VersionPath)))
	require.NoError(t, m.getJSON("/v1/result?held_version=2&run_id="+cluster.run.String(), &result))
	require.Equal(t, member.Result{RunResult: protocol.RunResult{Version: 2, LastVersion: 2}}, result)
}

func TestRecreatedStateDoesNotReportAnotherRun(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	m.agent.KillProcess()
	require.NoError(t, os.Remove(filepath.Join(m.directory, "state.db")))
	proxy.dropConnections()
	m.startAgent()
	m.waitForStatus("the agent listens", func(member.Status) bool { return true })
	answer := make(chan error, 1)
	go func() { _, err := m.trainer.GetVector(t.Context(), cluster.run, 1, true); answer <- err }()
	m.waitForStatus("the request has arrived", func(status member.Status) bool { return status.Readiness != protocol.ReadinessIdle })
	proxy.isDisconnected.Store(false)
	require.NoError(t, <-answer)
}

func TestTrainerRequestsDoNotClearTheErrorOfAnOutage(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	m.waitForTask()
	proxy.dropConnections()
	m.waitForStatus("the outage shows", func(status member.Status) bool { return status.LastError != "" })
	for range 20 {
		m.waitForTask()
		require.NotEmpty(t, m.waitForStatus("the agent answers", func(member.Status) bool { return true }).LastError)
	}
	proxy.isDisconnected.Store(false)
	m.waitForStatus("the error is cleared", func(status member.Status) bool { return status.LastError == "" })
}

func TestResultWaitsOnlyForATrainerThatMayEvaluate(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	waitForReadiness := func(state protocol.RunState, expected protocol.Readiness) {
		m.waitForStatus("the trainer is "+string(expected), func(status member.Status) bool { return status.RunState == state && status.Readiness == expected })
	}
	announcePreparation := func() {
		waitUntil(t, "the agent has the run", func() bool { run, _ := m.trainer.GetRun(t.Context(), protocol.RunID{}); return run != nil })
	}
	announcePreparation()
	cluster.controlRun(protocol.ActionStop)
	waitForReadiness(protocol.RunFinished, protocol.ReadinessPreparing)

	task := m.waitForTask()
	announcePreparation()
	waitForReadiness(protocol.RunFinished, protocol.ReadinessPreparing)

	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = m.trainer.GetRun(ctx, cluster.run) }()
	waitForReadiness(protocol.RunFinished, protocol.ReadinessIdle)
	cancel()
	announcePreparation()
	waitForReadiness(protocol.RunFinished, protocol.ReadinessPreparing)

	go func() {
		for t.Context().Err() == nil {
			_, _ = m.trainer.GetTask(t.Context(), task.ID)
		}
	}()
	waitForReadiness(protocol.RunFinished, protocol.ReadinessIdle)
}

func TestRequestForAnEarlierAdapterDoesNotMakeTheTrainerReady(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Rounds = 1 })
	m.startAgent()
	m.trainRounds(1)
	firstRun := cluster.run
	m.acceptLastVersion()
	_, err := m.trainer.GetResult(t.Context(), firstRun)
	require.NoError(t, err)
	cluster.createRun(nil)
	waitUntil(t, "the agent has the next run", func() bool { run, _ := m.trainer.GetRun(t.Context(), firstRun); return run != nil })

	var result protocol.RunResult
	for _, path := range []string{"/v1/adapter?held_version=1&run_id=", "/v1/result?run_id="} {
		require.NoError(t, m.getJSON(path+firstRun.String(), &result))
		require.EqualValues(t, 1, result.Version)
		require.Equal(t, protocol.ReadinessIdle, m.waitForStatus("the agent answers", func(member.Status) bool { return true }).Readiness, path)
	}
}

// Each coordinator in turn misses the end of a run, so the agent's does too.
func TestLaggingCoordinatorDoesNotRefuseTheResultOfAFinishedRun(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	m.startAgent()
	for _, coordinator := range cluster.Coordinators {
		cluster.createRun(nil)
		m.trainRounds(1)
		require.NoError(t, coordinator.SendSignal(syscall.SIGSTOP))
		cluster.controlRun(protocol.ActionStop)
		waitUntil(t, "the other coordinators have finished the run", func() bool {
			view, err := cluster.Operator.Client.GetView(t.Context(), "")
			return err == nil && view.RunState == protocol.RunFinished
		})
		require.NoError(t, coordinator.SendSignal(syscall.SIGCONT))
		_, err := m.trainer.GetResult(t.Context(), cluster.run)
		require.NoError(t, err)
	}
}

func TestMemberIsNotIdleBeforeItsLastEvaluationIsDelivered(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Rounds = 1 })
	m.startAgent()
	m.trainRounds(1)
	require.Equal(t, member.TaskFinished, m.waitForTask().State)
	proxy.dropConnections()
	request := member.EvaluationRequest{Run: cluster.run, Evaluation: protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}}
	require.NoError(t, m.trainer.SubmitEvaluation(t.Context(), request))
	// Unlike a valid request for the result, this one returns without the cluster.
	var refusal protocol.Refusal
	require.NoError(t, m.getJSON("/v1/result?run_id=invalid", &refusal))
	require.Equal(t, protocol.CodeMalformed, refusal.Code)
	require.Equal(t, protocol.ReadinessPreparing, m.waitForStatus("the agent answers", func(member.Status) bool { return true }).Readiness)
	proxy.isDisconnected.Store(false)
	m.waitForStatus("the trainer is idle", func(status member.Status) bool { return status.Readiness == protocol.ReadinessIdle })
}

// A member that falls silent while it evaluates is awaited until the deadline.
func TestResultDoesNotAwaitAStoppedAgent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Rounds, settings.DeadlineSeconds = 1, 3600 })
	m.startAgent()
	m.trainRounds(1)
	require.Equal(t, member.TaskFinished, m.waitForTask().State)
	_, err := m.trainer.GetRun(t.Context(), protocol.RunID{})
	require.NoError(t, err)
	waitUntil(t, "the cluster awaits the member", func() bool {
		status, err := cluster.Operator.Client.GetStatus(t.Context())
		return err == nil && status.Members[0].Readiness == protocol.ReadinessPreparing
	})
	require.NoError(t, m.agent.StopProcess())
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err = cluster.Operator.Client.WaitForResult(ctx, cluster.run)
	require.NoError(t, err)
}

// A terminal or a service manager signals both the agent and its trainer, which then signals the agent again.
func TestSignalsDoNotInterruptTheStopOfASupervisedAgent(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(func(*protocol.RunSettings) {})
	m.startAgent()
	m.waitForTask()
	proxy.dropConnections()
	require.NoError(t, m.agent.SendSignal(syscall.SIGINT))
	waitUntil(t, "the agent has exited", func() bool {
		return errors.Join(m.agent.SendSignal(syscall.SIGTERM), m.agent.SendSignal(syscall.SIGHUP)) != nil && !m.agent.IsRunning()
	})
	require.True(t, m.agent.GetExitState().Success(), "%v", m.agent.GetExitState())
}

func TestClosedOutputPipeDoesNotKillASupervisedAgent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	agent := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "member", "agent", "--directory", m.directory, "--exit-with-stdin")
	input, inputError := agent.StdinPipe()
	output, outputError := agent.StderrPipe()
	require.NoError(t, errors.Join(inputError, outputError, agent.Start()))
	m.waitForStatus("the agent serves requests", func(member.Status) bool { return true })
	require.NoError(t, output.Close())
	cluster.createRun(func(*protocol.RunSettings) {})
	m.trainRounds(1)
	require.NoError(t, errors.Join(input.Close(), agent.Wait()))
}

// A closed terminal resumes a paused agent while the exiting trainer still has its locks, but checks no contracts.
func TestHangupStopsASupervisedAgent(t *testing.T) {
	t.Parallel()
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP) // Otherwise the agent inherits the disposition of a test under nohup.
	defer signal.Stop(hangups)
	m := startCluster(t).joinMember("firm", "")
	m.startAgent()
	m.waitForStatus("the agent serves requests", func(member.Status) bool { return true })
	require.NoError(t, m.agent.SendSignal(syscall.SIGHUP))
	waitUntil(t, "the agent has exited", func() bool { return !m.agent.IsRunning() })
	require.True(t, m.agent.GetExitState().Success(), "%v", m.agent.GetExitState())
}
