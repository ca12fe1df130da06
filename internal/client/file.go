package client

import (
	"context"
	"errors"
	"io"
	"os"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// DownloadCoordinateMap is downloadFile for the run's coordinate map.
func (c *Client) DownloadCoordinateMap(ctx context.Context, run protocol.RunID, expected protocol.BlobReference, path string, onProgress func(size int64)) error {
	return c.downloadFile(ctx, newRequest(protocol.RouteCoordinateMap, run), expected, path, onProgress)
}

// DownloadBlob is downloadFile for the blob of a preview step or a compressed checkpoint.
func (c *Client) DownloadBlob(ctx context.Context, run protocol.RunID, expected protocol.BlobReference, path string, onProgress func(size int64)) error {
	return c.downloadFile(ctx, newRequest(protocol.RouteDownload, run, expected.Digest), expected, path, onProgress)
}

// DownloadCheckpoint is downloadFile for the checkpoint of plan.
func (c *Client) DownloadCheckpoint(ctx context.Context, run protocol.RunID, plan protocol.DownloadPlan, path string, onProgress func(size int64)) error {
	if plan.IsCompressed {
		return c.DownloadBlob(ctx, run, plan.Checkpoint, path, onProgress)
	}
	return c.downloadFile(ctx, newRequest(protocol.RouteCheckpoint, run, plan.BaseVersion), plan.Checkpoint, path, onProgress)
}

// DownloadDelta is downloadFile for the delta of manifest.
func (c *Client) DownloadDelta(ctx context.Context, manifest protocol.Manifest, path string, onProgress func(size int64)) error {
	return c.downloadFile(ctx, newRequest(protocol.RouteDelta, manifest.Run, manifest.Version), manifest.Delta, path, onProgress)
}

// downloadFile makes the file at path have the expected content. It keeps the bytes that an earlier call
// wrote, and requests nothing if they are complete. onProgress receives the file's size as it grows.
func (c *Client) downloadFile(ctx context.Context, message request, expected protocol.BlobReference, path string, onProgress func(size int64)) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	reader := c.newDownload(ctx, message, expected)
	defer reader.Close()
	if reader.message.offset, err = io.Copy(reader.hash, file); err != nil || digest.Digest(reader.hash.Sum(nil)) == expected.Digest {
		return err
	}
	if reader.message.offset >= expected.Size {
		reader.hash.Reset()
		reader.message.offset = 0
		if err := file.Truncate(0); err != nil {
			return err
		}
	}
	onProgress(reader.message.offset)
	_, err = io.Copy(file, io.TeeReader(reader, ByteCounter(func(int) { onProgress(reader.message.offset) })))
	if errors.Is(err, errWrongDigest) {
		return errors.Join(err, file.Truncate(0))
	}
	return err
}

// ByteCounter is an io.Writer that receives the length of each write and discards its content.
type ByteCounter func(count int)

func (c ByteCounter) Write(content []byte) (int, error) {
	c(len(content))
	return len(content), nil
}
