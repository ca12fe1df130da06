package client

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	// minimumResumableSize is the smallest request body that resumes after a network failure.
	minimumResumableSize = 64 << 10
	// cancellationTimeout bounds the delay that cancelUpload adds to an interrupted command.
	cancellationTimeout = time.Second
)

// uploadProgress is what the heartbeats of one server have confirmed of an upload.
type uploadProgress struct {
	id string

	mutex  sync.Mutex
	offset int64
	// confirmationTime is when offset last grew.
	confirmationTime time.Time
}

func (p *uploadProgress) confirmOffset(text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if offset, err := strconv.ParseInt(text, 10, 64); err == nil && offset > p.offset {
		p.offset, p.confirmationTime = offset, time.Now()
	}
}

func (p *uploadProgress) getProgress() (offset int64, confirmationTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.offset, p.confirmationTime
}

// uploadContent is readResponse for a large body. After a network failure it continues at the confirmed offset, because another
// server would need every byte again. It returns the failure once the server is unreachable although another one answers.
func (c *Client) uploadContent(ctx context.Context, address string, stallTimeout time.Duration, message request) (_ []byte, err error) {
	message.upload = &uploadProgress{id: rand.Text()}
	defer func() {
		if err != nil && ctx.Err() != nil && message.isStagedBlob {
			c.cancelUpload(ctx, address, message)
		}
	}()
	for isLinkWorking := false; ; isLinkWorking = c.probeOtherServer(ctx, address) {
		startTime := time.Now()
		content, err := c.readResponse(ctx, address, stallTimeout, message)
		offset, confirmationTime := message.upload.getProgress()
		if offset > message.uploadOffset {
			message.uploadOffset, isLinkWorking = min(offset, message.contentSize), false
			message.uploadDuration += confirmationTime.Sub(startTime)
		}
		isRestartFaster := errors.Is(err, errStalled) && message.uploadDuration < stallTimeout
		if err == nil || protocol.GetCode(err) != "" || isLinkWorking || isRestartFaster ||
			time.Since(confirmationTime) > protocol.GetResumeTimeout(message.uploadDuration, message.isStagedBlob) {
			return content, err
		}
		if !wait.SleepForDuration(ctx, addJitter(fastRetryInterval/2)) {
			return nil, err
		}
	}
}

// cancelUpload lets the server delete its partial file at once. If the request fails, protocol.GetResumeTimeout applies.
func (c *Client) cancelUpload(ctx context.Context, address string, message request) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancellationTimeout)
	defer cancel()
	message.uploadOffset, message.contentSize = protocol.CanceledUploadOffset, protocol.CanceledUploadOffset // The body is empty.
	_, _ = c.readResponse(ctx, address, cancellationTimeout, message)
}

// probeOtherServer reports whether a random coordinator other than address answers within the first stall timeout.
func (c *Client) probeOtherServer(ctx context.Context, address string) bool {
	others := slices.DeleteFunc(c.GetCoordinators(), func(other string) bool { return other == address })
	ctx, cancel := context.WithTimeout(ctx, c.getFirstStallTimeout())
	defer cancel()
	return len(others) > 0 && c.probeServer(ctx, others[mathrand.IntN(len(others))])
}
