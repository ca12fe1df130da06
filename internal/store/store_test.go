package store

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

func TestUploadReachesEveryReplicaWhileItArrives(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	update := c.signUpdate(1, 1, 1)
	for _, isInMemory := range []bool{true, false} {
		intake := NewIntake(c.stores[0].Store)
		require.True(t, isInMemory || intake.spoolBytes.TryAcquire(spoolBudget))
		body, sender := io.Pipe()
		go func() {
			_, _ = sender.Write(update[:len(update)-1])
			for _, store := range c.stores {
				assert.Eventually(t, func() bool {
					store.mutex.Lock()
					defer store.mutex.Unlock()
					return len(store.arrivingCounts) > 0
				}, waitTimeout, pollInterval)
			}
			spoolFiles, _ := filepath.Glob(filepath.Join(c.stores[0].config.DataDirectory, ".temporary-*"))
			assert.Equal(t, isInMemory, len(spoolFiles) == 0)
			_, _ = sender.Write(update[len(update)-1:])
		}()
		last, err := c.uploadUpdate(intake, body, len(update), false)
		require.NoError(t, err)
		require.Len(t, last.Stores, 3)
		require.True(t, c.directory.IsDurable(last.Confirmations))
		for _, confirmation := range last.Confirmations {
			confirmed, _ := c.directory.FindStore(confirmation.Store)
			require.True(t, c.stores[confirmed.Replica-1].files.HasBlob(digest.ComputeSHA256(update)))
		}
		c.waitUntil(func() bool { return c.countCopies(last.Digest) == 3 })
		update = c.signUpdate(1, 2, 1)
	}
}

func TestUpdateThatIsNotSavedLeavesNoFileAndNoMemory(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	intake, valid := NewIntake(c.stores[0].Store), c.signUpdate(1, 1, 1)
	altered := bytes.Clone(valid)
	altered[len(altered)/2]++
	for expected, update := range map[protocol.Code][]byte{
		"": valid, protocol.CodeEntryBound: c.signUpdate(1, 1, 200), protocol.CodeBadSignature: altered, protocol.CodeIncomplete: valid[:len(valid)-1],
	} {
		size := len(update)
		if expected == protocol.CodeIncomplete {
			size++
		}
		_, err := c.uploadUpdate(intake, bytes.NewReader(update), size, expected == "")
		require.Equal(t, expected, protocol.GetCode(err))
		c.waitUntilIdle(intake, spoolBudget)
	}
	for _, store := range c.stores {
		require.Empty(t, store.files.ListBlobs())
		c.waitUntil(func() bool {
			paths, _ := filepath.Glob(filepath.Join(store.config.DataDirectory, "payloads", "*", "*", "*"))
			return len(paths) == 0
		})
	}
}

func TestHungStoreDelaysNoReceipt(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	c.stores[1].isHung.Store(true)
	payload, _ := c.saveUpdate(1, 1)
	require.Equal(t, "aggregator-1", payload.Stores[2], "expected the store that is still receiving last")
}

func TestCopyMovesToAnotherStoreOfAReplicaThatTheMajorityNeeds(t *testing.T) {
	c := startCluster(t, 1, 2, 2, 2, 3)
	c.stores[4].server.Close()
	c.stores[1].server.Close()
	c.stores[2].isHung.Store(true)
	go func() {
		assert.Eventually(t, func() bool { return len(c.stores[0].files.ListBlobs()) > 0 }, waitTimeout, pollInterval)
		c.markUnavailableAtFirstStore(2)
	}()
	payload, _ := c.saveUpdate(1, 0)
	require.Equal(t, []string{"aggregator-0", "aggregator-3"}, payload.Stores)
}

func TestOneReplicaOfThreeGivesNoReceipt(t *testing.T) {
	c := startCluster(t, 1, 1, 2, 3)
	c.stores[2].server.Close()
	c.stores[3].server.Close()
	update := c.signUpdate(1, 1, 1)
	last, err := c.uploadUpdate(NewIntake(c.stores[0].Store), bytes.NewReader(update), len(update), false)
	require.ErrorContains(t, err, "fewer than a majority of the 3 replicas")
	require.Empty(t, last.Confirmations)
}

