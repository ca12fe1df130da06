package operator_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/testbed/browsertest"
)

func TestLateEvaluationCoversTheRetainedVersions(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=40", "version_retention=2", "checkpoint_interval=1")
	for range 40 {
		c.submitDelta(firms[0], c.waitForTask(firms[0], run), 0)
		run.Version++
	}
	c.waitForTask(firms[0], run)
	var curve health.CurveReport
	evaluator := operator.Evaluator{
		Operator: c.cluster.Operator, Run: run.ID, AdapterDirectory: c.getPath("evaluated"),
		OnCurve: func(report health.CurveReport) error { curve = report; return nil },
		MeasureVersion: func(version uint32) (operator.Measurement, error) {
			return operator.Measurement{Loss: new(4 - float64(version)/100), BaseLoss: 4}, nil
		},
	}
	require.NoError(t, evaluator.FollowRun(t.Context()))
	require.Greater(t, len(curve.Points), 1)
	require.Greater(t, int(curve.Points[1].Version), 1, "version 1 is not retained")
	require.Equal(t, c.readVersion(firms[0]), c.readAdapter("evaluated"))
	require.Equal(t, &curve, c.getReport().Evaluation)
	require.Regexp(t, `3.6000 after .* \(version 40\)`, c.runCommand("status"))
	t.Run("status page", func(t *testing.T) {
		page := browsertest.OpenPage(t, c.startDashboard())
		page.WaitForText("#evaluation circle", "Version 40: 3.6000")
		page.WaitForText("#evaluation", curve.Advice)
	})

	c.writeFile("cluster/evaluations/"+run.ID.String()+".json", "{")
	require.Contains(t, listWarnings(c.getReport()), "evaluation_unreadable")
}

func TestEvaluationContinuesAfterAnOutageThatExceedsTheAttemptLimit(t *testing.T) {
	t.Parallel()
	const attemptLimit = 3
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=1")
	var failureCount atomic.Int32
	cluster := *c.cluster.Operator
	cluster.Client = client.NewClient(client.Config{
		HTTP: cluster.CoordinatorHTTP, Coordinators: cluster.Cluster.ListCoordinators(), Keys: cluster.Credentials.Keys,
		AttemptLimit: attemptLimit, OnFailure: func(string, error) { failureCount.Add(1) },
	})
	var versions []uint32
	evaluator := operator.Evaluator{
		Operator: &cluster, Run: run.ID, AdapterDirectory: c.getPath("evaluated"), OnCurve: func(health.CurveReport) error { return nil },
		MeasureVersion: func(version uint32) (operator.Measurement, error) {
			versions = append(versions, version)
			return operator.Measurement{Loss: new(3.0), BaseLoss: 4}, nil
		},
	}
	result := make(chan error, 1)
	go func() { result <- evaluator.FollowRun(t.Context()) }()
	c.waitUntil(func(t *assert.CollectT) {
		assert.FileExists(t, c.getPath("cluster", "evaluations", run.ID.String()+".json"))
	})
	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
	}
	c.waitUntil(func(t *assert.CollectT) { assert.GreaterOrEqual(t, int(failureCount.Load()), attemptLimit) })
	clustertest.StartNodes(t, c.cluster)
	c.submitDelta(firms[0], c.waitForTask(firms[0], run), 0)
	require.NoError(t, <-result)
	require.Equal(t, []uint32{0, 1}, slices.Compact(versions))
}

func TestEvaluationFailsIfTheClusterHasLostItsRun(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.inviteFirms(1)
	c.writeAdapter("initial")
	run := c.createRun("initial")
	evaluator := operator.Evaluator{
		Operator: c.cluster.Operator, Run: run.ID, AdapterDirectory: c.getPath("evaluated"), OnCurve: func(health.CurveReport) error { return nil },
		MeasureVersion: func(uint32) (operator.Measurement, error) {
			return operator.Measurement{Loss: new(3.0), BaseLoss: 4}, nil
		},
	}
	result := make(chan error, 1)
	go func() { result <- evaluator.FollowRun(t.Context()) }()
	c.waitUntil(func(t *assert.CollectT) {
		assert.FileExists(t, c.getPath("cluster", "evaluations", run.ID.String()+".json"))
	})
	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	clustertest.StartNodes(t, c.cluster)
	require.ErrorContains(t, <-result, run.ID.String())
}
