package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	// uploadConcurrency exceeds 1 because a restore has one small blob per version, and each costs an fsync.
	uploadConcurrency = 16
	// stalledAttemptLimit exceeds the count of coordinators. Each such attempt takes up to three minutes.
	stalledAttemptLimit = 6
)

type blobLocation struct {
	address string
	name    digest.Digest
}

// blobStaging is the state of one command's uploads that outlasts a failed attempt.
type blobStaging struct {
	blobs []StagedBlob
	// stallTimeout only grows, so that uploads outlast an outage that recurs.
	stallTimeout time.Duration
	// isStaged has a key for each upload that has ever finished. The value is false if the replica may have lost the blob.
	isStaged map[blobLocation]bool
}

// postWithBlobs stages blobs on one replica and sends the command to the same replica.
func (c *Client) postWithBlobs(ctx context.Context, command request, input any, blobs []StagedBlob) error {
	const attemptsPerReplica = 3
	staging := &blobStaging{blobs: blobs, isStaged: map[blobLocation]bool{}}
	return staging.retryWhileProgressing(ctx, c, func(address string) error {
		replica := c.SelectReplica(address, attemptsPerReplica)
		if err := staging.uploadWhileProgressing(ctx, replica, address); err != nil {
			return err
		}
		replica.config.ExtraStallTime = staging.stallTimeout - initialStallTimeout
		err := replica.sendCommand(ctx, command, input)
		if protocol.GetCode(err) != "" { // The replica may have restarted, or its pins may have expired.
			for location := range staging.isStaged {
				if location.address == address {
					staging.isStaged[location] = false
				}
			}
		}
		return err
	})
}

// retryWhileProgressing is c.retryAttempts, which starts again after a network failure if a new upload has finished.
// It ends after stalledAttemptLimit stalled attempts without such an upload.
func (s *blobStaging) retryWhileProgressing(ctx context.Context, c *Client, attempt func(address string) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for stalledCount := 0; ; {
		finishedCount := len(s.isStaged)
		err := c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) error {
			s.stallTimeout = max(s.stallTimeout, stallTimeout)
			previousCount := len(s.isStaged)
			err := attempt(address)
			if len(s.isStaged) > previousCount {
				stalledCount = 0
			} else if isTimeout(err) {
				if stalledCount++; stalledCount == stalledAttemptLimit {
					cancel()
				}
			}
			return err
		})
		if stalledCount == stalledAttemptLimit {
			return fmt.Errorf("%w: %d attempts finished no upload: %w", ErrUnreachable, stalledCount, errStalled)
		}
		if !s.isRetryable(ctx, err, finishedCount) {
			return err
		}
	}
}

// uploadWhileProgressing exceeds the attempt limit of replica while its last attempt finishes an upload, because
// another replica would need every blob again.
func (s *blobStaging) uploadWhileProgressing(ctx context.Context, replica *Client, address string) error {
	for {
		var finishedCount int
		err := replica.retryAttempts(ctx, func(string, time.Duration) error {
			finishedCount = len(s.isStaged)
			return s.uploadBlobs(ctx, replica, address)
		})
		if !s.isRetryable(ctx, err, finishedCount) {
			return err
		}
	}
}

// isRetryable reports whether err is a network failure that followed more than finishedCount finished uploads.
func (s *blobStaging) isRetryable(ctx context.Context, err error, finishedCount int) bool {
	return errors.Is(err, ErrUnreachable) && protocol.GetCode(err) == "" && ctx.Err() == nil && len(s.isStaged) > finishedCount
}

// isTimeout includes the timeouts of a dial and a TLS handshake, which precede a long stall timeout.
func isTimeout(err error) bool {
	networkError, isNetworkError := errors.AsType[net.Error](err)
	return errors.Is(err, errStalled) || (isNetworkError && networkError.Timeout())
}

// uploadBlobs makes one attempt for each blob that the replica at address lacks. A failure starts no further upload,
// and lets those in progress finish.
func (s *blobStaging) uploadBlobs(ctx context.Context, replica *Client, address string) error {
	var pending []StagedBlob
	for _, blob := range s.blobs {
		if !s.isStaged[blobLocation{address, blob.Digest}] {
			pending = append(pending, blob)
		}
	}
	var mutex sync.Mutex
	slots := semaphore.NewWeighted(uploadConcurrency)
	group, groupContext := errgroup.WithContext(ctx)
	for _, blob := range pending {
		if slots.Acquire(groupContext, 1) != nil {
			break
		}
		group.Go(func() error {
			message := newRequest(protocol.RoutePutBlob, blob.Digest)
			message.content, message.contentSize, message.isStagedBlob = blob.Content, blob.Size, true
			if err := replica.callReplica(ctx, address, s.stallTimeout, message, ignoreContent); err != nil {
				return err // The slot stays taken, so no upload starts before groupContext ends.
			}
			defer slots.Release(1)
			mutex.Lock()
			defer mutex.Unlock()
			s.isStaged[blobLocation{address, blob.Digest}] = true
			return nil
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	if errors.Is(err, errStalled) {
		s.stallTimeout = min(2*s.stallTimeout, maximumStallTimeout)
	}
	return err
}
