package member

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// outageFixture is an agent in simulated time. Its cluster takes a second to record a loss, and nothing before outageEnd.
type outageFixture struct {
	*runAgent
	t         *testing.T
	run       protocol.RunID
	outageEnd time.Time

	mutex sync.Mutex
	// requestNames has the last path element of each completed request, except views.
	requestNames []string
}

func newOutageFixture(t *testing.T, outage time.Duration) *outageFixture {
	f := &outageFixture{t: t, run: protocol.NewRunID(), outageEnd: time.Now().Add(outage)}
	cluster := client.NewClient(client.Config{HTTP: &http.Client{Transport: f}, Coordinators: []string{"coordinator"}})
	f.runAgent = newTestAgent(t, &state{Run: runState{ID: f.run, Version: &localVersion{Number: 1}}}, cluster)
	f.policy.subject.Store(&cachedSubject{run: f.run})
	return f
}

func (f *outageFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	if time.Now().Before(f.outageEnd) {
		return nil, syscall.ECONNREFUSED
	}
	recorder, name := httptest.NewRecorder(), path.Base(request.URL.Path)
	if name == "view" {
		err := json.NewEncoder(recorder).Encode(protocol.View{Run: f.run, RunState: protocol.RunFinished})
		return recorder.Result(), err
	}
	if request.Method == http.MethodPost {
		time.Sleep(time.Second)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestNames = append(f.requestNames, name)
	_, err := recorder.WriteString("{}")
	return recorder.Result(), err
}

func (f *outageFixture) submitLoss() {
	request := EvaluationRequest{Run: f.run, Evaluation: protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}}
	require.NoError(f.t, f.evaluations.forwardEvaluation(f.t.Context(), request))
}

func (f *outageFixture) requestResult() error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Hour)
	defer cancel()
	_, _, err := f.results.waitForResult(httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/result?run_id="+f.run.String(), nil))
	return err
}

func TestLossPrecedesTheRequestForTheResultAfterALongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t, 5*time.Minute)
		f.submitLoss()
		require.NoError(t, f.requestResult())
		require.Equal(t, []string{"evaluations", "result"}, f.requestNames)
	})
}

// A finished run has no descriptor, and a coordinator of 0.5.0 signs no disclosure.
func TestLossNeedsThePrivacyOfTheFirstRunInTheTrainersView(t *testing.T) {
	private := protocol.Disclosure{MinimumUpdates: 4, Privacy: protocol.Privacy{Epsilon: 3, Delta: 1e-7}}
	for name, offer := range map[string]*protocol.Disclosure{"no disclosure": nil, "contradicting disclosure": &private} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newOutageFixture(t, 0)
				require.NoError(t, writeFirstRun(f.store.directory, firstRun{Disclosure: private}))
				view := client.View{View: protocol.View{Run: f.run, RunState: protocol.RunFinished}, Offer: offer}
				f.store.view.Store(&timedView{View: view})
				request := EvaluationRequest{Run: f.run, Evaluation: protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}}
				require.ErrorContains(t, f.evaluations.forwardEvaluation(t.Context(), request), "maximum_epsilon = inf")
				require.Empty(t, f.requestNames)

				view.Privacy = private.Privacy
				f.store.view.Store(&timedView{View: view})
				f.submitLoss()
				require.Equal(t, []string{"evaluations"}, f.requestNames)
			})
		})
	}
}

func TestRestrictionCancelsALossAndFailsOneRequestForTheResult(t *testing.T) {
	for _, name := range []string{pendingScanFileName, discardRequestFileName} {
		synctest.Test(t, func(t *testing.T) {
			f := newOutageFixture(t, 5*time.Minute)
			f.submitLoss()
			time.Sleep(3 * time.Minute)
			require.NoError(t, os.WriteFile(filepath.Join(f.store.directory, name), nil, 0o600))
			require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(f.requestResult()), name)
			require.NoError(t, f.requestResult())
			require.Equal(t, []string{"result"}, f.requestNames, name)
		})
	}
}

