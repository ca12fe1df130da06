package operator_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/faults"
)

// Paths in an archive of stored formats; testdata/formats/README.md describes them.
const (
	archiveDirectory  = "testdata/formats"
	expectationsFile  = "expected.json"
	testSigningKey    = "test-only-signing-key.pem"
	testAuthority     = "test-only-authority"
	authorityPath     = "cluster/authority"
	clusterFilePath   = "cluster/" + provision.ClusterFile
	signingKeyPath    = "cluster/authority/signing-key.pem"
	coordinatorPath   = "cluster/coordinator-1"
	dataDirectoryPath = coordinatorPath + "/data"
	backupPath        = "backup"
	evidencePath      = "evidence"
	savedMemberPath   = "saved"
	outboxMemberPath  = "outbox"
)

// storedState is what the release that wrote an archive read from it.
type storedState struct {
	Run      protocol.RunID `json:"run"`
	Version  uint32         `json:"version"`
	Manifest digest.Digest  `json:"manifest"`
	// Values is the digest of the version's float32 values.
	Values digest.Digest `json:"values"`
	// ExportFlags select that version. From 0.6.0 on, a version without votes is not the result.
	ExportFlags []string `json:"export_flags"`
	// Audit is the digest of the events of the first AuditRecordCount audit records.
	Audit            digest.Digest           `json:"audit"`
	AuditRecordCount int                     `json:"audit_record_count"`
	Members          map[string]storedMember `json:"members"`
}

type storedMember struct {
	Residual digest.Digest `json:"residual"`
	Outbox   digest.Digest `json:"outbox"`
	// Update is the digest of the member's signed update for the open round.
	Update digest.Digest `json:"update"`
}

// TestStoredFormatsOfEveryReleaseOpen is not parallel, because it sets HTTPS_PROXY.
func TestStoredFormatsOfEveryReleaseOpen(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(archiveDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Run("run continues", func(t *testing.T) { checkRunContinues(extractArchive(t, path)) })
			t.Run("backup restores", func(t *testing.T) { checkBackupRestores(extractArchive(t, path)) })
			t.Run("evidence verifies", func(t *testing.T) { checkEvidenceVerifies(extractArchive(t, path)) })
		})
	}
}

func checkRunContinues(s shell, expected storedState) {
	for name, expectedMember := range expected.Members {
		require.Equal(s.t, expectedMember, s.readStoredMember(name), name)
	}
	s.startStoredCoordinator()
	s.rotateSigningKey() // The open round was started, and has an update, under the stored key.
	s.checkStoredState(expected)

	// The open round needs both members, so it closes only with the stored saved update and the stored outbox.
	firms := []*firm{s.startStoredAgent(savedMemberPath), s.startStoredAgent(outboxMemberPath)}
	s.waitUntil(func(t *assert.CollectT) { require.Equal(t, expected.Version+1, s.getRun().Version) })
	require.Equal(s.t, expected.Version+2, s.trainRound(firms...).Version)

	s.runCommand("verify", evidencePath, "--directory", outboxMemberPath)
	s.runCommand("evidence", "continued")
	for name, expectedMember := range expected.Members {
		summary := runJSON[evidence.Summary](s, "verify", "continued", "--directory", name)
		require.Equal(s.t, expected.Version+2, summary.Version)
		require.EqualValues(s.t, 3, summary.SummedRoundCount)

		ledger, err := member.ReadLedger(s.getPath(name))
		require.NoError(s.t, err)
		require.False(s.t, slices.ContainsFunc(ledger.Records, func(record member.LedgerRecord) bool { return record.Event == member.EventLost }))
		require.True(s.t, slices.ContainsFunc(ledger.Records, func(record member.LedgerRecord) bool {
			return record.Event == member.EventSaved && record.Round == expected.Version+1 && record.Update == expectedMember.Update
		}), "the stored update of member %s is not saved in its round", name)
	}
}

func checkBackupRestores(s shell, expected storedState) {
	require.NoError(s.t, os.RemoveAll(s.getPath(dataDirectoryPath)))
	s.startStoredCoordinator()
	s.runCommand("cluster", "restore", backupPath)
	require.Equal(s.t, protocol.RunRestored, s.getRun().State)
	s.checkStoredState(expected)
}

func checkEvidenceVerifies(s shell, expected storedState) {
	summary := runJSON[evidence.Summary](s, "verify", evidencePath, "--directory", outboxMemberPath)
	require.Equal(s.t, expected.Manifest, summary.Manifest)
	require.Equal(s.t, len(expected.Members)*int(expected.Version), summary.SummedUpdateCount)
	require.EqualValues(s.t, expected.Version, summary.SavedReceiptCount)
}

