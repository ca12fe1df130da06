package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"sparsemerge/internal/aggregator"
	"sparsemerge/internal/coordinator"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

type runNodeFunc func(context.Context, config.Node, *identity.Credentials, *slog.Logger) error

func newCoordinatorCommand() *cobra.Command {
	return newNodeCommand(identity.RoleCoordinator, "Run one coordinator replica",
		func(ctx context.Context, node config.Node, credentials *identity.Credentials, logger *slog.Logger) error {
			return coordinator.RunService(ctx, coordinator.Config{Node: node, Credentials: credentials, Logger: logger})
		})
}

func newAggregatorCommand() *cobra.Command {
	return newNodeCommand(identity.RoleAggregator, "Run one aggregator", aggregator.RunService)
}

func newNodeCommand(role identity.Role, summary string, runNode runNodeFunc) *cobra.Command {
	command := &cobra.Command{
		Use: string(role) + " --directory DIRECTORY", Short: summary, Args: cobra.NoArgs,
		Long: summary + " until SIGINT or SIGTERM, from a directory that `sparsemerge cluster init` wrote.",
	}
	directory := command.Flags().String("directory", "", "the node's `directory`, with node.toml and its credentials")
	requireFlag(command, "directory")
	getContext := addExitWithStdinFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		node, err := config.LoadNode(*directory)
		if err != nil {
			return fmt.Errorf("%w; --directory must be a node's directory from `sparsemerge cluster init`, such as cluster/%s-1", err, role)
		}
		credentials, err := identity.LoadCredentials(*directory)
		if err != nil {
			return err
		}
		if credentials.Role != role {
			return fmt.Errorf("the certificate in %q has role %q, expected %q", *directory, credentials.Role, role)
		}
		logger := slog.With("node", fmt.Sprintf("%s-%d", role, node.ID))
		logger.Info("starting", "release", version, "address", node.Address, "listen", node.Listen, "certificate_expiry", credentials.GetExpiry())
		if err := runNode(getContext(), node, credentials, logger); err != nil {
			return err
		}
		logger.Info("stopped")
		return nil
	}
	return command
}
