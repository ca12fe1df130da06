package member

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// DownloadProgress describes the download in progress. A whole version counts 4 bytes per parameter, before compression.
type DownloadProgress struct {
	Name          string `json:"name"`
	ReceivedBytes int64  `json:"received_bytes"`
	TotalBytes    int64  `json:"total_bytes"`
}

func (a *agent) setVersionProgress(version uint32, receivedBytes, totalBytes int64) {
	a.download.Store(&DownloadProgress{Name: fmt.Sprintf("version %d", version), ReceivedBytes: receivedBytes, TotalBytes: totalBytes})
}

// versionSource is a model.CatchUpSource that remembers its last manifest, which three steps of an ordinary round need.
type versionSource struct {
	*client.Client
	// checkLink, if set, can end a download at each new manifest.
	checkLink func(protocol.Manifest) error
	// localTime, if set, is stopped while the source waits for the cluster.
	localTime *stopwatch
	manifest  protocol.Manifest
	digest    digest.Digest
}

// timedReader stops localTime during each Read.
type timedReader struct {
	io.ReadCloser
	localTime *stopwatch
}

func (r timedReader) Read(buffer []byte) (int, error) {
	defer r.localTime.suspendCounting()()
	return r.ReadCloser.Read(buffer)
}

func (s *versionSource) openTimedReader(open func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	defer s.localTime.suspendCounting()()
	reader, err := open()
	if err != nil {
		return nil, err
	}
	return timedReader{reader, s.localTime}, nil
}

func (s *versionSource) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	return s.openTimedReader(func() (io.ReadCloser, error) { return s.Client.OpenDelta(ctx, manifest) })
}

func (s *versionSource) OpenDeltaPrefix(ctx context.Context, run protocol.RunID, version uint32, length int) (io.ReadCloser, error) {
	return s.openTimedReader(func() (io.ReadCloser, error) { return s.Client.OpenDeltaPrefix(ctx, run, version, length) })
}

func (s *versionSource) OpenWeights(ctx context.Context, run protocol.RunID, start, end int) (io.ReadCloser, error) {
	return s.openTimedReader(func() (io.ReadCloser, error) { return s.Client.OpenWeights(ctx, run, start, end) })
}

func (s *versionSource) GetManifest(ctx context.Context, run protocol.RunID, version uint32) (protocol.Manifest, digest.Digest, error) {
	if s.manifest.Run != run || s.manifest.Version != version {
		resumeCounting := s.localTime.suspendCounting()
		manifest, manifestDigest, err := s.Client.GetManifest(ctx, run, version)
		if resumeCounting(); err == nil && s.checkLink != nil {
			err = s.checkLink(manifest)
		}
		if err != nil {
			return manifest, manifestDigest, err
		}
		s.manifest, s.digest = manifest, manifestDigest
	}
	return s.manifest, s.digest, nil
}

// getCoordinateMapPath returns "" for a run without a map.
func (a *agent) getCoordinateMapPath(run *runState) string {
	if run.CoordinateMap.Digest.IsZero() {
		return ""
	}
	return filepath.Join(a.tensorDirectory, run.getCoordinateMapName())
}

// hasCoordinateMap reports whether this process has verified the run's map and its file remains, or the run has none.
func (a *agent) hasCoordinateMap(run *runState) bool {
	verified := a.verifiedMapRun.Load()
	return run.CoordinateMap.Digest.IsZero() || (verified != nil && *verified == run.ID && isFilePresent(a.getCoordinateMapPath(run)))
}

// synchronizeCoordinateMap completes and verifies the file of the run's map.
func (a *agent) synchronizeCoordinateMap(ctx context.Context) error {
	run := &a.state.Load().Run
	if a.hasCoordinateMap(run) {
		return nil
	}
	a.verifiedMapRun.Store(nil)
	defer a.download.Store(nil)
	if err := a.cluster.DownloadCoordinateMap(ctx, run.ID, run.CoordinateMap, a.getCoordinateMapPath(run), func(size int64) {
		a.download.Store(&DownloadProgress{Name: "coordinate map", ReceivedBytes: size, TotalBytes: run.CoordinateMap.Size})
	}); err != nil {
		return fmt.Errorf("download the coordinate map: %w", err)
	}
	a.verifiedMapRun.Store(new(run.ID))
	a.changes.NotifySubscribers()
	return nil
}
