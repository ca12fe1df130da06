package main

import (
	"context"

	"github.com/spf13/cobra"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/evidence"
)

func newMemberEvidenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evidence DIRECTORY",
		Short: "Export a run's manifests and deltas, with this member's receipts, for `sparsemerge verify`",
		Args:  cobra.ExactArgs(1),
	}
	directory, roundCount := addMemberDirectoryFlag(command), addEvidenceRoundsFlag(command)
	selector := command.Flags().String("run", "", "the `name` of an experiment, or the id of any run (default: the production run)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := member.NewClient(*directory)
		if err != nil {
			return err
		}
		receipts, _, err := member.ReadReceipts(*directory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), requestTimeout)
		defer cancel()
		options, err := selectMemberRun(ctx, *directory, *selector, cluster)
		if err != nil {
			return err
		}
		options.RoundCount, options.Receipts = *roundCount, receipts
		options.GetNewestVersion = func(ctx context.Context) (uint32, error) {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			current, err := selectMemberRun(ctx, *directory, options.Run.String(), cluster)
			return current.Version, err
		}
		return exportEvidence(command, cluster, arguments[0], options)
	}
	return command
}

// selectMemberRun returns the run that selector names, its last version and the member's id.
func selectMemberRun(ctx context.Context, directory, selector string, cluster *client.Client) (options evidence.ExportOptions, err error) {
	production, err := member.ReadView(ctx, directory, "", cluster)
	for _, experiment := range append([]string{""}, production.Experiments...) {
		view := production
		if experiment != "" {
			view, err = member.ReadView(ctx, directory, experiment, cluster.SelectExperiment(experiment))
		}
		if err != nil || (!view.Run.IsZero() && protocol.MatchesRun(selector, experiment, view.Run)) {
			return evidence.ExportOptions{Run: view.Run, Version: view.Version, Member: view.Member.ID}, err
		}
	}
	if selector == "" {
		return options, protocol.NewRefusal(protocol.CodeNotFound, "the cluster has no run yet")
	}
	if options.Run.UnmarshalText([]byte(selector)) != nil {
		return options, protocol.NewRefusal(protocol.CodeNotFound, "--run is %.80q, expected a run's whole id or one of the experiments %q", selector, production.Experiments)
	}
	result, err := cluster.WaitForResult(ctx, options.Run)
	options.Version, options.Member = result.LastVersion, production.Member.ID
	return options, err
}
