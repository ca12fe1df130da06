package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func readDocument(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile("../../docs/" + name)
	require.NoError(t, err)
	return string(content)
}

func listLeafCommands(command *cobra.Command) (leaves []*cobra.Command) {
	if !command.HasSubCommands() {
		return []*cobra.Command{command}
	}
	for _, child := range command.Commands() {
		leaves = append(leaves, listLeafCommands(child)...)
	}
	return leaves
}

func TestEveryCommandIsDocumented(t *testing.T) {
	reference := readDocument(t, "cli.md")
	for _, command := range listLeafCommands(newRootCommand()) {
		require.Regexp(t, "\\| `"+command.CommandPath()+"[ `]", reference)
	}
}

func TestDocumentedCommandsAndFlagsExist(t *testing.T) {
	// A command line ends at a backtick, a comment, a redirection or the separator "--".
	commandLines := regexp.MustCompile("(?m)(?:^|`)sparsemerge ([a-z].*?)(?:`|#|>| -- |$)")
	flagNames := regexp.MustCompile(`--([a-z-]+)`)
	matches := commandLines.FindAllStringSubmatch(readDocument(t, "cli.md")+readDocument(t, "operator-guide.md")+readDocument(t, "threat-model.md"), -1)
	require.Greater(t, len(matches), 50)
	for _, match := range matches {
		command, _, err := newRootCommand().Find(strings.Fields(match[1]))
		require.NoError(t, err, match[1])
		require.False(t, command.HasSubCommands(), match[1])
		for _, flag := range flagNames.FindAllStringSubmatch(match[1], -1) {
			require.NotNil(t, command.Flag(flag[1]), "%s in %q", flag[0], match[1])
		}
	}
}

func TestEveryRunSettingIsDocumented(t *testing.T) {
	content, err := toml.Marshal(protocol.GetDefaultRunSettings())
	require.NoError(t, err)
	var settings map[string]any
	require.NoError(t, toml.Unmarshal(content, &settings))
	guide := readDocument(t, "operator-guide.md")
	for name := range settings {
		require.Regexp(t, "\\| `\\[?"+name+"\\]?` \\|", guide)
	}
}
