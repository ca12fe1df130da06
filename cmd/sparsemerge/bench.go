package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/loadgen"
	"sparsemerge/internal/testbed/wan"
)

// faultAgentCount is the default of --agents with --faults, for a roster of at least faultAgentRosterCount.
const faultAgentCount, faultAgentRosterCount = 2, 5

// oldClientCount is the default of --old-clients, for a roster of at least oldClientRosterCount.
const oldClientCount, oldClientRosterCount = 2, 100

// Above largeParameterCount, the heap is mostly weights, and the default collector would double it.
const largeParameterCount, largeGCPercent = 100_000_000, 25

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var condition bench.StopCondition
	var keepFiles bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster with simulated members, and check the recorded history against the guarantees",
		Long: `Measure a cluster with simulated members that use the real protocol, and check the recorded history against the
guarantees. The command starts its own local cluster unless --cluster names one. It exits with code 5 after a violation.

By default rounds run in lockstep: all members upload at once, and updates are generated and versions checked outside the
timed phase. With --step-seconds or --training-seconds each member runs on its own, in pipelined rounds.

--server-mbit, --region-round-trip, --member-round-trip and --member-loss put the local cluster on an emulated network
in private namespaces, which needs root on Linux.

--faults needs the binary of "make build-faults". Its power loss and full disks need root on Linux; without it the report
names them as unavailable.`,
		Example: `  sparsemerge bench --members 400 --parameters 40000000 --rounds 10 --links 5-50 --step-seconds 1 --json
  sparsemerge bench --links 5-50 --step-seconds 1 --server-mbit 1000 --region-round-trip 80ms --member-round-trip 50-150ms --member-loss 0.5%
  sparsemerge bench --members 100 --parameters 200000 --training-seconds 0.05 --deadline-seconds 5 --faults --fault-count 60`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&options.MemberCount, "members", 400, "size of the roster, including agents and hostile members")
	flags.IntVar(&options.ParameterCount, "parameters", 40_000_000, "parameters of the adapter")
	flags.IntVar(&condition.RoundCount, "rounds", 3, "rounds to publish")
	flags.Var(&options.Links, "links", "range of the members' link speeds in Mbit/s, such as 5-50 (default unshaped)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload and of the fault schedule")
	flags.Float64Var(&options.Compression, "compression", 100, "how many times smaller than float32 an update is")
	flags.Float64Var(&options.TrainingSeconds, "training-seconds", 0, "training_seconds of the run, with each member running on its own (default lockstep)")
	flags.Float64Var(&options.StepSeconds, "step-seconds", 0, "time of a member's step, with each member running on its own (default lockstep)")
	flags.BoolVar(&options.IsBlocking, "blocking", false, "set overlap = false, so that members pause during their transfers")
	flags.Float64Var(&options.DeadlineSeconds, "deadline-seconds", protocol.GetDefaultRunSettings().DeadlineSeconds, "deadline of a round")
	flags.BoolVar(&options.HasCoordinateMap, "coordinate-map", true, "simulate a run with a coordinate map, whose rounds each use a part of the partitions")
	flags.IntVar(&options.HostileCount, "hostile", 0, "members that send invalid input continuously")
	flags.IntVar(&options.ScheduledPercent, "scheduled-percent", 100,
		"percent of the members that train until the round's target time; the others upload after a quarter to all of --training-seconds (0 with --faults)")
	flags.IntVar(&options.DelayingCount, "delaying", 0, "members that claim to need the whole deadline, and leave their turns unused")
	flags.IntVar(&options.CohortCount, "cohort", 0, "members that are offline in 6 of every 20 rounds, and return together")
	flags.IntVar(&options.ShiftRoundCount, "shift-rounds", 0, "make each third of the members absent in turn, for this many rounds")
	flags.IntVar(&options.OldClientCount, "old-clients", 0, "members that follow the protocol of 0.5.0, without previews, stores or standby (default 2 from 100 members on)")
	flags.IntVar(&options.AgentCount, "agents", 0, "members that are real agent processes, whose residuals are checked (default 2 with --faults)")
	flags.BoolVar(&condition.HasFaults, "faults", false, "inject faults into the local cluster and the agents, one at a time")
	flags.StringSliceVar(&options.FaultNames, "fault-kinds", nil,
		"inject only these `faults`, such as slow_link/leader,overload, each once, at peak traffic and after healthy rounds; implies --faults, without agents or --probe")
	flags.BoolVar(&options.ProbeReplicas, "probe", false, "also read from every replica 20 times a second, to find stale answers; --faults implies it")
	flags.IntVar(&condition.FaultCount, "fault-count", 0, "with --faults, continue beyond --rounds until this many faults are healed")
	flags.Uint32Var(&options.HealthyRoundCount, "healthy-rounds", 0, "with --faults, the rounds without a fault after each pass over all faults")
	flags.DurationVar(&condition.Duration, "duration", 0, "continue beyond --rounds for at least this long")
	flags.StringVar(&options.ClusterDirectory, clusterFlag, "", "`directory` of a running cluster that has no other run or members")
	flags.IntVar(&options.GeneratorCount, "generators", 1, "with --cluster, the number of machines that run this same command, each for an equal share of --members")
	flags.IntVar(&options.CoordinatorCount, "coordinators", 3, "coordinators of the local cluster")
	flags.IntVar(&options.AggregatorCount, "aggregators", 4, "aggregators of the local cluster that are no stores; 0 with --stores")
	flags.IntVar(&options.StoreCount, "stores", 0, "stores of each coordinator of the local cluster")
	flags.IntVar(&options.ServerCoreCount, "server-cores", 0, "pin each local server to this many cores of its own, on Linux (default unpinned)")
	flags.Float64Var(&options.ServerMbit, "server-mbit", 0, "link speed of each local server in Mbit/s, on an emulated network (default unlimited)")
	flags.DurationVar(&options.RegionRoundTrip, "region-round-trip", 0, "round trip between the three regions of the local servers, such as 80ms")
	flags.Var(&options.MemberRoundTrips, "member-round-trip", "range of the round trips between a member and the servers, such as 50-150ms")
	flags.Var(&options.MemberLoss, "member-loss", "packet loss on the members' links in each direction, such as 0.5%")
	flags.IntVar(&options.MTU, "mtu", wan.DefaultMTU, "largest packet of the emulated network; 9000 saves most of its CPU time")
	flags.StringVar(&options.Directory, "work-directory", os.TempDir(), "`directory` in which a temporary one holds the local cluster; its disk affects the results")
	flags.BoolVar(&keepFiles, "keep", false, "keep the temporary directory, as after a violation")
	for _, name := range []string{"faults", "fault-kinds", "coordinators", "aggregators", "stores", "server-cores", "server-mbit", "region-round-trip", "member-round-trip", "member-loss", "mtu"} {
		command.MarkFlagsMutuallyExclusive(clusterFlag, name)
	}
	for _, name := range []string{"duration", "agents", "hostile", "delaying", "cohort", "shift-rounds"} {
		command.MarkFlagsMutuallyExclusive("generators", name)
	}

	command.RunE = func(*cobra.Command, []string) (err error) {
		if count := options.GeneratorCount; count < 1 || options.MemberCount%count != 0 || (count > 1 && options.ClusterDirectory == "") {
			return withExitCode(exitUsage, fmt.Errorf("--generators is %d, expected 1 or, with --cluster, a divisor of --members (%d)", count, options.MemberCount))
		}
		if options.StoreCount > 0 && !flags.Changed("aggregators") {
			options.AggregatorCount = 0
		}
		options.MemberCount /= options.GeneratorCount
		if !flags.Changed("old-clients") && options.MemberCount >= oldClientRosterCount {
			options.OldClientCount = oldClientCount
		}
		hasAllFaults := condition.HasFaults && len(options.FaultNames) == 0
		if condition.HasFaults = hasAllFaults || len(options.FaultNames) > 0; condition.HasFaults {
			if options.Injector, err = newFaultInjector(); err != nil {
				return withExitCode(exitUsage, err)
			}
		}
		if hasAllFaults {
			options.ProbeReplicas = true
			if !flags.Changed("scheduled-percent") {
				options.ScheduledPercent = 0
			}
		}
		if hasAllFaults && !flags.Changed("agents") && options.MemberCount >= faultAgentRosterCount {
			options.AgentCount = faultAgentCount
		}
		if err := errors.Join(options.ValidateFields(), condition.ValidateRanges()); err != nil {
			return withExitCode(exitUsage, err)
		}
		if condition.HasFaults && options.CoordinatorCount < 3 {
			return withExitCode(exitUsage, fmt.Errorf("--coordinators is %d, but --faults needs at least 3", options.CoordinatorCount))
		}
		if options.NeedsEmulatedNetwork() {
			if err := wan.EnterPrivateNamespace(); err != nil {
				return err
			}
		}
		if options.Directory, err = os.MkdirTemp(options.Directory, "sparsemerge-bench-"); err != nil {
			return fmt.Errorf("create a directory in --work-directory: %w", err)
		}
		if options.Directory, err = filepath.Abs(options.Directory); err != nil {
			return err
		}
		if err = runBench(command, options, condition); keepFiles || getExitCode(err) == exitCheckFailed {
			slog.Info("logs and data are kept", "directory", options.Directory)
			return err
		}
		return errors.Join(err, os.RemoveAll(options.Directory))
	}
	return command
}

