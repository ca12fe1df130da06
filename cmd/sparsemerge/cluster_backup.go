package main

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/operator"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy the members, runs, versions and audit log of a running cluster",
		Long: "Write a consistent copy of the replicated state to a new DIRECTORY while rounds continue.\n" +
			"If the open round has saved updates, the command first waits for its publication. If that does not come,\n" +
			"it writes a backup without those updates, and exits with code 5. It does the same for blobs that every coordinator has lost.\n" +
			"The backup holds no private keys; keep the cluster directory too.",
		Args: cobra.ExactArgs(1),
	}
	waitTimeout := command.Flags().Duration("wait", 0, "how long to wait for that publication (default: until two minutes after the round's deadline)")
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		summary, err := cluster.CreateBackup(ctx, arguments[0], *waitTimeout)
		if err != nil {
			return err
		}
		err = printMessage(command, summary, "Wrote a backup of %s to %s.", formatBytes(summary.ByteCount), arguments[0])
		var omissions []string
		if summary.UnpublishedUpdateCount > 0 {
			omissions = append(omissions, fmt.Sprintf("%d saved update(s) whose round was not published in time", summary.UnpublishedUpdateCount))
		}
		if len(summary.LostBlobs) > 0 {
			omissions = append(omissions, fmt.Sprintf("%d blob(s) that every coordinator has lost", len(summary.LostBlobs)))
		}
		if err == nil && omissions != nil {
			return withExitCode(exitCheckFailed, fmt.Errorf("the backup can be restored, but lacks %s; "+
				"keep the earlier backups, see `sparsemerge status`, and make another backup", strings.Join(omissions, " and ")))
		}
		return err
	})
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Load a backup into an empty cluster",
		Long: "Load a backup into a running cluster that has the original keys and empty data directories.\n\n" +
			"Members may already hold versions newer than the backup, so a restored run never continues: export its last\n" +
			"version and create a new run from it. Members keep their keys.\n" +
			"Revocations, suspensions and other changes that were made with this cluster directory since the backup stay in force.",
		Args: cobra.ExactArgs(1),
	}
	setTransferAction(command, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		summary, err := cluster.RestoreBackup(ctx, arguments[0])
		if err != nil {
			return err
		}
		if summary.UnpublishedUpdateCount > 0 {
			slog.Warn("the backup lacks updates that were saved before it", "update_count", summary.UnpublishedUpdateCount)
		}
		if len(summary.LostBlobs) > 0 {
			slog.Warn("the backup lacks blobs that every coordinator had lost", "blobs", summary.LostBlobs)
		}
		return printMessage(command, summary, "Restored the backup of %s, and repeated the later changes to its members that this cluster directory has recorded (%d).\n"+
			"Members that `sparsemerge member list` shows as invited need an invitation with --reinvite.\n"+
			"To continue training with the run's settings:\n  sparsemerge run continue", summary.Time.Format(time.RFC3339), summary.MemberChangeCount)
	})
	return command
}