func TestStoreReportsAPayloadUntilItIsRefilledOrLost(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	payload, confirmations := c.saveUpdate(1, 1)
	c.waitUntil(func() bool { return c.countCopies(payload.Digest) == 3 })
	for _, index := range []int{0, 1} {
		c.stores[index] = c.startStore(c.directory.Stores[index].Name, uint64(index+1), t.TempDir())
	}
	c.sendAssignments(1, payload)
	require.Zero(t, c.stores[0].GetReport().Revision, "expected a new process to ignore the assignment of the previous one")
	c.registerStores()
	require.False(t, c.directory.IsDurable(confirmations))
	lost := placement.Payload{Digest: digest.Digest{1}, Round: 1, Stores: payload.Stores}
	c.sendAssignments(1, payload, lost)
	require.Equal(t, 2, c.stores[0].GetReport().MissingCount)

	require.True(t, c.stores[0].repairPayloads(t.Context()))
	require.Equal(t, protocol.StoreUsage{PayloadCount: 1, ByteCount: int64(payload.Size), LostCount: 1}, c.stores[0].GetReport().StoreUsage)
	c.stores[2].server.Close()
	require.True(t, c.stores[1].repairPayloads(t.Context()))
	require.Equal(t, protocol.StoreUsage{PayloadCount: 1, ByteCount: int64(payload.Size), MissingCount: 1}, c.stores[1].GetReport().StoreUsage,
		"the store that is down may have the payload")
}

func TestCorruptCopyIsSkippedAndRepaired(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	payload, _ := c.saveUpdate(1, 1)
	c.waitUntil(func() bool { return c.countCopies(payload.Digest) == 3 })
	c.sendAssignments(1, payload)
	for _, store := range c.stores[:2] {
		file, err := store.OpenPayload(payload.Digest)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(file.Name(), 1000))
		require.NoError(t, file.Close())
	}
	content, err := c.stores[0].ReadPayload(t.Context(), c.directory, payload)
	require.NoError(t, err)
	require.Equal(t, payload.Digest, digest.ComputeSHA256(content))
	require.Equal(t, 1, c.stores[0].GetReport().MissingCount)
	require.True(t, c.stores[0].repairPayloads(t.Context()))
	require.True(t, c.stores[0].files.HasBlob(payload.Digest))
}

// No assignment lists the payloads, as before their commit. Only their round decides.
func TestPayloadIsDeletedOnlyAfterItsRoundHasExpired(t *testing.T) {
	c := startCluster(t, 1)
	first, _ := c.saveUpdate(1, 1)
	second, _ := c.saveUpdate(2, 1)
	requireAfterRetention := func(retention placement.Retention, expected ...digest.Digest) {
		t.Helper()
		c.stores[0].ApplyAssignment(placement.Assignment{Store: "aggregator-0", Directory: c.directory, Retention: retention})
		require.NoError(t, c.stores[0].files.CollectGarbage(0))
		require.ElementsMatch(t, expected, c.stores[0].files.ListBlobs())
	}
	requireAfterRetention(nil, first.Digest, second.Digest)
	c.stores[0] = c.startStore("aggregator-0", 1, c.stores[0].config.DataDirectory)
	requireAfterRetention(nil, first.Digest, second.Digest)
	c.registerStores()
	c.sendAssignments(3)
	requireAfterRetention(placement.Retention{{Run: testRun, First: 3, Last: math.MaxUint32}, {Run: testRun, First: 2, Last: 2}}, second.Digest)
	requireAfterRetention(placement.Retention{{Run: protocol.RunID{2}}}, second.Digest) // The only coordinator has started without its disk.
	requireAfterRetention(placement.Retention{{Run: testRun, First: 1}})
}

