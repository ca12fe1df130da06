package store

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const (
	parameterCount = 4_000_000
	waitTimeout    = time.Minute
	pollInterval   = 5 * time.Millisecond
)

var (
	testRun  = protocol.RunID{1}
	testPlan = protocol.Plan{Step: 1, NormBound: 1e6, EntryBound: 100, ReferenceWeight: 1, EntryLimit: parameterCount, ByteLimit: parameterCount}
)

// testCluster has stores on loopback. The test is their coordinator.
type testCluster struct {
	testing.TB
	authority *identity.Authority
	stores    []*testStore
	directory placement.Directory
}

type testStore struct {
	*Store
	server *httptest.Server
	// isHung makes the server leave requests unanswered until the test ends.
	isHung atomic.Bool
	// losesNextReply does that to one request.
	losesNextReply atomic.Bool
}

// startCluster starts one store for each of replicas, with the names aggregator-0, aggregator-1 and so on.
func startCluster(t testing.TB, replicas ...uint64) *testCluster {
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	c := &testCluster{TB: t, authority: authority, directory: placement.Directory{ReplicaCount: int(slices.Max(replicas))}}
	for index, replica := range replicas {
		c.stores = append(c.stores, c.startStore(fmt.Sprint("aggregator-", index), replica, t.TempDir()))
	}
	c.registerStores()
	return c
}

func (c *testCluster) startStore(name string, replica uint64, dataDirectory string) *testStore {
	directory := c.TempDir()
	subject := identity.Subject{Name: name, Role: identity.RoleAggregator, Replica: replica, Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour}
	require.NoError(c, c.authority.IssueCredentials(directory, subject))
	credentials, err := identity.LoadCredentials(directory)
	require.NoError(c, err)
	started := new(testStore)
	started.Store, err = OpenStore(Config{
		DataDirectory: dataDirectory, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Client: client.NewHTTPClient(credentials.GetClientTLS(), client.TransportOptions{}),
	})
	require.NoError(c, err)
	handler := started.NewHandler()
	started.server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if started.isHung.Load() || started.losesNextReply.Swap(false) {
			<-c.Context().Done()
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	started.server.Listener = tls.NewListener(started.server.Listener, credentials.GetServerTLS())
	started.server.Start()
	c.Cleanup(started.server.Close)
	return started
}

// registerStores sends the next revision.
func (c *testCluster) registerStores() {
	c.directory.Revision, c.directory.Stores = c.directory.Revision+1, nil
	for _, store := range c.stores {
		credentials := store.config.Credentials
		c.directory.Stores = append(c.directory.Stores, placement.Store{
			Name: credentials.Name, Address: store.server.Listener.Addr().String(), Replica: credentials.GetReplica(), Instance: store.instance,
		})
	}
	c.sendAssignments(1)
}

func (c *testCluster) markUnavailableAtFirstStore(index int) {
	directory := c.directory
	directory.Revision, directory.Stores = directory.Revision+1, slices.Clone(directory.Stores)
	directory.Stores[index].IsUnavailable = true
	c.stores[0].ApplyAssignment(placement.Assignment{Store: "aggregator-0", Directory: directory})
}

func (c *testCluster) sendAssignments(firstRound uint32, payloads ...placement.Payload) {
	for _, store := range c.stores {
		name := store.config.Credentials.Name
		store.ApplyAssignment(placement.Assignment{
			Store: name, Directory: c.directory, Payloads: map[protocol.RunID][]placement.Payload{testRun: c.directory.AssignPayloads(payloads)[name]},
			Retention: placement.Retention{{Run: testRun, First: firstRound, Last: math.MaxUint32}},
		})
	}
}

// signUpdate returns an update of several chunks.
func (c *testCluster) signUpdate(round, member uint32, level int32) []byte {
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(c, err)
	var entries codec.Entries
	for index := uint32(0); index < parameterCount; index += 1 + index*2654435761>>28 {
		entries.Indices, entries.Levels = append(entries.Indices, index), append(entries.Levels, level+int32(index%7))
	}
	payload, err := codec.EncodeUpdate(partitioning, entries)
	require.NoError(c, err)
	update, err := protocol.SignUpdate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), protocol.UpdateHeader{Run: testRun, Round: round, Member: member, Weight: 1}, payload)
	require.NoError(c, err)
	require.Greater(c, len(update), 2*spoolChunkSize)
	return update
}

// uploadUpdate returns the last step that the coordinator has seen. With isStale, the round closes during the upload.
func (c *testCluster) uploadUpdate(intake *Intake, body io.Reader, size int, isStale bool) (last placement.Upload, _ error) {
	request := httptest.NewRequestWithContext(c.Context(), http.MethodPost, "/", body)
	request.ContentLength = int64(size)
	return c.receiveRequest(intake, request, isStale)
}

func (c *testCluster) receiveRequest(intake *Intake, request *http.Request, isStale bool) (last placement.Upload, _ error) {
	_, err := intake.ReceiveUpdate(httptest.NewRecorder(), request, func(_ context.Context, upload placement.Upload) (placement.Admission, error) {
		if last = upload; len(upload.Stores) > 0 || isStale && !upload.Digest.IsZero() {
			return placement.Admission{Receipt: new(protocol.Signed[protocol.Receipt])}, nil
		}
		return placement.Admission{Refusal: upload.Refusal, Terms: placement.Terms{Plan: testPlan, ParameterCount: parameterCount, IsOpen: true}}, nil
	})
	return last, err
}

// saveUpdate uploads an update to the first store.
func (c *testCluster) saveUpdate(round, member uint32) (placement.Payload, []placement.Confirmation) {
	update := c.signUpdate(round, member, 1)
	last, err := c.uploadUpdate(NewIntake(c.stores[0].Store), bytes.NewReader(update), len(update), false)
	require.NoError(c, err)
	require.True(c, c.directory.IsDurable(last.Confirmations))
	return placement.Payload{Digest: digest.ComputeSHA256(update), Size: len(update), Round: round, Member: member, Stores: last.Stores}, last.Confirmations
}

func (c *testCluster) countCopies(name digest.Digest) (count int) {
	for _, store := range c.stores {
		if store.files.HasBlob(name) {
			count++
		}
	}
	return count
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.Helper()
	require.Eventually(c, condition, waitTimeout, pollInterval)
}

// waitUntilIdle returns once the copies of the intake's uploads have ended, and their memory is free.
func (c *testCluster) waitUntilIdle(intake *Intake, freeBytes int64) {
	c.waitUntil(func() bool { return intake.spoolBytes.TryAcquire(freeBytes) })
	intake.spoolBytes.Release(freeBytes)
}
