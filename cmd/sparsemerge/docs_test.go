package main

import (
	"cmp"
	"io/fs"
	"os"
	"path"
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

// listDocuments returns the paths of the user's documents, relative to docs.
func listDocuments(t *testing.T) []string {
	t.Helper()
	names, err := fs.Glob(os.DirFS("../../docs"), "*.md")
	require.NoError(t, err)
	return append(names, "../README.md", "../CHANGELOG.md")
}

func TestDocumentLinksResolve(t *testing.T) {
	links := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	headings := regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, name := range listDocuments(t) {
		for _, link := range links.FindAllStringSubmatch(readDocument(t, name), -1) {
			target := path.Join(path.Dir(name), cmp.Or(link[1], path.Base(name)))
			_, err := os.Stat("../../docs/" + target)
			require.NoError(t, err, name)
			if link[2] == "" {
				continue
			}
			var anchors []string
			for _, heading := range headings.FindAllStringSubmatch(readDocument(t, target), -1) {
				anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
			}
			require.Contains(t, anchors, link[2], "link from %s to %s", name, target)
		}
	}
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
		require.Regexp(t, "(?m)^\\| [^|]*`"+strings.TrimPrefix(command.CommandPath(), "sparsemerge ")+"`", reference)
	}
}

func TestDocumentedCommandsAndFlagsExist(t *testing.T) {
	// A command line ends at a backtick, a comment, a redirection or the separator "--".
	commandLines := regexp.MustCompile("(?m)(?:^ *|`)sparsemerge ([a-z].*?)(?:`|#|>| -- |$)")
	flagNames := regexp.MustCompile(`--([a-z-]+)`)
	var matches [][]string
	for _, name := range listDocuments(t) {
		if name != "protocol.md" && name != "replication.md" { // Their format constants begin with "sparsemerge" too.
			matches = append(matches, commandLines.FindAllStringSubmatch(readDocument(t, name), -1)...)
		}
	}
	require.Greater(t, len(matches), 50)
	for _, match := range matches {
		command, _, err := newRootCommand().Find(strings.Fields(match[1]))
		require.NoError(t, err, match[1])
		require.False(t, command.HasSubCommands(), match[1])
		command.InitDefaultHelpFlag()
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
	guide := readDocument(t, "runs.md")
	for name := range settings {
		require.Regexp(t, "\\| `\\[?"+name+"\\]?` \\|", guide)
	}
}
