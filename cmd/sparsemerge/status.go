package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the run, the members, the nodes and any warnings",
		Long: "Show a run, the members, the nodes and any warnings, each with its remedy.\n" +
			"Without a quorum, it shows what each coordinator knows by itself and exits with code 3.\n" +
			"--cluster may also be a copy of monitor/.",
		Args: cobra.NoArgs,
	}
	selector := addRunFlag(command)
	strict := command.Flags().Bool("strict", false, "exit with code 5 if there is a warning")
	setClusterAction(command, operator.OpenForStatus, 10*time.Second, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		report, err := cluster.NewReporter().GetReport(ctx, *selector)
		if report == nil {
			return err
		}
		if err == nil && *strict && len(report.Warnings) > 0 {
			err = withExitCode(exitCheckFailed, fmt.Errorf("the cluster has warnings (%d)", len(report.Warnings)))
		}
		return errors.Join(err, printResult(command, report, func(output io.Writer) { printReport(output, report) }))
	})
	return command
}

func printReport(output io.Writer, report *health.Report) {
	if report.HasQuorum {
		if run, exists := report.GetSelectedRun(); exists {
			printRun(output, run)
		} else {
			fmt.Fprintln(output, "Run\tnone; start one with `sparsemerge run create`")
		}
		if report.Evaluation != nil {
			printCurve(output, *report.Evaluation)
		}
		for _, run := range report.OtherRuns {
			if !run.IsArchived {
				fmt.Fprintf(output, "Other run\t%s (%s), %s at version %d\n", run.Name, describeKind(run), run.State, run.Version)
			}
		}
		printMembers(output, report.Members)
		fmt.Fprintf(output, "Refusals\t%s\nStale updates\t%d\n\n", formatCounts(report.RunRefusals.Refusals), report.RunRefusals.StaleCount)
	}
	fmt.Fprintln(output, "NODE\tADDRESS\tSTATE")
	for _, replica := range report.Replicas {
		state := fmt.Sprintf("%s, term %d, applied index %d", replica.Role, replica.Term, replica.AppliedIndex)
		if replica.Error != "" {
			state = "unreachable: " + escapeText(replica.Error)
		} else if replica.Recovering {
			state = "recovering"
		}
		fmt.Fprintf(output, "coordinator %d\t%s\t%s\n", replica.ID, replica.Address, state)
	}
	for _, aggregator := range report.Aggregators {
		state := "healthy"
		if !aggregator.Healthy {
			state = escapeText(aggregator.Problem)
		}
		fmt.Fprintf(output, "aggregator\t%s\t%s\n", escapeText(aggregator.Address), state)
	}
	for _, store := range report.Stores {
		if !protocol.IsCoordinatorName(store.Name) {
			state := cmp.Or(escapeText(store.Problem), fmt.Sprintf("%d payloads, %d MB", store.PayloadCount, store.ByteCount/1e6))
			fmt.Fprintf(output, "store of replica %d\t%s\t%s\n", store.Replica, escapeText(store.Address), state)
		}
	}
	for _, warning := range report.Warnings {
		fmt.Fprintf(output, "\n%s: %s\n", warning.Severity, escapeText(warning.Message))
	}
}

// printMembers prints totals; `member list` has each member's values.
func printMembers(output io.Writer, members []protocol.MemberStatus) {
	stateCounts, reasonCounts := map[string]uint64{}, map[string]uint64{}
	var tokenCount uint64
	for _, member := range members {
		stateCounts[member.DisplayState]++
		if tokenCount += member.TokenCount; member.IdleReason != "" && !member.IsOutsideRun {
			reasonCounts[strconv.Quote(member.IdleReason)]++
		}
	}
	fmt.Fprintf(output, "Members\t%s\n", formatCounts(stateCounts))
	if tokenCount > 0 {
		fmt.Fprintf(output, "Reported tokens\t%s\n", formatCount(tokenCount))
	}
	if len(reasonCounts) > 0 {
		fmt.Fprintf(output, "Not training\t%s\n", formatCounts(reasonCounts))
	}
}

