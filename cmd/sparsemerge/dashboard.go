package main

import (
	"net/url"

	"github.com/spf13/cobra"

	"sparsemerge/internal/coordinator/dashboard"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Print a private URL of the status page, and serve it until Ctrl-C",
		Long: "Serve the status page on 127.0.0.1, with the status that it reads from the coordinators. --cluster may also be a copy of monitor/.\n" +
			"The URL has a random token and gives read-only access.",
		Args: cobra.NoArgs,
	}
	directory := addClusterFlag(command)
	selector := addRunFlag(command)
	port := command.Flags().Uint16("port", 0, "loopback port, for an SSH tunnel (default: a free port)")
	command.RunE = func(*cobra.Command, []string) error {
		cluster, err := operator.OpenForStatus(*directory)
		if err != nil {
			return err
		}
		server, err := dashboard.NewServer(*port, cluster.NewReporter().GetReport)
		if err != nil {
			return err
		}
		address := server.URL
		if *selector != "" {
			address += "?" + url.Values{protocol.ParameterRun: {*selector}}.Encode()
		}
		if err := printMessage(command, map[string]string{"url": address}, "%s", address); err != nil {
			return err
		}
		return server.ServeRequests(command.Context())
	}
	return command
}
