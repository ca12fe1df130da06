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
		a := newTestAgent(t, new(state), nil)
		storeVersion := func(number uint32, values []float32) *sharedVector {
			local := &localVersion{Number: number, vector: newSharedVector(values)}
			a.store.current.Store(&state{Run: runState{Version: local}})
			a.tasks.versions.setVerifiedVersion(local)
			return local.vector
		}
		values := storeVersion(1, []float32{1}).takeValues()
		starts := make(chan *startPoint, 1)
		go func() {
			target := "/v1/version?minimum_version=1&run_id=" + a.store.current.Load().Run.ID.String()
			start, err := a.startPoints.waitForStartPoint(httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil), routePreview)
			assert.NoError(t, err)
			starts <- start
		}()
		synctest.Wait()
		require.Empty(t, starts)

		values[0] = 2
		successor := storeVersion(2, values)
		synctest.Wait()
		require.Len(t, starts, 1)
		start := <-starts
		successor.takeValues()[0] = 3
		require.EqualValues(t, 2, start.version)
		require.Equal(t, []float32{2}, start.weights.values, "a reader keeps its values")
	})
}