func (s shell) checkStoredState(expected storedState) {
	run := s.getRun()
	require.Equal(s.t, expected.Run, run.ID)
	require.Equal(s.t, expected.Version, run.Version)
	require.Equal(s.t, expected.Values, s.computeExportDigest(expected.ExportFlags))
	events := s.listAuditEvents()
	require.GreaterOrEqual(s.t, len(events), expected.AuditRecordCount)
	require.Equal(s.t, expected.Audit, computeEventsDigest(events[:expected.AuditRecordCount]))
}

func extractArchive(t *testing.T, path string) (s shell, expected storedState) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	s = shell{t: t, directory: t.TempDir()}
	require.NoError(t, os.CopyFS(s.directory, archive))
	require.NoError(t, json.Unmarshal([]byte(s.readFile(expectationsFile)), &expected))
	return s, expected
}

// startStoredCoordinator issues new certificates, because stored ones would expire, and keeps the stored signing key.
func (s shell) startStoredCoordinator() {
	definition, err := config.LoadCluster(s.getPath(clusterFilePath))
	require.NoError(s.t, err)
	s.provisionBehindProxy(definition)
	if _, err := os.Stat(s.getPath(testAuthority)); err == nil { // From 0.5.0 on, the log and the backup name their authority.
		require.NoError(s.t, os.RemoveAll(s.getPath(authorityPath)))
		s.removeAuthorityDigest()
		for _, name := range []string{provision.OperatorDirectory, provision.MonitorDirectory, "coordinator-1"} { // They are from the replaced authority.
			require.NoError(s.t, os.Remove(s.getPath("cluster", name, identity.AuthorityFile)))
		}
		require.NoError(s.t, os.Rename(s.getPath(testAuthority), s.getPath(authorityPath)))
	} else {
		s.writeFile(signingKeyPath, s.readFile(testSigningKey))
	}
	s.runCommand("cluster", "renew")
	s.startCoordinator()
}

// provisionBehindProxy creates a cluster whose only coordinator listens on a free port. Its address is part of the
// replicated state and cannot change, so the test's child processes reach it through the proxy that this returns.
func (s shell) provisionBehindProxy(definition config.Cluster) (proxyURL string) {
	listenAddress, reservation, err := localcluster.ReserveAddress(localcluster.LoopbackHost)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, reservation.Close()) })
	definition.Coordinators[0].Listen = listenAddress
	require.NoError(s.t, provision.CreateCluster(s.getPath("cluster"), definition))

	proxy := httptest.NewServer(faults.NewProxyHandler(func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, listenAddress)
	}))
	s.t.Cleanup(proxy.Close)
	s.t.Setenv("HTTPS_PROXY", proxy.URL)
	s.t.Setenv("NO_PROXY", "localhost")
	return proxy.URL
}

func (s shell) startCoordinator() *localcluster.Process {
	process := s.startProcess("coordinator", "coordinator", "--directory", s.getPath(coordinatorPath))
	s.runCommand("cluster", "wait")
	return process
}

// startStoredAgent pins the new certificate authority in the member directory name, and starts its agent.
func (s shell) startStoredAgent(name string) *firm {
	stored, err := member.LoadConfig(s.getPath(name))
	require.NoError(s.t, err)
	credentials := s.loadOperatorCredentials()
	path := filepath.Join(name, member.ConfigFileName)
	s.writeFile(path, strings.Replace(s.readFile(path), stored.Authority.String(), credentials.AuthorityDigest.String(), 1))
	return s.startAgent(name)
}

func (s shell) loadOperatorCredentials() *identity.Credentials {
	credentials, err := identity.LoadCredentials(s.getPath("cluster", provision.OperatorDirectory))
	require.NoError(s.t, err)
	return credentials
}

func (s shell) readStoredMember(name string) storedMember {
	ledger, err := member.ReadLedger(s.getPath(name))
	require.NoError(s.t, err)
	return storedMember{
		Residual: digest.ComputeSHA256(weights.ViewBytes(ledger.Residual)), Outbox: digest.ComputeSHA256(weights.ViewBytes(ledger.Outbox)),
		Update: ledger.Records[len(ledger.Records)-1].Update,
	}
}

func (s shell) computeExportDigest(flags []string) digest.Digest {
	if len(flags) == 0 { // Releases before 0.6.0 exported the last version of an active run.
		flags = []string{"--last"}
	}
	s.runCommand(append([]string{"export", "exported"}, flags...)...)
	return digest.ComputeSHA256(weights.ViewBytes(s.readAdapter("exported")))
}

func (s shell) listAuditEvents() (events []string) {
	for line := range strings.Lines(s.runCommand("audit", "--json")) {
		var record protocol.AuditRecord
		require.NoError(s.t, json.Unmarshal([]byte(line), &record))
		events = append(events, record.Event)
	}
	return events
}

func computeEventsDigest(events []string) digest.Digest {
	return digest.ComputeSHA256([]byte(strings.Join(events, "\n")))
}

func (s shell) readFile(name string) string {
	content, err := os.ReadFile(s.getPath(name))
	require.NoError(s.t, err)
	return string(content)
}
