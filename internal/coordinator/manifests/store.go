package manifests

import (
	"context"
	"fmt"
	"os"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	cacheSize   = 4 * (1 + protocol.MaximumExperimentCount)
	loadTimeout = time.Minute
)

// Blobs reads verified blobs, from a peer if necessary.
type Blobs interface {
	ReadBlob(ctx context.Context, name digest.Digest) ([]byte, error)
	OpenBlob(ctx context.Context, name digest.Digest) (*os.File, error)
}

// Stored is a manifest with its signed bytes and their digest. Callers must not modify it.
type Stored struct {
	Manifest protocol.Manifest
	Content  []byte
	Digest   digest.Digest
}

// Store reads manifests from a replica's blobs.
type Store struct {
	blobs   Blobs
	getSize func(digest.Digest) int64
	cache   *lru.Cache[string, Stored]
	// loads lets the requests that all members make for a new manifest share one parse of it.
	loads singleflight.Group
}

// NewStore returns a store on blobs. getSize returns the size of a blob without I/O.
func NewStore(blobs Blobs, getSize func(digest.Digest) int64) (*Store, error) {
	cache, err := lru.New[string, Stored](cacheSize)
	return &Store{blobs: blobs, getSize: getSize, cache: cache}, err
}

// ReadManifest returns the manifest of version, which blob holds.
func (s *Store) ReadManifest(ctx context.Context, blob round.ManifestBlob, version uint32) (Stored, error) {
	key := blob.Digest.String() + formatFileName(version)
	if cached, found := s.cache.Get(key); found {
		return cached, nil
	}
	select {
	case loaded := <-s.loads.DoChan(key, func() (any, error) { return s.loadManifest(key, blob, version) }):
		return loaded.Val.(Stored), loaded.Err
	case <-ctx.Done():
		return Stored{}, ctx.Err()
	}
}

func (s *Store) loadManifest(key string, blob round.ManifestBlob, version uint32) (stored Stored, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	if blob.IsArchive() {
		stored.Content, err = s.readArchivedManifest(ctx, blob.Digest, version)
	} else {
		stored.Content, err = s.blobs.ReadBlob(ctx, blob.Digest)
	}
	if err == nil {
		stored.Manifest, err = protocol.DecodeManifest(stored.Content)
	}
	if err != nil {
		return stored, fmt.Errorf("read the manifest of version %d from blob %s: %w", version, blob.Digest, err)
	}
	stored.Digest = digest.ComputeSHA256(stored.Content)
	s.cache.Add(key, stored)
	return stored, nil
}
