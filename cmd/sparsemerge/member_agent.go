package main

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"sparsemerge/internal/member"
)

const memberDirectoryVariable = "SPARSEMERGE_MEMBER_DIRECTORY"

// addMemberDirectoryFlag adds --directory to a command that runs at a member.
func addMemberDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("directory", cmp.Or(os.Getenv(memberDirectoryVariable), "member"),
		"the member's `directory`, with its key and residual; $"+memberDirectoryVariable+" sets the default")
}

func newMemberAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run the agent between this member's trainer and the cluster",
		Long: `Run the agent between this member's trainer and the cluster.

The agent downloads and verifies versions, keeps the residual, and signs and uploads updates. It retries through
outages and may be killed at any time. The trainer starts an agent itself unless one is running.

It runs until interrupted, and exits with code 4 once the member is revoked. One directory admits one agent,
which serves the production run and every experiment.
With --json, it prints one line with the path of its socket once the trainer can connect.`,
		Example: "  sparsemerge member agent --directory /var/lib/sparsemerge/member",
		Args:    cobra.NoArgs,
	}
	directory := addMemberDirectoryFlag(command)
	getContext := addExitWithStdinFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := member.AgentOptions{Directory: *directory, Logger: slog.Default()}
		if isJSONOutput(command) {
			options.OnListen = func(socketPath string) {
				_ = json.NewEncoder(command.OutOrStdout()).Encode(map[string]string{"socket": socketPath}) // A closed output must not stop the agent.
			}
		}
		return member.RunAgent(getContext(), options)
	}
	return command
}

// addMemberRunFlag adds --run to a command that runs at a member.
func addMemberRunFlag(command *cobra.Command) *string {
	return command.Flags().String("run", "", "the `name` of an experiment (default: the production run)")
}
