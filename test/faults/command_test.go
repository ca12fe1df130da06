package faults_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

// runBench runs `sparsemerge bench` on a small workload and returns its report, its diagnostics and its exit code.
func runBench(t *testing.T, arguments ...string) (report map[string]any, diagnostics string, exitCode int) {
	t.Helper()
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), clustertest.GetBinary(t),
		append([]string{"bench", "--members=20", "--parameters=300000", "--rounds=3", "--json", "--work-directory", directory}, arguments...)...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if command.Run() == nil {
		require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries, "the work directory is not clean:\n%s%s", &stdout, &stderr)
	return report, stderr.String(), command.ProcessState.ExitCode()
}

func TestBenchReportsEveryFigureUnderFaults(t *testing.T) {
	t.Parallel()
	report, diagnostics, exitCode := runBench(t, "--links=5-50", "--faults", "--seed=3", "--compression=300", "--coordinate-map=false")
	require.Zero(t, exitCode, diagnostics)
	require.EqualValues(t, 0, report["violation_count"])
	require.EqualValues(t, 3, report["rounds_published"])
	require.LessOrEqual(t, report["upload_bytes_max"], 4000.0)
	for key := range strings.FieldsSeq(`upload_bytes_max download_bytes_median turnaround_p99_seconds ack_p99_seconds
		publish_median_seconds server_cpu_seconds_per_update server_peak_rss_bytes shard_imbalance failover_max_seconds`) {
		require.Positive(t, report[key], key)
	}
}

func TestBenchChecksAgentsThatWorkInShifts(t *testing.T) {
	t.Parallel()
	report, diagnostics, exitCode := runBench(t, "--step-seconds=0.1", "--agents=2", "--shift-rounds=3", "--rounds=12", "--parameters=100000")
	require.Zero(t, exitCode, diagnostics)
	require.Positive(t, report["counts"].(map[string]any)["residual_checks"])
}

func TestBenchMeasuresASelectedFaultOnAnEmulatedNetwork(t *testing.T) {
	t.Parallel()
	clustertest.SkipIfUnavailable(t, "an emulated network needs root on Linux", exec.Command("unshare", "--net", "test", "-w", "/dev/net/tun").Run())
	report, diagnostics, exitCode := runBench(t, "--step-seconds=0.1", "--links=5-50", "--stores=1", "--agents=1", "--old-clients=2", "--fault-kinds=partition_region/leader",
		"--server-mbit=100", "--region-round-trip=20ms", "--member-round-trip=10-30ms", "--member-loss=0.5%")
	require.Zero(t, exitCode, diagnostics)
	require.Positive(t, report["saved_bytes_per_second"])
	require.Greater(t, report["faults"].(map[string]any)["partition_region/leader"].(map[string]any)["longest_round_to_median"], 0.0)
	for name, server := range report["servers"].(map[string]any) {
		for _, key := range []string{"received_bytes", "sent_bytes", "fsynced_bytes"} {
			require.Positive(t, server.(map[string]any)[key], "%s of %s", key, name)
		}
	}
}

func TestBenchReusesGivenClusterButRefusesOneInUse(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 1)
	for range 2 {
		report, diagnostics, exitCode := runBench(t, "--cluster", cluster.Directory)
		require.Zero(t, exitCode, diagnostics)
		require.Len(t, report["servers"], 4)
	}
	_, err := cluster.Operator.InviteMembers(t.Context(), []operator.Invitee{{Name: "firm", ContractCount: 1}}, operator.InvitationOptions{Lifetime: conditionTimeout})
	require.NoError(t, err)
	_, diagnostics, exitCode := runBench(t, "--cluster", cluster.Directory)
	require.Equal(t, 1, exitCode)
	require.Contains(t, diagnostics, "use a cluster that is set up for benchmarks")
}

func TestGeneratorsShareOneRunAndReleaseTheCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 1)
	for _, mode := range []string{"--step-seconds=0", "--step-seconds=0.1"} {
		var group sync.WaitGroup
		for range 2 {
			group.Go(func() {
				report, diagnostics, exitCode := runBench(t, "--cluster", cluster.Directory, "--generators=2", mode)
				if assert.Zero(t, exitCode, diagnostics) {
					assert.EqualValues(t, 3*12, report["counts"].(map[string]any)["merged_updates"])
				}
			})
		}
		group.Wait()
	}
}

func TestBenchRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	for argument, expected := range map[string]string{
		"--members=0": "member count is 0", "--parameters=5": "parameter count is 5", "--rounds=0": "round count is 0",
		"--links=50-5": "such as 5-50", "--hostile=9": "hostile member count is 9", "--fault-count=1": "fault count is 1",
		"--generators=3": "--generators is 3", "--member-loss=0.5": "such as 0.5%", "--server-mbit=-1": "server speed is -1",
	} {
		_, diagnostics, exitCode := runBench(t, argument)
		require.Equal(t, 2, exitCode, argument)
		require.Contains(t, diagnostics, expected)
	}
}
