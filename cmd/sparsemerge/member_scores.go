package main

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func newMemberReportScoresCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report-scores --run ID",
		Short: "Send this member's task scores to the operator, as sparsemerge-evaluate --report does",
		Long: "Read {\"version\", \"scores\": [{\"task\", \"base_score\", \"score\"}]} from standard input, and replace this member's\n" +
			"earlier scores with it. Scores are from 0 to 1. Nothing is sent if the member or the run uses differential privacy.",
		Args: cobra.NoArgs,
	}
	directory := addMemberDirectoryFlag(command)
	runText := command.Flags().String("run", "", "the run's `id`, as in the adapter's training.json")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var run protocol.RunID
		if err := run.UnmarshalText([]byte(*runText)); err != nil {
			return withExitCode(exitUsage, fmt.Errorf("--run: %w", err))
		}
		var report protocol.TaskReport
		input := json.NewDecoder(command.InOrStdin())
		input.DisallowUnknownFields()
		if err := input.Decode(&report); err != nil {
			return fmt.Errorf("read the scores from standard input: %w", err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), memberCommandTimeout)
		defer cancel()
		if err := member.ReportTaskScores(ctx, *directory, run, report); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.ErrOrStderr(), "Reported %d scores of version %d.\n", len(report.Scores), report.Version)
		return err
	}
	return command
}
