package store

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/coordinator/stores"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const (
	scheduleMemberCount = 4
	scheduleRetention   = 2
	scheduleStoreName   = "aggregator-1"
)

// schedule drives the only store of a cluster through the leader's supervisor, so that no repair can hide a deletion.
type schedule struct {
	*testing.T
	random     *rand.Rand
	config     Config
	state      *round.State
	supervisor *stores.Supervisor
	stopTasks  func()
	// unreadablePaths are directories, whose read fails, in place of the files with this content.
	unreadablePaths map[string][]byte
	// confirmed are the uploads for the unpublished round, whose commands may still be committed.
	confirmed, leased []placement.Payload

	// mutex guards what the exchanges use.
	mutex       sync.Mutex
	store       *Store
	leases      []placement.RoundRange
	assignments []placement.Assignment
	losesReply  bool
}

func (s *schedule) getRun() *round.Run { return s.state.Runs[len(s.state.Runs)-1] }

func (s *schedule) getPath(name digest.Digest) string {
	return filepath.Join(s.config.DataDirectory, "payloads", s.config.Credentials.AuthorityDigest.String()[:16], name.String()[:1], name.String())
}

func (s *schedule) restartStore() {
	s.stopTasks()
	store, err := OpenStore(s.config)
	require.NoError(s, err)
	ctx, cancel := context.WithCancel(s.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { store.RunTasks(ctx) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.store, s.stopTasks = store, func() { cancel(); tasks.Wait() }
}

func (s *schedule) replaceLeader() {
	s.supervisor = stores.NewSupervisor(stores.Config{
		CountReplicas: func() int { return 1 }, Logger: s.config.Logger, ReadState: func(visit func(*round.State)) { visit(s.state) },
		ListNodes:         func() (_, _ map[string]string) { return map[string]string{scheduleStoreName: ""}, nil },
		ListSlowAddresses: func() []string { return nil },
		CommitDirectory:   func(_ context.Context, next placement.Directory) error { s.state.Stores = next; return nil },
		Exchange: func(_ context.Context, address, _ string, assignment placement.Assignment) (placement.Response, error) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			response := placement.Response{Report: s.store.ApplyAssignment(assignment), Name: address, Address: address, Replica: 1}
			if s.assignments, response.Leases = append(s.assignments, assignment), s.leases; s.losesReply {
				s.losesReply = false
				return placement.Response{}, errors.New("the reply was lost")
			}
			return response, nil
		},
	})
}

func (s *schedule) runFor(duration time.Duration) {
	const stepInterval = 250 * time.Millisecond
	for range duration / stepInterval {
		require.NoError(s, s.supervisor.SuperviseStores(s.Context(), true))
		time.Sleep(stepInterval)
		synctest.Wait()
	}
}

func (s *schedule) replaceRun() {
	for _, run := range s.state.Runs {
		run.IsArchived, run.Round = true, nil
	}
	s.state.Runs = append(s.state.Runs, &round.Run{
		ID: protocol.RunID{byte(1 + len(s.state.Runs))}, Manifests: make([]digest.Digest, 1), Retained: round.NewRetained(protocol.BlobReference{}, protocol.BlobReference{}),
	})
	s.openRound()
}

func (s *schedule) openRound() {
	s.confirmed, s.getRun().Round = nil, &round.Round{Descriptor: protocol.Descriptor{Round: s.getRun().GetVersion() + 1}, Pending: map[uint32]round.PendingUpdate{}}
}

// uploadUpdates sends different updates of one member, without the commands that would save them.
func (s *schedule) uploadUpdates() {
	header := protocol.UpdateHeader{Run: s.getRun().ID, Round: s.getRun().GetVersion() + 1, Member: 1 + s.random.Uint32N(scheduleMemberCount), Weight: 1}
	for range []int{1, 1, 2, 3 * updateLimit}[s.random.IntN(4)] {
		update, err := protocol.SignUpdate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), header, fmt.Append(nil, s.random.Uint64()))
		require.NoError(s, err)
		name := digest.ComputeSHA256(update)
		if err := s.store.writePayload(io.MultiReader(bytes.NewReader(update), bytes.NewReader(name[:])), int64(len(update))); err != nil {
			require.ErrorContains(s, err, "other updates of member")
			require.GreaterOrEqual(s, len(slices.DeleteFunc(slices.Clone(s.confirmed), func(other placement.Payload) bool { return other.Member != header.Member })), updateLimit)
			return
		}
		s.confirmed = append(s.confirmed, placement.Payload{Digest: name, Size: len(update), Round: header.Round, Member: header.Member})
	}
}

func (s *schedule) commitUpdate() {
	if len(s.confirmed) > 0 {
		payload, pending := s.confirmed[s.random.IntN(len(s.confirmed))], s.getRun().Round.Pending
		if _, isPending := pending[payload.Member]; !isPending {
			pending[payload.Member] = round.PendingUpdate{Update: round.SavedUpdate{Digest: payload.Digest, Size: payload.Size, Stores: []string{scheduleStoreName}}}
		}
	}
}

