// Package operator_test follows the procedures of docs/operator-guide.md with the real binary, real node processes and
// real agents, from a working directory outside the repository.
package operator_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/wait"
)

const (
	parameterCount = 64 * 1024
	waitTimeout    = time.Minute
	pollInterval   = 20 * time.Millisecond
	// longMergeTimeout keeps a leader from reassigning the shards of a descheduled aggregator.
	longMergeTimeout = "SPARSEMERGE_MERGE_TIMEOUT=10m"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// shell runs sparsemerge commands in one working directory.
type shell struct {
	t         *testing.T
	directory string
	// binary replaces the binary under test if it is not empty.
	binary string
}

func (s shell) getBinary() string {
	return cmp.Or(s.binary, clustertest.GetBinary(s.t))
}

func (s shell) getPath(elements ...string) string {
	return filepath.Join(s.directory, filepath.Join(elements...))
}

func (s shell) writeFile(name, content string) {
	require.NoError(s.t, os.WriteFile(s.getPath(name), []byte(content), 0o600))
}

func (s shell) newCommand(arguments ...string) *exec.Cmd {
	if s.binary != "" { // The cluster directory must be that of an earlier release.
		s.removeAuthorityDigest()
	}
	command := exec.CommandContext(s.t.Context(), s.getBinary(), arguments...)
	command.Dir, command.Env = s.directory, append(os.Environ(), "SPARSEMERGE_CLUSTER=")
	return command
}

// expectExit runs a command, requires its exit code, and returns its standard output and standard error.
func (s shell) expectExit(expectedCode int, arguments ...string) (stdout, stderr string) {
	s.t.Helper()
	var output, diagnostics bytes.Buffer
	command := s.newCommand(arguments...)
	command.Stdout, command.Stderr = &output, &diagnostics
	err := command.Run()
	require.Equal(s.t, expectedCode, command.ProcessState.ExitCode(), "sparsemerge %q: %v\n%s%s", arguments, err, &output, &diagnostics)
	return output.String(), diagnostics.String()
}

func (s shell) runCommand(arguments ...string) string {
	s.t.Helper()
	stdout, _ := s.expectExit(0, arguments...)
	return stdout
}

func (s shell) expectError(expectedCode int, expectedMessage string, arguments ...string) {
	s.t.Helper()
	_, stderr := s.expectExit(expectedCode, arguments...)
	require.Contains(s.t, stderr, expectedMessage)
}

func runJSON[T any](s shell, arguments ...string) (result T) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand(append(arguments, "--json")...)), &result))
	return result
}

func (s shell) startProcess(name string, arguments ...string) *localcluster.Process {
	process := &localcluster.Process{
		Name: name, Binary: s.getBinary(), Arguments: append(arguments, "--exit-with-stdin"), LogPath: s.getPath(name + ".log"),
		Environment: []string{"RUNTIME_DIRECTORY=" + s.getPath("runtime-"+name)},
	}
	require.NoError(s.t, process.StartProcess())
	s.t.Cleanup(func() {
		process.KillProcess()
		if s.t.Failed() {
			s.t.Logf("log of %s:\n%s", name, process.ReadLogTail())
		}
	})
	return process
}

func (s shell) waitUntil(check func(t *assert.CollectT)) {
	s.t.Helper()
	require.EventuallyWithT(s.t, check, waitTimeout, pollInterval)
}

// consortium is a running cluster in ./cluster, with its members.
type consortium struct {
	shell
	cluster *localcluster.Cluster
}

// firm is a member whose trainer is the test.
type firm struct {
	directory string
	agent     *localcluster.Process
	trainer   *member.TrainerClient
}

// startConsortium adds environment, which holds NAME=VALUE pairs, to that of the nodes.
func startConsortium(t *testing.T, aggregatorCount int, environment ...string) *consortium {
	t.Helper()
	cluster := clustertest.CreateCluster(t, 3, aggregatorCount)
	for _, node := range cluster.ListNodes() {
		node.Environment = append(node.Environment, environment...)
	}
	clustertest.StartNodes(t, cluster)
	return &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
}

