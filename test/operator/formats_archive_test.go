package operator_test

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/replica/wal"
)

const (
	// storedAddress is in a reserved domain and is never resolved; see provisionBehindProxy.
	storedAddress        = "coordinator.test:7400"
	storedParameterCount = 4096
	// snapshotEntryCount is the number of log entries after which a coordinator takes a snapshot.
	snapshotEntryCount = 2048
)

var newRelease = flag.String("write-formats", "", "write "+archiveDirectory+"/`release`.zip from this build")

func TestWriteStoredFormats(t *testing.T) {
	if *newRelease == "" {
		t.Skip("runs only with -write-formats")
	}
	archivePath := filepath.Join(archiveDirectory, *newRelease+".zip")
	require.NoFileExists(t, archivePath, "the archive of a release never changes")

	s := shell{t: t, directory: t.TempDir()}
	definition := config.NewCluster()
	definition.Coordinators = []config.Server{{ID: 1, Address: storedAddress}}
	proxyURL := s.provisionBehindProxy(definition)
	coordinator := s.startCoordinator()
	saved, outbox := s.inviteFirm(savedMemberPath), s.inviteFirm(outboxMemberPath)
	s.writeAdapterOfSize("initial", storedParameterCount)
	s.writeFactoredMap("initial")
	s.createRun("initial", "learning.partition_period=2")
	s.trainRound(saved, outbox)
	s.trainRound(saved, outbox)
	s.forceSnapshotAndAuditArchive(proxyURL)

	// Only the agent of a pipelined trainer with int8 deltas keeps logs of its version and its residual.
	outbox.trainer.Mode = member.ModePipelined
	run := s.completeRound([]*firm{saved, outbox}, func(index int, task *member.Task) {
		if index == 0 {
			s.submitDelta(saved, task, index)
		} else {
			require.NoError(t, s.submitInt8Delta(outbox, task))
		}
	})

	s.runCommand("cluster", "backup", backupPath) // With a saved update, it would wait for the end of the round.
	s.submitDelta(saved, s.waitForTask(saved, run), 0)
	s.waitUntil(func(t *assert.CollectT) {
		status, err := member.GetRunStatus(s.t.Context(), saved.directory, "")
		require.NoError(t, err)
		require.Equal(t, run.Version+1, status.LastSavedRound)
	})
	task := s.waitForTask(outbox, run)
	held, err := outbox.trainer.GetVector(t.Context(), run.ID, run.Version, false)
	require.NoError(t, err)
	require.Equal(t, run.Version, held.Version)
	s.runCommand("evidence", evidencePath)
	events, exportFlags := s.listAuditEvents(), []string{"--last"}
	expected := storedState{
		Run: run.ID, Version: run.Version, Values: s.computeExportDigest(exportFlags), ExportFlags: exportFlags,
		Audit: computeEventsDigest(events), AuditRecordCount: len(events),
		Manifest: runJSON[evidence.Summary](s, "verify", evidencePath, "--directory", outboxMemberPath).Manifest,
	}

	// Without a coordinator, the second member's update stays in its outbox.
	require.NoError(t, coordinator.StopProcess())
	require.ErrorContains(t, s.submitInt8Delta(outbox, task), "has not recorded the mark of the last delta")
	require.NoError(t, saved.agent.StopProcess())
	require.NoError(t, outbox.agent.StopProcess())
	expected.Members = map[string]storedMember{
		savedMemberPath: s.readStoredMember(savedMemberPath), outboxMemberPath: s.readStoredMember(outboxMemberPath),
	}
	s.requireSnapshotAndLogTail()
	s.writeArchive(archivePath, expected)
}

// generateLevels returns storedParameterCount int8 values from -3 to 3.
func generateLevels(seed uint64) []byte {
	random, levels := rand.New(rand.NewPCG(seed, 0)), make([]byte, storedParameterCount)
	for index := range levels {
		levels[index] = byte(random.IntN(7) - 3)
	}
	return levels
}

