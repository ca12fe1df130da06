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
			"it writes a backup without those updates, and exits with code 5. It does the same for blobs that no server can supply.\n" +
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
			omissions = append(omissions, fmt.Sprintf("%d blob(s) that no server could supply", len(summary.LostBlobs)))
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
			"version and create a new run from it. A backup cannot show that a member's key is still valid, so every\n" +
			"member needs a new invitation. Changes since the backup are lost, except the revocations and suspensions\nthat were made with this cluster directory.\n" +
			"The command also replaces the signing key, so it needs the authority/ directory.",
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
			slog.Warn("the backup lacks blobs that no server could supply", "blobs", summary.LostBlobs)
		}
		return printMessage(command, summary, "Restored the backup of %s. No member can connect until it joins with a new invitation.\n"+
			"1. Check `sparsemerge member list`: repeat the weights since then, and the revocations and suspensions that this cluster directory lacks.\n"+
			"2. Invite the members again:\n     sparsemerge member invite --unjoined > invitations.csv\n"+
			"3. Once they have joined, continue with the backup's settings and any that you have changed since:\n     sparsemerge run continue\n"+
			"   If the backup has no result, that command lists the versions to choose from.",
			summary.Time.Format(time.RFC3339))
	})
	return command
}
