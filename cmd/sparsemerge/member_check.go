package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"sparsemerge/internal/member"
)

func newMemberCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Find what keeps this member from taking part",
		Long: `Find what keeps this member from taking part, and name the fix.

It checks the key, file permissions, each coordinator's reachability and certificate, whether the member is suspended
or revoked, its policy, the stored state and free disk space. It changes nothing, and exits with code 5 if a check fails.`,
		Args: cobra.NoArgs,
	}
	directory, experiment := addMemberDirectoryFlag(command), addMemberRunFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), memberCommandTimeout)
		defer cancel()
		findings := member.RunChecks(ctx, *directory, *experiment)
		isPassed := !slices.ContainsFunc(findings, func(finding member.Finding) bool { return finding.Severity == member.SeverityFailure })
		err := printResult(command, map[string]any{"passed": isPassed, "findings": findings}, func(output io.Writer) {
			for _, finding := range findings {
				fmt.Fprintf(output, "%s\t%s\t%s\n", finding.Severity, finding.Check, finding.Detail)
				if finding.Fix != "" {
					fmt.Fprintf(output, "\t\tFix: %s\n", finding.Fix)
				}
			}
		})
		if err == nil && !isPassed {
			err = withExitCode(exitCheckFailed, errors.New("the member cannot take part until the failures are fixed"))
		}
		return err
	}
	return command
}