func TestAgentWithoutAViewSendsTheLossOfAMemberWithABudgetOnlyInAPrivateRun(t *testing.T) {
	for epsilon, expected := range map[float64][]string{0: {"result"}, 8: {"evaluations", "result"}} {
		synctest.Test(t, func(t *testing.T) {
			f := newOutageFixture(t, 0)
			ledger := []byte(`{"format_version":2,"budget_source":"member"}`)
			require.NoError(t, os.WriteFile(filepath.Join(f.store.directory, privacyLedgerFileName), ledger, 0o600))
			require.True(t, readPrivacyStatus(f.store.directory, f.store.getState()).isAlwaysRequired())
			f.submitLoss()
			view := &timedView{}
			view.Run, view.Privacy.Epsilon = f.run, epsilon
			f.store.view.Store(view)
			f.store.changes.NotifySubscribers()
			require.NoError(t, f.requestResult())
			require.Equal(t, expected, f.requestNames)
		})
	}
}

func (f *outageFixture) writeFile(name, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.store.directory, name), []byte(content), 0o600))
}

func TestOnlyANewRestrictionCancelsALossWhileADiscardIsDue(t *testing.T) {
	for name, test := range map[string]struct {
		fileName, content string
		expected          []string
	}{
		"no restriction":     {"unrelated", "", []string{"evaluations"}},
		"a pattern":          {exclusionsFileName, "first\nsecond\n", nil},
		"a budget":           {privacyLedgerFileName, `{"format_version":2,"budget_source":"member"}`, nil},
		"a lost ledger":      {privacyLedgerFileName, "", nil},
		"another withdrawal": {discardRequestFileName, "", nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newOutageFixture(t, time.Minute)
			f.writeFile(exclusionsFileName, "first\n")
			f.writeFile(discardRequestFileName, "")
			require.NoError(t, os.Chtimes(filepath.Join(f.store.directory, discardRequestFileName), time.Time{}, time.Unix(1, 0)))
			f.submitLoss()
			f.writeFile(test.fileName, test.content)
			require.Equal(t, test.expected == nil, f.evaluations.checkDelivery(t.Context()) != nil, name)
			require.Equal(t, test.expected, f.requestNames, name)
		})
	}
}

func TestLossThatAnAbandonedScanRefusesDoesNotBlockTheResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t, 0)
		f.writeFile(pendingScanFileName, "")
		request := EvaluationRequest{Run: f.run, Evaluation: protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}}
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(f.evaluations.forwardEvaluation(t.Context(), request)))
		require.NoError(t, f.requestResult())
		require.Equal(t, []string{"result"}, f.requestNames)
	})
}

func TestLossThatARunningScanRefusesFailsTheNextRequestForTheResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t, 0)
		lock, err := os.Create(filepath.Join(f.store.directory, barrierLockFileName))
		require.NoError(t, err)
		require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
		require.NoError(t, os.WriteFile(filepath.Join(f.store.directory, pendingScanFileName), nil, 0o600))
		request := EvaluationRequest{Run: f.run, Evaluation: protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}}
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(f.evaluations.forwardEvaluation(t.Context(), request)))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(f.requestResult()))
		require.NoError(t, lock.Close())
	})
}

func TestLossThatABarrierRefusesFailsTheNextRequestForTheResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t, 0)
		lock, err := os.Create(filepath.Join(f.store.directory, barrierLockFileName))
		require.NoError(t, err)
		require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
		request := EvaluationRequest{Run: f.run, Evaluation: protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 3}}
		for range 3 {
			require.Equal(t, protocol.CodeConflict, protocol.GetCode(f.evaluations.forwardEvaluation(t.Context(), request)))
			require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(f.requestResult()))
			require.Equal(t, protocol.ReadinessPreparing, f.getActivity().readiness)
		}
		require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
		require.NoError(t, lock.Close())
		f.submitLoss()
		require.NoError(t, f.requestResult())
		require.Equal(t, []string{"evaluations", "result"}, f.requestNames)
		require.Equal(t, protocol.ReadinessIdle, f.getActivity().readiness)
	})
}
