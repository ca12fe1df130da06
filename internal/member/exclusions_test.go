package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/member"
)

func TestRestoredDirectoryRefusesToTrainWithoutItsNewestExclusions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	writeExclusions := func(content string) {
		require.NoError(t, os.WriteFile(filepath.Join(m.directory, "exclusions.txt"), []byte(content), 0o600))
	}
	restoreCopy := func(oldCopy string) {
		m.restoreState(oldCopy)
		m.startAgent()
		m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.StateLossCount > 0 })
	}
	oldCopies := map[string]string{}
	for _, content := range []string{"", "acme\n", "litigation\nboard\n", "litigation\n"} {
		writeExclusions(content)
		m.startAgent()
		m.trainRounds(1)
		m.waitForTask()
		oldCopies[content] = m.copyState()
	}
	for content, expected := range map[string]string{"": "lacks 3 --exclude", "acme\n": "lacks 2 --exclude"} {
		restoreCopy(oldCopies[content])
		_, err := m.trainer.GetTask(t.Context(), "")
		require.ErrorContains(t, err, expected)
	}
	writeExclusions("acme\r\nlitigation\r\nboard\r\n")
	m.trainRounds(1)

	restoreCopy(oldCopies["litigation\nboard\n"]) // It lacks only a deletion.
	m.trainRounds(1)

	task := m.waitForTask()
	require.NoError(t, os.Remove(filepath.Join(m.directory, "exclusions.txt")))
	require.ErrorContains(t, m.trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: task.Run}), "is missing")
	_, err := m.trainer.GetTask(t.Context(), "")
	require.ErrorContains(t, err, "is missing")
	writeExclusions("")
	m.trainRounds(1)
}
