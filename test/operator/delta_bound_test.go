package operator_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublishedDeltaIsScaledToItsBound(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	trained := c.inviteFirm("first")
	c.writeAdapter("initial")
	c.runCommand("run", "create", "--adapter", "initial", "--set", "minimum_members=1", "--set", "minimum_updates=1", "--set", "learning.delta_bound_ratio=1e-3")
	initial := c.readVersion(trained)
	manifest, _, err := c.cluster.Operator.Client.GetManifest(t.Context(), c.trainRound(trained).ID, 1)
	require.NoError(t, err)

	var squaredNorm float64
	for index, value := range c.readVersion(trained) {
		difference := float64(value) - float64(initial[index])
		squaredNorm += difference * difference
	}
	require.Less(t, manifest.Scale, 0.5)
	truncation := manifest.Scale / c.getRun().LastPublication.Scale // The factor is rounded down to 6 bits.
	require.InDelta(t, 63.0/64, truncation, 1.0/64)
	require.InEpsilon(t, truncation*manifest.Plan.DeltaBound, math.Sqrt(squaredNorm), 1e-3)
}
