package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The Python class Budget has the same limits.
func TestEpsilonThatNoNoiseMeetsIsRefused(t *testing.T) {
	require.ErrorContains(t, Privacy{Epsilon: 0.008, Delta: 1e-7}.ValidateFields(), "privacy.epsilon is 0.008, expected above 0.008")
	require.ErrorContains(t, Privacy{Epsilon: 0.019, Delta: 1e-12}.ValidateFields(), "expected above 0.0193")
	for _, privacy := range []Privacy{{Epsilon: 0.0081, Delta: 1e-7}, {Epsilon: 1e-6, Delta: 0.01}, {}} {
		require.NoError(t, privacy.ValidateFields(), "%+v", privacy)
	}
}
