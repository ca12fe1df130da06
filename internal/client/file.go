package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// DownloadCoordinateMap makes the file at path hold the run's coordinate map. It keeps the bytes that an earlier call
// wrote, and requests nothing if they are complete. onProgress receives the file's size as it grows.
func (c *Client) DownloadCoordinateMap(ctx context.Context, run protocol.RunID, expected protocol.BlobReference, path string, onProgress func(size int64)) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	reader := &download{ctx: ctx, client: c, message: newRequest(protocol.RouteCoordinateMap, run), expected: expected, hash: sha256.New()}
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
	reader.openFromCache()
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
