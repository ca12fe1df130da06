package coordinator_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestOnlyASavedUpdateGetsAReceiptWithoutItsBody(t *testing.T) {
	f := startRun(t, 2, func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.Learning.Compression = 50, 1 })
	var entries codec.Entries
	random := rand.New(rand.NewPCG(1, 1))
	for index := range uint32(parameterCount - 1) {
		entries.Indices, entries.Levels = append(entries.Indices, index), append(entries.Levels, (1+random.Int32N(4))*(1-2*random.Int32N(2)))
	}
	payload, err := codec.EncodeUpdate(f.partitioning, entries)
	require.NoError(t, err)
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
