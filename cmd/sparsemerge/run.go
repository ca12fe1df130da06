package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

func newRunCommand() *cobra.Command {
	command := newGroupCommand("run", "Create and control training runs")
	command.AddCommand(
		newRunCreateCommand(), newRunContinueCommand(), newRunUpdateCommand(), newRunListCommand(), newRunFollowCommand(), newRunDefaultsCommand(),
		newRunControlCommand(protocol.ActionPause, "Let the open round finish, and open no further round"),
		newRunControlCommand(protocol.ActionResume, "Continue a paused run"),
		newRunControlCommand(protocol.ActionStop, "Close and publish the open round, and finish the run permanently"),
		newRunControlCommand(protocol.ActionDeleteWeights, "Permanently delete the weights of a replaced run, including its result"),
	)
	return command
}

// addSettingsFlags adds --rounds, --duration, --settings and --set, and returns the function that applies them.
func addSettingsFlags(command *cobra.Command) func(protocol.RunSettings) (protocol.RunSettings, error) {
	rounds := command.Flags().Int("rounds", 0, "total number of rounds after which the run finishes")
	duration := command.Flags().Duration("duration", 0, "total training time, such as 8h, after which the run finishes; replaces --rounds")
	command.MarkFlagsMutuallyExclusive("rounds", "duration")
	path := command.Flags().String("settings", "", "TOML `file` with run settings; see \"sparsemerge run defaults\"")
	assignments := command.Flags().StringArray("set", nil, "one setting as `KEY=VALUE`; may be repeated")
	return func(settings protocol.RunSettings) (protocol.RunSettings, error) {
		if command.Flags().Changed("rounds") {
			*assignments = append(*assignments, fmt.Sprintf("rounds=%d", *rounds), "duration_seconds=0")
		}
		if command.Flags().Changed("duration") {
			if *duration <= 0 {
				return settings, fmt.Errorf("--duration is %s, expected a positive time such as 8h", *duration)
			}
			*assignments = append(*assignments, fmt.Sprintf("duration_seconds=%g", duration.Seconds()))
		}
		return operator.OverrideRunSettings(settings, *path, *assignments)
	}
}

// addMembersFlag adds --members, and returns the function that applies it. That returns the names in ascending order.
func addMembersFlag(command *cobra.Command, defaultText string) func([]string) ([]string, error) {
	names := command.Flags().StringSlice("members", nil, "the run's only members, as one CSV row of `names` (default: "+defaultText+")")
	return func(members []string) ([]string, error) {
		if !command.Flags().Changed("members") {
			return members, nil
		}
		if len(*names) == 0 { // An unset shell variable must not include every member.
			return nil, errors.New("--members is empty, expected names of `sparsemerge member list`")
		}
		for index, name := range *names {
			(*names)[index] = operator.NormalizeName(name)
		}
		return slices.Compact(slices.Sorted(slices.Values(*names))), nil
	}
}

func newRunCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --adapter DIRECTORY",
		Short: "Start a run from a PEFT adapter directory",
		Long: "Start the production run, or with --experiment a run beside it that never replaces its adapter.\n" +
			"Settings come from the defaults, then --settings, then --set, then --rounds or --duration.\n" +
			"Without rounds or a duration, the run trains for one hour.",
		Example: "  sparsemerge run create --adapter initial-adapter --duration 8h --set minimum_members=20\n" +
			"  sparsemerge run create --adapter rank-32 --experiment rank-32 --members adler,baker,chen,diaz,evans,fox",
		Args: cobra.NoArgs,
	}
	directory := command.Flags().String("adapter", "", "`directory` with adapter_config.json and adapter_model.safetensors")
	name := command.Flags().String("name", "", "name of the run (default: the adapter directory's name)")
	experiment := command.Flags().String("experiment", "", "start an experiment with this `name`, which members and later commands pass as --run")
	command.MarkFlagsMutuallyExclusive("name", "experiment")
	overrideMembers := addMembersFlag(command, "every member, also those who join later")
	overrideSettings := addSettingsFlags(command)
	requireFlag(command, "adapter")
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		settings, err := overrideSettings(protocol.GetDefaultRunSettings())
		if err != nil {
			return err
		}
		path, err := filepath.Abs(*directory)
		if err != nil {
			return err
		}
		initial, err := operator.ReadInitialAdapter(*directory)
		if err != nil {
			return err
		}
		request := protocol.RunRequest{Run: protocol.NewRunID(), Name: cmp.Or(*name, filepath.Base(path)), Settings: settings}
		if request.IsExperiment = command.Flags().Changed("experiment"); request.IsExperiment {
			request.Name = *experiment
		}
		if request.Members, err = overrideMembers(nil); err != nil {
			return err
		}
		if err := cluster.CheckRunRequest(ctx, request); err != nil {
			return err
		}
		cluster.WaitForLastResult(ctx, *experiment)
		id, err := cluster.SubmitRun(ctx, request, initial)
		if err != nil {
			return err
		}
		return printCreatedRun(ctx, command, cluster, id, "")
	})
	return command
}

func newRunContinueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "continue",
		Short: "Start a new run from the result of a run",
		Long: "Stop a run unless it has ended, and start a new one from its result. If that is undecided, it starts from the\n" +
			"newest version that the members have confirmed, or asks for a version if the best one is unconfirmed.\n" +
			"The new run has the same settings and members, except those that are given.\n" +
			"An experiment stays one. Trainers that run with --follow join it.",
		Example: "  sparsemerge run continue --rounds 40",
		Args:    cobra.NoArgs,
		PreRun:  reduceHeapGrowth,
	}
	selector := addRunFlag(command)
	name := command.Flags().String("name", "", "name of the new run (default: that of the previous run)")
	version := command.Flags().Uint32("version", 0, "start from this version, if it is still retained")
	last := command.Flags().Bool("last", false, "start from the last version, even if the members have not accepted it")
	command.MarkFlagsMutuallyExclusive("version", "last")
	objective := command.Flags().String("objective", "", "kinds of records to train on, such as chat or text+chat; the members' policies must allow it")
	overrideMembers := addMembersFlag(command, "those of the previous run")
	hasAllMembers := command.Flags().Bool("all-members", false, "include every member, even if the previous run named its members")
	command.MarkFlagsMutuallyExclusive("members", "all-members")
	overrideSettings := addSettingsFlags(command)
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		if *objective != "" && !slices.Contains(protocol.BuiltInObjectives, *objective) {
			return fmt.Errorf("--objective is %q, expected one of %q", *objective, protocol.BuiltInObjectives)
		}
		previous, err := cluster.FindRun(ctx, *selector)
		if err != nil {
			return err
		}
		settings, err := overrideSettings(previous.Settings)
		if err != nil {
			return err
		}
		request := protocol.RunRequest{Run: protocol.NewRunID(), Name: cmp.Or(*name, previous.Name), Settings: settings, IsExperiment: previous.Experiment != ""}
		if request.GetExperiment() != previous.Experiment {
			return fmt.Errorf("--name is %q, but an experiment keeps its name; use `sparsemerge export` and `sparsemerge run create`", *name)
		}
		if !*hasAllMembers {
			if request.Members, err = overrideMembers(previous.Members); err != nil {
				return err
			}
		}
		created, err := cluster.FindUnconfirmedContinuation(ctx, previous.Experiment, previous.ID)
		if err != nil {
			return err
		}
		isRepeated := created != nil && settings == created.Settings && request.Name == created.Name && slices.Equal(request.Members, created.Members)
		if isRepeated && *objective != "" {
			if isRepeated, err = cluster.HasObjective(ctx, created.ID, *objective); err != nil {
				return err
			}
		}
		start := operator.StartChoice{IsLast: *last, Objective: *objective}
		if command.Flags().Changed("version") {
			start.Version = version
		}
		if isRepeated {
			sourceRun, source, isSource, err := cluster.FindContinuedVersion(ctx, created.ID, start)
			if err != nil {
				return err
			}
			if isSource {
				return printCreatedRun(ctx, command, cluster, created.ID, describeSource(sourceRun, source)+" in the previous attempt of this command,")
			}
			previous.ID = sourceRun // The refusal then names the run that the operator must stop first.
		}
		id, source, err := cluster.ContinueRun(ctx, previous.ID, start, request)
		if err != nil {
			return err
		}
		return printCreatedRun(ctx, command, cluster, id, describeSource(previous.ID, source))
	})
	return command
}

// describeSource also warns if source is the fallback of an undecided result.
func describeSource(previous protocol.RunID, source protocol.RunResult) string {
	if source.IsUndecided {
		slog.Warn("the result of the previous run is undecided, so the new run lacks its later training; to keep that, stop the new run and pass --run and --last",
			"run", previous, "version", source.Version, "last_version", source.LastVersion)
	}
	return fmt.Sprintf(" from version %d of run %s", source.Version, previous)
}

