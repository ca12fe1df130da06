// Package wal stores the Raft log in one append-only file, and keeps the runtime marker that tells a process
// restart from an old or empty disk.
//
// The file is a version line followed by records. Each record is one consensus.Write and costs one fsync.
// A write with a snapshot replaces the file atomically. The file has allocated space beyond its end, so that a replica with
// a full disk can still vote and lead, which reads need.
package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/replica/consensus"
)

// versionLine covers the record format and the encodings of entries and snapshots.
const versionLine = "sparsemerge raft log 1\n"

// The reserve lasts for hours of elections and elapsed time. It is refilled once per reserveStep bytes.
const reserveSize, reserveStep = 16 << 20, 1 << 20

// Log is the open log of one replica. It is not safe for concurrent use.
type Log struct {
	path   string
	id     uint64
	marker *marker
	// file is nil while the log does not exist or is damaged.
	file *os.File
	// retained is the valid start of a damaged file. The next write replaces the file, and until then the damage
	// remains as evidence that the log is old.
	retained []byte
	// size is the end of the last complete record.
	size int64
	// reserveOffset is the size at which the reserve was last refilled.
	reserveOffset int64
	// writeID is that of the last write that reached the disk.
	writeID consensus.WriteID
}

// State is what a replica finds at start-up.
type State struct {
	Disk *consensus.Disk
	// Marker is nil without a valid runtime marker.
	Marker *consensus.WriteID
	// IsTruncated reports that the log ends at damage which an interrupted write does not explain.
	IsTruncated bool
}

// OpenLog reads the log of replica id. The caller must hold the lock of dataDirectory.
//
// A damaged record ends the log. That is normal for the last write before a power loss. Damage to an earlier
// record leaves an old disk, which the recovery protocol repairs.
func OpenLog(id uint64, dataDirectory, runtimeDirectory string, logger *slog.Logger) (*Log, State, error) {
	return openLogWithReader(id, dataDirectory, runtimeDirectory, logger, os.ReadFile)
}

// openLogWithReader expects readFile to return the bytes before a read error together with that error.
func openLogWithReader(id uint64, dataDirectory, runtimeDirectory string, logger *slog.Logger, readFile func(string) ([]byte, error)) (*Log, State, error) {
	log := &Log{path: filepath.Join(dataDirectory, "raft.log"), id: id}
	state := State{Disk: consensus.NewDisk()}
	if err := durable.RemoveTemporaries(dataDirectory); err != nil {
		logger.Warn("deleting temporary files failed", "error", err)
	}
	var err error
	if log.marker, state.Marker, err = openMarker(runtimeDirectory); err != nil {
		return nil, state, err
	}
	content, err := readFile(log.path)
	if errors.Is(err, fs.ErrNotExist) {
		return log, state, nil
	}
	if err != nil && len(content) == 0 {
		return nil, state, fmt.Errorf("read %q: %w", log.path, err)
	}
	if replayError := log.replayRecords(content, state.Disk); replayError != nil {
		return nil, state, fmt.Errorf("read %q: %w", log.path, errors.Join(err, replayError))
	}
	if state.IsTruncated = err != nil || containsRecord(content[log.size:], id); state.IsTruncated {
		logger.Warn("the log is damaged before its end; recovering the remainder from the peers", "path", log.path, "offset", log.size, "error", err)
		log.retained = content[:log.size]
		return log, state, nil
	}
	discardedBytes := int64(len(content)) - log.size
	if discardedBytes > 0 {
		logger.Warn("discarding an incomplete or damaged end of the log", "path", log.path, "bytes", discardedBytes)
	}
	// The previous process may have ended before its fsync.
	if err := errors.Join(log.openFile(discardedBytes > 0), durable.SyncDirectory(dataDirectory)); err != nil {
		return nil, state, fmt.Errorf("open %q: %w", log.path, err)
	}
	return log, state, nil
}

