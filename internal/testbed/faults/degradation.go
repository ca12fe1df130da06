package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/wan"
)

const (
	// A slow link has 1/slowLinkDivisor of its speed, or slowLinkMbit if it is unlimited.
	slowLinkDivisor, slowLinkMbit = 20, 10
	// A lossy link gains this much loss and round trip.
	addedLoss, addedRoundTrip = 0.01, 150 * time.Millisecond
	// A slow CPU runs for slowCPUQuota of each slowCPUPeriod, like a throttled container.
	slowCPUQuota, slowCPUPeriod = 10 * time.Millisecond, 100 * time.Millisecond
	// A slow disk adds this latency to each fsync, and has this bandwidth for all of them together.
	slowDiskLatency, slowDiskBytesPerSecond = 200 * time.Millisecond, 5e6
	// slowDiskVariable names a file. While it exists, the process's disk is slow.
	slowDiskVariable = "SPARSEMERGE_SLOW_DISK_MARKER"
	// overloadFactor is the busiest server's traffic in healthy rounds over the capacity of every server's link during an overload.
	overloadFactor = 3
	// A shift is absent for shiftRoundCount rounds, and both shifts then overlap for as long.
	shiftRoundCount = 3
)

// ObserveSyncs lets the fault slow_disk delay the fsyncs of this process. A binary with fault injection calls it at its start.
func ObserveSyncs() {
	markerPath := os.Getenv(slowDiskVariable)
	if markerPath == "" {
		return
	}
	var mutex sync.Mutex
	var chargedBytes int64
	durable.SyncObserver = func(string) {
		_, err := os.Stat(markerPath)
		mutex.Lock()
		size := durable.GetSyncedBytes() - chargedBytes // Each fsync waits for the bytes of the earlier ones.
		if chargedBytes += size; err == nil {
			time.Sleep(time.Duration(float64(size) / slowDiskBytesPerSecond * float64(time.Second)))
			defer time.Sleep(slowDiskLatency)
		}
		mutex.Unlock()
	}
}

func (t *Target) getSlowDiskMarker() string { return t.LogPath + ".slow-disk" }

func injectSlowDisk(_ context.Context, i injection) (func() error, error) {
	path := i.target.getSlowDiskMarker()
	return func() error { return os.Remove(path) }, os.WriteFile(path, nil, 0o600)
}

// injectSlowCPU throttles the target, or every server.
func injectSlowCPU(_ context.Context, i injection) (func() error, error) {
	targets := []*Target{i.target}
	if i.role == RoleCluster {
		targets = i.ListServers()
	}
	ctx, cancel := context.WithCancel(context.Background())
	failures := make([]error, len(targets))
	var group sync.WaitGroup
	for index, target := range targets {
		group.Go(func() {
			time.Sleep(slowCPUPeriod * time.Duration(index) / time.Duration(len(targets)))
			for failures[index] == nil && ctx.Err() == nil {
				stopError := target.SendSignal(syscall.SIGSTOP)
				time.Sleep(slowCPUPeriod - slowCPUQuota)
				failures[index] = errors.Join(stopError, target.SendSignal(syscall.SIGCONT))
				time.Sleep(slowCPUQuota)
			}
		})
	}
	return func() error { cancel(); group.Wait(); return errors.Join(failures...) }, nil
}

func (b *Testbed) listHosts(servers ...*Target) (hosts []*wan.Host) {
	for _, server := range servers {
		hosts = append(hosts, bench.GetHost(b.Network.emulation, server.Node))
	}
	return hosts
}

func changeLinks(hosts []*wan.Host, change func(*wan.Link)) (heal func() error, _ error) {
	var originals []wan.Link
	for _, host := range hosts {
		link := host.GetLink()
		originals = append(originals, link)
		change(&link)
		host.SetLink(link)
	}
	return wrapInfallibleUndo(func() {
		for index, host := range hosts {
			host.SetLink(originals[index])
		}
	})
}

func injectSlowLink(_ context.Context, i injection) (func() error, error) {
	return changeLinks(i.listHosts(i.target), func(link *wan.Link) {
		if link.Mbit /= slowLinkDivisor; link.Mbit == 0 {
			link.Mbit = slowLinkMbit
		}
	})
}

// injectLossyLink affects the target, or every member.
func injectLossyLink(_ context.Context, i injection) (func() error, error) {
	hosts := i.listHosts(i.target)
	if i.role == RoleMembers {
		hosts = i.Network.emulation.ListMembers()
	}
	return changeLinks(hosts, func(link *wan.Link) { link.Loss, link.RoundTrip = link.Loss+addedLoss, link.RoundTrip+addedRoundTrip })
}

// injectOverload measures the traffic of two rounds, and then limits every server's link. The rounds then take at least
// overloadFactor times as long, unless the traffic moves to other servers.
func injectOverload(ctx context.Context, i injection) (func() error, error) {
	hosts, startTime, startVersion := i.listHosts(i.ListServers()...), time.Now(), i.load.GetProgress().Version
	readCounts := func() (counts []int64) {
		for _, host := range hosts {
			received, sent := host.GetByteCounts()
			counts = append(counts, received, sent)
		}
		return counts
	}
	startCounts := readCounts()
	i.load.WaitForVersion(ctx, startVersion+2)
	i.load.WaitForFullPeak(ctx)
	counts := readCounts()
	for index := range counts {
		counts[index] -= startCounts[index]
	}
	mbit := 8e-6 * float64(slices.Max(counts)) / time.Since(startTime).Seconds() / overloadFactor
	return changeLinks(hosts, func(link *wan.Link) { link.Mbit = mbit })
}

// injectShifts makes every second simulated member leave and return, and then the others, until the fault is healed.
func injectShifts(_ context.Context, i injection) (func() error, error) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for shift := 0; ctx.Err() == nil; shift++ {
			i.load.SetAbsentMembers(func(index int) bool { return index%2 == shift%2 })
			i.load.WaitForVersion(ctx, i.load.GetProgress().Version+shiftRoundCount)
			i.load.SetAbsentMembers(func(int) bool { return false })
			i.load.WaitForVersion(ctx, i.load.GetProgress().Version+shiftRoundCount)
		}
	})
	return wrapInfallibleUndo(func() { cancel(); group.Wait() })
}

// listRegion returns the servers in the region of the target. With three regions they include a minority of the replicas.
func (i injection) listRegion() []*Target {
	return slices.DeleteFunc(i.ListServers(), func(server *Target) bool { return bench.GetRegion(server.Node) != bench.GetRegion(i.target.Node) })
}

func injectRegionPartition(_ context.Context, i injection) (func() error, error) {
	var rules []Rule
	for _, server := range i.listRegion() {
		rules = append(rules, Rule{Source: server.Name, Effect: HoldTraffic}, Rule{Destination: server.Name, Effect: HoldTraffic})
	}
	return wrapInfallibleUndo(i.Network.AddRules(rules...))
}
