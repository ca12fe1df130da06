package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
)

func newClusterRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Replace the key of a node, the operator or the monitor, and revoke its earlier certificates",
		Long: "Issue a new key and certificate for NAME, and revoke all its earlier certificates. Coordinators and aggregators\n" +
			"close their connections with those and refuse new ones. A node is unavailable until it has the new identity.pem,\n" +
			"so revoke one coordinator at a time. The command needs the authority/ directory, and a majority of the\n" +
			"coordinators without counting NAME. A replaced coordinator gets no new certificate.\n" +
			"The revocation of a coordinator also replaces the signing key.",
		Example: "  sparsemerge cluster revoke operator\n  sparsemerge cluster revoke monitor\n  sparsemerge cluster revoke aggregator-2",
		Args:    cobra.ExactArgs(1),
	}
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		name := arguments[0]
		revocations, err := cluster.RevokeCertificates(ctx, name)
		if err != nil {
			return err
		}
		if cluster.IsFormerCoordinator(name) {
			return printMessage(command, revocations, "Revoked the certificates of the replaced %s.", name)
		}
		nextStep := ""
		if cluster.IsOnlyCoordinator(name) {
			nextStep = " Then run `sparsemerge cluster wait`, which replaces the signing key."
		}
		return printMessage(command, revocations, "Revoked the earlier certificates of %s. Copy %s to each machine that uses it.%s",
			name, filepath.Join(cluster.Directory, name, identity.IdentityFile), nextStep)
	})
	return command
}

func newClusterRotateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-key",
		Short: "Replace the key that signs descriptors, receipts and manifests",
		Long: "Replace the signing key. The new key signs every version after the newest one, and a run continues meanwhile.\n" +
			"Members follow by themselves, and no file needs to be copied to a node. The command needs the authority/ directory\n" +
			"and a majority of the coordinators. After a failure, repeat it.\n\n" +
			"Every coordinator that is not revoked gets the new key. If a coordinator's directory has leaked, revoke it instead.",
		Args: cobra.NoArgs,
	}
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		epoch, err := cluster.RotateSigningKey(ctx)
		if err != nil {
			return err
		}
		return printMessage(command, epoch, "The signing key is now %x, in epoch %d. Give auditors the new %s.",
			epoch.Key, epoch.Number, filepath.Join(cluster.Directory, provision.MonitorDirectory, identity.ClusterKeyFile))
	})
	return command
}

func newClusterRevocationsCommand() *cobra.Command {
	command := &cobra.Command{Use: "revocations", Short: "List the revoked certificates of nodes, operator and monitor", Args: cobra.NoArgs}
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		revocations, err := cluster.Client.GetRevocations(ctx)
		if err != nil {
			return err
		}
		return printResult(command, revocations, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tREVOKED CERTIFICATES")
			for _, name := range slices.Sorted(maps.Keys(revocations)) {
				scope := "all"
				if cutoff := revocations[name]; cutoff.Before(identity.PermanentCutoff) {
					scope = "issued before " + cutoff.Add(identity.ClockTolerance).Format(time.RFC3339)
				}
				fmt.Fprintf(output, "%s\t%s\n", name, scope)
			}
		})
	})
	return command
}