// publishRound saves most pending updates of every second round.
func (s *schedule) publishRound() {
	run, isEmpty := s.getRun(), s.random.IntN(2) == 0
	version := run.GetVersion() + 1
	run.Retained.Deltas[version] = protocol.BlobReference{}
	for _, payload := range run.ListPayloads(version) {
		if !isEmpty && s.random.IntN(4) > 0 {
			saved := protocol.SavedUpdate{Member: payload.Member, Update: payload.Digest}
			run.Retained.Payloads[version] = append(run.Retained.Payloads[version], round.RetainedUpdate{SavedUpdate: saved, Size: payload.Size, Stores: payload.Stores})
			run.Retained.Deltas[version] = protocol.BlobReference{Digest: payload.Digest}
		}
	}
	run.Manifests = append(run.Manifests, digest.Digest{})
	run.Retained.ApplyRetention(version, protocol.RunSettings{PayloadRetention: scheduleRetention})
	s.openRound()
}

func (s *schedule) setLease(payloads []placement.Payload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leased, s.leases = payloads, nil; len(payloads) > 0 {
		s.leases = []placement.RoundRange{{Run: s.getRun().ID, First: payloads[0].Round, Last: s.getRun().GetVersion() + 1}}
	}
}

func (s *schedule) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(s.config.DataDirectory, "payloads", "*", "*", "[0-9a-f]*"))
	require.NoError(s, err)
	return paths
}

func (s *schedule) startReadError() {
	if paths := s.listFiles(); len(paths) > 0 {
		path := paths[s.random.IntN(len(paths))]
		if content, err := os.ReadFile(path); err == nil {
			require.NoError(s, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
			s.unreadablePaths[path] = content
		}
	}
	if s.random.IntN(2) == 0 {
		s.restartStore()
	}
}

func (s *schedule) endReadErrors() {
	for path, content := range s.unreadablePaths {
		if delete(s.unreadablePaths, path); os.Remove(path) == nil { // Otherwise the store has deleted it.
			require.NoError(s, os.WriteFile(path, content, 0o600))
		}
	}
}

// delayAssignment delivers an earlier assignment again, and loses the reply to the next one.
func (s *schedule) delayAssignment() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.store.ApplyAssignment(s.assignments[max(0, len(s.assignments)-1-s.random.IntN(40))])
	s.losesReply = true
}

// requireOnlyNeededFiles lets the faults and the lease end. The disk then holds the retained payloads and the confirmed uploads.
func (s *schedule) requireOnlyNeededFiles() {
	s.endReadErrors()
	s.setLease(nil)
	s.runFor(lostRetryInterval + 2*deletionDelay)
	var expected []string
	for _, payload := range slices.Concat(s.getRun().ListPayloads(0), s.confirmed) {
		expected = append(expected, s.getPath(payload.Digest))
	}
	slices.Sort(expected)
	require.ElementsMatch(s, slices.Compact(expected), s.listFiles())
	require.LessOrEqual(s, len(s.listFiles()), scheduleMemberCount*(scheduleRetention+updateLimit))
	require.Len(s, s.store.records, len(s.listFiles()))
	report := s.store.GetReport()
	require.Zero(s, report.MissingCount+report.LostCount)
}

func TestStoreKeepsExactlyTheNeededFilesUnderRandomRoundsUploadsReadErrorsAndRestarts(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := &schedule{
					T: t, random: rand.New(rand.NewPCG(seed, 0)), state: round.NewState(), stopTasks: func() {}, unreadablePaths: map[string][]byte{},
					config: Config{DataDirectory: t.TempDir(), Credentials: &identity.Credentials{Name: scheduleStoreName}, Logger: slog.New(slog.DiscardHandler)},
				}
				defer func() { s.stopTasks() }()
				s.replaceRun()
				s.restartStore()
				s.replaceLeader()
				s.runFor(time.Second)
				actions := []func(){
					s.uploadUpdates, s.uploadUpdates, s.uploadUpdates, s.commitUpdate, s.commitUpdate, s.commitUpdate, s.publishRound, s.publishRound,
					s.restartStore, s.replaceLeader, s.startReadError, s.endReadErrors, s.delayAssignment, func() { s.setLease(s.getRun().ListPayloads(0)) },
				}
				for step := 1; step <= 200; step++ {
					actions[s.random.IntN(len(actions))]()
					s.runFor([]time.Duration{0, time.Second, time.Second, 2 * deletionDelay}[s.random.IntN(4)])
					for _, payload := range slices.Concat(s.getRun().ListPayloads(0), s.confirmed, s.leased) {
						_, err := os.Lstat(s.getPath(payload.Digest))
						require.NoError(t, err, "step %d", step)
					}
					if step%50 == 0 {
						s.requireOnlyNeededFiles()
					} else if step == 125 {
						s.replaceRun()
					}
				}
			})
		})
	}
}
