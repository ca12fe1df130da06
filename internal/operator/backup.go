package operator

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

const (
	backupFormatVersion = 1
	// backupIndexFile is written last, so a directory that has it holds a complete backup.
	backupIndexFile = "backup.json"
	// backupBlobDirectory holds the state and each blob under its digest.
	backupBlobDirectory = "blobs"
	downloadConcurrency = 8
)

type backupIndex struct {
	FormatVersion int `json:"format_version"`
	BackupSummary
	// Authority and ClusterKey are what the members have pinned. A backup of 0.4.0 or earlier has neither.
	Authority  digest.Digest     `json:"authority,omitzero"`
	ClusterKey ed25519.PublicKey `json:"cluster_key,omitempty"`
	State      digest.Digest     `json:"state"`
	Blobs      []digest.Digest   `json:"blobs"`
}

// BackupSummary describes a backup.
type BackupSummary struct {
	Time      time.Time `json:"time"`
	ByteCount int64     `json:"byte_count"`
}

func getBackupBlobPath(directory string, name digest.Digest) string {
	return filepath.Join(directory, backupBlobDirectory, name.String())
}

// CreateBackup copies the replicated state and its blobs to directory. It never replaces a complete backup.
func (o *Operator) CreateBackup(ctx context.Context, directory string) (BackupSummary, error) {
	indexPath := filepath.Join(directory, backupIndexFile)
	if _, err := os.Stat(indexPath); err == nil {
		return BackupSummary{}, fmt.Errorf("%q already holds a backup; choose a new directory", directory)
	}
	if err := durable.MakeDirectory(filepath.Join(directory, backupBlobDirectory)); err != nil {
		return BackupSummary{}, err
	}
	summary := BackupSummary{Time: identity.GetWallTime()}
	backup, err := o.Client.GetBackup(ctx)
	if err != nil {
		return BackupSummary{}, err
	}
	if summary.ByteCount, err = o.downloadBlobs(ctx, directory, backup.Blobs); err != nil {
		return BackupSummary{}, fmt.Errorf("the backup in %q is incomplete; repeat the command: %w", directory, err)
	}
	summary.ByteCount += int64(len(backup.State))
	index := backupIndex{FormatVersion: backupFormatVersion, BackupSummary: summary, State: digest.ComputeSHA256(backup.State), Blobs: backup.Blobs}
	index.Authority, index.ClusterKey = o.Credentials.AuthorityDigest, o.Credentials.ClusterKey
	if err := durable.WriteFile(getBackupBlobPath(directory, index.State), backup.State); err != nil {
		return BackupSummary{}, err
	}
	content, err := json.Marshal(index)
	if err != nil {
		return BackupSummary{}, fmt.Errorf("encode %s: %w", indexPath, err)
	}
	return summary, durable.WriteFile(indexPath, content)
}

// downloadBlobs returns the total size of the blobs.
func (o *Operator) downloadBlobs(ctx context.Context, directory string, names []digest.Digest) (int64, error) {
	var byteCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloadConcurrency)
	for _, name := range names {
		group.Go(func() error {
			content, err := o.Client.OpenBlob(ctx, name)
			if err != nil {
				return err
			}
			defer content.Close()
			return durable.WriteStream(getBackupBlobPath(directory, name), func(writer io.Writer) error {
				size, err := io.Copy(writer, content)
				byteCount.Add(size)
				return err
			})
		})
	}
	err := group.Wait()
	return byteCount.Load(), err
}

// RestoreBackup verifies the backup in directory and loads it into an empty cluster.
func (o *Operator) RestoreBackup(ctx context.Context, directory string) (BackupSummary, error) {
	index, err := durable.ReadIndexFile[backupIndex](filepath.Join(directory, backupIndexFile), "sparsemerge cluster backup", backupFormatVersion)
	if err != nil {
		return BackupSummary{}, err
	}
	if index.ClusterKey != nil && (!index.ClusterKey.Equal(o.Credentials.ClusterKey) || index.Authority != o.Credentials.AuthorityDigest) {
		return BackupSummary{}, protocol.NewRefusal(protocol.CodeConflict, "the backup is from a cluster with another signing key or authority, "+
			"so its members could not connect; use the directory of the cluster with authority %s", index.Authority)
	}
	var blobs []client.StagedBlob
	for _, name := range append([]digest.Digest{index.State}, index.Blobs...) {
		file := blobFile(getBackupBlobPath(directory, name))
		size, err := file.verifyDigest(name)
		if err != nil {
			return BackupSummary{}, fmt.Errorf("the backup is damaged, so nothing was restored: %w", err)
		}
		blobs = append(blobs, client.StagedBlob{BlobReference: protocol.BlobReference{Digest: name, Size: size}, Content: file})
	}
	state, err := os.ReadFile(getBackupBlobPath(directory, index.State))
	if err != nil {
		return BackupSummary{}, err
	}
	return index.BackupSummary, o.Client.RestoreBackup(ctx, protocol.Backup{State: state, Blobs: index.Blobs}, blobs[1:]...)
}

// blobFile is the path of a file that is open only during each read, because a backup can have more blobs than a
// process may have open files.
type blobFile string

// ReadAt implements io.ReaderAt.
func (f blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(string(f))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

// verifyDigest returns the size of the file if it has the expected digest.
func (f blobFile) verifyDigest(expected digest.Digest) (int64, error) {
	file, err := os.Open(string(f))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	actual, size, err := digest.ComputeStream(file)
	if err == nil && actual != expected {
		return 0, fmt.Errorf("%s has digest %s", f, actual)
	}
	return size, err
}