// startTraining returns a consortium whose run has published version 1 from two members.
func startTraining(t *testing.T, aggregatorCount int, environment ...string) (*consortium, []*firm) {
	t.Helper()
	c := startConsortium(t, aggregatorCount, environment...)
	firms := []*firm{c.inviteFirm("first"), c.inviteFirm("second")}
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainRound(firms...)
	return c, firms
}

func (s shell) inviteFirm(name string) *firm {
	return s.joinFirm(name, strings.TrimSpace(s.runCommand("member", "invite", name, "--contracts", "100000")))
}

func (s shell) inviteFirms(count int) (firms []*firm) {
	for index := range count {
		firms = append(firms, s.inviteFirm(fmt.Sprintf("firm-%d", index)))
	}
	return firms
}

func (s shell) joinFirm(directory, invitation string) *firm {
	s.runCommand("member", "join", invitation, "--directory", directory)
	return s.startAgent(directory)
}

func (s shell) startAgent(directory string) *firm {
	path := s.getPath(directory)
	return &firm{directory: path, agent: s.startProcess(directory, "member", "agent", "--directory", path), trainer: member.NewTrainerClient(path)}
}

func (s shell) writeAdapter(name string) {
	s.writeAdapterOfSize(name, parameterCount)
}

func (s shell) writeAdapterOfSize(name string, valueCount int) {
	specification := protocol.Specification{
		Tensors:       []protocol.Tensor{{Name: "layer.lora_A.weight", Shape: []int{valueCount}, DType: "F32"}},
		AdapterConfig: json.RawMessage(`{"peft_type":"LORA"}`),
	}
	require.NoError(s.t, adapter.WriteDirectory(durable.WriteWithDirectory, s.getPath(name), specification, generateValues(0, valueCount)))
}

func (s shell) readAdapter(name string) []float32 {
	_, values, err := adapter.ReadDirectory(s.getPath(name))
	require.NoError(s.t, err)
	return values
}

// createRun starts a run in which every member, of any number, is saved in every round.
func (s shell) createRun(adapterName string, assignments ...string) protocol.RunStatus {
	arguments := []string{"run", "create", "--adapter", adapterName}
	for _, assignment := range append([]string{"quorum_percent=100", "screening=false", "minimum_members=1", "minimum_updates=1"}, assignments...) {
		arguments = append(arguments, "--set", assignment)
	}
	return runJSON[protocol.RunStatus](s, arguments...)
}

func generateValues(seed uint64, valueCount int) []float32 {
	random, values := rand.New(rand.NewPCG(seed, 0)), make([]float32, valueCount)
	for index := range values {
		values[index] = float32(random.NormFloat64() * 1e-3)
	}
	return values
}

func (s shell) getReport() health.Report {
	return runJSON[health.Report](s, "status")
}

func (s shell) getRun() protocol.RunStatus {
	runs := s.getReport().Runs
	return runs[len(runs)-1]
}

// waitForTask returns the firm's task for the version after the newest one of run.
func (s shell) waitForTask(trained *firm, run protocol.RunStatus) (task *member.Task) {
	s.t.Helper()
	s.waitUntil(func(t *assert.CollectT) {
		var err error
		task, err = trained.trainer.GetTask(s.t.Context(), "")
		require.NoError(t, err)
		require.NotNil(t, task)
		require.Equal(t, run.ID, task.Run)
		require.Equal(t, run.Version, task.Version)
	})
	return task
}

// getLoss is the loss that every firm reports. It is lowest at version 2, and rises too little for a regression.
func getLoss(version uint32) float64 {
	return 3 + math.Abs(float64(version)-2)/1000
}

