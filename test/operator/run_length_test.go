package operator_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestRunLastsOneHourUnlessItIsGivenALength(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.writeFile("edited.toml", strings.Replace(c.runCommand("run", "defaults"), "rounds = 0", "rounds = 9", 1))
	for _, test := range []struct {
		command         string
		rounds, seconds int
	}{
		{"create --adapter initial", 0, 3600},
		{"update --set rounds=60", 60, 0},
		{"update --set quorum_percent=70", 60, 0},
		{"update --set duration_seconds=3600", 0, 3600},
		{"create --adapter initial --set rounds=60", 60, 0},
		{"create --adapter initial --settings edited.toml", 9, 0},
		{"create --adapter initial --settings edited.toml --duration 1h", 0, 3600},
	} {
		if strings.HasPrefix(test.command, "create") && len(c.getReport().Runs) > 0 {
			c.runCommand("run", "stop")
		}
		settings := runJSON[protocol.RunStatus](c.shell, strings.Fields("run "+test.command)...).Settings
		require.Equal(t, []int{test.rounds, test.seconds}, []int{settings.Rounds, int(settings.DurationSeconds)}, test.command)
	}
}
