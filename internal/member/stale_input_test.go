package member_test

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func TestOldCopyDoesNotSendTheOutboxThatTheOriginalHasWithheld(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	proxy.dropConnections()
	m.writeDelta(task, 0)
	m.submitDeltaOffline(task)
	oldCopy := m.copyState()

	m.writeMemberFile("exclusions.txt", "acme\n")
	proxy.isDisconnected.Store(false)
	m.startAgent()
	m.repeatDelta(task) // The mark that the copy has is now recorded.
	_, err := m.trainer.GetRun(t.Context(), protocol.RunID{})
	require.NoError(t, err)
	m.repeatDelta(task) // So is the mark of the exclusion.

	m.restoreState(oldCopy)
	m.startAgent()
	status := m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.StateLossCount > 0 })
	require.Equal(t, task.Round-1, status.LastSavedRound)
	require.Equal(t, task.Round-1, cluster.getVersion())
}

func TestDeltaFileThatChangesWhileItIsReadIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	var changedPath atomic.Pointer[string]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	exitError := make(chan error, 1)
	go func() {
		exitError <- member.RunAgent(ctx, member.AgentOptions{Directory: m.directory, Logger: slog.New(slog.DiscardHandler), OnStep: func(step string) {
			if step != "residual.before_write" {
				return
			}
			if path := changedPath.Swap(nil); path != nil {
				_ = os.WriteFile(*path, make([]byte, testParameterCount), 0o600) // A failure lets the submission succeed.
			}
		}})
	}()
	m.submitInt8Delta(m.waitForTask())

	task := m.waitForTask()
	request := m.writeInt8Delta(task)
	changedPath.Store(&task.ResultPath)
	require.ErrorContains(t, m.trainer.SubmitDeltaRequest(t.Context(), request), "changed while it was read")
	m.submitInt8Delta(m.waitForTask())
	m.waitForStatus("the update is saved", func(status member.Status) bool { return status.LastSavedRound == 2 })
	cancel()
	require.NoError(t, <-exitError)
	m.checkInt8Conservation(2)
}
