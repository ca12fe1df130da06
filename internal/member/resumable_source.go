package member

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/protocol"
)

// downloadsDirectoryName is in a run directory. It has the blobs of the downloads that have not ended.
const downloadsDirectoryName = "downloads"

// DownloadProgress describes the download in progress.
type DownloadProgress struct {
	Name          string `json:"name"`
	ReceivedBytes int64  `json:"received_bytes"`
	TotalBytes    int64  `json:"total_bytes"`
}

// resumableDownloads stores the blobs that lead to one version in files, so that they outlast a restart of the agent.
type resumableDownloads struct {
	cluster  *client.Client
	progress *atomic.Pointer[DownloadProgress]
	// directory is below runDirectory.
	runDirectory, directory string
	mutex                   sync.Mutex // serializes the downloads, which append to the same files
}

// runDownload calls download, and deletes the files once that succeeds. It first deletes those of any other version.
func (r *resumableDownloads) runDownload(run protocol.RunID, version uint32, download func(model.PreviewSource) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.progress.Store(nil)
	directory := filepath.Join(r.directory, fmt.Sprintf("%s-%d", run, version))
	if !isFilePresent(directory) {
		if _, err := os.Stat(r.runDirectory); err != nil { // The member has left the experiment.
			return err
		}
		if err := cmp.Or(os.RemoveAll(r.directory), os.MkdirAll(directory, 0o700)); err != nil {
			return err
		}
	}
	if err := download(fileSource{r.cluster, r.progress, directory}); err != nil {
		return err
	}
	return os.RemoveAll(r.directory)
}

// fileSource is a model.PreviewSource that takes compressed checkpoints, and completes each blob in a file before it opens it.
type fileSource struct {
	*client.Client
	progress  *atomic.Pointer[DownloadProgress]
	directory string
}

func (s fileSource) GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	return s.GetCompressedPlan(ctx, run, version, from)
}

func (s fileSource) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	return s.openFile(fmt.Sprint("version ", manifest.Version), manifest.Delta, func(path string, onProgress func(int64)) error {
		return s.DownloadDelta(ctx, manifest, path, onProgress)
	})
}

func (s fileSource) OpenCheckpoint(ctx context.Context, run protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	return s.openFile(fmt.Sprint("version ", plan.BaseVersion), plan.Checkpoint, func(path string, onProgress func(int64)) error {
		return s.DownloadCheckpoint(ctx, run, plan, path, onProgress)
	})
}

func (s fileSource) OpenDownload(ctx context.Context, run protocol.RunID, blob protocol.BlobReference) (io.ReadCloser, error) {
	return s.openFile("preview", blob, func(path string, onProgress func(int64)) error {
		return s.DownloadBlob(ctx, run, blob, path, onProgress)
	})
}

func (s fileSource) openFile(name string, blob protocol.BlobReference, download func(path string, onProgress func(int64)) error) (io.ReadCloser, error) {
	path := filepath.Join(s.directory, blob.Digest.String())
	if err := download(path, func(size int64) {
		s.progress.Store(&DownloadProgress{Name: name, ReceivedBytes: size, TotalBytes: blob.Size})
	}); err != nil {
		return nil, err
	}
	return os.Open(path)
}
