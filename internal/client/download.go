package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// unknownSize marks a download that ends where the response ends.
const unknownSize = -1

// wrongBlobLimit exceeds the blobs of the downloads that a client repeats at the same time.
const wrongBlobLimit = 64

var errWrongDigest = errors.New("wrong content")

// download reads immutable content. After a failure it resumes at its offset, first on the member's caches and then on
// any replica. It fails at the end if the bytes do not have the expected digest.
type download struct {
	ctx      context.Context
	client   *Client
	message  request
	expected protocol.BlobReference
	hash     hash.Hash
	body     io.ReadCloser
	address  string
	result   error
	// isFromCache is true while body is the response of a cache.
	isFromCache bool
	// caches are the addresses that have not failed in this download, without the current one.
	caches            []string
	cacheAttemptCount int
	// parts are those of the content so far. suspects are the parts of an earlier download with a wrong digest, beyond the offset.
	parts, suspects []downloadPart
}

// newDownload omits the caches if a download of the same blob has had wrong content, so no cache can cause a second failure.
func (c *Client) newDownload(ctx context.Context, message request, expected protocol.BlobReference) *download {
	reader := &download{ctx: ctx, client: c, message: message, expected: expected, hash: sha256.New()}
	var hasFailed bool
	if reader.suspects, hasFailed = c.wrongBlobs.Get(expected.Digest); !hasFailed {
		reader.caches = c.cache.listAddresses()
	}
	return reader
}

func (c *Client) openDownload(ctx context.Context, message request, expected protocol.BlobReference) (io.ReadCloser, error) {
	reader := c.newDownload(ctx, message, expected)
	if reader.openFromCache() {
		return reader, nil
	}
	// Connect now, so that a refusal is reported before the caller consumes anything.
	if err := c.retryAttempts(ctx, reader.openResponse); err != nil {
		return nil, err
	}
	return reader, nil
}

func (d *download) openResponse(address string, stallTimeout time.Duration) (err error) {
	d.address, d.message.isDownload = address, true
	d.body, err = d.client.sendRequest(d.ctx, address, stallTimeout, d.message)
	return err
}

func (d *download) Read(buffer []byte) (count int, err error) {
	if d.result != nil || len(buffer) == 0 {
		return 0, d.result
	}
	for count == 0 && d.result == nil && (d.body != nil || d.openFromCache()) {
		if count, err = d.readBody(buffer); err != nil && d.ctx.Err() == nil {
			d.client.reportFailure(d.address, err)
		}
	}
	if count == 0 && d.result == nil && d.body == nil {
		err := d.client.retryAttempts(d.ctx, func(address string, stallTimeout time.Duration) error {
			if err := d.openResponse(address, stallTimeout); err != nil {
				return err
			}
			if count, err = d.readBody(buffer); count > 0 {
				return nil
			}
			return err
		})
		if err != nil {
			d.result = err
		}
	}
	if d.result != nil && !errors.Is(d.result, io.EOF) {
		// Withhold the last bytes: io.ReadFull would ignore an error that accompanies them.
		return 0, d.result
	}
	return count, d.result
}

// readBody reads from the open response. It sets d.result at the end of the content, and closes the response and
// returns the cause if the connection failed.
func (d *download) readBody(buffer []byte) (int, error) {
	count, err := d.body.Read(buffer)
	d.addContent(buffer[:count])
	isComplete := d.expected.Size != unknownSize && d.message.offset >= d.expected.Size
	if isComplete || errors.Is(err, io.EOF) {
		d.result = io.EOF
		if actual := digest.Digest(d.hash.Sum(nil)); actual != d.expected.Digest {
			d.result = fmt.Errorf("%w: download %s has digest %s, expected %s; it has bytes from the caches %v",
				errWrongDigest, d.message.path, actual, d.expected.Digest, d.suspendCaches())
			d.client.reportFailure(d.address, d.result)
		}
		return count, nil
	}
	if d.isFromCache && errors.Is(err, ErrSlowTransfer) { // The other caches may prove slower still.
		d.caches, d.isFromCache = append(d.caches, d.address), false
	}
	if err != nil {
		_ = d.Close()
	}
	return count, err
}

func (d *download) Close() error {
	if d.body == nil {
		return nil
	}
	if d.isFromCache && d.ctx.Err() == nil { // A caller that cannot decode the bytes closes the download before their digest is known.
		d.client.cache.recordTransfer(d.address, errors.Is(d.result, io.EOF))
	}
	body := d.body
	d.body, d.isFromCache = nil, false
	return body.Close()
}
