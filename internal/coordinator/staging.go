package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/replica/consensus"
	"sparsemerge/internal/store"
)

const maximumBlobSize = 32 << 30

func (e *apiCall) parseDigest() (digest.Digest, error) {
	name, err := digest.ParseHex(e.request.PathValue("digest"))
	if err != nil {
		return name, protocol.NewRefusal(protocol.CodeMalformed, "%v", err)
	}
	return name, nil
}

func (c *coordinator) handlePutBlob(call *apiCall) (any, error) {
	expected, err := call.parseDigest()
	if err != nil {
		return nil, err
	}
	if size := call.request.ContentLength; size < 0 || size > maximumBlobSize {
		return nil, protocol.NewRefusal(protocol.CodeTooLarge, "Content-Length is %d, expected 0 to %d", size, int64(maximumBlobSize))
	}
	defer c.stagedPins.startUpload()()
	actual, _, release, err := c.node.GetStore().PutStream(func(writer io.Writer) error {
		_, err := io.Copy(writer, call.request.Body)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("store blob %s: %w", expected, err)
	}
	if actual != expected {
		release()
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "blob has digest %s, expected %s", actual, expected)
	}
	c.stagedPins.addPin(actual, release)
	return acknowledged, nil
}

func (c *coordinator) handleGetBlob(call *apiCall) (any, error) {
	name, err := call.parseDigest()
	if err != nil {
		return nil, err
	}
	if directory, payload, isPayload := c.payloads.findPayload(name); isPayload {
		content, err := c.store.ReadPayload(call.request.Context(), directory, payload)
		if err == nil {
			call.response.Header().Set("Content-Type", "application/octet-stream")
			http.ServeContent(call.response, call.request, "", time.Time{}, bytes.NewReader(content))
		}
		if errors.Is(err, store.ErrLost) {
			if _, _, isPayload = c.payloads.findPayload(name); isPayload { // Otherwise it has just expired, which a retry reports.
				err = protocol.NewRefusal(protocol.CodeNotFound, "every store has lost update %s; see `sparsemerge status`", name)
			}
		}
		return nil, err
	}
	err = c.serveBlob(call, name)
	if err != nil {
		c.machine.readState(func(state *round.State) {
			if !slices.Contains(state.ListBlobs(), name) {
				err = protocol.NewRefusal(protocol.CodeGone, "blob %s is unknown or no longer retained", name)
			} else if errors.Is(err, consensus.ErrNoCopy) {
				err = protocol.NewRefusal(protocol.CodeNotFound, "every coordinator has lost blob %s; see `sparsemerge status`", name)
			}
		})
	}
	return nil, err
}

// pinStagedBlobs keeps blobs that the operator has staged on this replica until release is called.
func (c *coordinator) pinStagedBlobs(names ...digest.Digest) (blobs []replica.Blob, release func(), err error) {
	release = c.node.GetStore().PinBlobs(names...)
	for _, name := range names {
		if !c.node.GetStore().HasBlob(name) {
			release()
			return nil, nil, fmt.Errorf("blob %s is not staged on replica %d", name, c.Node.ID)
		}
		blobs = append(blobs, replica.Blob{Digest: name})
	}
	return blobs, release, nil
}
