package member

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// DownloadProgress describes the download in progress.
type DownloadProgress struct {
	Name          string `json:"name"`
	ReceivedBytes int64  `json:"received_bytes"`
	TotalBytes    int64  `json:"total_bytes"`
}

// versionSource is a model.PreviewSource that takes compressed checkpoints, and reports the progress of its downloads.
type versionSource struct {
	*client.Client
	progress *atomic.Pointer[DownloadProgress]
}

func (a *agent) getVersionSource() versionSource { return versionSource{a.cluster, &a.download} }

func (s versionSource) GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	return s.GetCompressedPlan(ctx, run, version, from)
}

func (s versionSource) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	reader, err := s.Client.OpenDelta(ctx, manifest)
	return s.reportProgress(reader, fmt.Sprint("version ", manifest.Version), manifest.Delta), err
}

func (s versionSource) OpenCheckpoint(ctx context.Context, run protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	reader, err := s.Client.OpenCheckpoint(ctx, run, plan)
	return s.reportProgress(reader, fmt.Sprint("version ", plan.BaseVersion), plan.Checkpoint), err
}

func (s versionSource) OpenDownload(ctx context.Context, run protocol.RunID, blob protocol.BlobReference) (io.ReadCloser, error) {
	reader, err := s.Client.OpenDownload(ctx, run, blob)
	return s.reportProgress(reader, "preview", blob), err
}

func (s versionSource) reportProgress(reader io.ReadCloser, name string, blob protocol.BlobReference) io.ReadCloser {
	var receivedBytes int64
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(reader, client.ByteCounter(func(count int) {
		receivedBytes += int64(count)
		s.progress.Store(&DownloadProgress{Name: name, ReceivedBytes: receivedBytes, TotalBytes: blob.Size})
	})), reader}
}
