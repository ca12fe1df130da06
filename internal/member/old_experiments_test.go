package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/member"
)

// A coordinator admits 32 concurrent requests of a member.
func TestExperimentsThatTheClusterDoesNotListTakeNoRequestSlots(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	for index := range 120 {
		name := fmt.Sprint("old-", index)
		require.NoError(t, os.MkdirAll(filepath.Join(m.directory, "experiments", name), 0o700))
		require.NoError(t, m.trainer.SelectExperiment(name).AnnounceAbsence(t.Context(), ""))
	}
	m.trainRounds(3)
	trial := m.joinExperiment(nil)
	trial.trainRounds(1)
	require.Positive(t, trial.countRunEvents(member.EventSaved))
}
