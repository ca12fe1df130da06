package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/blob"
	"sparsemerge/internal/replica/consensus"
)

// offerGracePeriod is how long a command with stored blobs waits for the other peers once a majority has them.
const offerGracePeriod = 5 * time.Second

// Blob is content that a command refers to.
type Blob struct {
	Digest digest.Digest
	// Content is nil if the blob is in the local store and pinned by the caller.
	Content []byte
}

// StartDistribution starts to store and offer a blob with content whose command is not known yet.
// Pass the result to SubmitCommand within 10 s, after which the replicas delete the blob.
func (n *Node) StartDistribution(ctx context.Context, started Blob) (Blob, error) {
	return started, n.transport.DistributeBlob(ctx, started.Digest, started.Content)
}

// SubmitCommand replicates command and its blobs from any replica, and returns the state machine's result once the
// command is committed. The result may come from the leader before the local state machine has applied it.
//
// After an error the outcome is unknown, so commands must be idempotent. The caller must not modify command
// or the blobs' content afterwards, because transfers to slower replicas may continue.
func (n *Node) SubmitCommand(ctx context.Context, command []byte, blobs ...Blob) (result []byte, err error) {
	names := make([]digest.Digest, len(blobs))
	var storedNames []digest.Digest
	for index, candidate := range blobs {
		names[index] = candidate.Digest
		if candidate.Content == nil {
			storedNames = append(storedNames, candidate.Digest)
		}
	}
	defer n.store.PinBlobs(names...)()
	for _, candidate := range blobs {
		if candidate.Content != nil { // A repetition transfers nothing that a replica has or is fetching.
			if err := n.transport.DistributeBlob(ctx, candidate.Digest, candidate.Content); err != nil {
				return nil, err
			}
		}
	}
	offeredNames, gracePeriod := storedNames, time.Duration(0)
	if len(storedNames) > 0 {
		gracePeriod = offerGracePeriod
	}
	// This costs a round trip. An entry that no majority can store would hold up even the commands that free space.
	if n.status.Load().HasPeerLowOnSpace {
		offeredNames = names
	}
	release, err := n.transport.OfferBlobs(ctx, offeredNames, gracePeriod)
	if err != nil {
		return nil, err
	}
	defer release()
	return n.waitForResult(ctx, func(requestID uint64) {
		n.core.ProposeRequest(&consensus.Proposal{RequestID: requestID, Command: command, Blobs: names})
	})
}

// ReplaceVoter commits that the replica newID at address replaces oldID. The new replica, started with
// Config.Join before or after this call, is a learner until it has caught up; then the leader swaps the two.
// A repeated call succeeds. While a replacement is in progress, oldID must be its voter or its learner, and
// the call corrects it.
func (n *Node) ReplaceVoter(ctx context.Context, oldID, newID uint64, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil || newID == 0 || newID > maximumReplicaID {
		return fmt.Errorf("%w: expected a new ID from 1 to %d and a host:port address, got %d and %q",
			ErrInvalidReplacement, maximumReplicaID, newID, address)
	}
	replacement := &consensus.Replacement{OldID: oldID, NewID: newID, Address: address}
	_, err := n.waitForResult(ctx, func(requestID uint64) {
		n.core.ProposeRequest(&consensus.Proposal{RequestID: requestID, Replacement: replacement})
	})
	return err
}

// maximumReplicaID is exact in JSON, and below the IDs that Raft reserves.
const maximumReplicaID uint64 = 1<<53 - 1

// OverrideRecovery makes a recovering replica continue with the peers that answer within 2 s.
// Commands that only the other peers hold can be lost.
func (n *Node) OverrideRecovery() error {
	_, err := n.waitForResult(context.Background(), func(requestID uint64) {
		n.completeRequest(consensus.Result{RequestID: requestID, Err: n.core.OverrideRecovery()})
	})
	return err
}

// TransferLeadership returns once another replica leads. It returns at once if this one is not the leader
// or no peer is reachable. If successors is not empty, it offers the role only to those replicas.
func (n *Node) TransferLeadership(ctx context.Context, successors ...uint64) error {
	wasLeader := n.IsLeader()
	for wasLeader && (n.IsLeader() || n.status.Load().Leader == 0) && n.transport.HasReachablePeer() {
		if err := n.postEvent(ctx, func() { n.core.TransferLeadership(successors) }); err != nil {
			return err
		}
		if !wait.SleepForDuration(ctx, consensus.TickInterval/5) {
			return fmt.Errorf("transfer the leadership: %w", ctx.Err())
		}
	}
	return nil
}

// waitForResult calls start in the event loop with a new request ID and waits for that request's result.
func (n *Node) waitForResult(ctx context.Context, start func(requestID uint64)) ([]byte, error) {
	requestID, results := n.lastRequestID.Add(1), make(chan consensus.Result, 1)
	err := n.postEvent(ctx, func() {
		n.waiters[requestID] = results
		start(requestID)
	})
	if err != nil {
		return nil, err
	}
	select {
	case result := <-results:
		return result.Value, result.Err
	case <-n.stopped:
		return nil, errStopped
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *Node) completeRequest(result consensus.Result) {
	n.waiters[result.RequestID] <- result
	delete(n.waiters, result.RequestID)
}

// ReadBlob returns the verified content of a blob. A corrupt or missing blob is first fetched from a peer.
// The error wraps blob.ErrNotFound if no reachable replica has it.
func (n *Node) ReadBlob(ctx context.Context, name digest.Digest) ([]byte, error) {
	return readWithRepair(ctx, n, name, n.store.ReadBlob)
}

// OpenBlob is ReadBlob for a large blob. The caller must close the file.
func (n *Node) OpenBlob(ctx context.Context, name digest.Digest) (*os.File, error) {
	return readWithRepair(ctx, n, name, n.store.OpenFile)
}

// OpenBlobForRange is OpenBlob with blob.Store.OpenForRange.
func (n *Node) OpenBlobForRange(ctx context.Context, name digest.Digest) (*os.File, error) {
	return readWithRepair(ctx, n, name, n.store.OpenForRange)
}

func readWithRepair[T any](ctx context.Context, n *Node, name digest.Digest, read func(digest.Digest) (T, error)) (T, error) {
	defer n.store.PinBlobs(name)()
	value, err := read(name)
	if errors.Is(err, blob.ErrCorrupt) {
		n.reportCorruptBlob(name, err)
	} else if !errors.Is(err, blob.ErrNotFound) {
		return value, err
	}
	if err := n.transport.FetchBlob(ctx, consensus.Fetch{Digest: name}); err != nil {
		return value, err
	}
	return read(name)
}
