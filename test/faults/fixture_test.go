// Package faults_test checks the guarantees of docs/guarantees.md on real processes under faults. Every test records the
// clients' history, and fails if it contains a violation.
package faults_test

import (
	"context"
	"flag"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/faults"
	"sparsemerge/internal/testbed/loadgen"
)

const (
	// conditionTimeout bounds a wait for something that must happen. It is not a measure of speed.
	conditionTimeout = 2 * time.Minute
	pollPeriod       = 10 * time.Millisecond
)

// fullRosterSlots bounds the tests with fullMemberCount members that run at once. A member has connections to coordinators,
// stores and caches, so all of them together would exceed 20,000 file descriptors.
var fullRosterSlots = make(chan struct{}, 2)

// TestMain runs four tests at a time even on two cores, because they mostly wait for timeouts. It runs at most twelve,
// because the proxies of each hold several hundred file descriptors of this process.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(max(4, runtime.GOMAXPROCS(0)), 12))); err != nil {
		panic(err)
	}
	clustertest.RunTests(m)
}

// getOptions returns a small workload in lockstep whose rounds never reach their deadline.
func getOptions(memberCount int) bench.Options {
	return bench.Options{
		Config:           loadgen.Config{MemberCount: memberCount, ParameterCount: 50_000, Seed: 1, DeadlineSeconds: 600, Compression: 100, MinimumUpdates: 3, ProbeReplicas: true},
		CoordinatorCount: 3, AggregatorCount: 2,
	}
}

// getAsynchronousOptions returns a small workload whose members run on their own, two of them as agent processes.
func getAsynchronousOptions(memberCount int) bench.Options {
	options := getOptions(memberCount)
	options.TrainingSeconds, options.DeadlineSeconds, options.AgentCount = 0.1, 5, 2
	return options
}

type fixture struct {
	*bench.Session
	*faults.Injector
	t *testing.T
}

func startFixture(t *testing.T, options bench.Options) fixture {
	t.Helper()
	t.Parallel()
	if options.MemberCount >= fullMemberCount {
		fullRosterSlots <- struct{}{}
		t.Cleanup(func() { <-fullRosterSlots })
	}
	injector := new(faults.Injector)
	options.Directory, options.Binary, options.Injector = t.TempDir(), clustertest.GetBinary(t), injector
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	session, err := bench.StartSession(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, target := range injector.Testbed.ListTargets() {
				t.Logf("log of %s:\n%s", target.Name, target.ReadLogTail())
			}
		}
		require.NoError(t, session.Close())
	})
	return fixture{session, injector, t}
}

// dropUploadReplies discards the replies to the updates of source. A view on a new connection passes, because after a failed
// attempt a member uploads only to a replica that has answered with one.
func (f fixture) dropUploadReplies(source string) (heal func()) {
	const minimumUploadBytes = 2000
	return f.Testbed.Network.AddRules(faults.Rule{Source: source, Effect: faults.DropRepliesAfterHandshake, MinimumSentBytes: minimumUploadBytes})
}

// requireNoViolation ends the run and checks its history.
func (f fixture) requireNoViolation() bench.Report {
	f.t.Helper()
	require.NoError(f.t, f.Testbed.WaitForRecovery(f.t.Context()))
	report := f.FinishRun(f.t.Context())
	require.Empty(f.t, report.Violations)
	return report
}

func (f fixture) skipWithoutLoopDisks() {
	clustertest.SkipIfUnavailable(f.t, "power loss needs root on Linux", f.Testbed.DiskError)
}

func (f fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for startTime := time.Now(); !condition(); time.Sleep(pollPeriod) {
		require.Less(f.t, time.Since(startTime), conditionTimeout, "timeout while waiting until %s", description)
	}
}

func (f fixture) findLeader() *faults.Target {
	f.t.Helper()
	require.NoError(f.t, f.Testbed.WaitForRecovery(f.t.Context()))
	leader, err := f.Testbed.FindLeader(f.t.Context())
	require.NoError(f.t, err)
	return leader
}

func (f fixture) getStatus() protocol.Status {
	f.t.Helper()
	status, err := f.Operator.Client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f fixture) getManifest(version uint32) protocol.Manifest {
	f.t.Helper()
	manifest, _, err := f.Operator.Client.GetManifest(f.t.Context(), f.Workload.Run, version)
	require.NoError(f.t, err)
	return manifest
}

// runInBackground returns a function that waits for function and requires its success.
func (f fixture) runInBackground(function func() error) (wait func()) {
	result := make(chan error, 1)
	go func() { result <- function() }()
	return func() {
		f.t.Helper()
		require.NoError(f.t, <-result)
	}
}

// startRounds runs rounds until the returned function is called.
func (f fixture) startRounds() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	wait := f.runInBackground(func() error { return f.Workload.RunRounds(f.t.Context(), func() bool { return ctx.Err() != nil }) })
	return func() { cancel(); wait() }
}

// gatedRound is a lockstep round in which a test decides when members upload.
type gatedRound struct {
	fixture
	permits chan struct{}
	start   loadgen.Progress
	wait    func()
}

// startGatedRound returns once the members have their updates ready and their connections open.
func (f fixture) startGatedRound() gatedRound {
	round := gatedRound{fixture: f, permits: make(chan struct{}, protocol.MaximumMemberCount), start: f.Workload.GetProgress()}
	readyContext, reportReady := context.WithCancel(f.t.Context())
	round.wait = f.runInBackground(func() error {
		defer reportReady()
		return f.Workload.RunRound(f.t.Context(), func(ctx context.Context, _ int) bool {
			reportReady()
			select {
			case <-round.permits:
			case <-ctx.Done():
			}
			return true
		})
	})
	<-readyContext.Done()
	return round
}

func (r gatedRound) countReplies() int {
	return r.Workload.GetProgress().ReplyCount - r.start.ReplyCount
}

// saveUpdates lets count more members upload, and waits for their receipts.
func (r gatedRound) saveUpdates(count int) {
	expected := r.countReplies() + count
	r.releaseMembers(count)
	r.waitUntil("the uploads have receipts", func() bool { return r.countReplies() == expected })
}

func (r gatedRound) releaseMembers(count int) {
	for range count {
		r.permits <- struct{}{}
	}
}

func (r gatedRound) releaseAll() { close(r.permits) }

// finishRound waits until the round's version is downloaded and checked, and returns its manifest.
func (r gatedRound) finishRound() protocol.Manifest {
	r.wait()
	return r.getManifest(r.start.Version + 1)
}
