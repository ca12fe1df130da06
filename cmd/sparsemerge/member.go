package main

import "github.com/spf13/cobra"

func newMemberCommand() *cobra.Command {
	command := newGroupCommand("member", "Manage members (operator), or join and take part (member)")
	command.AddCommand(newMemberJoinCommand(), newMemberAgentCommand(), newMemberCheckCommand(), newMemberStatusCommand(), newMemberRotateKeyCommand(), newMemberEvidenceCommand())
	command.AddCommand(newMemberReportScoresCommand(), newMemberShowProxyCommand(), newMemberInviteCommand(), newMemberListCommand())
	command.AddCommand(newMemberChangeCommands()...)
	return command
}
