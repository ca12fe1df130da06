// Command sparsemerge runs the nodes of a cluster, a member's agent, and the operator's commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

const version = "0.7.0"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(executeCommand(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

func newRootCommand() *cobra.Command {
	root := newGroupCommand("sparsemerge", "Federated fine-tuning of a LoRA adapter from sparse, signed updates")
	root.Long = root.Short + ".\n\nResults go to standard output and diagnostics to standard error.\n\n" + exitCodeHelp
	root.Version = version + versionSuffix
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().Bool(jsonFlag, false, "print the result as JSON")
	root.PersistentFlags().String(logFormatFlag, "text", "log format: text or json")
	root.PersistentFlags().String(logLevelFlag, "info", "lowest log level: debug, info, warn or error")
	root.AddCommand(
		newClusterCommand(), newCoordinatorCommand(), newAggregatorCommand(),
		newRunCommand(), newMemberCommand(),
		newStatusCommand(), newDashboardCommand(), newAuditCommand(), newExportCommand(), newEvidenceCommand(), newVerifyCommand(),
		newBenchCommand(),
	)
	return root
}

// executeCommand runs the command line and returns the exit code.
func executeCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := prepareCommand(command)
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !isParsed {
		err = withExitCode(exitUsage, err)
	}
	fmt.Fprintf(stderr, "Error: %v\n", err)
	code := getExitCode(err)
	if code == exitUsage {
		fmt.Fprintf(stderr, "Run `%s --help` for usage.\n", command.CommandPath())
	}
	return code
}

// prepareCommand checks the flags and installs the default logger.
func prepareCommand(command *cobra.Command) error {
	for _, check := range []func() error{command.ValidateRequiredFlags, command.ValidateFlagGroups} {
		if err := check(); err != nil {
			return err
		}
	}
	// An unset shell variable must not select the production run for the operator.
	if flag := command.Flags().Lookup("run"); flag != nil && flag.Changed && flag.Value.String() == "" && command.Parent().Name() != "member" {
		return errors.New("--run is empty, expected a name or id of `sparsemerge run list`; omit it for the production run")
	}
	logger, err := newLogger(command)
	if err != nil {
		return err
	}
	slog.SetDefault(logger)
	return nil
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is a usage error.
func newGroupCommand(name, summary string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

// reduceHeapGrowth halves the peak memory of a command whose heap is a few large arrays without pointers, which cost
// almost nothing to collect. See journal/export-and-verify.md.
func reduceHeapGrowth(*cobra.Command, []string) {
	const garbageCollectionPercent = 10
	debug.SetGCPercent(garbageCollectionPercent)
}

// withStdinCancellation returns a context that also ends when standard input closes, as it does when the parent dies.
// The parent sends SIGTERM after a signal that both processes may have received, and SIGKILL after its own timeout.
// So a second SIGTERM, a closed terminal or a closed output pipe must not end the process in the middle of its stop.
func withStdinCancellation(ctx context.Context) context.Context {
	if !signal.Ignored(syscall.SIGHUP) { // Under nohup, the parent continues.
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM, syscall.SIGPIPE)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin) // A read error also means that the parent is gone.
	}()
	return ctx
}
