package coordinator

import (
	"fmt"
	"io"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/replica"
)

const maximumBlobSize = 32 << 30

func (e *apiCall) parseDigest() (digest.Digest, error) {
	name, err := digest.ParseHex(e.request.PathValue("digest"))
	if err != nil {
		return name, protocol.NewRefusal(protocol.CodeMalformed, "%v", err)
	}
	return name, nil
}

func (o *operatorService) handlePutBlob(call *apiCall) (any, error) {
	expected, err := call.parseDigest()
	if err != nil {
		return nil, err
	}
	if size := call.request.ContentLength; size < 0 || size > maximumBlobSize {
		return nil, protocol.NewRefusal(protocol.CodeTooLarge, "Content-Length is %d, expected 0 to %d", size, int64(maximumBlobSize))
	}
	if err := o.node.GetStore().CheckFreeSpace(call.request.ContentLength); err != nil {
		return nil, fmt.Errorf("store blob %s: %w", expected, err)
	}
	defer o.stagedPins.startUpload()()
	actual, _, release, err := o.node.GetStore().PutStream(func(writer io.Writer) error {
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
	o.stagedPins.addPin(actual, release)
	return acknowledged, nil
}

// pinStagedBlobs keeps blobs that the operator has staged on this replica until release is called.
func (o *operatorService) pinStagedBlobs(names ...digest.Digest) (blobs []replica.Blob, release func(), err error) {
	release = o.node.GetStore().PinBlobs(names...)
	for _, name := range names {
		if !o.node.GetStore().HasBlob(name) {
			release()
			return nil, nil, fmt.Errorf("blob %s is not staged on replica %d", name, o.peers.ownID)
		}
		blobs = append(blobs, replica.Blob{Digest: name})
	}
	return blobs, release, nil
}
