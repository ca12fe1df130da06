package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
)

func newClusterCommand() *cobra.Command {
	command := newGroupCommand("cluster", "Create, start and maintain a cluster")
	command.AddCommand(
		newClusterInitCommand(), newClusterUpCommand(), newClusterWaitCommand(), newClusterRestartCommand(), newClusterRenewCommand(),
		newAddAggregatorCommand(), newRemoveAggregatorCommand(), newReplaceCoordinatorCommand(), newOverrideRecoveryCommand(),
		newClusterRevokeCommand(), newClusterRevocationsCommand(), newClusterRotateKeyCommand(), newBackupCommand(), newRestoreCommand(),
	)
	return command
}

func addLocalClusterFlags(command *cobra.Command) *localcluster.Options {
	var options localcluster.Options
	command.Flags().IntVar(&options.CoordinatorCount, "coordinators", 3, "coordinators of a new local cluster: 1, 3 or 5")
	command.Flags().IntVar(&options.AggregatorCount, "aggregators", 4, "aggregators of a new local cluster")
	command.Flags().IntVar(&options.StoreCount, "stores", 0, "further aggregators for each replica of a new local cluster, which store its payloads")
	command.Flags().StringVar(&options.Host, "host", localcluster.LoopbackHost, "name or address of this machine on which a new local cluster listens")
	return &options
}

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Generate the keys and configuration of a cluster",
		Long: "Generate the certificate authority, the operator's credentials and one directory per node.\n\n" +
			"With --config, the nodes are those of a cluster file; copy each node's directory to its machine.\n" +
			"Without it, all nodes are on this machine, on free ports.",
		Example: "  sparsemerge cluster init --config cluster.toml\n  sparsemerge cluster init --coordinators 3 --aggregators 2",
		Args:    cobra.NoArgs,
	}
	directory, options := addClusterFlag(command), addLocalClusterFlags(command)
	configPath := command.Flags().String("config", "", "cluster `file` that lists every node")
	for _, name := range []string{"coordinators", "aggregators", "stores", "host"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	command.RunE = func(*cobra.Command, []string) error {
		if *configPath == "" {
			cluster, err := localcluster.CreateCluster(*directory, *options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			return printNodes(command, cluster.Operator.ListNodes(), "Start all nodes with `sparsemerge cluster up --cluster "+*directory+"`.")
		}
		cluster, err := config.LoadCluster(*configPath)
		if err != nil {
			return err
		}
		if err := provision.CreateCluster(*directory, cluster); err != nil {
			return err
		}
		return printNodes(command, provision.ListNodes(*directory, cluster),
			"Copy each directory to its machine and start `sparsemerge coordinator|aggregator --directory DIRECTORY` there.")
	}
	return command
}

func printNodes(command *cobra.Command, nodes []provision.Node, nextStep string) error {
	return printResult(command, nodes, func(output io.Writer) {
		fmt.Fprintln(output, "NODE\tADDRESS\tDIRECTORY")
		for _, node := range nodes {
			fmt.Fprintf(output, "%s\t%s\t%s\n", node.Name, node.Address, node.Directory)
		}
		fmt.Fprintf(output, "\n%s\n", nextStep)
	})
}

func newClusterUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Run every node as its own process on this machine, until Ctrl-C",
		Long: "Run every node as its own process on this machine, until Ctrl-C.\n\n" +
			"The cluster directory is created first if it holds no cluster. The nodes are listed once all are healthy;\n" +
			"with --json, on a single line. Their logs are in the cluster directory's logs/.",
		Args: cobra.NoArgs,
	}
	directory, options := addClusterFlag(command), addLocalClusterFlags(command)
	timeout := command.Flags().Duration("timeout", 2*time.Minute, "how long to wait for the nodes to become healthy")
	getContext := addExitWithStdinFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		cluster, err := localcluster.OpenCluster(*directory, "")
		if errors.Is(err, provision.ErrNoCluster) {
			cluster, err = localcluster.CreateCluster(*directory, *options)
		}
		if err != nil {
			return err
		}
		defer cluster.Close()
		if err := checkLocalClusterFlags(command, cluster); err != nil {
			return err
		}
		ctx := getContext()
		startContext, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		if err := cluster.StartNodes(startContext); err != nil && ctx.Err() == nil {
			return err
		}
		if ctx.Err() == nil {
			if err := printRunningNodes(command, cluster); err != nil {
				return err
			}
		}
		for _, node := range cluster.ListNodes() {
			go reportExit(ctx, node)
		}
		<-ctx.Done()
		return cluster.StopNodes()
	}
	return command
}

// checkLocalClusterFlags refuses flags that contradict an existing cluster, which they cannot change.
func checkLocalClusterFlags(command *cobra.Command, cluster *localcluster.Cluster) error {
	storeCount := len(cluster.ListStores())
	for name, actual := range map[string]any{
		"coordinators": len(cluster.Coordinators), "aggregators": len(cluster.Aggregators) - storeCount,
		"stores": float64(storeCount) / float64(len(cluster.Coordinators)), "host": cluster.Operator.Cluster.Coordinators[0].ListHosts()[0],
	} {
		if flag := command.Flag(name); flag.Changed && flag.Value.String() != fmt.Sprint(actual) {
			return withExitCode(exitUsage, fmt.Errorf("--%s is %s, but the existing cluster in %q has %v; omit the flag, or choose another --cluster",
				name, flag.Value, cluster.Directory, actual))
		}
	}
	return nil
}

func reportExit(ctx context.Context, node *localcluster.Node) {
	<-node.GetExitChannel()
	if ctx.Err() == nil {
		slog.Warn("node exited", "node", node.Name, "state", node.GetExitState().String(), "log", node.LogPath,
			"restart_command", node.FormatRestartCommand())
	}
}

func printRunningNodes(command *cobra.Command, cluster *localcluster.Cluster) error {
	type runningNode struct {
		Name    string `json:"name"`
		Address string `json:"address"`
		PID     int    `json:"pid"`
		Log     string `json:"log"`
	}
	var nodes []runningNode
	for _, node := range cluster.ListNodes() {
		nodes = append(nodes, runningNode{node.Name, node.Address, node.GetPID(), node.LogPath})
	}
	if isJSONOutput(command) {
		return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"directory": cluster.Directory, "nodes": nodes})
	}
	return printResult(command, nil, func(output io.Writer) {
		fmt.Fprintln(output, "NODE\tADDRESS\tPID\tLOG")
		for _, node := range nodes {
			fmt.Fprintf(output, "%s\t%s\t%d\t%s\n", node.Name, node.Address, node.PID, node.Log)
		}
		fmt.Fprintln(output, "\nThe cluster is ready. Press Ctrl-C to stop it.")
	})
}

// addExitWithStdinFlag adds --exit-with-stdin and returns a function that gives the command's resulting context.
func addExitWithStdinFlag(command *cobra.Command) func() context.Context {
	exitWithStdin := command.Flags().Bool("exit-with-stdin", false, "stop when standard input closes, as it does when a parent process dies")
	return func() context.Context {
		if *exitWithStdin {
			return withStdinCancellation(command.Context())
		}
		return command.Context()
	}
}
