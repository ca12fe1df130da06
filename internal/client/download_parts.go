package client

import (
	"time"

	"sparsemerge/internal/format/digest"
)

// downloadPart is the part of a download that one server has sent. It ends at end, and prefix is the digest of all bytes before that.
type downloadPart struct {
	// cache is empty for a coordinator, and for what a file already had.
	cache  string
	end    int64
	prefix digest.Digest
}

// addContent takes the next bytes, which the current server has sent.
func (d *download) addContent(content []byte) {
	if len(content) == 0 {
		return
	}
	var cache string
	if d.isFromCache {
		cache = d.address
	}
	if len(d.parts) == 0 && d.message.offset > 0 {
		d.parts = append(d.parts, d.describePart(""))
	}
	for len(content) > 0 {
		count := int64(len(content))
		if len(d.suspects) > 0 && d.suspects[0].end > d.message.offset {
			count = min(count, d.suspects[0].end-d.message.offset)
		}
		d.hash.Write(content[:count])
		content, d.message.offset = content[count:], d.message.offset+count
		d.checkSuspect()
	}
	if last := len(d.parts) - 1; last >= 0 && d.parts[last].cache == cache {
		d.parts = d.parts[:last]
	}
	d.parts = append(d.parts, d.describePart(cache))
}

func (d *download) describePart(cache string) downloadPart {
	return downloadPart{cache: cache, end: d.message.offset, prefix: digest.Digest(d.hash.Sum(nil))}
}

// suspendCaches follows a wrong digest, and returns the caches that have sent a part. Until a second download shows whose bytes
// were wrong, it suspects those that were left.
func (d *download) suspendCaches() (caches []string) {
	d.client.wrongBlobs.Add(d.expected.Digest, d.parts)
	for index, part := range d.parts {
		if part.cache == "" {
			continue
		}
		if caches = append(caches, part.cache); index < len(d.parts)-1 {
			d.client.cache.suspendServer(part.cache, suspensionPeriod)
		}
	}
	return caches
}

// checkSuspect judges the part of the earlier download that ends at the offset. The first wrong one hides the later ones.
func (d *download) checkSuspect() {
	if len(d.suspects) == 0 || d.suspects[0].end != d.message.offset {
		return
	}
	suspect, period := d.suspects[0], time.Duration(0)
	if d.suspects = d.suspects[1:]; suspect != d.describePart(suspect.cache) {
		d.suspects, period = nil, suspensionPeriod
	}
	if suspect.cache != "" {
		d.client.cache.suspendServer(suspect.cache, period)
	}
}
