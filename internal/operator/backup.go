package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/blob"
	"sparsemerge/internal/client"
	"sparsemerge/internal/durable"
	"sparsemerge/internal/protocol"
	"sparsemerge/internal/wallclock"
)

const (
	backupFormatVersion = 1
	// backupIndexFile is written last, so a directory that has it holds a complete backup.
	backupIndexFile     = "backup.json"
	backupBlobDirectory = "blobs"
	downloadConcurrency = 8
)

type backupIndex struct {
	FormatVersion int       `json:"format_version"`
	Time          time.Time `json:"time"`
	protocol.Backup
}

// BackupSummary describes a backup.
type BackupSummary struct {
	Time      time.Time `json:"time"`
	BlobCount int       `json:"blob_count"`
	ByteCount int64     `json:"byte_count"`
}

// CreateBackup copies the replicated state and its blobs to directory. It never replaces a complete backup.
func (o *Operator) CreateBackup(ctx context.Context, directory string) (BackupSummary, error) {
	indexPath := filepath.Join(directory, backupIndexFile)
	if _, err := os.Stat(indexPath); err == nil {
		return BackupSummary{}, fmt.Errorf("%q already holds a backup; choose a new directory", directory)
	}
	store, err := blob.Open(filepath.Join(directory, backupBlobDirectory))
	if err != nil {
		return BackupSummary{}, err
	}
	index := backupIndex{FormatVersion: backupFormatVersion, Time: wallclock.Now()}
	if index.Backup, err = o.Client.GetBackup(ctx); err != nil {
		return BackupSummary{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloadConcurrency)
	for _, name := range index.Blobs {
		group.Go(func() error {
			content, err := o.Client.OpenBlob(ctx, name)
			if err != nil {
				return err
			}
			defer content.Close()
			_, _, _, err = store.PutStream(func(writer io.Writer) error {
				_, err := io.Copy(writer, content)
				return err
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return BackupSummary{}, fmt.Errorf("the backup in %q is incomplete; repeat the command: %w", directory, err)
	}
	content, err := json.Marshal(index)
	if err != nil {
		return BackupSummary{}, fmt.Errorf("encode %s: %w", indexPath, err)
	}
	return index.summarize(store), durable.WriteFile(indexPath, content)
}

// RestoreBackup verifies the backup in directory and loads it into an empty cluster.
func (o *Operator) RestoreBackup(ctx context.Context, directory string) (BackupSummary, error) {
	index, err := readBackupIndex(filepath.Join(directory, backupIndexFile))
	if err != nil {
		return BackupSummary{}, err
	}
	store, err := blob.Open(filepath.Join(directory, backupBlobDirectory))
	if err != nil {
		return BackupSummary{}, err
	}
	blobs := make([]client.StagedBlob, 0, len(index.Blobs))
	for _, name := range index.Blobs {
		file, err := store.OpenFile(name)
		if err != nil {
			return BackupSummary{}, fmt.Errorf("the backup in %q is damaged, so nothing was restored: %w", directory, err)
		}
		defer file.Close()
		blobs = append(blobs, client.StagedBlob{BlobReference: protocol.BlobReference{Digest: name, Size: store.GetSize(name)}, Content: file})
	}
	return index.summarize(store), o.Client.Restore(ctx, index.Backup, blobs...)
}

func readBackupIndex(path string) (index backupIndex, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return index, fmt.Errorf("%w; expected a directory that `sparsemerge cluster backup` completed", err)
	}
	if err != nil {
		return index, err
	}
	if err := json.Unmarshal(content, &index); err != nil {
		return index, fmt.Errorf("decode %s: %w", path, err)
	}
	if index.FormatVersion != backupFormatVersion {
		return index, fmt.Errorf("%s has format_version %d, but this release reads only %d", path, index.FormatVersion, backupFormatVersion)
	}
	return index, nil
}

func (i backupIndex) summarize(store *blob.Store) BackupSummary {
	summary := BackupSummary{Time: i.Time}
	summary.BlobCount, summary.ByteCount = store.GetUsage()
	return summary
}
