package main

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
)

func newClusterWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "wait", Short: "Wait until every node is healthy, so that one may be stopped", Args: cobra.NoArgs,
	}
	setOperatorAction(command, 5*time.Minute, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		if err := cluster.WaitUntilHealthy(ctx); err != nil {
			return err
		}
		return printNodes(command, cluster.OmitRemovedAggregators().ListNodes(), "All nodes are healthy.")
	})
	return command
}

func newClusterRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart -- COMMAND...",
		Short: "Restart the nodes one at a time, without stopping the run",
		Long: "Run COMMAND once for each node, and wait before each until all nodes are healthy. The order is that of an\n" +
			"upgrade: the coordinators, with the leader last, and then the aggregators.\n" +
			"In COMMAND, {role}, {id} and {host} stand for the node's. The first failure ends the procedure.",
		Example: "  sparsemerge cluster restart -- ssh {host} sudo systemctl restart sparsemerge-{role}@{id}",
		Args:    cobra.MinimumNArgs(1),
	}
	setOperatorAction(command, 30*time.Minute, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		nodes, err := cluster.RestartNodes(ctx, func(node provision.Node) error {
			expanded := operator.ExpandCommand(arguments, node)
			restart := exec.CommandContext(ctx, expanded[0], expanded[1:]...)
			restart.Stdin, restart.Stdout, restart.Stderr = command.InOrStdin(), command.ErrOrStderr(), command.ErrOrStderr()
			return restart.Run()
		})
		if err != nil {
			return err
		}
		return printNodes(command, nodes, "All nodes were restarted, in this order, and are healthy.")
	})
	return command
}

func newClusterRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew",
		Short: "Issue new certificates, and rewrite each node's configuration from cluster.toml",
		Long: "Issue new certificates, and rewrite each node's configuration from cluster.toml.\n\n" +
			"A running node loads a new identity.pem within a second; a changed node.toml needs a restart.\n" +
			"Members need no change. The command also works after the certificates have expired.",
		Args: cobra.NoArgs,
	}
	directory := addClusterFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		cluster, err := provision.LoadCluster(*directory)
		if err != nil {
			return err
		}
		for _, node := range provision.ListNodes(*directory, cluster)[:len(cluster.Coordinators)] {
			if written, err := config.LoadNode(node.Directory); err == nil && written.Address != node.Address {
				slog.Warn("unless every data directory is empty, the cluster keeps the previous address; "+
					"revert it, renew again, and use `sparsemerge cluster replace-coordinator`", "node", node.Name, "previous", written.Address, "address", node.Address)
			}
		}
		if err := provision.WriteNodes(*directory, cluster); err != nil {
			return err
		}
		return printNodes(command, provision.ListNodes(*directory, cluster),
			fmt.Sprintf("The new certificates are valid for %d days. Copy each identity.pem to its machine, and monitor/ to Prometheus.", cluster.CertificateDays))
	}
	return command
}

func addServerFlags(command *cobra.Command) *config.Server {
	var server config.Server
	command.Flags().StringVar(&server.Address, "address", "", "`host:port` at which others reach the new node")
	command.Flags().StringVar(&server.Listen, "listen", "", "`host:port` that the new node binds, if it is not --address")
	command.Flags().StringSliceVar(&server.Names, "names", nil, "further DNS names and IP addresses for its certificate")
	requireFlag(command, "address")
	return &server
}

func printNewNode(command *cobra.Command, node provision.Node, remark string) error {
	return printMessage(command, node, "Copy %s to the machine of %s and start `sparsemerge %s --directory DIRECTORY` there.%s",
		node.Directory, node.Address, node.Role, remark)
}

func newAddAggregatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-aggregator --address HOST:PORT", Short: "Create the directory of another aggregator", Args: cobra.NoArgs,
		Long: "Create the directory of another aggregator. The coordinators use it as soon as it runs.",
	}
	directory, server := addClusterFlag(command), addServerFlags(command)
	command.Flags().Uint64Var(&server.Replica, "replica", 0, "`number` of the replica whose payloads the aggregator stores; by default it stores none")
	command.RunE = func(*cobra.Command, []string) error {
		node, err := provision.AddAggregator(*directory, *server)
		if err != nil {
			return err
		}
		return printNewNode(command, node, "")
	}
	return command
}

func newRemoveAggregatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove-aggregator ID", Short: "Revoke an aggregator's certificates and remove it from cluster.toml", Args: cobra.ExactArgs(1),
		Long: "Revoke an aggregator's certificates, which needs a quorum, and remove it from cluster.toml.\n" +
			"It receives no further update, even if it keeps running. If it is a store, the command first\n" +
			"waits until the other stores of its replica have its payloads, so keep it running until then.",
	}
	setOperatorAction(command, 30*time.Minute, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		id, err := parseNodeID(arguments[0])
		if err != nil {
			return err
		}
		node, err := cluster.RemoveAggregator(ctx, id)
		if err != nil {
			return err
		}
		return printMessage(command, node, "Removed %s and revoked its certificates. Stop it, and delete its directory here and at %s.", node.Name, node.Address)
	})
	return command
}

func newReplaceCoordinatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-coordinator ID --address HOST:PORT",
		Short: "Replace a coordinator permanently",
		Long: "Replace coordinator ID with a new one, which has a new id and an empty disk. The other coordinators must have\n" +
			"a quorum. The new one becomes a voter, and the old one is removed and its certificates revoked, once the new one\nhas caught up. " +
			"Until then, no other coordinator can be replaced, and the command with either id corrects the address.",
		Args: cobra.ExactArgs(1),
	}
	server := addServerFlags(command)
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		id, err := parseNodeID(arguments[0])
		if err != nil {
			return err
		}
		node, err := cluster.ReplaceCoordinator(ctx, id, *server)
		if err != nil {
			return err
		}
		return printNewNode(command, node, "\nThen run `sparsemerge cluster wait`, and copy the other nodes' new node.toml to their machines.")
	})
	return command
}

func newOverrideRecoveryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "override-recovery ID",
		Short: "Let a recovering coordinator stop waiting for lost peers",
		Long: "After a reboot, a coordinator cannot tell its disk from an old copy, so it waits for the answers of a\n" +
			"majority that does not include itself: both peers of three coordinators, or three of five.\n" +
			"This command states that its disk is current, and lets it continue without the peers that do not answer.\n" +
			"It needs the authority/ directory, because the coordinator may have forgotten that an operator certificate is revoked.\n\n" +
			"If the disk is in fact old or empty, acknowledged updates can be lost and versions can go back.",
		Args: cobra.ExactArgs(1),
	}
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		id, err := parseNodeID(arguments[0])
		if err != nil {
			return err
		}
		if err := cluster.OverrideRecovery(ctx, id); err != nil {
			return err
		}
		return printMessage(command, map[string]uint64{"id": id},
			"Coordinator %d no longer waits. Replace the lost peers with `sparsemerge cluster replace-coordinator`.", id)
	})
	return command
}

func parseNodeID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, withExitCode(exitUsage, fmt.Errorf("ID is %q, expected the number of a node in cluster.toml", text))
	}
	return id, nil
}
