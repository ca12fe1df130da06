package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

const (
	clusterFlag     = "cluster"
	clusterVariable = "SPARSEMERGE_CLUSTER"
	requestTimeout  = 30 * time.Second
)

// operatorAction is the body of a command that uses the operator's credentials.
type operatorAction func(ctx context.Context, cluster *operator.Operator, arguments []string) error

func addClusterFlag(command *cobra.Command) *string {
	return command.Flags().String(clusterFlag, cmp.Or(os.Getenv(clusterVariable), "cluster"),
		"cluster `directory`; $"+clusterVariable+" changes the default")
}

// setOperatorAction makes command run action, and adds the --cluster and --timeout flags.
func setOperatorAction(command *cobra.Command, defaultTimeout time.Duration, action operatorAction) {
	setClusterAction(command, operator.OpenDirectory, defaultTimeout, action)
}

func setClusterAction(command *cobra.Command, openDirectory func(string) (*operator.Operator, error), defaultTimeout time.Duration, action operatorAction) {
	directory := addClusterFlag(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait for the cluster")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := openDirectory(*directory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout,
			fmt.Errorf("--timeout of %s passed: %w", *timeout, context.DeadlineExceeded))
		defer cancel()
		err = action(ctx, cluster, arguments)
		if errors.Is(err, protocol.ErrBadSignature) {
			return fmt.Errorf("%w\nIf the cluster directory has retired that key, %s", err, operator.RetiredKeyAdvice)
		}
		if errors.Is(err, client.ErrUnreachable) && command.Name() != "status" {
			return fmt.Errorf("%w\nA change may or may not have taken effect. `sparsemerge status` shows which coordinators answer", err)
		}
		return err
	}
}

// setTransferAction is setOperatorAction for a command that moves bulk data: --timeout bounds only the first contact.
func setTransferAction(command *cobra.Command, action operatorAction) {
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, arguments []string) error {
		if _, err := cluster.Client.GetView(ctx, ""); err != nil {
			return err
		}
		return action(command.Context(), cluster, arguments)
	})
}

func requireFlag(command *cobra.Command, name string) {
	cobra.CheckErr(command.MarkFlagRequired(name))
}
