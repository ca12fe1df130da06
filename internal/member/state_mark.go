package member

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/wait"
)

// A restored member directory cannot reveal itself, so two witnesses keep its newest mark. The cluster outlasts the
// machine, and the mark file covers a delta that is accepted without the cluster.

func (s *state) getMark() protocol.StateMark {
	return protocol.StateMark{Generation: s.Generation, Nonce: s.Nonce, PrivacySequence: s.PrivacySequence, ExclusionCount: s.ExclusionCount}
}

// advanceMark gives the state a new mark that includes its current one and others.
func (s *state) advanceMark(others ...protocol.StateMark) {
	for _, other := range others {
		s.Generation, s.PrivacySequence = max(s.Generation, other.Generation), max(s.PrivacySequence, other.PrivacySequence)
		s.ExclusionCount = max(s.ExclusionCount, other.ExclusionCount)
	}
	s.Generation, s.Nonce = s.Generation+1, rand.Uint32()
}

// listMissingMarks returns the witnessed marks that the state does not include.
func (s *state) listMissingMarks(witnessed ...*protocol.StateMark) (missing []protocol.StateMark) {
	for _, mark := range witnessed {
		if mark != nil && !s.getMark().IncludesMark(*mark) {
			missing = append(missing, *mark)
		}
	}
	return missing
}

// listClusterMarks returns what the cluster has reported. An element is nil before the first such report.
func (a *agent) listClusterMarks() []*protocol.StateMark {
	if view := a.view.Load(); view != nil {
		return []*protocol.StateMark{view.Member.StateMark, a.recordedMark.Load()}
	}
	return nil
}

// listMissingMarks returns the evidence that the directory is an old copy.
func (a *agent) listMissingMarks() []protocol.StateMark {
	witnessed := append(a.listClusterMarks(), &a.markFile.initialMark)
	return a.state.Load().listMissingMarks(witnessed...) // Loaded last, so that a concurrent commit is no evidence.
}

// isMarkUnrecorded reports whether the cluster stores marks, but is not known to have that of current.
func (a *agent) isMarkUnrecorded(current *state) bool {
	marks := a.listClusterMarks()
	return marks != nil && marks[0] != nil &&
		!slices.ContainsFunc(marks, func(mark *protocol.StateMark) bool { return mark != nil && *mark == current.getMark() })
}

// recordMarks sends each new mark to the cluster until ctx ends. It runs beside the upload, which it would otherwise delay.
func (a *agent) recordMarks(ctx context.Context) {
	for a.waitUntil(ctx, func() bool { return a.isMarkUnrecorded(a.state.Load()) && a.listMissingMarks() == nil }) {
		recorded, err := a.cluster.RecordStateMark(ctx, a.state.Load().getMark())
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			a.reportError(fmt.Errorf("record the state mark: %w", err))
			wait.SleepForDuration(ctx, viewRetryInterval)
			continue
		}
		a.recordedMark.Store(&recorded)
		a.changes.NotifySubscribers()
	}
}

// markFile holds a member directory's newest mark in the machine's runtime or temporary directory.
type markFile struct {
	path string // empty if that directory is unusable
	// initialMark is the content when the file was opened.
	initialMark protocol.StateMark
}

// makePrivateDirectory refuses a path that another user has created.
func makePrivateDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(path)
	if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return fmt.Errorf("%s belongs to another user", path)
	}
	return err
}

func openMarkFile(memberDirectory string, joined Config) (file markFile, err error) {
	directory := filepath.Join(cmp.Or(os.Getenv(config.RuntimeDirectoryVariable), os.TempDir()), fmt.Sprintf("sparsemerge-%d-marks", os.Getuid()))
	if err := makePrivateDirectory(directory); err != nil {
		return file, err
	}
	name := digest.ComputeSHA256(fmt.Append(nil, joined.ClusterKey, joined.Member, memberDirectory))
	file.path = filepath.Join(directory, fmt.Sprintf("%.32s.v%d.json", name, formatVersion))
	if content, err := os.ReadFile(file.path); err == nil {
		_ = json.Unmarshal(content, &file.initialMark) // The file is not fsynced, so a power loss can leave it empty.
	}
	return file, nil
}

// writeMarkFile keeps a mark that mark does not include. A failure leaves the cluster as the only witness.
func (a *agent) writeMarkFile(mark protocol.StateMark) {
	path := a.markFile.path
	if path == "" || !mark.IncludesMark(a.markFile.initialMark) {
		return
	}
	err := makePrivateDirectory(filepath.Dir(path)) // The system deletes old temporary files.
	if err == nil {
		err = writeRecomputable(path, func(file io.Writer) error { return json.NewEncoder(file).Encode(mark) })
	}
	if err != nil {
		a.logger.Warn(markFileWarning, "error", err)
	}
}

const markFileWarning = "only the cluster can reveal a restore of the member directory; set TMPDIR to a writable directory and restart"