func TestOnlyStoresExchangePayloadsAndOnlyCoordinatorsAssignThem(t *testing.T) {
	c := startCluster(t, 1, 1)
	payload, _ := c.saveUpdate(1, 1)
	address := c.directory.Stores[0].Address
	_, err := c.stores[1].ExchangeAssignment(t.Context(), address, placement.Assignment{})
	require.ErrorContains(t, err, http.StatusText(http.StatusForbidden))
	_, err = c.startStore("aggregator-9", 0, t.TempDir()).ReadPayload(t.Context(), c.directory, payload)
	require.ErrorContains(t, err, http.StatusText(http.StatusForbidden))
	_, err = c.stores[1].ReadPayload(t.Context(), c.directory, payload)
	require.NoError(t, err)
}

func TestCopyLeavesTheReceiversOwnHungDisk(t *testing.T) {
	c := startCluster(t, 1, 1, 2, 3)
	c.stores[3].server.Close()
	markUnavailable := sync.OnceFunc(func() { c.markUnavailableAtFirstStore(0) })
	resumed := make(chan struct{})
	durable.SyncObserver = func(path string) {
		if strings.HasPrefix(path, c.stores[0].config.DataDirectory) {
			markUnavailable()
			<-resumed
		}
	}
	payload, _ := c.saveUpdate(1, 0)
	require.ElementsMatch(t, []string{"aggregator-1", "aggregator-2"}, payload.Stores)
	close(resumed)
	c.waitUntil(func() bool { return c.countCopies(payload.Digest) == 3 })
	durable.SyncObserver = nil
}

// A member that has left a slow store keeps such a transfer open, long after its update was saved elsewhere.
func TestStalledTransferHidesNoMissingPayload(t *testing.T) {
	c := startCluster(t, 1, 1)
	payload, _ := c.saveUpdate(1, 0)
	remaining := c.stores[1]
	remaining.addArrivingCount(updateKey{testRun, payload.Round, payload.Member}, 1)
	c.directory = c.directory.PlanRemoval("aggregator-0")
	c.sendAssignments(1, payload)
	require.Equal(t, 1, remaining.GetReport().MissingCount)
	require.False(t, remaining.repairPayloads(t.Context()), "expected it to wait for the transfer at first")
	remaining.assigned[payload.Digest].assignmentTime = time.Now().Add(-arrivalTimeout)
	require.True(t, remaining.repairPayloads(t.Context()))
}

// A link that has dropped a reply, and works again, never delivers that reply.
func TestCopyIsRepeatedAfterItsReplyWasLost(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	c.stores[2].server.Close()
	c.stores[1].losesNextReply.Store(true)
	start := time.Now()
	payload, _ := c.saveUpdate(1, 0)
	require.Equal(t, []string{"aggregator-0", "aggregator-1"}, payload.Stores)
	require.Less(t, time.Since(start), 20*time.Second)
}

func TestDamagedFileOfAnEarlierProcessCountsNeitherAsPresentNorAsAConfirmation(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	payload, _ := c.saveUpdate(1, 1)
	c.waitUntil(func() bool { return c.countCopies(payload.Digest) == 3 })
	for index, store := range c.stores[:2] {
		file, err := store.OpenPayload(payload.Digest)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file.Name(), append(c.signUpdate(1, 1, 1)[:payload.Size-8], "replaced"...), 0o600))
		require.NoError(t, file.Close())
		c.stores[index] = c.startStore(store.config.Credentials.Name, uint64(index+1), store.config.DataDirectory)
	}
	c.registerStores()
	c.sendAssignments(1, payload)
	require.Equal(t, 1, c.stores[0].GetReport().MissingCount)
	require.True(t, c.stores[0].repairPayloads(t.Context()))
	require.Zero(t, c.stores[0].GetReport().MissingCount)

	require.NoError(t, c.stores[1].writePayload(bytes.NewReader(append(c.signUpdate(1, 1, 1), payload.Digest[:]...)), int64(payload.Size)))
	for _, store := range c.stores {
		_, err := store.files.ReadBlob(payload.Digest)
		require.NoError(t, err)
	}
}

