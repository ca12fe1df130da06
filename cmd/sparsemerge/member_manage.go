package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/spreadsheet"
)

func newMemberInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "invite (NAME --contracts COUNT | --csv FILE | --unjoined)",
		Short: "Create single-use invitations (operator)",
		Long: "Create single-use, expiring invitations. The contract count is a weight only if a run's weight_cap_ratio says so.\n\n" +
			"With NAME, the output is the invitation. With --csv, FILE has the columns \"name\" and \"contracts\", and the output\n" +
			"is CSV for a mail merge; if one row is refused, nobody is invited. An invitation is a secret and is shown only once.",
		Example: "  sparsemerge member invite \"Adler & Roth\" --contracts 120000\n" +
			"  sparsemerge member invite --csv firms.csv > invitations.csv\n" +
			"  sparsemerge member invite \"Adler & Roth\" --reinvite",
	}
	var options operator.InvitationOptions
	contracts := command.Flags().String("contracts", "", "the member's contract `count`")
	csvPath := command.Flags().String("csv", "", "CSV `file` of members to invite")
	command.Flags().DurationVar(&options.Lifetime, "expires-in", 14*24*time.Hour, "how long the invitations are valid")
	command.Flags().BoolVar(&options.Reinvite, "reinvite", false, "invite existing members again, for a lost key; the old key stops working at once")
	isUnjoined := command.Flags().Bool("unjoined", false, "invite again every member that has not joined, as after a restore; the output is CSV")
	command.MarkFlagsMutuallyExclusive("contracts", "csv", "unjoined")
	var invitees []operator.Invitee
	command.Args = func(_ *cobra.Command, arguments []string) (err error) {
		switch {
		case options.Lifetime <= 0:
			return fmt.Errorf("--expires-in is %s, expected a positive duration such as 72h", options.Lifetime)
		case (*csvPath != "" || *isUnjoined) && len(arguments) == 0:
			return nil
		case *csvPath != "" || *isUnjoined || len(arguments) != 1:
			return errors.New("expected either one NAME (quoted, if it has spaces) or --csv FILE or --unjoined")
		case *contracts == "" && !options.Reinvite:
			return errors.New("--contracts is required: the member's contract count becomes its weight")
		}
		name, err := parseMemberName(arguments[0])
		if err != nil {
			return err
		}
		invitees = []operator.Invitee{{Name: name}}
		if *contracts != "" {
			invitees[0].ContractCount, err = spreadsheet.ParseCount(*contracts, ',')
		}
		return err
	}
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, arguments []string) (err error) {
		if *csvPath != "" {
			invitees, err = operator.ReadInvitees(*csvPath)
		} else if *isUnjoined {
			invitees, err = cluster.ListUnjoinedMembers(ctx)
			options.Reinvite = true
		}
		if err != nil {
			return err
		}
		names := make([]*string, len(invitees))
		for index := range invitees {
			names[index] = &invitees[index].Name
		}
		if err := cluster.ResolveNames(ctx, names...); err != nil {
			return err
		}
		invitations, err := cluster.InviteMembers(ctx, invitees, options)
		if err != nil {
			return err
		}
		if len(arguments) > 0 || isJSONOutput(command) {
			return printMessage(command, invitations, "%s", invitations[0].Text)
		}
		rows := [][]string{{"name", "contracts", "expires_at", "invitation"}}
		for _, invitation := range invitations {
			rows = append(rows, []string{invitation.Name, fmt.Sprint(invitation.ContractCount), invitation.ExpiresAt.Format(time.RFC3339), invitation.Text})
		}
		return spreadsheet.WriteTable(command.OutOrStdout(), rows)
	})
	return command
}

// parseMemberName refuses invalid UTF-8. JSON encodes each invalid byte as U+FFFD, so different names would select one member.
func parseMemberName(argument string) (string, error) {
	if !utf8.ValidString(argument) {
		return "", fmt.Errorf("NAME is %q, expected UTF-8; use a UTF-8 terminal, and copy an existing name from `sparsemerge member list`", argument)
	}
	return operator.NormalizeName(argument), nil
}

func newMemberListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the members with their inclusion in a run (operator)", Args: cobra.NoArgs}
	selector := addRunFlag(command)
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, _ []string) error {
		status, err := cluster.Client.GetRunStatus(ctx, *selector)
		if err != nil {
			return err
		}
		members := health.AnnotateMembers(status.Members, time.Now())
		return printResult(command, members, func(output io.Writer) {
			fmt.Fprintln(output, "ID\tNAME\tSTATE\tCONTRACTS\tTOKENS\tLOSS GAIN\tROUNDS SAVED\tREFUSED\tLAST CONTACT\tNOTE")
			for _, member := range members {
				lastContact, tokens, lossGain := "-", "-", "-"
				if member.TokenCount > 0 {
					tokens = formatCount(member.TokenCount)
				}
				if member.LossGain != nil {
					lossGain = fmt.Sprintf("%.3f", *member.LossGain)
				}
				if member.LastContactSeconds != nil {
					lastContact = formatSeconds(*member.LastContactSeconds) + " ago"
				}
				fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%s\t%d of %d\t%d\t%s\t%s\n", member.ID, member.Name, member.DisplayState,
					formatCount(member.ContractCount), tokens, lossGain, member.SavedCount, member.EligibleCount, member.CountRefusals(), lastContact, escapeText(member.Note))
			}
		})
	})
	return command
}

func newMemberChangeCommands() []*cobra.Command {
	return []*cobra.Command{
		newMemberChangeCommand("revoke NAME", "End a member's access at once (operator)", protocol.ActionRevoke),
		newMemberChangeCommand("suspend NAME", "Leave a member out from the next round until it is reinstated; it can still download (operator)", protocol.ActionSuspend),
		newMemberChangeCommand("reinstate NAME", "Include a suspended member again from the next round (operator)", protocol.ActionReinstate),
		newMemberChangeCommand("set-weight NAME CONTRACTS", "Set a member's contract count from the next round (operator)", protocol.ActionSetWeight),
	}
}

func newMemberChangeCommand(usage, summary string, action protocol.MemberAction) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(1)}
	if action == protocol.ActionSetWeight {
		command.Args = cobra.ExactArgs(2)
	}
	change := protocol.MemberChange{Action: action}
	command.Flags().StringVar(&change.Reason, "reason", "", "reason for the audit log")
	setOperatorAction(command, requestTimeout, func(ctx context.Context, cluster *operator.Operator, arguments []string) (err error) {
		if change.Name, err = parseMemberName(arguments[0]); err != nil {
			return withExitCode(exitUsage, err)
		}
		if action == protocol.ActionSetWeight {
			if change.ContractCount, err = spreadsheet.ParseCount(arguments[1], ','); err != nil {
				return withExitCode(exitUsage, err)
			}
		}
		member, err := cluster.ChangeMember(ctx, change)
		if err != nil {
			return err
		}
		return printMessage(command, member, "Member %s is %s, with %s contracts.", strconv.Quote(member.Name), member.State, formatCount(member.ContractCount))
	})
	return command
}
