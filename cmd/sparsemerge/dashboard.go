package main

import (
	"github.com/spf13/cobra"

	"sparsemerge/internal/coordinator/dashboard"
	"sparsemerge/internal/operator"
)

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Print a private URL of the status page, and serve it until Ctrl-C",
		Long: "The coordinators serve the status page only to the operator's certificate. This command holds that certificate\n" +
			"for a browser: it listens on 127.0.0.1 and prints a URL with a random token. The URL gives read-only access.",
		Args: cobra.NoArgs,
	}
	directory := addClusterFlag(command)
	port := command.Flags().Uint16("port", 0, "loopback port, for an SSH tunnel (default: a free port)")
	command.RunE = func(*cobra.Command, []string) error {
		cluster, err := operator.Open(*directory)
		if err != nil {
			return err
		}
		proxy, err := dashboard.ListenProxy(*port, cluster.CoordinatorHTTP, cluster.Cluster.ListCoordinators())
		if err != nil {
			return err
		}
		if err := printMessage(command, map[string]string{"url": proxy.URL}, "%s", proxy.URL); err != nil {
			return err
		}
		return proxy.Serve(command.Context())
	}
	return command
}
