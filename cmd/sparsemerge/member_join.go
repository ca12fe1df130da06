package main

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

const (
	memberCommandTimeout  = time.Minute
	maximumInvitationSize = 64 << 10
)

func newMemberJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join INVITATION",
		Short: "Enrol this member with an invitation from the operator",
		Long: `Enrol this member with an invitation from the operator. With "-", read the invitation from standard input.

The member's key is generated in the directory and never leaves it. The invitation pins the cluster's identity.
The command can be repeated after any failure. If the key is lost or replaced, join again with a new invitation;
the directory keeps its residual.

A thief can report private updates in the member's name, which makes the privacy ledger seem lost. --ledger-is-complete
attributes them to the thief. Never pass it if the ledger was lost or restored: it would then hide spent budget.`,
		Example: "  sparsemerge member join sparsemerge1_eyJj...\n  sparsemerge member join - --proxy http://proxy.example:3128 < invitation.txt",
		Args:    cobra.MinimumNArgs(1), // A mail client may have broken the invitation into several words.
	}
	directory := addMemberDirectoryFlag(command)
	var options member.JoinOptions
	command.Flags().BoolVar(&options.IsLedgerComplete, "ledger-is-complete", false,
		"after the theft of a key or invitation: state that the privacy ledger has every private update that this firm has sent")
	command.Flags().StringVar(&options.Proxy, "proxy", "", "`URL` of an HTTP CONNECT proxy, stored in the directory (default: HTTPS_PROXY at run time)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		text := strings.Join(arguments, "")
		if text == "-" {
			content, err := io.ReadAll(transform.NewReader(io.LimitReader(command.InOrStdin(), maximumInvitationSize), unicode.BOMOverride(transform.Nop)))
			if err != nil {
				return err
			}
			text = string(content)
		}
		invitation, err := protocol.ParseInvitation(text)
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), memberCommandTimeout)
		defer cancel()
		joined, err := member.JoinCluster(ctx, *directory, invitation, options)
		if err != nil {
			return err
		}
		return printMessage(command, joined, "Joined as %q (member %d). The key is in %s; back it up.\nNext: sparsemerge member check --directory %q",
			joined.Name, joined.Member, *directory, *directory)
	}
	return command
}