func (l *Log) replayRecords(content []byte, disk *consensus.Disk) error {
	const advice = "to restore this replica from its peers, move its data directory away and start it again"
	remainder, found := bytes.CutPrefix(content, []byte(versionLine))
	if !found {
		return fmt.Errorf("the file starts with %.32q, expected %q; use the release that wrote it, or, %s", content, versionLine, advice)
	}
	for recordCount := 0; ; recordCount++ {
		l.size = int64(len(content) - len(remainder))
		record, size := decodeRecord(remainder)
		switch {
		case record == nil && recordCount == 0:
			return fmt.Errorf("the first record is damaged; %s", advice)
		case record == nil:
			return nil
		case record.replicaID != l.id:
			return fmt.Errorf("the log belongs to replica %d, not to replica %d; check the data directory in the configuration", record.replicaID, l.id)
		}
		if err := disk.ApplyWrite(&record.write); err != nil {
			return err
		}
		remainder = remainder[size:]
	}
}

func (l *Log) openFile(hasDamagedEnd bool) (err error) {
	if l.file, err = os.OpenFile(l.path, os.O_WRONLY, 0); err != nil {
		return err
	}
	if hasDamagedEnd { // Truncation also releases the reserve.
		err = l.file.Truncate(l.size)
	}
	l.refillReserve()
	return errors.Join(err, durable.SyncOpenFile(l.file))
}

// refillReserve may fail, because the disk is full or the file system cannot allocate space. The log works without a reserve.
func (l *Log) refillReserve() {
	_ = allocateSpace(l.file, l.size+reserveSize)
	l.reserveOffset = l.size
}

// PersistWrite makes write durable and updates the marker. After an error, the next call must repeat the same write.
// It rewrites the same bytes, because a failed fsync may have marked the pages clean.
func (l *Log) PersistWrite(write *consensus.Write) error {
	if write.WriteID != l.writeID { // equal if only the marker failed
		if err := l.writeRecord(write); err != nil {
			return err
		}
		l.writeID = write.WriteID
	}
	if !write.Recovered {
		return l.marker.removeFile() // not earlier, because it may be the only evidence that the log is old
	}
	return l.marker.writeFile(write.WriteID)
}

func (l *Log) writeRecord(write *consensus.Write) error {
	record, err := encodeRecord(l.id, write)
	switch {
	case err != nil:
		return err
	case write.Snapshot == nil && l.retained != nil:
		return l.replaceFile(slices.Concat(l.retained, record))
	case write.Snapshot != nil || l.file == nil:
		err := l.replaceFile(append([]byte(versionLine), record...))
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) || !l.isFileCurrent() {
			return err
		}
		return l.appendRecord(record) // In a replay, the snapshot replaces the earlier records.
	default:
		return l.appendRecord(record)
	}
}

// isFileCurrent is false if a failed replacement has already renamed its file.
func (l *Log) isFileCurrent() bool {
	opened, openedError := l.file.Stat()
	named, namedError := os.Stat(l.path)
	return openedError == nil && namedError == nil && os.SameFile(opened, named)
}

func (l *Log) replaceFile(content []byte) error {
	if err := durable.WriteFile(l.path, content); err != nil {
		return err
	}
	_ = l.file.Close() // It may be nil, and every write to it has been synced.
	var err error
	if l.file, err = os.OpenFile(l.path, os.O_WRONLY, 0); err == nil {
		l.size, l.retained = int64(len(content)), nil
		l.refillReserve()
	}
	return err
}

func (l *Log) appendRecord(record []byte) error {
	if l.size >= l.reserveOffset+reserveStep {
		l.refillReserve()
	}
	if _, err := l.file.WriteAt(record, l.size); err != nil {
		return err
	}
	if err := durable.SyncOpenFile(l.file); err != nil {
		return err
	}
	l.size += int64(len(record))
	return nil
}

// Close closes the files. The marker stays valid.
func (l *Log) Close() error {
	err := l.marker.closeFile()
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	return err
}
