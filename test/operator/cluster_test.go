package operator_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
)

// startCommand starts a long-running command and decodes its first JSON result.
func startCommand[T any](s shell, arguments ...string) (command *exec.Cmd, result T) {
	s.t.Helper()
	command = s.newCommand(append(arguments, "--json")...)
	command.Stderr = s.t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	require.NoError(s.t, json.NewDecoder(bufio.NewReader(stdout)).Decode(&result))
	return command, result
}

func TestClusterUpLeavesNoProcessBehind(t *testing.T) {
	t.Parallel()
	s := shell{t: t, directory: t.TempDir()}
	type startedCluster struct{ Nodes []struct{ Address string } }
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		command, started := startCommand[startedCluster](s, "cluster", "up", "--aggregators", "1")
		require.Len(t, started.Nodes, 4)
		if signal == syscall.SIGINT {
			s.runCommand("member", "invite", "Kept", "--contracts", "1")
			s.expectError(1, "already running", "cluster", "up")
			s.expectError(2, "--coordinators is 5", "cluster", "up", "--coordinators", "5")
		}
		require.Contains(t, s.runCommand("member", "list"), "Kept")

		require.NoError(t, command.Process.Signal(signal))
		require.Equal(t, signal == syscall.SIGINT, command.Wait() == nil)
		for _, node := range started.Nodes {
			s.waitUntil(func(t *assert.CollectT) {
				listener, err := net.Listen("tcp", node.Address)
				require.NoError(t, err)
				require.NoError(t, listener.Close())
			})
		}
	}
	s.expectError(3, "sparsemerge status", "member", "list", "--timeout", "200ms")
}

// With a second coordinator down, a restart that lost the runtime marker would wait for it.
func TestRestartCommandOfClusterUpNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	const directory = "the firm's cluster"
	s := shell{t: t, directory: t.TempDir()}
	supervisor := s.startProcess("up", "cluster", "up", "--cluster", s.getPath(directory), "--aggregators=0", "--json", "--log-format=json")
	type logRecord struct {
		Nodes          []struct{ PID int }
		RestartCommand string `json:"restart_command"`
	}
	waitForRecord := func(isMatch func(logRecord) bool) (record logRecord) {
		s.waitUntil(func(t *assert.CollectT) {
			require.True(t, slices.ContainsFunc(strings.Split(supervisor.ReadLogTail(), "\n"), func(line string) bool {
				return json.Unmarshal([]byte(line), &record) == nil && isMatch(record)
			}))
		})
		return record
	}
	for _, node := range waitForRecord(func(record logRecord) bool { return record.Nodes != nil }).Nodes[:2] {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	command := waitForRecord(func(record logRecord) bool { return record.RestartCommand != "" }).RestartCommand
	restarted := exec.CommandContext(t.Context(), "sh", "-c", "exec "+command)
	restarted.Stderr = t.Output()
	require.NoError(t, restarted.Start())
	t.Cleanup(func() { _ = restarted.Wait() }) // The end of the test's context has killed it.
	s.runCommand("member", "list", "--cluster", directory)
}

// Each node runs from its own copy of its directory, as on a separate machine, and the clocks differ by hours.
func TestClusterFromOneFile(t *testing.T) {
	s := shell{t: t, directory: t.TempDir()}
	var definition strings.Builder
	for index, node := range []struct{ role, host string }{
		{"coordinator", "localhost"}, {"coordinator", "127.0.0.1"}, {"coordinator", "127.0.0.1"}, {"aggregator", "localhost"},
	} {
		address, reservation, err := localcluster.ReserveAddress(node.host)
		require.NoError(t, err)
		defer reservation.Close()
		fmt.Fprintf(&definition, "[[%s]]\r\nid = %d\r\naddress = %q\r\n", node.role, index+1, address)
	}
	s.writeFile("typo.toml", definition.String()+"lisen = \":1\"\n")
	s.expectError(1, `typo.toml:13: unknown key "aggregator.lisen"`, "cluster", "init", "--config", "typo.toml")
	require.NoDirExists(t, s.getPath("cluster"))
	s.writeFile("cluster.toml", "\ufeff"+definition.String())
	nodes := runJSON[[]provision.Node](s, "cluster", "init", "--config", "cluster.toml")
	s.expectError(1, "already holds a cluster", "cluster", "init", "--config", "cluster.toml")
	require.NoError(t, filepath.Walk(s.getPath("cluster"), func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "%s is accessible to others", path)
		return nil
	}))
	s.expectError(1, `has role "aggregator"`, "coordinator", "--directory", nodes[3].Directory)

	for index, node := range nodes {
		copied := s.getPath("machine-" + node.Name)
		require.NoError(t, os.CopyFS(copied, os.DirFS(s.getPath(node.Directory))))
		require.NoError(t, os.RemoveAll(s.getPath(node.Directory)))
		t.Setenv(identity.ClockOffsetVariable, []string{"-1h", "1h"}[index%2])
		s.startProcess(node.Name, string(node.Role), "--directory", copied)
	}
	t.Setenv(identity.ClockOffsetVariable, "")
	require.NoError(t, os.Rename(s.getPath("cluster", "authority"), s.getPath("offline")))
	s.runCommand("cluster", "wait")
	firm := s.inviteFirm("first")
	s.writeAdapter("initial")
	s.createRun("initial")
	s.trainRound(firm)
	s.expectError(1, "copy it back", "cluster", "renew")
}

func TestInvalidCommandLinesExitWithCode2(t *testing.T) {
	t.Parallel()
	s := shell{t: t, directory: t.TempDir()}
	for arguments, expected := range map[string]string{
		"stats":                                 `unknown command "stats"`,
		"run restart":                           `unknown command "restart"`,
		"status --verbose":                      "unknown flag",
		"status --log-format xml":               "expected text or json",
		"run create":                            `"adapter" not set`,
		"export out --best --version 1":         "none of the others",
		"member invite Firm":                    "--contracts is required",
		"member invite Two Words --contracts 1": "one NAME",
		"member invite Firm --contracts many":   "not a whole number",
		"verify evidence":                       "at least one of the flags",
	} {
		s.expectError(2, expected, strings.Fields(arguments)...)
	}
	s.expectError(1, "sparsemerge cluster init", "status")
}
