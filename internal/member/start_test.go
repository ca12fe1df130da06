package member

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The cluster tests repeat a long poll that times out, so they would not detect a lost notification.
func TestWaitingRequestGetsTheSuccessorOfATakenVersionAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := new(agent)
		holdVersion := func(number uint32, values []float32) *sharedVector {
			held := &heldVersion{Number: number, vector: newSharedVector(values)}
			a.state.Store(&state{Run: runState{Version: held}})
			a.setVerifiedVersion(held)
			return held.vector
		}
		values := holdVersion(1, []float32{1}).takeValues()
		starts := make(chan *startPoint, 1)
		go func() {
			target := "/v1/version?minimum_version=1&run_id=" + a.state.Load().Run.ID.String()
			start, err := a.waitForStartPoint(httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil), routePreview)
			assert.NoError(t, err)
			starts <- start
		}()
		synctest.Wait()
		require.Empty(t, starts)

		values[0] = 2
		successor := holdVersion(2, values)
		synctest.Wait()
		require.Len(t, starts, 1)
		start := <-starts
		successor.takeValues()[0] = 3
		require.EqualValues(t, 2, start.version)
		require.Equal(t, []float32{2}, start.weights.values, "a reader keeps its values")
	})
}
