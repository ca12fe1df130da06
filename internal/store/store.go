// Package store keeps the payloads of updates. It runs in every coordinator, and in each aggregator that belongs to a replica.
//
// A store receives an upload from a member, validates it, and streams it to one store of each replica. A coordinator
// proposes the update once a majority of the replicas has confirmed its fsync. The leader's assignments tell each store
// what to fetch and what to delete. Package placement has the rules; see docs/replication.md.
package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/blob"
)

// Config configures a Store.
type Config struct {
	// DataDirectory must exist, and no other process may use it.
	DataDirectory string
	Credentials   *identity.Credentials
	// Client reaches coordinators and aggregators. It must have no overall timeout.
	Client *http.Client
	Logger *slog.Logger
	// LinkMbit is placement.Store.LinkMbit.
	LinkMbit float64
	// The functions are set only in a coordinator. OpenBlob opens a payload that names no store.
	OpenBlob           func(digest.Digest) (*os.File, error)
	ListLeases         func() []placement.RoundRange
	CountReachedStores func() int
}

// Store is safe for concurrent use.
type Store struct {
	config         Config
	instance       string
	files          *blob.Store
	laggingUploads *semaphore.Weighted
	// directoryChanges notifies when directory is replaced.
	directoryChanges wait.Broadcaster
	// silenceTimes maps the name of a store to when a read from it last timed out.
	silenceTimes sync.Map

	mutex sync.Mutex
	// directory is the one for which assigned is complete. It is empty until the leader has registered instance.
	directory  placement.Directory
	assigned   map[digest.Digest]*assignedPayload
	references placement.References
	records    map[digest.Digest]*record
	// recordCounts has the number of records for each update.
	recordCounts map[updateKey]int
	// arrivingCounts has the number of transfers in progress for each update.
	arrivingCounts map[updateKey]int
	disk           diskMonitor
	// probeFailureCounts has the number of consecutive failed probes of each peer, by name.
	probeFailureCounts map[string]int
}

type updateKey struct {
	run           protocol.RunID
	round, member uint32
}

// OpenStore loads the payloads of this cluster. The caller serves NewHandler and calls RunTasks.
func OpenStore(config Config) (*Store, error) {
	// A directory for each cluster keeps a store with a wrong DataDirectory from deleting another cluster's payloads.
	files, err := blob.OpenStore(filepath.Join(config.DataDirectory, "payloads", config.Credentials.AuthorityDigest.String()[:16]))
	if err != nil {
		return nil, err
	}
	_ = durable.RemoveTemporaries(config.DataDirectory) // A file that cannot be deleted costs only its space.
	s := &Store{
		config: config, instance: rand.Text(), files: files, laggingUploads: semaphore.NewWeighted(laggingUploadLimit),
		assigned: map[digest.Digest]*assignedPayload{}, records: map[digest.Digest]*record{},
		recordCounts: map[updateKey]int{}, arrivingCounts: map[updateKey]int{},
	}
	for _, name := range files.ListFiles() {
		s.records[name] = &record{isUnverified: true, unpin: files.PinBlobs(name)}
	}
	s.identifyFiles()
	return s, nil
}

// OpenPayload returns the verified local file of an update. The error wraps blob.ErrNotFound or blob.ErrCorrupt if this
// process has no intact copy.
func (s *Store) OpenPayload(name digest.Digest) (*os.File, error) {
	file, err := s.files.OpenFile(name)
	if errors.Is(err, blob.ErrNotFound) && s.config.OpenBlob != nil {
		return s.config.OpenBlob(name)
	}
	return file, err
}

// errDiscarded reports a copy that its sender has withdrawn.
var errDiscarded = errors.New("the sender has discarded the update")

// writePayload durably stores an update of the given size. In source, its digest follows it; a zero digest discards it.
func (s *Store) writePayload(source io.Reader, size int64) error {
	prefix := make([]byte, protocol.UpdateOverhead)
	if _, err := io.ReadFull(source, prefix); err != nil {
		return fmt.Errorf("read the update's header: %w", err)
	}
	header, err := protocol.ParseUpdateHeader(prefix)
	if err != nil {
		return err
	}
	key := updateKey{header.Run, header.Round, header.Member}
	s.addArrivingCount(key, 1)
	defer s.addArrivingCount(key, -1)

	staged, err := s.files.StageStream(io.LimitReader(io.MultiReader(bytes.NewReader(prefix), source), size))
	if err != nil {
		return err
	}
	defer staged.DiscardBlob()
	var name digest.Digest
	if _, err := io.ReadFull(source, name[:]); err != nil {
		return fmt.Errorf("read the update's digest: %w", err)
	}
	if name.IsZero() {
		return errDiscarded
	}
	if name != staged.GetDigest() {
		return fmt.Errorf("the content of update %s has the digest %s", name, staged.GetDigest())
	}
	if err := s.addRecord(name, key); err != nil {
		return err
	}
	return staged.CommitBlob()
}

func (s *Store) addArrivingCount(key updateKey, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.arrivingCounts[key] += count; s.arrivingCounts[key] == 0 {
		delete(s.arrivingCounts, key)
	}
}

// GetDirectory returns the directory of the latest assignment.
func (s *Store) GetDirectory() placement.Directory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.directory
}

// waitForRegistration returns once the replicated directory lists this process, so that its confirmations count.
func (s *Store) waitForRegistration(ctx context.Context) (placement.Directory, error) {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	if !s.directoryChanges.WaitUntil(ctx, func() bool { return s.GetDirectory().Revision > 0 }) {
		return placement.Directory{}, fmt.Errorf("no leader has registered the store %s yet", s.config.Credentials.Name)
	}
	return s.GetDirectory(), nil
}
