package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

func addRunFlag(command *cobra.Command) *string {
	return command.Flags().String("run", "", "name or id of the run (default: the newest run)")
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Write a version as a PEFT adapter directory",
		Long: "Download a version, verify it against its signed manifest, and write a directory that\n" +
			"PeftModel.from_pretrained loads. The default is the result of the newest run: its last version, unless\n" +
			"the members found that clearly worse or did not confirm it. training.json in DIRECTORY names the version.",
		Example: "  sparsemerge export adapter",
		Args:    cobra.ExactArgs(1),
		PreRun:  reduceHeapGrowth,
	}
	selector := addRunFlag(command)
	version := command.Flags().Uint32("version", 0, "export this version, if it is still retained")
	best := command.Flags().Bool("best", false, "export the version with the lowest held-out loss")
	last := command.Flags().Bool("last", false, "export the last version, even if it is clearly worse than the best")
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
			return protocol.NewRefusal(protocol.CodeNotFound, "run %q has no best version, because no version has held-out losses from half of the members; omit --best", run.Name)
		case *best:
			*version = *run.BestVersion
		case *last:
			*version = run.Version
		case !command.Flags().Changed("version"):
			result, err := cluster.Client.WaitForResult(ctx, run.ID)
			if err != nil {
				return err
			}
			if run, err = cluster.FindRun(ctx, run.ID.String()); err != nil { // Reports have arrived during the wait.
				return err
			}
			*version, run.ResultVersion, run.Version, run.IsLastUnconfirmed = result.Version, result.Version, result.LastVersion, result.IsLastUnconfirmed
		case *version > run.Version:
			return protocol.NewRefusal(protocol.CodeNotFound, "--version is %d, but the newest version of run %q is %d", *version, run.Name, run.Version)
		}
		export, err := cluster.ExportVersion(ctx, run.ID, *version, arguments[0])
		if err != nil {
			return err
		}
		result := exportResult{Export: export, BestVersion: run.BestVersion, LastVersion: run.Version}
		return printMessage(command, result, "Exported version %d of run %q to %s.%s", export.Version, run.Name, export.Directory, describeBestVersion(run, export.Version))
	})
	return command
}

type exportResult struct {
	operator.Export
	BestVersion *uint32 `json:"best_version,omitempty"`
	LastVersion uint32  `json:"last_version"`
}

// describeResultCause returns one clause that says why the result of run is not its last version.
func describeResultCause(run protocol.RunStatus) string {
	if run.IsLastUnconfirmed {
		return "fewer than half of the members confirmed the last version"
	}
	return "the last version is clearly worse"
}

// describeBestVersion returns a further line of output if the exported version is not both the best and the last.
func describeBestVersion(run protocol.RunStatus, exported uint32) string {
	if exported == run.ResultVersion && run.IsLastUnconfirmed {
		return fmt.Sprintf("\nIt is the result, because %s; --last exports version %d.", describeResultCause(run), run.Version)
	}
	if exported == run.ResultVersion && exported != run.Version {
		return fmt.Sprintf("\nIt is the best version. The last, version %d, is clearly worse; --last exports it.", run.Version)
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
