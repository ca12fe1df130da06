package operator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/wait"
)

const (
	backupFormatVersion = 1
	// backupIndexFile is written last, so a directory that has it holds a complete backup.
	backupIndexFile = "backup.json"
	// backupBlobDirectory holds the state and each blob under its digest.
	backupBlobDirectory = "blobs"
	// publicationTimeout is how long after its deadline a round counts as overdue.
	publicationTimeout      = 2 * time.Minute
	publicationPollInterval = 500 * time.Millisecond
	// statusTimeout ends the wait for a version if the cluster loses its quorum.
	statusTimeout = 30 * time.Second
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
	// UnpublishedUpdateCount is how many updates were saved before the backup, but may be in none of its versions.
	UnpublishedUpdateCount int `json:"unpublished_update_count,omitzero"`
	// LostBlobs are those that the backup lacks, because no server could supply them.
	LostBlobs []digest.Digest `json:"lost_blobs,omitempty"`
}

func getBackupBlobPath(directory string, name digest.Digest) string {
	return filepath.Join(directory, backupBlobDirectory, name.String())
}

// CreateBackup copies the replicated state and its blobs to directory. It never replaces a complete backup.
// waitTimeout bounds the wait for the open round's version; 0 means until that round is overdue.
func (o *Operator) CreateBackup(ctx context.Context, directory string, waitTimeout time.Duration) (BackupSummary, error) {
	indexPath := filepath.Join(directory, backupIndexFile)
	if _, err := os.Stat(indexPath); err == nil {
		return BackupSummary{}, fmt.Errorf("%q already holds a backup; choose a new directory", directory)
	}
	if err := durable.MakeDirectory(filepath.Join(directory, backupBlobDirectory)); err != nil {
		return BackupSummary{}, err
	}
	unpublishedCount, err := o.waitForSavedUpdates(ctx, waitTimeout)
	if err != nil {
		return BackupSummary{}, err
	}
	backup, summary, err := o.downloadBackup(ctx, directory)
	if err != nil {
		return BackupSummary{}, fmt.Errorf("the backup in %q is incomplete; repeat the command: %w", directory, err)
	}
	summary.ByteCount += int64(len(backup.State))
	summary.UnpublishedUpdateCount = unpublishedCount
	index := backupIndex{FormatVersion: backupFormatVersion, BackupSummary: summary, State: digest.ComputeSHA256(backup.State), Blobs: backup.Blobs}
	index.Authority, index.ClusterKey = o.Credentials.AuthorityDigest, o.Credentials.Keys.ClusterKey
	if err := durable.WriteFile(getBackupBlobPath(directory, index.State), backup.State); err != nil {
		return BackupSummary{}, err
	}
	content, err := json.Marshal(index)
	if err != nil {
		return BackupSummary{}, fmt.Errorf("encode %s: %w", indexPath, err)
	}
	return summary, durable.WriteFile(indexPath, content)
}

// waitForSavedUpdates returns 0 once every update that is saved now is in a version, because a restore drops the
// unpublished round. A cluster that cannot publish needs a backup most, so after timeout it returns the count of those updates.
func (o *Operator) waitForSavedUpdates(ctx context.Context, timeout time.Duration) (unpublishedCount int, _ error) {
	status, err := o.Client.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	start := time.Now()
	for _, run := range status.ListRuns() {
		count, err := o.waitForPublication(ctx, run, start, timeout)
		if unpublishedCount += count; err != nil {
			return 0, err
		}
	}
	return unpublishedCount, nil
}

// waitForPublication is waitForSavedUpdates for one run, whose status is from start.
func (o *Operator) waitForPublication(ctx context.Context, run protocol.RunStatus, start time.Time, timeout time.Duration) (unpublishedCount int, _ error) {
	if run.Round == nil || run.Round.SavedCount == 0 {
		return 0, nil
	}
	remaining := protocol.ConvertSeconds(max(0, run.Round.Descriptor.DeadlineSeconds-run.Round.ElapsedSeconds))
	slog.Info("waiting for the publication of the saved updates", "run", run.Name, "round", run.Version+1, "deadline_in", remaining.Round(time.Second))
	for wait.SleepForDuration(ctx, publicationPollInterval) {
		pollContext, cancel := context.WithTimeout(ctx, statusTimeout)
		current, err := o.FindRun(pollContext, run.ID.String())
		if cancel(); err != nil || current.Version > run.Version {
			return 0, err
		}
		if time.Since(start) >= cmp.Or(timeout, remaining+publicationTimeout) {
			return run.Round.SavedCount, nil
		}
	}
	return 0, context.Cause(ctx)
}

// RestoreBackup verifies the backup in directory and loads it into an empty cluster. Every member then needs a new invitation.
// It ends with a rotation of the signing key, because a backup cannot show that its key is still the newest.
func (o *Operator) RestoreBackup(ctx context.Context, directory string) (BackupSummary, error) {
	index, err := durable.ReadIndexFile[backupIndex](filepath.Join(directory, backupIndexFile), "sparsemerge cluster backup", backupFormatVersion)
	if err != nil {
		return BackupSummary{}, err
	}
	if index.ClusterKey != nil && (!index.ClusterKey.Equal(o.Credentials.Keys.ClusterKey) || index.Authority != o.Credentials.AuthorityDigest) {
		return BackupSummary{}, protocol.NewRefusal(protocol.CodeConflict, "the backup is from a cluster with another signing key or authority, "+
			"so its members could not connect; use the directory of the cluster with authority %s", index.Authority)
	}
	if _, err := provision.LoadAuthority(o.Directory, o.Cluster); err != nil {
		return BackupSummary{}, fmt.Errorf("nothing was restored, because a restore replaces the signing key: %w", err)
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
	if err := o.commitStoredRevocations(ctx); err != nil {
		return BackupSummary{}, fmt.Errorf("nothing was restored, because the revocations of the cluster directory are not committed: %w", err)
	}
	if err := o.Client.RestoreBackup(ctx, protocol.Backup{State: state, Blobs: index.Blobs, LostBlobs: index.LostBlobs}, blobs[1:]...); err != nil {
		return BackupSummary{}, err
	}
	if err := o.repeatRestrictions(ctx); err != nil {
		return BackupSummary{}, fmt.Errorf("the backup is restored, but not the later suspensions and revocations of members; "+
			"repeat them, and run `sparsemerge cluster rotate-key`: %w", err)
	}
	if _, err := o.RotateSigningKey(ctx); err != nil {
		return BackupSummary{}, fmt.Errorf("the backup is restored, but the signing key is not replaced; run `sparsemerge cluster rotate-key`: %w", err)
	}
	return index.BackupSummary, nil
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
