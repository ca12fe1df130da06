package operator

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

const (
	downloadConcurrency = 8
	// stateAttemptLimit bounds the states that a backup tries. It needs another only if restarts have ended its leases.
	stateAttemptLimit = 3
	// unavailabilityTimeout outlasts the restart of a server. Once no blob has arrived for that long, the backup omits the rest.
	unavailabilityTimeout = 15 * time.Second
	blobRetryInterval     = time.Second
)

// downloadBackup copies the blobs of one state to directory. It keeps those of an earlier attempt.
func (o *Operator) downloadBackup(ctx context.Context, directory string) (backup protocol.Backup, summary BackupSummary, err error) {
	for range stateAttemptLimit {
		if backup, summary, err = o.downloadState(ctx, directory); protocol.GetCode(err) != protocol.CodeGone {
			break
		}
	}
	return backup, summary, err
}

func (o *Operator) downloadState(ctx context.Context, directory string) (backup protocol.Backup, _ BackupSummary, _ error) {
	lease, err := o.Client.LeaseBlobs(ctx)
	if err != nil {
		return backup, BackupSummary{}, err
	}
	defer lease.EndLease()
	download := &backupDownload{lease: lease, directory: directory, summary: BackupSummary{Time: identity.GetWallTime()}}
	if backup, download.source, err = lease.OpenBackup(ctx); err != nil {
		return backup, BackupSummary{}, err
	}
	// On the other replicas, the first lease predates the state, and so lacks its newest blobs.
	laterLease, err := o.Client.LeaseBlobs(ctx)
	if err != nil {
		return backup, BackupSummary{}, err
	}
	defer laterLease.EndLease()
	err = download.downloadBlobs(ctx, backup.Blobs)
	isLost := map[digest.Digest]bool{}
	for _, name := range download.summary.LostBlobs {
		isLost[name] = true
	}
	backup.Blobs = slices.DeleteFunc(backup.Blobs, func(name digest.Digest) bool { return isLost[name] })
	return backup, download.summary, err
}

// backupDownload copies the blobs of one state.
type backupDownload struct {
	lease     *client.LeasingSource
	source    *client.Client
	directory string

	mutex   sync.Mutex
	summary BackupSummary
	// unavailableBlobs are those of the current pass that no replica has sent, the last of them because of cause.
	unavailableBlobs []digest.Digest
	cause            error
}

// downloadBlobs sets ByteCount and LostBlobs of the summary.
func (d *backupDownload) downloadBlobs(ctx context.Context, names []digest.Digest) error {
	for progressTime := time.Now(); ; {
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(downloadConcurrency)
		for _, name := range names {
			group.Go(func() error { return d.addBlob(groupContext, name) })
		}
		if err := group.Wait(); err != nil || len(d.unavailableBlobs) == 0 {
			return err
		}
		if len(d.unavailableBlobs) < len(names) {
			progressTime = time.Now()
		}
		if names, d.unavailableBlobs = d.unavailableBlobs, nil; time.Since(progressTime) >= unavailabilityTimeout {
			slog.Warn("omitting the blobs that no server sends", "blob_count", len(names), "error", d.cause)
			d.summary.LostBlobs = append(d.summary.LostBlobs, names...)
			return nil
		}
		if !wait.SleepForDuration(ctx, blobRetryInterval) {
			return context.Cause(ctx)
		}
	}
}

// addBlob returns only an error that does not concern this blob alone.
func (d *backupDownload) addBlob(ctx context.Context, name digest.Digest) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	size, err := d.downloadBlob(ctx, name)
	isUnavailable := errors.Is(err, client.ErrUnreachable)
	if isUnavailable {
		if err := d.lease.CheckQuorum(ctx); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case err == nil:
		d.summary.ByteCount += size
	case isUnavailable:
		d.unavailableBlobs, d.cause = append(d.unavailableBlobs, name), err
	case protocol.GetCode(err) == protocol.CodeNotFound:
		d.summary.LostBlobs = append(d.summary.LostBlobs, name)
	default:
		return err
	}
	return nil
}

func (d *backupDownload) downloadBlob(ctx context.Context, name digest.Digest) (size int64, err error) {
	path := getBackupBlobPath(d.directory, name)
	if size, err = blobFile(path).verifyDigest(name); err == nil {
		return size, nil
	}
	content, err := d.source.OpenBlob(ctx, name)
	if err != nil {
		return 0, err
	}
	defer content.Close()
	err = durable.WriteStream(path, func(writer io.Writer) (err error) {
		size, err = io.Copy(writer, content)
		return err
	})
	return size, err
}
