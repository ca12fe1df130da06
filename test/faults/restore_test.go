package faults_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/faults"
	"sparsemerge/internal/testbed/loadgen"
)

// restoreObserver calls onCommand before each attempt of the restore's command, which follows the upload of its blobs.
type restoreObserver struct {
	http.RoundTripper
	onCommand func()
}

func (o restoreObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == protocol.RouteRestore.FormatPath() {
		o.onCommand()
	}
	return o.RoundTripper.RoundTrip(request)
}

// The backup is made under faults, and the restore loses its leader. The agents of the first run keep polling with their
// earlier keys, and the second history would show any of their updates.
func TestRestoreUnderLoadAndFaults(t *testing.T) {
	const faultCount = 6
	options := getAsynchronousOptions(20)
	options.Seed, options.HostileCount = 5, 1
	f := startFixture(t, options)
	ctx, backupDirectory := t.Context(), filepath.Join(t.TempDir(), "backup")
	waitForRounds := f.runInBackground(func() error {
		f.RunRounds(ctx, bench.StopCondition{RoundCount: 1, HasFaults: true, FaultCount: faultCount})
		return nil
	})
	f.waitUntil("half of the faults are healed", func() bool { return f.GetReport().FaultCount >= faultCount/2 })
	earliestVersion := f.Workload.GetProgress().Version
	_, err := f.Operator.CreateBackup(ctx, backupDirectory, 0)
	require.NoError(t, err)
	waitForRounds()
	f.requireNoViolation()
	var checkedManifests []protocol.Manifest
	for version := range f.getStatus().Runs[0].Version + 1 {
		checkedManifests = append(checkedManifests, f.getManifest(version))
	}

	restart, err := faults.RebootTargets(f.Testbed.Coordinators...)
	require.NoError(t, err)
	for _, target := range f.Testbed.Coordinators {
		require.NoError(t, os.RemoveAll(target.DataDirectory))
	}
	require.NoError(t, restart())
	leader := f.findLeader()
	restorer, err := operator.OpenDirectory(f.Cluster.Directory)
	require.NoError(t, err)
	restorer.CoordinatorHTTP.Transport = restoreObserver{restorer.CoordinatorHTTP.Transport, sync.OnceFunc(func() {
		assert.NoError(t, faults.KillTargets(leader)())
	})}
	_, err = restorer.RestoreBackup(ctx, backupDirectory)
	require.NoError(t, err)
	require.NoError(t, f.Testbed.WaitForRecovery(ctx))

	status := f.getStatus()
	require.GreaterOrEqual(t, status.Runs[0].Version, earliestVersion)
	for version := range status.Runs[0].Version + 1 {
		require.Equal(t, checkedManifests[version], f.getManifest(version))
	}
	require.Len(t, status.Members, options.MemberCount)
	for _, member := range status.Members {
		require.Empty(t, member.PublicKey, member.Name)
	}

	options.AgentCount, options.DialContext = 0, f.Testbed.Network.GetDialer(faults.SimulatedMembers)
	f.runSecondWorkload(options.Config, faultCount)
}

// runSecondWorkload checks the history of a run with new simulated members under faultCount faults of the servers.
func (f fixture) runSecondWorkload(config loadgen.Config, faultCount int) {
	ctx := f.t.Context()
	workload, err := loadgen.EnrolMembers(ctx, f.Operator, config)
	require.NoError(f.t, err)
	require.NoError(f.t, workload.CreateRun(ctx))
	servers := *f.Testbed
	servers.Agents = nil
	schedule := faults.NewSchedule(&servers, workload, config.Seed+1)
	scheduleContext, endSchedule := context.WithCancel(ctx)
	defer endSchedule()
	waitForSchedule := f.runInBackground(func() error {
		defer endSchedule()
		return schedule.RunSchedule(scheduleContext)
	})
	require.NoError(f.t, workload.RunRounds(ctx, func() bool { return scheduleContext.Err() != nil || schedule.GetReport().FaultCount >= faultCount }))
	endSchedule()
	waitForSchedule()
	_, err = workload.CheckEnd(ctx)
	require.NoError(f.t, err)
	report := workload.BuildReport()
	require.Empty(f.t, report.Violations)
	require.Positive(f.t, report.RoundsPublished)
}
