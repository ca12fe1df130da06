package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

func addRunFlag(command *cobra.Command) *string {
	return command.Flags().String("run", "", "name or id of the run (default: the production run)")
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Write a version as a PEFT adapter directory",
		Long: "Download a version, verify it against its signed manifest, and write a directory that\n" +
			"PeftModel.from_pretrained loads. The default is the result of the run or, while it is active, its best\n" +
			"version if most members have confirmed that. Otherwise name a version. README.md in DIRECTORY describes it.",
		Example: "  sparsemerge export adapter",
		Args:    cobra.ExactArgs(1),
		PreRun:  reduceHeapGrowth,
	}
	selector := addRunFlag(command)
	version := command.Flags().Uint32("version", 0, "export this version, if it is still retained")
	best := command.Flags().Bool("best", false, "export the best version, even if the members have evaluated only its preview")
	last := command.Flags().Bool("last", false, "export the last version, even if the members have not accepted it")
	force := command.Flags().Bool("force", false, "replace an adapter in DIRECTORY")
	command.MarkFlagsMutuallyExclusive("version", "best", "last")
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		if err := operator.CheckExportDirectory(arguments[0]); err != nil && !*force {
			return err
		}
		run, err := cluster.FindRun(ctx, *selector)
		switch {
		case err != nil:
			return err
		case *best && run.Settings.Privacy.IsRequired():
			return protocol.NewRefusal(protocol.CodeNotFound, "run %q is private, so it has no held-out loss and no best version; omit --best, or use --version", run.Name)
		case *best && run.BestVersion == nil:
			return protocol.NewRefusal(protocol.CodeNotFound, "run %q has no best version, because most members have not reported a held-out loss of its start; omit --best", run.Name)
		case *best:
			*version = *run.BestVersion
		case *last:
			*version = run.Version
		case !command.Flags().Changed("version"):
			if run, err = waitForDecidedResult(ctx, cluster, run); err != nil {
				return err
			}
			*version = run.ResultVersion
		case *version > run.Version:
			return protocol.NewRefusal(protocol.CodeNotFound, "--version is %d, but the newest version of run %q is %d", *version, run.Name, run.Version)
		}
		export, err := cluster.ExportVersion(ctx, run.ID, *version, arguments[0])
		if err != nil {
			return err
		}
		if isWritten, err := operator.WriteModelCard(run, export); err != nil {
			return fmt.Errorf("write the model card: %w", err)
		} else if !isWritten {
			slog.Warn("the export has no model card, because the directory has another README.md", "directory", export.Directory)
		}
		result := exportResult{Export: export, BestVersion: run.BestVersion, LastVersion: run.Version, IsPublic: run.IsResultPublic && *version == run.ResultVersion}
		return printMessage(command, result, "Exported version %d of run %q to %s.%s", export.Version, run.Name, export.Directory, describeBestVersion(run, export.Version))
	})
	return command
}

type exportResult struct {
	operator.Export
	BestVersion *uint32 `json:"best_version,omitempty"`
	LastVersion uint32  `json:"last_version"`
	// IsPublic is true if the export is a result that was chosen on public text.
	IsPublic bool `json:"is_public,omitzero"`
}

// waitForDecidedResult returns the status of a run once it has a result, and refuses an undecided one.
func waitForDecidedResult(ctx context.Context, cluster *operator.Operator, run protocol.RunStatus) (protocol.RunStatus, error) {
	if _, err := cluster.WaitForResult(ctx, run, "waiting for the members' vote on the result"); err != nil {
		return protocol.RunStatus{}, err
	}
	run, err := cluster.FindRun(ctx, run.ID.String())
	if err == nil && run.IsResultUndecided {
		err = protocol.NewRefusal(protocol.CodeConflict, "the result of run %q is %s. %s",
			run.Name, describeResult(run), operator.DescribeVersionChoices(run.ResultVersion, run.UnconfirmedVersion))
	}
	return run, err
}

// describeResult completes the sentence "the result is".
func describeResult(run protocol.RunStatus) string {
	description := fmt.Sprintf("version %d", run.ResultVersion)
	switch {
	case run.IsResultPending:
		return fmt.Sprintf("pending, until most members have compared version %d with the start", run.Version)
	case run.UnconfirmedVersion > 0 && !operator.HasEnded(run):
		return fmt.Sprintf("undecided, because the run is %s, and members evaluate only previews until it finishes", run.State)
	case run.IsResultUndecided:
		return fmt.Sprintf("undecided, because too few members have compared version %d with the start", run.Version)
	case run.ResultVersion == run.Version:
	case run.IsLastUnconfirmed:
		description += fmt.Sprintf(", because too few members have accepted version %d", run.Version)
	default:
		description += fmt.Sprintf(", because the members have rejected version %d", run.Version)
	}
	if run.IsResultInherited {
		description += "; it is unverified, because an earlier release selected it"
	} else if run.IsResultPublic {
		description += "; it is unverified on contracts, because a private run compares versions only on public text"
	}
	return description
}

// describeBestVersion returns a further line of output unless the exported version is the last, and the best on held-out text.
func describeBestVersion(run protocol.RunStatus, exported uint32) string {
	if exported == run.ResultVersion && !run.IsResultUndecided && (exported != run.Version || run.IsResultPublic || run.IsResultInherited) {
		return fmt.Sprintf("\nThe result is %s.", describeResult(run))
	}
	if exported > 0 && exported == run.UnconfirmedVersion {
		return "\nIt is unverified, because too few members have evaluated its exact weights."
	}
	if run.BestVersion == nil || *run.BestVersion == exported {
		return ""
	}
	changes := map[uint32]float64{}
	for _, point := range run.Losses {
		if point.Representative {
			changes[point.Version] = point.Change
		}
	}
	comparison := fmt.Sprintf("fewer than half of the members have evaluated version %d", exported)
	if change, isEvaluated := changes[exported]; isEvaluated && change > changes[*run.BestVersion] {
		comparison = fmt.Sprintf("its held-out loss is lower by %.3g", change-changes[*run.BestVersion])
	} else if isEvaluated {
		comparison = "the last that most members found no worse"
	}
	return fmt.Sprintf("\nThe best is version %d (%s); --best exports it.", *run.BestVersion, comparison)
}