// writeFactoredMap gives an adapter a coordinate map with one row of compressed factors.
func (s shell) writeFactoredMap(adapterName string) {
	var factors bytes.Buffer
	compressor := zlib.NewWriter(&factors)
	_, err := compressor.Write(generateLevels(0))
	require.NoError(s.t, err)
	require.NoError(s.t, compressor.Close())
	diagonal := weights.ViewBytes(slices.Repeat([]float32{4}, storedParameterCount))
	header := fmt.Appendf(nil, `{"layer.lora_A.weight.diagonal":{"dtype":"F32","shape":[%[1]d],"data_offsets":[0,%[2]d]},
		"layer.lora_A.weight.factors":{"dtype":"U8","shape":[%[3]d],"data_offsets":[%[2]d,%[4]d]}}`,
		storedParameterCount, len(diagonal), factors.Len(), len(diagonal)+factors.Len())
	content := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, diagonal, factors.Bytes())
	s.writeFile(filepath.Join(adapterName, adapter.CoordinateMapFileName), string(content))
}

func (s shell) submitInt8Delta(trained *firm, task *member.Task) error {
	require.NoError(s.t, os.WriteFile(task.ResultPath, generateLevels(uint64(task.Round)), 0o600))
	request := member.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1, Scale: 5e-4, StepSeconds: 0.1}
	return trained.trainer.SubmitDeltaRequest(s.t.Context(), request)
}

// forceSnapshotAndAuditArchive commits snapshotEntryCount commands that each add an audit record.
func (s shell) forceSnapshotAndAuditArchive(proxyURL string) {
	credentials := s.loadOperatorCredentials()
	cluster := client.NewClient(client.Config{
		HTTP:         client.NewHTTPClient(credentials.GetClientTLS(), client.TransportOptions{Proxy: proxyURL}),
		Coordinators: []string{storedAddress}, Keys: credentials.Keys,
	})
	for index := range uint32(snapshotEntryCount) {
		change := protocol.MemberChange{Name: savedMemberPath, Action: protocol.ActionSetWeight, ContractCount: 150000 + index%2}
		require.NoError(s.t, cluster.ChangeMember(s.t.Context(), change))
	}
	s.waitUntil(func(t *assert.CollectT) {
		backup, err := cluster.GetBackup(s.t.Context())
		require.NoError(t, err)
		state, err := legacy.ParseBackup(backup.State)
		require.NoError(t, err)
		require.NotEmpty(t, state.Audit.Archives)
	})
}

func (s shell) requireSnapshotAndLogTail() {
	log, state, err := wal.OpenLog(1, s.getPath(dataDirectoryPath), s.t.TempDir(), slog.Default())
	require.NoError(s.t, err)
	require.NoError(s.t, log.Close())
	firstIndex, err := state.Disk.Log.FirstIndex()
	require.NoError(s.t, err)
	lastIndex, err := state.Disk.Log.LastIndex()
	require.NoError(s.t, err)
	require.Greater(s.t, firstIndex, uint64(snapshotEntryCount))
	require.Greater(s.t, lastIndex, firstIndex)
}

// writeArchive stores no certificate and no key of the certificate authority.
func (s shell) writeArchive(path string, expected storedState) {
	staging := shell{t: s.t, directory: s.t.TempDir()}
	for _, name := range []string{dataDirectoryPath, savedMemberPath, outboxMemberPath, backupPath, evidencePath} {
		require.NoError(s.t, os.CopyFS(staging.getPath(name), os.DirFS(s.getPath(name))))
	}
	staging.writeFile(clusterFilePath, s.readFile(clusterFilePath))
	require.NoError(s.t, os.CopyFS(staging.getPath(testAuthority), os.DirFS(s.getPath(authorityPath))))
	staging.writeFile("README.txt", "TEST ONLY: the private keys in this archive are public. Never use them in a cluster.\n")
	content, err := json.MarshalIndent(expected, "", "  ")
	require.NoError(s.t, err)
	staging.writeFile(expectationsFile, string(content))

	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(s.t, writer.AddFS(os.DirFS(staging.directory)))
	require.NoError(s.t, writer.Close())
	require.NoError(s.t, os.WriteFile(path, archive.Bytes(), 0o600))
}
