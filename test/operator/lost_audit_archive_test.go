package operator_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestLostAuditArchiveBlocksNeitherLaterRecordsNorTheEvaluation(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	var invitees []operator.Invitee
	for index := range 600 {
		invitees = append(invitees, operator.Invitee{Name: fmt.Sprint("invitee ", index), ContractCount: 1})
	}
	_, err := c.cluster.Operator.InviteMembers(t.Context(), invitees, operator.InvitationOptions{Lifetime: time.Hour})
	require.NoError(t, err)
	var archive round.AuditArchive
	c.waitUntil(func(collector *assert.CollectT) {
		backup, err := c.cluster.Operator.Client.GetBackup(t.Context())
		require.NoError(collector, err)
		state, err := round.ParseState(backup.State)
		require.NoError(collector, err)
		require.Len(collector, state.Audit.Archives, 1)
		archive = state.Audit.Archives[0]
	})
	require.NoError(t, c.cluster.Operator.WaitUntilHealthy(t.Context()))
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=1")
	c.submitDelta(firms[0], c.waitForTask(firms[0], run), 0)
	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
		name := archive.Digest.String()
		require.NoError(t, os.Remove(filepath.Join(node.Directory, "data", "blobs", name[:1], name)))
	}
	clustertest.StartNodes(t, c.cluster)

	var lastVersion uint32
	evaluator := operator.Evaluator{
		Operator: c.cluster.Operator, Run: run.ID, AdapterDirectory: c.getPath("evaluated"), OnCurve: func(health.CurveReport) error { return nil },
		MeasureVersion: func(version uint32) (operator.Measurement, error) {
			lastVersion = version
			return operator.Measurement{Loss: new(3.0), BaseLoss: 4}, nil
		},
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.NoError(t, evaluator.FollowRun(ctx))
	require.EqualValues(t, 1, lastVersion)
	c.expectError(4, fmt.Sprint("--after ", archive.LastSequence), "audit")
	require.Contains(t, c.runCommand("audit", "--after", fmt.Sprint(archive.LastSequence)), protocol.EventPublished)
}
