package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/wait"
)

const (
	// verificationLifetime is how long OpenFile trusts a verification of an unmodified file, so that
	// hundreds of downloads of one version hash it once.
	verificationLifetime = 30 * time.Second
	// slowestTransferRate is 5 Mbit/s, in bytes per second.
	slowestTransferRate = 625_000
	// scrubIdleFactor limits the scrubber to 5% of the disk's time.
	scrubIdleFactor = 19
	// firstScrubDivisor shortens the wait for the first pass, because a process may restart within every interval.
	firstScrubDivisor = 60
)

var (
	// ErrNotFound reports a blob that is not present.
	ErrNotFound = errors.New("blob not found")
	// ErrCorrupt reports a blob whose file is damaged. The blob is no longer present until it is stored again.
	ErrCorrupt = errors.New("blob is corrupt")

	errDigestMismatch = errors.New("content does not match the digest")
)

// ReadBlob returns the verified content of a blob.
func (s *Store) ReadBlob(name digest.Digest) ([]byte, error) {
	defer s.PinBlobs(name)()
	found := s.findRecord(name)
	if found == nil {
		return nil, fmt.Errorf("%w: %s", ErrNotFound, name)
	}
	finish := s.health.startOperation()
	content, err := os.ReadFile(s.getPath(name))
	if finish(); err == nil && digest.ComputeSHA256(content) != name {
		err = errDigestMismatch
	}
	if err != nil {
		return nil, s.classifyReadError(name, found, err)
	}
	return content, nil
}

// ReadPrefix returns the first size bytes of a file without verifying them, or all of a shorter file.
func (s *Store) ReadPrefix(name digest.Digest, size int64) ([]byte, error) {
	file, err := os.Open(s.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, size))
}

// RunScrubber verifies every blob once per interval until ctx ends, so that damage is repaired while other copies exist.
func (s *Store) RunScrubber(ctx context.Context, interval time.Duration, reportCorruption func(digest.Digest, error)) {
	for delay := interval / firstScrubDivisor; wait.SleepForDuration(ctx, delay); delay = interval {
		for _, name := range s.ListBlobs() {
			start := time.Now()
			if file, err := s.OpenFile(name); err == nil {
				_ = file.Close() // read-only
			} else if errors.Is(err, ErrCorrupt) {
				reportCorruption(name, err)
			}
			if !wait.SleepForDuration(ctx, scrubIdleFactor*time.Since(start)) {
				return
			}
		}
	}
}

// OpenFile returns the verified file of a blob at offset 0. The file stays readable after CollectGarbage.
func (s *Store) OpenFile(name digest.Digest) (*os.File, error) {
	return s.openFile(name, verificationLifetime)
}

// OpenForRange is OpenFile for one of the many requests of a transfer whose receiver checks the content. It hashes an
// unmodified file less often the larger that is, so that a long transfer does not pause for it every verificationLifetime.
func (s *Store) OpenForRange(name digest.Digest) (*os.File, error) {
	return s.openFile(name, verificationLifetime+time.Duration(s.GetSize(name)/slowestTransferRate)*time.Second)
}

func (s *Store) openFile(name digest.Digest, lifetime time.Duration) (*os.File, error) {
	defer s.PinBlobs(name)()
	found := s.findRecord(name)
	if found == nil {
		return nil, fmt.Errorf("%w: %s", ErrNotFound, name)
	}
	finish := s.health.startOperation()
	file, err := os.Open(s.getPath(name))
	if finish(); err != nil {
		return nil, s.classifyReadError(name, found, err)
	}
	if err := found.verifyFile(name, file, lifetime, &s.health); err != nil {
		_ = file.Close()
		return nil, s.classifyReadError(name, found, err)
	}
	return file, nil
}

func (r *record) verifyFile(name digest.Digest, file *os.File, lifetime time.Duration, health *diskHealth) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	isVerified := func() bool {
		last := r.verified.Load()
		return last != nil && time.Since(last.time) < lifetime && info.ModTime().Equal(last.modifiedAt) && info.Size() == r.size
	}
	if isVerified() {
		return nil
	}
	r.hashing.Lock()
	defer r.hashing.Unlock()
	if isVerified() {
		return nil
	}
	actual, _, err := digest.ComputeStream(observedReader{io.NewSectionReader(file, 0, info.Size()), health})
	if err != nil {
		return err
	}
	if actual != name {
		return errDigestMismatch
	}
	r.verified.Store(&verification{time.Now(), info.ModTime()})
	return nil
}

// classifyReadError marks the record as corrupt unless the process lacks a resource. A fetched copy replaces the file.
func (s *Store) classifyReadError(name digest.Digest, found *record, err error) error {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
		return s.health.recordFailure(fmt.Errorf("read blob: %w", err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found.corrupt = true
	return fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
}