// printCreatedRun describes run id once it has opened a round or waits for members. origin follows the run's name.
func printCreatedRun(ctx context.Context, command *cobra.Command, cluster *operator.Operator, id protocol.RunID, origin string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	run, err := cluster.WaitForRun(ctx, id)
	if err != nil {
		return err
	}
	status, err := cluster.Client.GetRunState(ctx, id.String())
	if err != nil {
		return err
	}
	if err := cluster.ClearContinuation(run.Experiment); err != nil {
		return err
	}
	return printResult(command, run, func(output io.Writer) {
		fmt.Fprintf(output, "Created run %q (%s)%s with %s parameters; it is %s.\n", run.Name, run.ID, origin, formatCount(run.ParameterCount), run.State)
		fmt.Fprintf(output, "The run is %s.\n", describePrivacy(run.Settings))
		if message := health.DescribeMissingMembers(status); message != "" {
			fmt.Fprintf(output, "Note: %s.\n", health.SelectRunInCommands(message, run.Experiment))
		}
		if run.Experiment != "" {
			fmt.Fprintf(output, "It is an %s. Members and later commands select it with --run %s.\n", describeKind(run), run.Name)
		}
	})
}

func newRunUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update",
		Short: "Change the settings of a run, or extend it",
		Long: "Change settings from the next round on; the audit log records the change, and members need no restart.\n" +
			"A higher --rounds or --duration also continues a complete run. Privacy cannot be changed.",
		Example: "  sparsemerge run update --rounds 120 --set training_seconds=90",
		Args:    cobra.NoArgs,
	}
	overrideSettings := addSettingsFlags(command)
	selector := addRunFlag(command)
	command.MarkFlagsOneRequired("rounds", "duration", "settings", "set")
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		run, err := cluster.FindRun(ctx, *selector)
		if err != nil {
			return err
		}
		settings, err := overrideSettings(run.Settings)
		if err != nil {
			return err
		}
		format := "Updated run %q from its next round on; it is %s, with %s trained.\nThe run is %s."
		if settings == run.Settings {
			format = "Run %q already has these settings; it is %s, with %s trained.\nThe run is %s."
		}
		if run, err = cluster.UpdateRun(ctx, run, settings); err != nil {
			return err
		}
		if err := cluster.ClearContinuation(run.Experiment); err != nil {
			return err
		}
		return printMessage(command, run, format, run.Name, run.State, describeProgress(run), describePrivacy(run.Settings))
	})
	return command
}

func newRunControlCommand(action protocol.RunAction, summary string) *cobra.Command {
	command := &cobra.Command{Use: string(action), Short: summary, Args: cobra.NoArgs}
	selector := addRunFlag(command)
	if action == protocol.ActionDeleteWeights {
		command.Flag("run").Usage = "whole `id` of the run"
	}
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		run, err := cluster.ControlRun(ctx, *selector, action)
		if err != nil {
			return err
		}
		if action == protocol.ActionDeleteWeights {
			return printMessage(command, run, "Deleted the weights of run %q (%s).", run.Name, run.ID)
		}
		if err := cluster.ClearContinuation(run.Experiment); err != nil {
			return err
		}
		return printMessage(command, run, "Run %q is %s at version %d.", run.Name, run.State, run.Version)
	})
	return command
}

func newRunListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the production runs and then the experiments, oldest first", Args: cobra.NoArgs}
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		status, err := cluster.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return printResult(command, status.ListRuns(), func(output io.Writer) {
			fmt.Fprintln(output, "ID\tNAME\tSTATE\tVERSION\tTRAINED\tPARAMETERS\tKIND")
			for _, run := range status.ListRuns() {
				fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\t%s\n",
					run.ID, run.Name, run.State, run.Version, describeProgress(run), formatCount(run.ParameterCount), describeKind(run))
			}
		})
	})
	return command
}

func newRunDefaultsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "defaults", Short: "Print the default run settings, as a file for `run create --settings`", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings := protocol.GetDefaultRunSettings()
			content, err := toml.Marshal(settings)
			if err != nil {
				return err
			}
			return printResult(command, settings, func(output io.Writer) { fmt.Fprint(output, string(content)) })
		},
	}
}