func runBench(command *cobra.Command, options bench.Options, condition bench.StopCondition) (err error) {
	ctx := command.Context()
	if options.ParameterCount > largeParameterCount {
		debug.SetGCPercent(largeGCPercent)
	}
	session, err := bench.StartSession(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, session.Close()) }()
	if len(options.FaultNames) > 0 && condition.FaultCount == 0 {
		condition.FaultCount = options.Injector.CountFaults()
	}
	session.RunRounds(ctx, condition)
	var report bench.Report
	if ctx.Err() == nil {
		report = session.FinishRun(ctx)
	}
	if ctx.Err() != nil { // The cancelled requests of the final checks would count as violations.
		return errors.New("the benchmark was interrupted")
	}
	if err := printResult(command, report, func(output io.Writer) { printBenchReport(output, report) }); err != nil {
		return err
	}
	if report.ViolationCount > 0 {
		return withExitCode(exitCheckFailed, fmt.Errorf("the history has %d violations; the first: %s", report.ViolationCount, report.Violations[0].Detail))
	}
	return nil
}

func printBenchReport(output io.Writer, report bench.Report) {
	fmt.Fprintf(output, "Violations\t%d\nRounds published\t%d\n", report.ViolationCount, report.RoundsPublished)
	fmt.Fprintf(output, "Largest upload\t%d bytes\nMedian download\t%d bytes\n", report.UploadBytesMax, report.DownloadBytesMedian)
	fmt.Fprintf(output, "Server CPU per update\t%.4f s\nLargest server\t%d MiB\n", report.CPUSecondsPerUpdate, report.PeakResidentBytes>>20)
	fmt.Fprintf(output, "Shard imbalance\t%.3f\nLongest pause\t%.2f s\n", report.ShardImbalance, report.PauseMaxSeconds)
	fmt.Fprintf(output, "Lowest inclusion\t%.0f%%\nLongest missed streak\t%d rounds\n", 100*report.InclusionRateMin, report.LongestMissedStreak)
	for index, agent := range report.Agents {
		fmt.Fprintf(output, "Agent %d\tsaved in %.0f%% of the rounds\n", index+1, 100*agent.InclusionRate)
	}
	fmt.Fprintf(output, "Saved\t%.1f MB/s\nUploaded but not saved\t%.0f%%\n", float64(report.SavedBytesPerSecond)/1e6, 100*report.UnsavedUploadShare)
	fmt.Fprintf(output, "This machine\t%s\n", report.Machine)
	if report.TrainingFractionMedian > 0 {
		fmt.Fprintf(output, "Time between versions\t%.1f s\nLongest round\t%.2f times that\n", report.VersionIntervalSeconds, report.LongestRoundToMedian)
		fmt.Fprintf(output, "Median training time\t%.0f%% of the run\n", 100*report.TrainingFractionMedian)
	}
	if report.FailoverMaxSeconds != nil {
		fmt.Fprintf(output, "Faults\t%d\nLongest failover\t%.2f s\n", report.FaultCount, *report.FailoverMaxSeconds)
	}
	fmt.Fprint(output, "\nSINCE THE LAST VERSION\tHALF (s)\t90% (s)\tLAST (s)\tITS LINK (Mbit/s)\n")
	for _, name := range loadgen.PhaseNames {
		phase := report.Phases[name]
		fmt.Fprintf(output, "%s\t%.2f\t%.2f\t%.2f\t%.0f\n", name, phase.Half, phase.P90, phase.Last, phase.LastLinkMbit)
	}
	printStages(output, "STAGE", report.Stages)
	printStages(output, "SERVERS' STAGE", report.ServerStages)
	if report.FaultCount > 0 {
		fmt.Fprint(output, "\nFAULT\tLONGEST ROUND/MEDIAN\tSAVED BYTES/HEALTHY\tPAUSE (s)\tROUNDS (s)\n")
	}
	for _, name := range slices.Sorted(maps.Keys(report.Faults)) {
		fault := report.Faults[name]
		fmt.Fprintf(output, "%s\t%.2f\t%.2f\t%.2f\t%.1f\n", name, fault.LongestRoundToMedian, fault.SavedBytesToHealthy, fault.PauseMaxSeconds, fault.RoundSeconds)
	}
	fmt.Fprint(output, "\nSERVER, PER ROUND\tIN (MB)\tOUT (MB)\tFSYNCED (MB)\tCPU (s)\tPEAK (MB)\tCOMPUTING (%)\tSENDING (Mbit/s)\tIN FSYNC (%)\tSTOLEN (%)\n")
	roundCount, percent := float64(max(1, report.RoundsPublished)), 100/report.WallSeconds
	for _, name := range slices.Sorted(maps.Keys(report.Servers)) {
		server := report.Servers[name]
		fmt.Fprintf(output, "%s\t%.0f\t%.0f\t%.0f\t%.1f\t%d\t%.0f\t%.0f\t%.0f\t%.0f\n", name, float64(server.ReceivedBytes)/1e6/roundCount, float64(server.SentBytes)/1e6/roundCount,
			float64(server.FsyncedBytes)/1e6/roundCount, server.CPUSeconds/roundCount, server.PeakResidentBytes/1e6, percent*server.CPUSeconds/float64(max(1, server.ThreadCount)),
			8e-6*float64(server.SentBytes)/report.WallSeconds, percent*server.FsyncSeconds, percent*server.StealSeconds)
	}
}

func printStages(output io.Writer, heading string, stages map[string]loadgen.Distribution) {
	fmt.Fprintf(output, "\n%s\tCOUNT\tMEDIAN (s)\tP90 (s)\tP99 (s)\tMAX (s)\n", heading)
	for _, name := range slices.Sorted(maps.Keys(stages)) {
		stage := stages[name]
		fmt.Fprintf(output, "%s\t%d\t%.3f\t%.3f\t%.3f\t%.3f\n", name, stage.Count, stage.Median, stage.P90, stage.P99, stage.Max)
	}
}
