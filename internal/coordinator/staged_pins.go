package coordinator

import (
	"sync"
	"time"

	"sparsemerge/internal/format/digest"
)

// stagingPeriod is how long staged blobs wait for their command after the last upload.
const stagingPeriod = time.Hour

// stagedPins keeps the blobs that the operator has uploaded for a command. They expire together, because a restore may
// upload for longer than stagingPeriod.
type stagedPins struct {
	mutex sync.Mutex
	// releases has one entry per upload, because concurrent commands may stage the same blob.
	releases    map[digest.Digest][]func()
	uploadCount int
	lastUpload  time.Time
	timer       *time.Timer
}

// startUpload suspends the expiry until finish is called.
func (p *stagedPins) startUpload() (finish func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		p.releases, p.timer = map[digest.Digest][]func(){}, time.AfterFunc(stagingPeriod, p.expirePins)
	}
	p.uploadCount++
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.uploadCount--
		p.lastUpload = time.Now()
		p.timer.Reset(stagingPeriod)
	}
}

// addPin takes over release during an upload.
func (p *stagedPins) addPin(name digest.Digest, release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releases[name] = append(p.releases[name], release)
}

// releasePin ends one pin of name, if it has any.
func (p *stagedPins) releasePin(name digest.Digest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if releases := p.releases[name]; len(releases) > 0 {
		releases[0]()
		if p.releases[name] = releases[1:]; len(releases) == 1 {
			delete(p.releases, name)
		}
	}
}

func (p *stagedPins) expirePins() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.uploadCount > 0 || time.Since(p.lastUpload) < stagingPeriod { // The timer may have fired just before its reset.
		return
	}
	for _, releases := range p.releases {
		for _, release := range releases {
			release()
		}
	}
	clear(p.releases)
}
