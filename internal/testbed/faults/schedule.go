package faults

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/loadgen"
)

const (
	// A fault lasts for a random time in this range, and then until a round has been published in spite of it.
	minimumFaultDuration = 100 * time.Millisecond
	maximumFaultDuration = 1500 * time.Millisecond
	// A fault that blocks rounds lasts long enough for elections and client timeouts.
	blockingFaultDuration = 3 * time.Second
	// Without a selection no round is healthy, and the last unselectedReferenceCount rounds are the reference of a fault.
	unselectedReferenceCount = 100
)

type fault struct {
	*kind
	role Role
}

func (f fault) String() string { return f.name + "/" + string(f.role) }

// Schedule injects every available fault in turn, in a seeded order, one at a time, and starts over.
type Schedule struct {
	testbed *Testbed
	load    *loadgen.Workload
	// The appended faults draw from appendedRandom, and all others from random.
	random, appendedRandom *rand.Rand
	faults                 []fault
	// isSelected means that the user has chosen the faults and their order, to measure their effect.
	isSelected bool
	// healthyRoundCount is bench.Options.HealthyRoundCount.
	healthyRoundCount uint32

	mutex  sync.Mutex
	report bench.FaultReport
}

// NewSchedule returns the schedule of seed. The seed fixes the faults and their order; the timing varies between runs.
func NewSchedule(testbed *Testbed, load *loadgen.Workload, seed uint64) *Schedule {
	s := &Schedule{
		testbed: testbed, load: load, random: rand.New(rand.NewPCG(seed, 0)), appendedRandom: rand.New(rand.NewPCG(seed, 1)),
		report: bench.FaultReport{Faults: map[string]bench.FaultOutcome{}},
	}
	hasEmulation, unavailable := testbed.Network.emulation != nil, []string{"slow_link, lossy_link and overload need an emulated network, such as that of --server-mbit"}
	if hasEmulation {
		unavailable[0] = "wrong_sums is not possible on an emulated network"
	}
	if testbed.DiskError != nil {
		unavailable = append(unavailable, fmt.Sprintf("power_loss and full_disk need root on Linux, mkfs.ext4 and a loop device: %v", testbed.DiskError))
	}
	s.report.FaultsUnavailable = strings.Join(unavailable, "; ")
	lacksTargets := map[Role]bool{
		RoleAggregator: len(testbed.Aggregators) == 0, RoleStore: len(testbed.Stores) == 0, RoleAgent: len(testbed.Agents) == 0, RoleTrainer: len(testbed.Agents) == 0,
	}
	for index, k := range catalog {
		isUnavailable := k.needsLoopDisk && testbed.DiskError != nil || k.needsProxies && hasEmulation || k.needsEmulation && !hasEmulation ||
			k.needsShifts && !load.HasShifts()
		for _, role := range k.roles {
			if !isUnavailable && !lacksTargets[role] {
				s.faults = append(s.faults, fault{&catalog[index], role})
			}
		}
	}
	return s
}

// CountFaults returns the number of faults after which each has been injected once.
func (s *Schedule) CountFaults() int { return len(s.faults) }

// RunSchedule injects faults until ctx ends, and returns with the last one healed. An error means that a process exited by
// itself, that the cluster did not recover, or that a fault could not be injected.
func (s *Schedule) RunSchedule(ctx context.Context) error {
	for {
		if !s.isSelected { // The first fault stays first, so that even the shortest run loses its leader.
			others := s.faults[1:slices.IndexFunc(s.faults, func(f fault) bool { return f.isAppended })]
			s.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
		}
		for _, next := range s.faults {
			if err := s.runFault(ctx, next); err != nil {
				return fmt.Errorf("fault %s: %w", next, err)
			} else if ctx.Err() != nil {
				return nil
			}
		}
		s.load.WaitForVersion(ctx, s.load.GetProgress().Version+s.healthyRoundCount)
	}
}