func printRun(output io.Writer, run protocol.RunStatus) {
	fmt.Fprintf(output, "Run\t%s (%s), %s\n", run.Name, run.ID, run.State)
	if run.Experiment != "" || run.Members != nil {
		fmt.Fprintf(output, "Kind\t%s\n", describeKind(run))
	}
	fmt.Fprintf(output, "Privacy\t%s\n", describePrivacy(run.Settings))
	fmt.Fprintf(output, "Version\t%d; %s trained\n", run.Version, describeProgress(run))
	if round := run.Round; round != nil {
		progress := "closed, merging"
		if round.AwaitsTrainers {
			progress = "waiting for the first trainer"
		} else if round.Open {
			progress = formatSeconds(max(0, round.Descriptor.DeadlineSeconds-round.ElapsedSeconds)) + " to the deadline"
			if planned := round.Descriptor.RoundSeconds; planned > 0 {
				progress = fmt.Sprintf("planned for %.1f s, %s", planned, progress)
			}
		}
		if round.Open && round.PendingCount > 0 && round.SavedCount == 0 {
			progress += fmt.Sprintf("; %d pending until minimum_updates (%d) are in", round.PendingCount, round.Descriptor.MinimumUpdates)
		}
		fmt.Fprintf(output, "Round\t%d: %d saved, quorum %d of %d, %s\n",
			round.Descriptor.Round, round.SavedCount, round.Descriptor.QuorumCount, round.Descriptor.RosterCount, progress)
	}
	if last := run.CurrentLoss; last != nil {
		first := run.Losses[0]
		label := "Held-out loss"
		if run.Settings.Privacy.IsRequired() {
			label = "Public-text loss"
		}
		fmt.Fprintf(output, "%s\t%s, from %s", label, describeLoss(*last), describeLoss(first))
		if run.BestVersion != nil {
			fmt.Fprintf(output, "; best version %d", *run.BestVersion)
		}
		fmt.Fprintln(output)
	}
	for _, task := range run.MemberTasks {
		fmt.Fprintf(output, "Members' task\t%s (median of %d)\n", describeScore(task.TaskScore, task.Version), task.ReportCount)
	}
	if operator.HasEnded(run) {
		fmt.Fprintf(output, "Result\t%s\n", describeResult(run))
	}
	if merge := run.LastMerge; merge != nil {
		fmt.Fprintf(output, "Last merge\t%d updates of at most %s, delta %s, scale %.3g, %.2f s\n",
			merge.SavedCount, formatBytes(int64(merge.UploadBytes)), formatBytes(merge.DeltaBytes), merge.Scale, merge.MergeSeconds)
	}
}

// printCurve prints the first point of each quarter of the training time, and the last point.
func printCurve(output io.Writer, curve health.CurveReport) {
	last, nextSeconds := curve.Points[len(curve.Points)-1], 0.0
	fmt.Fprintf(output, "Operator's loss\t%.4f for the base model\n", curve.BaseLoss)
	for _, point := range curve.Points {
		if point.TrainedSeconds >= nextSeconds || point.Version == last.Version {
			fmt.Fprintf(output, "\t%.4f after %s (version %d)\n", point.Loss, formatSeconds(point.TrainedSeconds), point.Version)
			nextSeconds = point.TrainedSeconds + last.TrainedSeconds/4
		}
	}
	fmt.Fprintf(output, "\t%s\n", curve.Advice)
	for _, score := range last.Scores {
		fmt.Fprintf(output, "Operator's task\t%s\n", describeScore(score, last.Version))
	}
}

func describeKind(run protocol.RunStatus) string {
	kind := "production"
	if run.Experiment != "" {
		kind = "experiment"
	}
	if run.Members != nil {
		kind += fmt.Sprintf(" of %d members", len(run.Members))
	}
	return kind
}

func describeScore(score protocol.TaskScore, version uint32) string {
	return fmt.Sprintf("%q: %.3f at version %d, from %.3f for the base model", score.Task, score.Score, version, score.BaseScore)
}

func describeLoss(point protocol.LossPoint) string {
	qualifier := ""
	if !point.Representative {
		qualifier = ", fewer than half of the members"
	}
	return fmt.Sprintf("%.4f at version %d (%d reported%s)", point.Loss, point.Version, point.ReportCount, qualifier)
}

func describeProgress(run protocol.RunStatus) string {
	if duration := run.Settings.DurationSeconds; duration > 0 {
		return fmt.Sprintf("%d rounds, %s of %s", run.TrainedRoundCount, formatSeconds(run.TrainedSeconds), formatSeconds(duration))
	}
	return fmt.Sprintf("%d of %d rounds", run.TrainedRoundCount, run.Settings.Rounds)
}

// describePrivacy completes the sentence "the run is".
func describePrivacy(settings protocol.RunSettings) string {
	description := "not private: it does not require differential privacy (privacy.epsilon)"
	if privacy := settings.Privacy; privacy.IsRequired() {
		description = fmt.Sprintf("private: differential privacy per contract, with epsilon %g and delta %g", privacy.Epsilon, privacy.Delta)
	}
	if settings.GetLeastUpdateCount() < protocol.LeastDerivedMinimum {
		description += fmt.Sprintf("; minimum_updates is %d, and %s", settings.MinimumUpdates, health.DescribeDisclosure(settings.MinimumUpdates))
	}
	return description
}

func formatCounts[Key ~string](counts map[Key]uint64) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %s", formatCount(counts[key]), key))
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}