// submitDelta completes task with random values that depend on the round and firmIndex.
func (s shell) submitDelta(trained *firm, task *member.Task, firmIndex int) {
	version, err := os.Stat(task.VersionPath)
	require.NoError(s.t, err)
	s.submitValues(trained, task, generateValues(uint64(task.Round)<<8+uint64(firmIndex), int(version.Size()/4)))
}

func (s shell) submitValues(trained *firm, task *member.Task, values []float32) {
	delta, err := binary.Append(nil, binary.LittleEndian, values)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(task.ResultPath, delta, 0o600))
	request := member.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1}
	if task.CoordinateMapPath != "" {
		request.VersionDivergence = 0.05
	}
	if task.Privacy != nil {
		ledger := fmt.Sprintf(`{"format_version": 4, "budget_source": "runs", "sequence": %d, "runs": {"%s": {"last_round": %d}}}`, time.Now().UnixMilli(), task.Run, task.Round)
		require.NoError(s.t, os.WriteFile(filepath.Join(trained.directory, "privacy-ledger.json"), []byte(ledger), 0o600))
	}
	require.NoError(s.t, trained.trainer.SubmitDeltaRequest(s.t.Context(), request))
}

func (s shell) submitLoss(trained *firm, task *member.Task, loss float64) {
	evaluation := protocol.Evaluation{Version: task.Version, Loss: loss, BaseLoss: 4}
	require.NoError(s.t, trained.trainer.SubmitEvaluation(s.t.Context(), member.EvaluationRequest{Run: task.Run, Evaluation: evaluation}))
}

// trainRound lets the firms complete the open round, and returns the run once that version is published.
func (s shell) trainRound(firms ...*firm) protocol.RunStatus {
	s.t.Helper()
	return s.completeRound(firms, func(index int, task *member.Task) {
		s.submitLoss(firms[index], task, getLoss(task.Version))
		s.submitDelta(firms[index], task, index)
	})
}

// completeRound passes each firm's task for the open round to submit, and waits for that round's version.
func (s shell) completeRound(firms []*firm, submit func(index int, task *member.Task)) protocol.RunStatus {
	s.t.Helper()
	run := s.getRun()
	for index, trained := range firms {
		submit(index, s.waitForTask(trained, run))
	}
	expected := run.Version + 1
	s.waitUntil(func(t *assert.CollectT) {
		run = s.getRun()
		require.Equal(t, expected, run.Version)
	})
	require.Equal(s.t, len(firms), run.LastPublication.SavedCount)
	return run
}

// attachTrainers keeps a task request of each firm open. Without one, a firm is reported as not training after 15 s.
func (s shell) attachTrainers(firms []*firm) {
	for _, attached := range firms {
		go func() {
			for previousID := ""; wait.SleepForDuration(s.t.Context(), pollInterval); {
				if task, _ := attached.trainer.GetTask(s.t.Context(), previousID); task != nil {
					previousID = task.ID
				}
			}
		}()
	}
}

// readVersion returns the weights that the firm's agent holds for the newest version.
func (s shell) readVersion(trained *firm) []float32 {
	content, err := os.ReadFile(s.waitForTask(trained, s.getRun()).VersionPath)
	require.NoError(s.t, err)
	values := make([]float32, parameterCount)
	_, err = binary.Decode(content, binary.LittleEndian, values)
	require.NoError(s.t, err)
	return values
}

func (c *consortium) findLeader() *localcluster.Node {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	leader, err := c.cluster.FindLeader(ctx)
	require.NoError(c.t, err)
	return leader
}

func (c *consortium) reserveAddress() string {
	address, err := c.cluster.ReserveAddress()
	require.NoError(c.t, err)
	return address
}

// eraseNode kills node and deletes its data and its restart marker.
func (c *consortium) eraseNode(node *localcluster.Node) {
	node.KillProcess()
	require.NoError(c.t, os.RemoveAll(node.DataDirectory))
	require.NoError(c.t, os.RemoveAll(node.RuntimeDirectory))
}

func listWarnings(report health.Report) string {
	return fmt.Sprint(report.Warnings)
}
