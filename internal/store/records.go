package store

import (
	"errors"
	"fmt"
	"io/fs"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// updateLimit bounds the different updates of one member and round on a store. The store cannot replace an earlier one,
// because the command with its confirmation may still be committed.
const updateLimit = 3

// record describes one file, or an assigned payload whose file may be absent.
type record struct {
	// key is zero for a file of an earlier process until its header is read or an assignment names it.
	key updateKey
	// hasInvalidHeader is true if the header was read, and is not that of an update.
	hasInvalidHeader bool
	// isUnverified is true for a file of an earlier process until its content is compared with its name.
	isUnverified bool
	// unpin is nil while the file is not needed.
	unpin func()
}

// addRecord pins a file until an assignment shows that its round was published without it. So no timeout limits the time
// between a confirmation and the commit of its update.
func (s *Store) addRecord(name digest.Digest, key updateKey) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records[name] == nil && s.recordCounts[key] >= updateLimit {
		return fmt.Errorf("%s already has %d other updates of member %d for round %d", s.config.Credentials.Name, s.recordCounts[key], key.member, key.round)
	}
	s.pinRecord(name, key)
	return nil
}

// pinRecord requires s.mutex.
func (s *Store) pinRecord(name digest.Digest, key updateKey) {
	file := s.records[name]
	if file == nil {
		file = new(record)
		s.records[name] = file
	}
	if file.key == (updateKey{}) {
		file.key, file.hasInvalidHeader = key, false
		s.recordCounts[key]++
	}
	if file.unpin == nil {
		file.unpin = s.files.PinBlobs(name)
	}
}

// applyReferences is the only place that lets a file be deleted. It keeps one that could not be read. It requires s.mutex.
func (s *Store) applyReferences() {
	for name, file := range s.records {
		if !file.hasInvalidHeader && (file.key == updateKey{} || s.references.IsNeeded(name, file.key.run, file.key.round)) {
			if file.unpin == nil {
				file.unpin = s.files.PinBlobs(name)
			}
			continue
		}
		if delete(s.assigned, name); file.unpin != nil {
			file.unpin()
			file.unpin = nil
		} else if !s.files.HasBlob(name) {
			delete(s.records, name)
			if s.recordCounts[file.key]--; s.recordCounts[file.key] <= 0 {
				delete(s.recordCounts, file.key)
			}
		}
	}
}

// identifyFiles reads the headers that are not known yet.
func (s *Store) identifyFiles() {
	var names []digest.Digest
	s.mutex.Lock()
	for name, file := range s.records {
		if file.key == (updateKey{}) && !file.hasInvalidHeader {
			names = append(names, name)
		}
	}
	s.mutex.Unlock()
	for _, name := range names {
		prefix, err := s.files.ReadPrefix(name, int64(protocol.UpdateOverhead))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			continue // The next call repeats the read.
		}
		header, err := protocol.ParseUpdateHeader(prefix)
		s.mutex.Lock()
		if file := s.records[name]; err == nil {
			s.pinRecord(name, updateKey{header.Run, header.Round, header.Member})
		} else if file != nil && file.key == (updateKey{}) {
			file.hasInvalidHeader = true
		}
		s.mutex.Unlock()
	}
}

// verifyFile returns nil if the file is intact. Otherwise the file no longer counts as present.
func (s *Store) verifyFile(name digest.Digest) error {
	content, err := s.files.OpenFile(name)
	if err == nil {
		_ = content.Close() // read-only
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file := s.records[name]; file != nil && (err == nil || !s.files.HasBlob(name)) {
		file.isUnverified = false
	}
	return err
}
