package main

import (
	"github.com/spf13/cobra"

	"sparsemerge/internal/member"
)

func newMemberShowProxyCommand() *cobra.Command {
	command := &cobra.Command{Use: "show-proxy", Short: "Print this member's proxy URL, with any password", Args: cobra.NoArgs}
	directory := addMemberDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		loaded, err := member.LoadConfig(*directory)
		if err != nil {
			return err
		}
		return printMessage(command, map[string]string{"proxy": loaded.Proxy}, "%s", loaded.Proxy)
	}
	return command
}