func (s *Schedule) runFault(ctx context.Context, next fault) (err error) {
	random := s.random
	if next.isAppended {
		random = s.appendedRandom
	}
	// Each fault has its own generator, so that what one draws does not change the later ones.
	input := injection{Testbed: s.testbed, load: s.load, role: next.role, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
	duration := minimumFaultDuration + time.Duration(input.random.Int64N(int64(maximumFaultDuration-minimumFaultDuration)))
	var reference []loadgen.Round
	waitForPeak := s.load.WaitForPeak
	if s.isSelected {
		reference, waitForPeak = s.measureReference(ctx), s.load.WaitForFullPeak
	}
	if input.leader, err = s.testbed.FindLeader(ctx); err == nil {
		waitForPeak(ctx)
	}
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	candidates := map[Role][]*Target{
		RoleLeader: {input.leader}, RoleCluster: {input.leader}, RoleMembers: {input.leader}, RoleFollower: input.shuffleCoordinators()[1:],
		RoleAggregator: s.testbed.Aggregators, RoleStore: s.testbed.Stores, RoleAgent: s.testbed.Agents, RoleTrainer: s.testbed.Agents,
	}[next.role]
	input.target = candidates[input.random.IntN(len(candidates))]

	slog.Info("injecting fault", "fault", next, "target", input.target.Name)
	s.load.TakeLongestPause()
	heal, err := next.inject(ctx, input)
	if err != nil {
		return err
	}
	if next.mayBlockRounds {
		duration = blockingFaultDuration
	}
	timer, firstVersion := time.After(duration), s.load.GetProgress().Version+1
	if s.isSelected && next.isDegradation {
		s.load.WaitForVersion(ctx, firstVersion+degradedRoundCount-2)
	} else if s.isSelected && !next.mayBlockRounds {
		s.load.WaitForVersion(ctx, firstVersion) // The next round shows the effect on the downloads.
	}
	if !next.mayBlockRounds {
		s.load.WaitForRound(ctx)
	}
	select {
	case <-timer:
	case <-ctx.Done():
	}
	faultyRounds := s.load.ListRounds(firstVersion)
	if err := heal(); err != nil {
		return fmt.Errorf("heal: %w", err)
	}
	err = s.testbed.WaitForRecovery(context.WithoutCancel(ctx))
	if err == nil && next.mayBlockRounds {
		s.load.WaitForRound(ctx) // The clients' timeouts outlast the fault, and must not count towards the next one.
	}
	if !s.isSelected {
		reference = s.load.ListRounds(firstVersion - min(firstVersion, unselectedReferenceCount))
	}
	s.recordOutcome(next, input.target, s.load.TakeLongestPause().Seconds(), loadgen.SummarizeRounds(reference), faultyRounds, s.load.ListRounds(firstVersion))
	return err
}

// recordOutcome receives the rounds from the injection until the fault was healed, and those until the cluster had recovered.
func (s *Schedule) recordOutcome(finished fault, target *Target, pauseSeconds float64, healthy loadgen.RoundSummary, faultyRounds, rounds []loadgen.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	outcome := s.report.Faults[finished.String()]
	outcome.Count, outcome.PauseMaxSeconds, outcome.RoundSeconds = outcome.Count+1, max(outcome.PauseMaxSeconds, pauseSeconds), nil
	outcome.LongestRoundToMedian = max(outcome.LongestRoundToMedian, loadgen.ComputeRatio(loadgen.SummarizeRounds(rounds).Max, healthy.Median))
	if ratio := loadgen.ComputeRatio(loadgen.SummarizeRounds(faultyRounds).SavedBytesPerSecond, healthy.SavedBytesPerSecond); outcome.Count == 1 || ratio < outcome.SavedBytesToHealthy {
		outcome.SavedBytesToHealthy = ratio
	}
	for _, round := range rounds {
		outcome.RoundSeconds = append(outcome.RoundSeconds, round.Seconds)
	}
	slog.Info("fault healed", "fault", finished, "pause_seconds", pauseSeconds, "round_seconds", outcome.RoundSeconds, "healthy_round_seconds", healthy.Median)
	s.report.Faults[finished.String()] = outcome
	s.report.FaultCount++
	if longest := s.report.FailoverMaxSeconds; finished.isNodeLoss && target.Node != nil && (longest == nil || pauseSeconds > *longest) {
		s.report.FailoverMaxSeconds = &pauseSeconds
	}
}

// GetReport returns the results of the faults that have been healed so far.
func (s *Schedule) GetReport() bench.FaultReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.report
	report.Faults = maps.Clone(report.Faults)
	return report
}
