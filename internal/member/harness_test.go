package member_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/history"
)

const (
	crashStepVariable = "SPARSEMERGE_TEST_CRASH_STEP"
	// testParameterCount spans several chunks, the last one partial.
	testParameterCount = 150_001
	waitTimeout        = 90 * time.Second
	pollInterval       = 10 * time.Millisecond
)

// TestMain turns the test binary into an agent that kills itself at one step when crashStepVariable is set.
func TestMain(m *testing.M) {
	crashStep := os.Getenv(crashStepVariable)
	if crashStep == "" {
		clustertest.RunTests(m)
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	err := member.RunAgent(context.Background(), member.AgentOptions{Directory: os.Args[1], Logger: slog.Default(), OnStep: func(step string) {
		if step == crashStep {
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
	}})
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// testCluster is a real local cluster and its current run.
type testCluster struct {
	*localcluster.Cluster
	t              testing.TB
	run            protocol.RunID
	parameterCount int
	// coordinateMap is opaque to coordinators and agents.
	coordinateMap []byte
	// coordinateMapHead is the part of it that training needs.
	coordinateMapHead protocol.BlobReference
	// baseModel and experiment are those of the next run.
	baseModel, experiment string
}

func startCluster(t testing.TB) *testCluster {
	return startClusterWithStores(t, 0)
}

func startClusterWithStores(t testing.TB, storeCount int) *testCluster {
	cluster := clustertest.CreateClusterWithOptions(t, localcluster.Options{CoordinatorCount: 3, AggregatorCount: 1, StoreCount: storeCount})
	clustertest.StartNodes(t, cluster)
	return &testCluster{Cluster: cluster, t: t, parameterCount: testParameterCount}
}

// createRun starts a run that waits for every member and retains every update.
func (c *testCluster) createRun(adjust func(*protocol.RunSettings)) {
	settings := protocol.GetDefaultRunSettings()
	settings.DurationSeconds = 0
	settings.Rounds, settings.QuorumPercent, settings.PayloadRetention, settings.Screening = 10_000, 100, 10_000, false
	settings.Learning.Compression = 20 // From the second round on, updates are well above the proxy's uploadThreshold.
	settings.MinimumMembers, settings.MinimumUpdates, settings.TrainingSeconds, settings.Overlap = 1, 1, 60, false
	if adjust != nil {
		adjust(&settings)
	}
	settings.TrainingSeconds = min(settings.TrainingSeconds, settings.DeadlineSeconds)
	specification := protocol.Specification{
		FormatVersion: protocol.SpecificationFormatVersion, ParameterCount: c.parameterCount,
		Tensors:       []protocol.Tensor{{Name: "lora_A.weight", Shape: []int{c.parameterCount}, DType: "F32"}},
		AdapterConfig: fmt.Appendf(nil, `{"base_model_name_or_path": %q}`, c.baseModel),
	}
	if c.coordinateMap != nil {
		specification.FormatVersion = 2
		specification.CoordinateMap = protocol.BlobReference{Digest: digest.ComputeSHA256(c.coordinateMap), Size: int64(len(c.coordinateMap))}
		if specification.CoordinateMapHead = c.coordinateMapHead; c.coordinateMapHead.Size > 0 {
			specification.FormatVersion = protocol.PreconditionedSpecificationFormatVersion
		}
	}
	var err error
	request := protocol.RunRequest{Run: protocol.NewRunID(), Name: cmp.Or(c.experiment, "test"), Settings: settings, IsExperiment: c.experiment != ""}
	c.run, err = c.Operator.SubmitRun(c.t.Context(), request, adapter.Version{Specification: specification, Values: generateValues(c.parameterCount, 0), CoordinateMap: c.coordinateMap})
	require.NoError(c.t, err)
}

func (c *testCluster) controlRun(action protocol.RunAction) {
	_, err := c.Operator.ControlRun(c.t.Context(), c.experiment, action)
	require.NoError(c.t, err)
}

func (c *testCluster) getVersion() uint32 {
	view, err := c.Operator.Client.SelectExperiment(c.experiment).GetView(c.t.Context(), "")
	require.NoError(c.t, err)
	return view.Version
}

func (c *testCluster) waitForVersion(version uint32) {
	waitUntil(c.t, fmt.Sprintf("version %d is published", version), func() bool { return c.getVersion() >= version })
}

func (c *testCluster) countAuditRecords(event, memberName string) (count int) {
	require.NoError(c.t, c.Operator.ReadAudit(c.t.Context(), operator.AuditFilter{Event: event, MemberName: memberName}, func(operator.AuditRecord) error {
		count++
		return nil
	}))
	return count
}

func (c *testCluster) inviteMember(name string, isReinvitation bool) protocol.Invitation {
	invitations, err := c.Operator.InviteMembers(c.t.Context(), []operator.Invitee{{Name: name, ContractCount: 50_000 * uint32(len(name))}},
		operator.InvitationOptions{Lifetime: time.Hour, Reinvite: isReinvitation})
	require.NoError(c.t, err)
	invitation, err := protocol.ParseInvitation(invitations[0].Text)
	require.NoError(c.t, err)
	return invitation
}

// testMember is a member directory, its agent process, and a trainer that remembers which deltas were accepted.
type testMember struct {
	t         testing.TB
	cluster   *testCluster
	name      string
	id        uint32
	directory string
	agent     *localcluster.Process
	trainer   *member.TrainerClient
	// deltaSeeds maps a round to the seed of the delta that was accepted for it.
	deltaSeeds map[uint32]uint64
}

func (c *testCluster) joinMember(name, proxy string) *testMember {
	return c.joinMemberAt(filepath.Join(c.t.TempDir(), "member"), name, proxy)
}

func (c *testCluster) joinMemberAt(directory, name, proxy string) *testMember {
	joined, err := member.JoinCluster(c.t.Context(), directory, c.inviteMember(name, false), member.JoinOptions{Proxy: proxy})
	require.NoError(c.t, err)
	m := &testMember{
		t: c.t, cluster: c, name: name, id: joined.Member, directory: directory, trainer: member.NewTrainerClient(directory),
		agent: &localcluster.Process{Name: name, LogPath: filepath.Join(c.t.TempDir(), "agent.log")}, deltaSeeds: map[uint32]uint64{},
	}
	m.trainer.TakesPreviews = true
	c.t.Cleanup(func() {
		m.agent.KillProcess()
		if c.t.Failed() {
			c.t.Logf("agent %s:\n%s", name, m.agent.ReadLogTail())
		}
	})
	return m
}

func (m *testMember) applyAction(action protocol.MemberAction) {
	_, err := m.cluster.Operator.ChangeMember(m.t.Context(), protocol.MemberChange{Name: m.name, Action: action})
	require.NoError(m.t, err)
}

// startAgent starts the product's binary.
func (m *testMember) startAgent(environment ...string) {
	m.agent.Binary, m.agent.Environment = clustertest.GetBinary(m.t), environment
	m.agent.Arguments = []string{"member", "agent", "--directory", m.directory, "--exit-with-stdin"}
	require.NoError(m.t, m.agent.StartProcess())
}

func (m *testMember) startCrashingAgent(step string) {
	binary, err := os.Executable()
	require.NoError(m.t, err)
	m.agent.Binary, m.agent.Arguments, m.agent.Environment = binary, []string{m.directory}, []string{crashStepVariable + "=" + step}
	require.NoError(m.t, m.agent.StartProcess())
}

// startAgentWithStepHook runs the agent in this process, and calls hook when it first reaches step.
func (m *testMember) startAgentWithStepHook(step string, hook func()) (hasCalledHook func() bool) {
	var group sync.WaitGroup
	var isCalled atomic.Bool
	callHook := sync.OnceFunc(func() { hook(); isCalled.Store(true) })
	options := member.AgentOptions{Directory: m.directory, Logger: slog.New(slog.NewTextHandler(m.t.Output(), nil)), OnStep: func(name string) {
		if name == step {
			callHook()
		}
	}}
	group.Go(func() { assert.NoError(m.t, member.RunAgent(m.t.Context(), options)) })
	m.t.Cleanup(group.Wait)
	return isCalled.Load
}

func (m *testMember) waitForStatus(description string, condition func(member.Status) bool) (status member.Status) {
	m.t.Helper()
	waitUntil(m.t, description, func() bool {
		var err error
		status, err = m.trainer.GetStatus(m.t.Context())
		return err == nil && condition(status)
	})
	return status
}

// pollTask returns nil if the agent is down or offers no task within timeout.
func (m *testMember) pollTask(timeout time.Duration) *member.Task {
	ctx, cancel := context.WithTimeout(m.t.Context(), timeout)
	defer cancel()
	task, _ := m.trainer.GetTask(ctx, "")
	return task
}

func (m *testMember) waitForTask() (task *member.Task) {
	m.t.Helper()
	waitUntil(m.t, "the agent issues a task", func() bool {
		task = m.pollTask(time.Second)
		return task != nil && task.Run == m.cluster.run
	})
	return task
}

func generateValues(count int, seed uint64) []float32 {
	random := rand.New(rand.NewPCG(seed, 0))
	values := make([]float32, count)
	for index := range values {
		values[index] = float32(1e-3 * random.NormFloat64())
	}
	return values
}

func writeVector(t testing.TB, path string, values []float32) {
	content, err := binary.Append(nil, binary.LittleEndian, values)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func readVector(t testing.TB, path string) []float32 {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	values := make([]float32, len(content)/4)
	_, err = binary.Decode(content, binary.LittleEndian, values)
	require.NoError(t, err)
	return values
}

// writeDelta writes a delta that differs for each member, round and attempt, and returns its seed.
func (m *testMember) writeDelta(task *member.Task, attempt uint64) uint64 {
	seed := uint64(m.id)<<40 | uint64(task.Round)<<8 | attempt
	writeVector(m.t, task.ResultPath, generateValues(m.cluster.parameterCount, seed))
	return seed
}

func (m *testMember) submitDelta(task *member.Task) {
	m.t.Helper()
	m.deltaSeeds[task.Round] = m.writeDelta(task, 0)
	require.NoError(m.t, m.trainer.SubmitDelta(m.t.Context(), task, 1))
}

// repeatDelta submits the file of task until an agent that has just started confirms it. A refusal must be retryable.
func (m *testMember) repeatDelta(task *member.Task) {
	m.t.Helper()
	waitUntil(m.t, "the delta is accepted", func() bool {
		err := m.trainer.SubmitDelta(m.t.Context(), task, 1)
		require.Contains(m.t, []protocol.Code{"", protocol.CodeUnavailable}, protocol.GetCode(err), err)
		return err == nil
	})
}

// trainRounds delivers a delta in each of roundCount rounds, and waits until each is saved.
func (m *testMember) trainRounds(roundCount int) {
	m.t.Helper()
	for range roundCount {
		m.trainTask(m.waitForTask())
	}
}

func (m *testMember) trainTask(task *member.Task) {
	m.t.Helper()
	m.checkVersion(task)
	m.submitDelta(task)
	m.waitForStatus("the update is saved", func(status member.Status) bool { return status.LastSavedRound == task.Round })
}

func (m *testMember) getPartitioning() *codec.Partitioning {
	partitioning, err := codec.NewPartitioning(m.cluster.parameterCount)
	require.NoError(m.t, err)
	return partitioning
}

func (m *testMember) getManifest(version uint32) protocol.Manifest {
	manifest, _, err := m.cluster.Operator.Client.GetManifest(m.t.Context(), m.cluster.run, version)
	require.NoError(m.t, err)
	return manifest
}

func (m *testMember) checkVersion(task *member.Task) {
	m.checkVector(member.Vector{Version: task.Version, IsPreview: task.PreviewPath != "", Values: readVector(m.t, task.VersionPath+task.PreviewPath)})
}

func (m *testMember) checkVector(vector member.Vector) {
	manifest := m.getManifest(vector.Version)
	if vector.IsPreview {
		manifest.Weights = manifest.Preview.Weights
	}
	require.Equal(m.t, manifest.Weights, weights.ComputeDigest(m.getPartitioning(), vector.Values))
}

func (m *testMember) readLedger() member.Ledger {
	ledger, err := member.ReadRunLedger(m.directory, m.cluster.experiment)
	require.NoError(m.t, err)
	return ledger
}

// checkConservation recomputes the residual from the trainer's deltas since the last declared loss and from the cluster's
// manifests and saved updates. It takes from the agent only the residual that it compares, and the order of each delta and
// the updates that the agent has sent while it awaited that delta.
func (m *testMember) checkConservation() {
	m.t.Helper()
	deltaRounds := slices.Sorted(maps.Keys(m.deltaSeeds))
	m.cluster.waitForVersion(slices.Max(append(deltaRounds, 0)))
	var version, savedRound uint32
	var snapshot member.Ledger
	waitUntil(m.t, "the outbox is empty", func() bool {
		version, snapshot = m.cluster.getVersion(), m.readLedger()
		return !slices.ContainsFunc(snapshot.Outbox, func(value float32) bool { return value != 0 })
	})
	precedingRounds, outboxRounds, precedingSelections := map[uint32]uint32{}, map[uint32]uint32{}, map[uint32][]member.LedgerRecord{}
	var selections []member.LedgerRecord
	var outboxRound uint32
	for _, record := range slices.DeleteFunc(snapshot.Records, func(record member.LedgerRecord) bool { return record.Run != m.cluster.run }) {
		switch record.Event {
		case member.EventAccepted:
			precedingRounds[record.Round], outboxRounds[record.Round] = savedRound, outboxRound
			precedingSelections[record.Round], selections = selections, nil
		case member.EventSaved:
			savedRound = record.Round
		default:
		}
		if outboxRound = 0; record.Event == member.EventSelected {
			outboxRound, selections = record.Round, append(selections, record)
		}
	}
	m.cluster.waitForVersion(savedRound)
	expected, nextRound := history.NewLedger(m.cluster.parameterCount), slices.Min(append(deltaRounds, math.MaxUint32))
	subtractUpdatesThrough := func(lastRound uint32) {
		for ; nextRound <= lastRound; nextRound++ {
			manifest := m.getManifest(nextRound)
			if saved, isSaved := manifest.FindUpdate(m.id); isSaved {
				_, entries := m.readUpdate(saved)
				expected.SubtractUpdate(nextRound, manifest.Plan, saved.Weight, entries)
			}
		}
	}
	selectUpdates := func(records []member.LedgerRecord) {
		for _, record := range records {
			subtractUpdatesThrough(record.Round - 1)
			expected.SelectUpdate(record.Decay)
		}
	}
	for _, round := range deltaRounds {
		selectUpdates(precedingSelections[round])
		subtractUpdatesThrough(max(round-1, precedingRounds[round]))
		expected.OutboxRound = outboxRounds[round]
		expected.AddDelta(m.getManifest(round).Plan, generateValues(m.cluster.parameterCount, m.deltaSeeds[round]))
	}
	selectUpdates(selections)
	subtractUpdatesThrough(max(version, savedRound))
	require.NoError(m.t, expected.CompareResidual(snapshot.Residual, nil))
}

func (m *testMember) readUpdate(saved protocol.SavedUpdate) (protocol.UpdateHeader, codec.Entries) {
	reader, err := m.cluster.Operator.Client.OpenBlob(m.t.Context(), saved.Update)
	require.NoError(m.t, err)
	defer func() { _ = reader.Close() }()
	content, err := io.ReadAll(reader)
	require.NoError(m.t, err)
	header, payload, err := protocol.ParseUpdate(content)
	require.NoError(m.t, err)
	entries, err := codec.DecodeUpdate(m.getPartitioning(), payload)
	require.NoError(m.t, err)
	return header, entries
}

func (m *testMember) countEvents(event member.LedgerEvent) (count int) {
	for _, record := range m.readLedger().Records {
		if record.Event == event {
			count++
		}
	}
	return count
}

// copyState copies the regular files of the stopped agent's directory.
func (m *testMember) copyState() string {
	require.NoError(m.t, m.agent.StopProcess())
	copyDirectory := filepath.Join(m.t.TempDir(), "copy")
	require.NoError(m.t, os.CopyFS(copyDirectory, os.DirFS(m.directory)))
	return copyDirectory
}

func (m *testMember) restoreState(copyDirectory string) {
	m.agent.KillProcess()
	require.NoError(m.t, os.RemoveAll(m.directory))
	require.NoError(m.t, os.Rename(copyDirectory, m.directory))
}
