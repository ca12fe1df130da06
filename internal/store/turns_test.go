package store

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

func TestTurnsFollowTheArrivalsAndUnusedOnesCostNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := turnQueue{head: semaphore.NewWeighted(1)}, time.Now()
		canceled, cancel := context.WithCancel(t.Context())
		defer cancel()
		var uploads sync.WaitGroup
		for index, expectedSeconds := range []float64{0, 0.7, 0.8, 0.8, 1.7} {
			uploads.Go(func() {
				ctx := t.Context()
				if index == 2 {
					ctx = canceled
				}
				if _, err := queue.waitForTurn(ctx, time.Second); index == 1 && err == nil {
					time.Sleep(100 * time.Millisecond)
					cancel()
					time.Sleep(time.Nanosecond)
					queue.returnTurn(time.Second)
					return
				}
				require.InDelta(t, expectedSeconds, time.Since(startTime).Seconds(), 1e-6, "upload %d", index)
			})
			synctest.Wait()
		}
		uploads.Wait()
	})
}

func TestUploadsStartNoFasterThanTheLinksCarryTheirCopies(t *testing.T) {
	const linkMbit, uploadCount = 20, 4
	c := startCluster(t, 1, 2, 3)
	directory := c.directory
	directory.Revision, directory.Stores = directory.Revision+1, slices.Clone(directory.Stores)
	directory.Stores[1].LinkMbit = linkMbit
	c.stores[0].ApplyAssignment(placement.Assignment{Store: "aggregator-0", Directory: directory})
	intake, update, startTime := NewIntake(c.stores[0].Store), c.signUpdate(1, 1, 1), time.Now()
	for range uploadCount {
		_, err := c.uploadUpdate(intake, bytes.NewReader(update), len(update), false)
		require.NoError(t, err)
	}
	linkSeconds := float64((uploadCount-1)*len(update)*len(c.stores)) / (linkMbit * 125_000)
	require.Greater(t, time.Since(startTime).Seconds(), linkSeconds-turnBurst.Seconds())
}

func TestRetryAtAnotherStoreNeedsOnlyTheHeader(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	saved, _ := c.saveUpdate(1, 1)
	c.waitUntil(func() bool { return c.countCopies(saved.Digest) == 3 })
	retry := func(update []byte) (last placement.Upload, _ error) {
		body := io.MultiReader(bytes.NewReader(update[:protocol.UpdateOverhead]), iotest.ErrReader(io.ErrUnexpectedEOF))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body)
		request.ContentLength = int64(saved.Size)
		request.Header.Set(protocol.HeaderUpdateDigest, saved.Digest.String())
		return c.receiveRequest(NewIntake(c.stores[1].Store), request, false)
	}
	last, err := retry(c.signUpdate(1, 1, 1))
	require.NoError(t, err)
	require.Equal(t, saved.Digest, last.Digest)
	require.True(t, c.directory.IsDurable(last.Confirmations))

	last, err = retry(c.signUpdate(1, 2, 1))
	require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(err), "another member has named the digest")
	require.Equal(t, digest.Digest{}, last.Digest)
}
