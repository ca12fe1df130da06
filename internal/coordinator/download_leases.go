package coordinator

import (
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	// downloadLeaseFactor lets a member with a quarter of slowest_link_mbit complete a download. Requests for an expired blob
	// do not extend its lease, so no member or cache decides how long the disk holds it.
	downloadLeaseFactor = 4
	bytesPerMegabit     = 1e6 / 8
)

// downloadLeases keeps a blob that has left the retention for the downloads that began before, and that request it in parts.
type downloadLeases struct {
	pinBlob func(digest.Digest) (release func())

	mutex  sync.Mutex
	timers map[leasedDownload]*time.Timer
}

type leasedDownload struct {
	run  protocol.RunID
	name digest.Digest
}

// getTransferTime returns how long a member on the slowest link of run needs for size bytes.
func getTransferTime(run *round.Run, size int64) time.Duration {
	return protocol.ConvertSeconds(float64(size) / bytesPerMegabit / run.Settings.SlowestLinkMbit)
}

// admitDownload reports whether the members of run may download a blob. It requires the state's lock.
func (l *downloadLeases) admitDownload(run *round.Run, name digest.Digest) bool {
	key, downloads := leasedDownload{run.ID, name}, run.ListDownloads()
	index := slices.IndexFunc(downloads, func(blob protocol.BlobReference) bool { return blob.Digest == name })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index < 0 {
		return l.timers[key] != nil
	}
	duration := downloadLeaseFactor * getTransferTime(run, downloads[index].Size)
	if timer := l.timers[key]; timer != nil && timer.Stop() {
		timer.Reset(duration)
		return true
	}
	if l.timers == nil {
		l.timers = map[leasedDownload]*time.Timer{}
	}
	release := l.pinBlob(name)
	var timer *time.Timer
	timer = time.AfterFunc(duration, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if release(); l.timers[key] == timer {
			delete(l.timers, key)
		}
	})
	l.timers[key] = timer
	return true
}
