package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/platform/identity"
)

func addEvidenceRoundsFlag(command *cobra.Command) *uint32 {
	return command.Flags().Uint32("rounds", 3, "how many of the newest rounds to cover in full, as far as they are retained")
}

func newEvidenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evidence DIRECTORY",
		Short: "Export a run's manifests, deltas and signed updates for `sparsemerge verify`",
		Long: "Export a run's whole manifest chain and the newest rounds' deltas and signed updates, for an auditor.\n\n" +
			"Updates can reveal contract text, so do not give this export to a member; members use `sparsemerge member evidence`.",
		Args: cobra.ExactArgs(1),
	}
	selector, roundCount := addRunFlag(command), addEvidenceRoundsFlag(command)
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		lease, err := cluster.Client.LeaseBlobs(ctx) // The export's own lease follows the choice of the version, and may miss its oldest round.
		if err != nil {
			return err
		}
		defer lease.EndLease()
		run, err := cluster.FindRun(ctx, *selector)
		if err != nil {
			return err
		}
		options := evidence.ExportOptions{Run: run.ID, Version: run.Version, RoundCount: *roundCount, IncludesUpdates: true}
		options.GetNewestVersion = func(ctx context.Context) (uint32, error) {
			current, err := cluster.FindRun(ctx, run.ID.String())
			return current.Version, err
		}
		return exportEvidence(command, cluster.Client, arguments[0], options)
	})
	return command
}

func exportEvidence(command *cobra.Command, cluster *client.Client, directory string, options evidence.ExportOptions) error {
	index, err := evidence.ExportEvidence(command.Context(), cluster, directory, options)
	if err != nil {
		return err
	}
	if summedCount := index.Version - index.LastUnsummedRound; options.IncludesUpdates && summedCount < min(options.RoundCount, index.Version) {
		slog.Warn("the run no longer retains the updates of all requested rounds", "requested_round_count", options.RoundCount, "round_count", summedCount)
	}
	index.Receipts, index.KeyEpochs = nil, protocol.KeyEpochs{}
	return printMessage(command, index, "Exported the evidence for versions 0 to %d of run %s to %s.", index.Version, index.Run, directory)
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify EVIDENCE (--directory MEMBER_DIRECTORY | --cluster-key FILE)",
		Short: "Check exported evidence offline",
		Long: "Check the output of `sparsemerge evidence` or `sparsemerge member evidence` without a network: the signed manifest\n" +
			"chain, the receipts, the scales and weights of the covered versions and, if the export has updates, each round's exact sum.\n\n" +
			"The cluster's public key never comes from the evidence. The exit code is 5 if a check fails.",
		Example: "  sparsemerge verify evidence --directory member\n  sparsemerge verify evidence --cluster-key cluster/monitor/cluster-key.pem",
		Args:    cobra.ExactArgs(1),
		PreRun:  reduceHeapGrowth,
	}
	directory := command.Flags().String("directory", "", "a member's `directory`: use its pinned cluster key, and check the receipts and steps that it retains")
	keyPath := command.Flags().String("cluster-key", "", "the cluster's public key `file`, "+identity.ClusterKeyFile)
	asOf := command.Flags().Time("as-of", time.Time{}, []string{time.RFC3339, time.DateOnly},
		"trust the signing key of this `time`, for evidence that you have kept since then (2026-01-31 or 2026-01-31T12:00:00Z)")
	command.MarkFlagsOneRequired("directory", "cluster-key")
	command.MarkFlagsMutuallyExclusive("directory", "cluster-key")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		index, err := evidence.ReadIndex(arguments[0])
		if err != nil {
			return err
		}
		keys, err := readTrustedInputs(*directory, *keyPath, &index)
		if err != nil {
			return err
		}
		if keys, err = keys.AddEpochs(index.KeyEpochs); err != nil {
			return withExitCode(exitCheckFailed, fmt.Errorf("verification failed: %w; the evidence was changed or is another cluster's, "+
				"or --cluster-key is from before the first key rotation", err))
		}
		if !asOf.IsZero() {
			keys = keys.TrustKeyAt(*asOf)
		}
		summary, err := evidence.VerifyEvidence(command.Context(), arguments[0], index, keys)
		if err != nil && command.Context().Err() == nil {
			return withExitCode(exitCheckFailed, fmt.Errorf("verification failed: %w", err))
		}
		if err != nil {
			return err
		}
		return printResult(command, summary, func(output io.Writer) { printVerification(output, summary) })
	}
	return command
}

// readTrustedInputs returns the signing keys, and adds the receipts and terms of memberDirectory to index.
func readTrustedInputs(memberDirectory, keyPath string, index *evidence.Index) (keys protocol.KeyChain, _ error) {
	if memberDirectory == "" {
		return identity.ReadKeyChain(keyPath)
	}
	joined, err := member.LoadConfig(memberDirectory)
	if err != nil {
		return keys, err
	}
	receipts, terms, err := member.ReadReceipts(memberDirectory)
	index.Receipts, index.Terms = append(index.Receipts, receipts...), terms
	return joined.GetKeyChain(), err
}

func printVerification(output io.Writer, summary evidence.Summary) {
	fmt.Fprintf(output, "Verified run %s.\n", summary.Run)
	fmt.Fprintf(output, "Manifests\tversions 0 to %d are signed and chained; the newest is %s\n", summary.Version, summary.Manifest)
	if summary.IsForgeable {
		fmt.Fprintln(output, "Keys\tonly a replaced key vouches for this evidence; unless you have kept it since before the rotation, export it again")
	}
	fmt.Fprintf(output, "Weights\tversions %d to %d match their manifests\n", summary.BaseVersion, summary.Version)
	fmt.Fprintf(output, "Previews\t%d are the rounding of their version, on the grids that its delta gives\n", summary.PreviewCount)
	if summary.SummedRoundCount == 0 {
		fmt.Fprintln(output, "Sums\tnot checked: the evidence has no updates")
	} else {
		fmt.Fprintf(output, "Sums\trounds %d to %d are the exact sums of %d signed updates\n",
			summary.Version-summary.SummedRoundCount+1, summary.Version, summary.SummedUpdateCount)
	}
	fmt.Fprintf(output, "Scales\t%d versions have a scale that agrees with their quorum and delta\n", summary.ScaledRoundCount)
	if summary.ComparedRoundCount == 0 {
		fmt.Fprintln(output, "Steps\tnot checked: that needs the --directory of a member with a saved update")
	} else {
		fmt.Fprintf(output, "Steps\t%d versions have the step, bound and quorum that this member was given\n", summary.ComparedRoundCount)
	}
	fmt.Fprintf(output, "Receipts\t%d saved and merged once, %d stale and never merged, %d outside this evidence\n",
		summary.SavedReceiptCount, summary.StaleReceiptCount, summary.UncoveredReceiptCount)
}
