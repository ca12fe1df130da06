package coordinator_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
)

// bodyCounter counts the bytes of request bodies.
type bodyCounter struct {
	http.RoundTripper
	byteCount atomic.Int64
}

func (c *bodyCounter) Write(content []byte) (int, error) {
	c.byteCount.Add(int64(len(content)))
	return len(content), nil
}

func (c *bodyCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(io.TeeReader(request.Body, c))
	}
	return c.RoundTripper.RoundTrip(request)
}

// encodeDensePayload returns a payload that is so large that a client announces its digest.
func (f *fixture) encodeDensePayload() []byte {
	var entries codec.Entries
	random := rand.New(rand.NewPCG(1, 1))
	for index := range uint32(parameterCount - 1) {
		entries.Indices, entries.Levels = append(entries.Indices, index), append(entries.Levels, (1+random.Int32N(4))*(1-2*random.Int32N(2)))
	}
	payload, err := codec.EncodeUpdate(f.partitioning, entries)
	require.NoError(f, err)
	return payload
}

func TestOnlyASavedUpdateGetsAReceiptWithoutItsBody(t *testing.T) {
	f := startRun(t, 2, func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.Learning.Compression = 50, 1 })
	payload := f.encodeDensePayload()
	var err error
	var updates [2][]byte
	for index, member := range f.members {
		updates[index], err = protocol.SignUpdate(member.key, f.createHeader(member, 1), payload)
		require.NoError(t, err)
	}
	f.submitUpdate(f.members[0].Client, updates[0], protocol.OutcomeSaved)

	for index, expected := range []protocol.Outcome{protocol.OutcomeSaved, protocol.OutcomeStale} {
		counter := new(bodyCounter)
		member := f.connectMember(f.members[index].key, func(transport http.RoundTripper) http.RoundTripper {
			counter.RoundTripper = transport
			return counter
		})
		f.waitForRound(member, 2)
		result, err := member.SubmitTimedUpdate(f.getContext(), f.run, updates[index])
		require.NoError(t, err)
		require.Equal(t, expected, result.Receipt.Outcome)
		require.Equal(t, expected == protocol.OutcomeSaved, counter.byteCount.Load() < int64(len(payload)/2))
		require.Equal(t, expected == protocol.OutcomeSaved, result.TransferTime == 0)
	}

	// A different update of the saved member is still received, refused and logged.
	header := protocol.UpdateHeader{Run: f.run, Member: 1, Round: 1, Weight: memberWeight, Norm: 1}
	other, err := protocol.SignUpdate(f.members[0].key, header, payload)
	require.NoError(t, err)
	_, _, err = f.members[0].SubmitUpdate(f.getContext(), f.run, other)
	require.Equal(t, protocol.CodeReplay, protocol.GetCode(err), "%v", err)
	require.Len(t, f.listAudit(protocol.EventRefused), 1)
}

// getValidationCount returns the number of uploads that the first coordinator has validated.
func (f *fixture) getValidationCount() string {
	request, err := http.NewRequestWithContext(f.getContext(), http.MethodGet, "https://"+f.cluster.Coordinators[0].Address+"/metrics", nil)
	require.NoError(f, err)
	response, err := client.NewHTTPClient(f.cluster.Operator.Credentials.GetClientTLS(), client.TransportOptions{}).Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	match := regexp.MustCompile(`_count\{phase="validation"\} (\d+)`).FindSubmatch(metrics)
	require.NotNil(f, match)
	return string(match[1])
}

func TestARepeatedPendingUpdateAwaitsItsDecisionWithoutValidation(t *testing.T) {
	f := startRun(t, 3, func(settings *protocol.RunSettings) {
		settings.MinimumMembers, settings.MinimumUpdates, settings.Learning.Compression = 3, 3, 1
	})
	var updates [3][]byte
	for index, member := range f.members {
		f.startPolling(member, protocol.ReadinessReady)
		var err error
		updates[index], err = protocol.SignUpdate(member.key, f.createHeader(member, 1), f.encodeDensePayload())
		require.NoError(t, err)
	}
	for index, member := range f.members[:2] {
		require.Contains(t, f.sendPlainRequest("2", member, protocol.RouteSubmitUpdate, updates[index]).Message, "pending")
	}
	outcomes, ctx := make(chan protocol.Outcome, 1), f.getContext()
	go func() {
		receipt, _, err := f.members[0].SelectReplica(f.cluster.Coordinators[0].Address, 1).SubmitUpdate(ctx, f.run, updates[0])
		assert.NoError(t, err)
		outcomes <- receipt.Outcome
	}()
	time.Sleep(2 * time.Second) // The repetition spans several heartbeats.
	assert.Empty(t, outcomes)
	assert.Equal(t, "2", f.getValidationCount())
	f.submitUpdate(f.members[2].Client, updates[2], protocol.OutcomeSaved)
	require.Equal(t, protocol.OutcomeSaved, <-outcomes)
	require.Empty(t, f.listAudit(protocol.EventRefused))
}
