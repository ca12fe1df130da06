package main

import (
	"context"

	"github.com/spf13/cobra"

	"sparsemerge/internal/member"
)

func newMemberRotateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-key",
		Short: "Replace this member's key",
		Long: `Replace this member's key. The old key stops working at once; the residual and the receipts stay.

Stop the agent or trainer first. After a failure, repeat the command: it completes the same rotation.
If the key is lost, ask the operator for a new invitation instead.`,
		Args: cobra.NoArgs,
	}
	directory := addMemberDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), memberCommandTimeout)
		defer cancel()
		rotated, err := member.RotateKey(ctx, *directory)
		if err != nil {
			return err
		}
		return printMessage(command, rotated, "The public key of %q is now %x. Back up %s again.", rotated.Name, rotated.PublicKey, member.KeyFileName)
	}
	return command
}
