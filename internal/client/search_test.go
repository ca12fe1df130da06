package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// simulatedReplicas maps each request to the delay of its response, and to whether that is a success.
type simulatedReplicas func(index int, request *http.Request) (delay time.Duration, hasQuorum bool)

const infiniteDelay = 1000 * time.Hour

func (s simulatedReplicas) RoundTrip(request *http.Request) (*http.Response, error) {
	index, _ := strconv.Atoi(request.URL.Host)
	delay, hasQuorum := s(index, request)
	if !wait.SleepForDuration(request.Context(), delay) {
		return nil, context.Cause(request.Context())
	}
	recorder := httptest.NewRecorder()
	if hasQuorum {
		_, _ = recorder.WriteString("{}")
	} else {
		writeRefusal(recorder, protocol.CodeUnavailable)
	}
	return recorder.Result(), nil
}

// runSimulation calls test in simulated time, with a client of replicaCount replicas and a context that ends after an hour.
func runSimulation(t *testing.T, replicaCount int, replicas simulatedReplicas, test func(context.Context, *testing.T, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // A search outlasts its call.
		config := client.Config{HTTP: &http.Client{Transport: replicas}}
		for index := range replicaCount {
			config.Coordinators = append(config.Coordinators, strconv.Itoa(index))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		test(ctx, t, client.NewClient(config))
	})
}

func TestCallsSucceedSoonAfterAnOutageOfAnyLength(t *testing.T) {
	// Each letter is a replica that is (s)ilent, (r)efuses or (w)orks.
	for _, states := range []struct{ during, after string }{
		{"srr", "sww"}, {"sss", "sww"}, {"s", "w"}, {"ssrrr", "sswww"}, {"sssss", "sswww"}, {"rrrrr", "rrwww"}, {"rsrsr", "rswww"},
	} {
		t.Run(fmt.Sprint(states), func(t *testing.T) {
			for outage := time.Second; outage < 4*time.Minute; outage += 17 * time.Second {
				var endTime time.Time
				replicas := func(index int, _ *http.Request) (time.Duration, bool) {
					state := states.after[index]
					if time.Now().Before(endTime) {
						state = states.during[index]
					}
					return map[byte]time.Duration{'s': infiniteDelay, 'r': 300 * time.Millisecond}[state], state == 'w'
				}
				runSimulation(t, len(states.after), replicas, func(ctx context.Context, t *testing.T, coordinators *client.Client) {
					endTime = time.Now().Add(outage)
					var group sync.WaitGroup
					group.Go(func() {
						assert.NoError(t, coordinators.ReportEvaluation(ctx, protocol.RunID{}, protocol.Evaluation{}))
					})
					_, err := coordinators.PollView(ctx, "", protocol.ReadinessPreparing)
					group.Wait()
					require.NoError(t, err)
					require.Less(t, time.Since(endTime), 12*time.Second, "after an outage of %s", outage)
				})
			}
		})
	}
}

func TestStallTimeoutGrowsOnASlowLinkBesideAReplicaThatRefusesQuickly(t *testing.T) {
	replicas := func(index int, _ *http.Request) (time.Duration, bool) {
		if index == 0 {
			return 0, false
		}
		return 25 * time.Second, true
	}
	runSimulation(t, 3, replicas, func(ctx context.Context, t *testing.T, coordinators *client.Client) {
		_, err := coordinators.GetView(ctx, "")
		require.NoError(t, err)
	})
}

func TestSlowDownloadKeepsItsStallTimeoutAlthoughViewsAreFast(t *testing.T) {
	replicas := func(_ int, request *http.Request) (time.Duration, bool) {
		if request.URL.Path == protocol.RouteView.FormatPath() {
			return 0, true
		}
		httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
		return 15 * time.Second, true
	}
	runSimulation(t, 3, replicas, func(ctx context.Context, t *testing.T, coordinators *client.Client) {
		body, err := coordinators.OpenDownload(ctx, protocol.RunID{}, protocol.BlobReference{Size: 1})
		require.NoError(t, err)
		require.NoError(t, body.Close())
	})
}

func TestRequestWithABodyKeepsItsStallTimeoutAfterAHeartbeat(t *testing.T) {
	replicas := func(_ int, request *http.Request) (time.Duration, bool) {
		if request.Method == http.MethodGet {
			return 0, true
		}
		_ = httptrace.ContextClientTrace(request.Context()).Got1xxResponse(http.StatusProcessing, nil)
		return 10 * time.Second, true
	}
	runSimulation(t, 3, replicas, func(ctx context.Context, t *testing.T, coordinators *client.Client) {
		require.NoError(t, coordinators.ReportEvaluation(ctx, protocol.RunID{}, protocol.Evaluation{}))
	})
}
