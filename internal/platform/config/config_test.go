package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const examplePath = "../../../deploy/cluster.toml"

func loadChangedExample(t *testing.T, change func(string) string) (Cluster, error) {
	t.Helper()
	content, err := os.ReadFile(examplePath)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(path, []byte(change(string(content))), 0o600))
	return LoadCluster(path)
}

func TestClusterFileAsWindowsSavesIt(t *testing.T) {
	expected, err := LoadCluster(examplePath)
	require.NoError(t, err)
	require.Len(t, expected.Coordinators, 5, "the operator guide recommends 5")
	require.Equal(t, []string{"c3.consortium.example", "192.0.2.13"}, expected.Coordinators[2].ListHosts())
	actual, err := loadChangedExample(t, func(text string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
		require.NoError(t, err)
		return encoded
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestInvalidClusterFileNamesTheCause(t *testing.T) {
	for _, example := range []struct{ original, replacement, expected string }{
		{"certificate_days", "certificate_dys", `cluster.toml:2: unknown key "certificate_dys"`},
		{"= 365", `= "365"`, "cluster.toml:2:"},
		{"= 365", "= 0", "certificate_days is 0"},
		{"certificate_days = 365", "format_version = 2", "format_version is 2"},
		{"[[coordinator]]\nid = 3", "[[aggregator]]\nid = 3", "4 coordinators"},
		{"id = 2", "id = 1", "two coordinators have id 1"},
		{"id = 2\n", "", "[[coordinator]] number 2: id is missing"},
		{"c2.consortium", "c1.consortium", "two nodes have address"},
		{"c2.consortium.example:7400", "c2.consortium.example", "expected the host:port"},
		{"c2.consortium.example:7400", "https://c2.consortium.example:7400", "expected the host:port"},
		{"c2.consortium.example:7400", "0.0.0.0:7400", "expected the host:port"},
		{`":7400"`, `"7400"`, `listen is "7400"`},
		{"192.0.2.13", "192.0.2.13:7400", "without a port"},
	} {
		_, err := loadChangedExample(t, func(text string) string { return strings.Replace(text, example.original, example.replacement, 1) })
		require.ErrorContains(t, err, example.expected)
	}
}

func TestNodeDefaultsKeepTheRestartMarkerOutsideItsDirectory(t *testing.T) {
	cluster, err := LoadCluster(examplePath)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, WriteNode(directory, cluster.GetNode(cluster.Aggregators[0])))
	t.Setenv(RuntimeDirectoryVariable, "")
	node, err := LoadNode(directory)
	require.NoError(t, err)
	require.Equal(t, "192.0.2.21:7401", node.Listen)
	require.Equal(t, cluster.ListCoordinators(), node.ListCoordinators())
	require.Equal(t, filepath.Join(directory, "data"), node.DataDirectory)
	require.NotContains(t, node.RuntimeDirectory, directory)

	t.Setenv(RuntimeDirectoryVariable, "/run/sparsemerge/node")
	node, err = LoadNode(directory)
	require.NoError(t, err)
	require.Equal(t, "/run/sparsemerge/node", node.RuntimeDirectory)
}
