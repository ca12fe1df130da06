package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"sparsemerge/internal/member"
)

func newMemberStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show this member's progress",
		Long: `Show this member's version, saved and missed rounds, traffic and last error.

It asks the running agent, or reads the stored state if there is none. It does not contact the cluster.`,
		Args: cobra.NoArgs,
	}
	directory, experiment := addMemberDirectoryFlag(command), addMemberRunFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), memberCommandTimeout)
		defer cancel()
		status, err := member.GetRunStatus(ctx, *directory, *experiment)
		if err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { printAgentStatus(output, status) })
	}
	return command
}

func printAgentStatus(output io.Writer, status member.Status) {
	fmt.Fprintf(output, "Member\t%s (%d)\n", status.Name, status.Member)
	switch {
	case !status.AgentRunning:
		fmt.Fprintln(output, "Agent\tnot running")
	case status.MemberState == "":
		fmt.Fprintln(output, "Agent\trunning, not yet connected")
	default:
		fmt.Fprintf(output, "Agent\trunning; member %s, run %s\n", status.MemberState, status.RunState)
	}
	if !status.Run.IsZero() {
		fmt.Fprintf(output, "Run\t%s\nVersion\t%d\n", status.Run, status.Version)
		fmt.Fprintf(output, "Rounds\t%d saved, %d missed\n", status.SavedCount, status.MissedCount)
	}
	if len(status.Experiments) > 0 {
		fmt.Fprintf(output, "Experiments\t%s (select one with --run)\n", strings.Join(status.Experiments, ", "))
	}
	if download := status.Download; download != nil {
		fmt.Fprintf(output, "Download\t%s: %s of %s\n", download.Name, formatBytes(download.ReceivedBytes), formatBytes(download.TotalBytes))
	}
	switch privacy := status.Privacy; {
	case privacy == nil:
		fmt.Fprintln(output, "Privacy\tno private round so far")
	case privacy.IsLost:
		fmt.Fprintln(output, "Privacy\tthe ledger was lost or rolled back, so this member does not train; restore its newest copy")
	default:
		fmt.Fprintf(output, "Privacy\tepsilon %.3g of %g is spent (delta %g)\n", privacy.SpentEpsilon, privacy.Epsilon, privacy.Delta)
	}
	if refusal := status.PolicyRefusal; refusal != nil {
		fmt.Fprintf(output, "Policy\t%s\n\tFix: %s\n", refusal.Cause, refusal.Fix)
	}
	if status.Withdrawn {
		fmt.Fprintln(output, "Roster\tthis member has withdrawn from the run")
	} else if status.AbsenceReason != "" {
		fmt.Fprintf(output, "Roster\tthis member is away, because %s\n", status.AbsenceReason)
	}
	if status.OutboxRound > 0 {
		fmt.Fprintf(output, "Outbox\tthe update of round %d awaits its outcome\n", status.OutboxRound)
	}
	fmt.Fprintf(output, "Traffic\t%s sent, %s received\n", formatBytes(status.BytesSent), formatBytes(status.BytesReceived))
	if status.StateLossCount > 0 {
		fmt.Fprintf(output, "State losses\t%d (the directory was lost, rolled back or corrupt)\n", status.StateLossCount)
	}
	if status.LastError != "" {
		fmt.Fprintf(output, "Last error\t%s\n", status.LastError)
	}
}