func TestIntactFileIsRestoredAfterAReadErrorWhileAnotherStoreIsDown(t *testing.T) {
	c := startCluster(t, 1, 1)
	payload, _ := c.saveUpdate(1, 0)
	c.sendAssignments(1, payload)
	c.stores[1].server.Close()
	file, err := c.stores[0].OpenPayload(payload.Digest)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Rename(file.Name(), file.Name()+".hidden"))
	_, err = c.stores[0].OpenPayload(payload.Digest)
	require.Error(t, err)
	require.NoError(t, os.Rename(file.Name()+".hidden", file.Name()))
	require.True(t, c.stores[0].repairPayloads(t.Context()))
	require.Equal(t, 1, c.countCopies(payload.Digest))
}

func TestSilentSourceIsAskedLastAfterItsTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 2)
	payload, _ := c.saveUpdate(1, 0)
	c.stores[0].isHung.Store(true)
	_, err := c.stores[1].ReadPayload(t.Context(), c.directory, payload)
	require.NoError(t, err)
	c.stores[0].isHung.Store(false)
	c.stores[0].losesNextReply.Store(true)
	_, err = c.stores[1].ReadPayload(t.Context(), c.directory, payload)
	require.NoError(t, err)
	require.True(t, c.stores[0].losesNextReply.Load(), "expected no request")
}

func TestStoreReportsAnAvailablePeerThatItCannotReach(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	probePeers := func() []string {
		c.stores[0].probePeers(t.Context())
		return c.stores[0].GetReport().UnreachablePeers
	}
	c.stores[1].isHung.Store(true)
	require.Empty(t, probePeers(), "one failure is no blocked link")
	require.Equal(t, []string{"aggregator-1"}, probePeers())
	c.stores[1].isHung.Store(false)
	require.Empty(t, probePeers())

	c.stores[2].server.Close()
	probePeers()
	require.Equal(t, []string{"aggregator-2"}, probePeers())
	c.markUnavailableAtFirstStore(2)
	require.Empty(t, c.stores[0].GetReport().UnreachablePeers)
}

func TestRepeatedPendingUpdateIsCopiedAgainOnlyIfNoMajorityHasIt(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	payload, _ := c.saveUpdate(1, 1)
	c.waitUntil(func() bool { return c.countCopies(payload.Digest) == 3 })
	for index, isCopied := range []bool{false, true} {
		c.stores[index] = c.startStore(c.directory.Stores[index].Name, uint64(index+1), t.TempDir())
		c.registerStores()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(c.signUpdate(1, 1, 1)))
		request.Header.Set(protocol.HeaderUpdateDigest, payload.Digest.String())
		_, err := NewIntake(c.stores[0].Store).ReceiveUpdate(httptest.NewRecorder(), request, func(_ context.Context, upload placement.Upload) (placement.Admission, error) {
			if len(upload.Stores) > 0 {
				require.Equal(t, isCopied, c.directory.IsDurable(upload.Confirmations))
				return placement.Admission{Receipt: new(protocol.Signed[protocol.Receipt])}, nil
			}
			return placement.Admission{PendingStores: payload.Stores, Terms: placement.Terms{Plan: testPlan, ParameterCount: parameterCount, IsOpen: true}}, nil
		})
		require.NoError(t, err)
	}
	c.waitUntil(func() bool { return c.countCopies(payload.Digest) == 3 })
}

func TestCorruptLocalCopyGivesAResentUpdateNoFinalRefusal(t *testing.T) {
	c := startCluster(t, 1, 2, 3)
	update := c.signUpdate(1, 1, 1)
	payload, _ := c.saveUpdate(1, 1)
	c.waitUntil(func() bool { return c.countCopies(payload.Digest) == 3 })
	file, err := c.stores[0].OpenPayload(payload.Digest)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file.Name(), append(bytes.Clone(update[:payload.Size-8]), "replaced"...), 0o600))
	require.NoError(t, os.Chtimes(file.Name(), info.ModTime(), info.ModTime())) // A hardware fault changes no modification time.

	resendUpdate := func() error {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(update))
		request.Header.Set(protocol.HeaderUpdateDigest, payload.Digest.String())
		_, err := c.receiveRequest(NewIntake(c.stores[0].Store), request, false)
		return err
	}
	if err := resendUpdate(); err != nil { // It succeeds if the file's verification has expired.
		require.True(t, protocol.GetCode(err).IsRetryable(), err)
		require.NoError(t, resendUpdate())
	}
}
