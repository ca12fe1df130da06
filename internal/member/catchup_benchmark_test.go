package member_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/wait"
)

var (
	catchUpScale    = flag.Float64("catch-up-scale", 1, "size of the adapter and speed of the link in BenchmarkCatchUp, relative to the reference")
	catchUpLevels   = flag.Float64("catch-up-levels", 20, "root mean square of version 0 over the grid of the previews")
	catchUpLinkRate = flag.Float64("catch-up-link", 0.95, "payload rate of that link over slowest_link_mbit")
)

// startTrainer runs a pipelined trainer that submits a delta at the end of each task's training time, until the benchmark ends.
func (m *testMember) startTrainer() {
	levels, _ := m.generateInt8Delta(m.id)
	m.startTrainerWithLevels(levels)
}

func (m *testMember) startTrainerWithLevels(levels []byte) {
	m.trainer.Mode = member.ModePipelined
	done := make(chan struct{})
	m.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ctx := m.t.Context(); wait.SleepForDuration(ctx, pollInterval); {
			task := m.pollTask(waitTimeout)
			if task == nil {
				continue
			}
			endTime := time.Now().Add(protocol.ConvertSeconds(task.TrainingSeconds))
			offset := rand.IntN(len(levels)) // A rotation is uncorrelated with the last delta, and cheaper than new values.
			_ = os.WriteFile(task.ResultPath, slices.Concat(levels[offset:], levels[:offset]), 0o600)
			wait.SleepForDuration(ctx, time.Until(endTime))
			request := member.DeltaRequest{Run: task.Run, Round: task.Round, Sequence: task.Sequence, StepCount: 1, Scale: deltaScale}
			_ = m.trainer.SubmitDeltaRequest(ctx, request) // The agent may be stopped.
		}
	}()
}

// BenchmarkCatchUp measures the time until a member on the slowest link is saved: as a new member, and after it has
// missed 12 rounds. It then measures the download of the exact result. It takes about 10 minutes at any scale.
func BenchmarkCatchUp(b *testing.B) {
	cluster, proxy, linkMbit := startCluster(b), startProxy(b), 5**catchUpScale
	cluster.parameterCount = int(40e6 * *catchUpScale)
	cluster.coordinateMap = make([]byte, cluster.parameterCount) // a quarter of the dense size
	_, _ = rand.NewChaCha8([32]byte{}).Read(cluster.coordinateMap)
	proxy.downloadLimiter.SetLimit(rate.Limit(*catchUpLinkRate * linkMbit * bytesPerMegabit))
	proxy.isHalfDuplex.Store(true)
	slow := cluster.joinMember("firm 0", proxy.URL)
	slow.startTrainer()
	for index := 1; index <= 10; index++ { // The preview of ten updates has the size of the reference's.
		other := cluster.joinMember(fmt.Sprint("firm ", index), "")
		other.startAgent()
		other.startTrainer()
	}
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.QuorumPercent, settings.TrainingSeconds, settings.Overlap, settings.PayloadRetention = 90, 0, true, 2
		settings.SlowestLinkMbit, settings.Learning.Compression, settings.Learning.PartitionPeriod = linkMbit, 100, 4
		settings.Learning.PreviewRatio = 1.5
		settings.Learning.DeltaBoundRatio = 1 / (60 * *catchUpLevels) // Every delta reaches the bound, which so sets the grid.
	})
	// measureRounds reports the mean and the longest time between versions until isDone.
	measureRounds := func(name string, isDone func(roundCount int) bool) {
		cluster.waitForVersion(cluster.getVersion() + 1)
		var roundSeconds []float64
		startTime := time.Now()
		for previousTime := startTime; len(roundSeconds) == 0 || !isDone(len(roundSeconds)); previousTime = time.Now() {
			cluster.waitForVersion(cluster.getVersion() + 1)
			roundSeconds = append(roundSeconds, time.Since(previousTime).Seconds())
		}
		b.Logf("%s: %.1f", name, roundSeconds)
		b.ReportMetric(time.Since(startTime).Seconds()/float64(len(roundSeconds)), name+"-mean-s")
		b.ReportMetric(slices.Max(roundSeconds), name+"-max-s")
	}
	cluster.waitForVersion(2)
	getStatus := func() member.Status {
		return slow.waitForStatus("the agent answers", func(member.Status) bool { return true })
	}
	for index, name := range []string{"new", "returning"} {
		slow.agent.KillProcess()
		measureRounds(name+"-round-before", func(roundCount int) bool { return roundCount == 6*(index+1) })
		startTime, startVersion := time.Now(), cluster.getVersion()
		slow.startAgent()
		startBytes := getStatus().BytesReceived
		measureRounds(name+"-round-during", func(int) bool { return getStatus().LastSavedRound > startVersion })
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-saved-s")
		b.ReportMetric(float64(getStatus().BytesReceived-startBytes)/float64(4*cluster.parameterCount), name+"-dense-sizes")
	}
	b.ReportMetric(float64(slow.getManifest(cluster.getVersion()).Preview.Difference.Size)/float64(proxy.downloadLimiter.Limit()), "preview-s")
	startTime, startBytes := time.Now(), getStatus().BytesReceived
	cluster.controlRun(protocol.ActionStop)
	for task := (*member.Task)(nil); task == nil || task.State != member.TaskFinished; {
		task = slow.pollTask(time.Second)
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "result-s")
	b.ReportMetric(float64(getStatus().BytesReceived-startBytes)/float64(4*cluster.parameterCount), "result-dense-sizes")
}
