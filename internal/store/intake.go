package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/monitoring"
)

const (
	// spoolBudget bounds the bytes of the uploads in memory, from their first byte to the end of their last copy.
	spoolBudget = 256 << 20
	// replicationLimit bounds the uploads that are copied while they arrive, and separately the other ones, which are copied
	// in the order of their completion. So a burst opens few connections, and no upload waits for another member's link.
	replicationLimit = 64
	// maximumLevelSize keeps a member's header from making a placement.Upload too large for a coordinator.
	maximumLevelSize = 32
)

// AdmitFunc asks a coordinator about an upload. Its error is that of the call; a refusal of the upload is in the Admission.
type AdmitFunc func(context.Context, placement.Upload) (placement.Admission, error)

// Intake receives the uploads of members.
type Intake struct {
	store                         *Store
	spoolBytes                    *semaphore.Weighted
	streamingSlots, completeSlots *semaphore.Weighted
	// validations leaves one core to Raft, replication and the merge. Go schedules goroutines in arrival order,
	// so each of their steps would otherwise wait for a whole burst of validations. See journal/server-cpu.md.
	validations         *semaphore.Weighted
	validationCoreCount int64
	slots               uploadSlots
	turns               turnQueue
}

// NewIntake returns the intake of store.
func NewIntake(store *Store) *Intake {
	coreCount := int64(max(1, runtime.GOMAXPROCS(0)-1))
	return &Intake{
		store: store, spoolBytes: semaphore.NewWeighted(spoolBudget),
		streamingSlots: semaphore.NewWeighted(replicationLimit), completeSlots: semaphore.NewWeighted(replicationLimit),
		validations: semaphore.NewWeighted(coreCount), validationCoreCount: coreCount, turns: turnQueue{head: semaphore.NewWeighted(1)},
	}
}

// reception is one upload on its way to a receipt or a refusal.
type reception struct {
	intake  *Intake
	request *http.Request
	admit   AdmitFunc
	upload  placement.Upload
	header  protocol.UpdateHeader
	slot    *uploadSlot
	// endTime is when the last byte arrived, and queueTime how long the upload has waited for its turn.
	endTime   time.Time
	queueTime time.Duration
	// current ends when a newer upload of the member supersedes this one.
	current context.Context
}

// ReceiveUpdate serves protocol.RouteSubmitUpdate, except that the caller writes the receipt or the error.
func (i *Intake) ReceiveUpdate(writer http.ResponseWriter, request *http.Request, admit AdmitFunc) (*protocol.Signed[protocol.Receipt], error) {
	level := request.Header.Get(protocol.HeaderProtocol)
	r := &reception{intake: i, request: request, admit: admit, upload: placement.Upload{
		MemberKey: i.store.config.Credentials.IdentifyPeer(request.TLS).MemberKey, ProtocolLevel: level[:min(len(level), maximumLevelSize)],
		HasHeartbeats: httpserver.RequestsHeartbeat(request), Size: request.ContentLength,
	}}
	var run protocol.RunID
	_ = run.UnmarshalText([]byte(request.PathValue("run")))                                        // The coordinator refuses a malformed id.
	r.upload.AnnouncedDigest, _ = digest.ParseHex(request.Header.Get(protocol.HeaderUpdateDigest)) // Without one, the body decides.
	current, supersede := context.WithCancel(request.Context())
	defer supersede()
	r.current = current
	interruptRead := func() {
		supersede()
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now()) // It fails only on a closed connection.
	}
	var err error
	if r.slot, err = i.slots.acquireSlot(request.Context(), string(run[:])+string(r.upload.MemberKey), interruptRead); err != nil {
		return nil, err
	}
	defer r.slot.releaseSlot()
	admission, err := r.runSteps(request.Context())
	if err == nil && admission.Receipt == nil {
		err = errors.New("the coordinator has not decided the update")
	}
	if err != nil {
		return nil, err
	}
	writer.Header().Set(protocol.HeaderHeldSeconds, strconv.FormatFloat((r.queueTime+time.Since(cmp.Or(r.endTime, time.Now()))).Seconds(), 'f', 3, 64))
	return admission.Receipt, nil
}

func (r *reception) runSteps(ctx context.Context) (placement.Admission, error) {
	store := r.intake.store
	if r.upload.Size >= int64(protocol.UpdateOverhead) {
		r.upload.Header = make([]byte, protocol.UpdateOverhead)
		r.upload.Refusal = newIncompleteRefusal(io.ReadFull(r.request.Body, r.upload.Header))
	}
	admission, err := r.askCoordinator(ctx)
	if err != nil || admission.Receipt != nil {
		return admission, err
	}
	if len(admission.PendingStores) > 0 && store.hasMajorityOfCopies(ctx, r.upload.AnnouncedDigest, admission.PendingStores) {
		r.slot.markComplete()
		r.upload.Digest, r.upload.Stores = r.upload.AnnouncedDigest, admission.PendingStores
		return r.askCoordinator(ctx)
	}
	if r.header, err = protocol.ParseUpdateHeader(r.upload.Header); err != nil {
		return admission, err
	}
	directory, err := store.waitForRegistration(ctx)
	if err != nil {
		return admission, err
	}
	if admission, err = r.waitForTurn(directory, admission); err != nil || admission.Receipt != nil {
		return admission, err
	}
	spool, err := newSpool(r.intake.spoolBytes, store.config.DataDirectory, r.upload.Size)
	if err != nil {
		return admission, err
	}
	copies := newReplication(store, store.GetDirectory(), spool)
	var slots *semaphore.Weighted
	closeCopies := sync.OnceFunc(func() {
		if copies.close(); slots != nil {
			slots.Release(1)
		}
	})
	defer closeCopies()
	if admission.Terms.IsOpen && r.intake.streamingSlots.TryAcquire(1) {
		slots = r.intake.streamingSlots
		copies.startCopies(r.header.Member)
	}
	if err := r.receivePayload(spool, admission.Terms); err != nil {
		var isRefusal bool
		if r.upload.Refusal, isRefusal = errors.AsType[*protocol.Refusal](err); !isRefusal {
			return admission, err
		}
	}
	defer monitoring.ObservePhase("receipt", cmp.Or(r.endTime, time.Now()))
	validationEnd := time.Now()
	if slots == nil {
		_ = r.intake.completeSlots.Acquire(context.Background(), 1) // It fails only if the context ends.
		slots = r.intake.completeSlots
	}
	// An update that has become stale meanwhile costs no fsync.
	if admission, err = r.askCoordinator(ctx); err != nil || admission.Receipt != nil {
		return admission, err
	}
	if copies.results == nil {
		copies.startCopies(r.header.Member)
	}
	if r.upload.Stores, r.upload.Confirmations, err = copies.waitForMajority(ctx, r.upload.Digest); err != nil {
		return admission, err
	}
	defer monitoring.ObservePhase("save", monitoring.ObservePhase("copies", validationEnd))
	closeCopies() // A pending update waits without its content.
	return r.askCoordinator(ctx)
}

// waitForTurn starts uploads no faster than the stores' links carry them and their copies. It returns the admission that
// replaces first, because the round may close meanwhile.
func (r *reception) waitForTurn(directory placement.Directory, first placement.Admission) (placement.Admission, error) {
	bytesPerSecond, _ := directory.GetIntake()
	if bytesPerSecond == 0 {
		return first, nil
	}
	startTime, duration := time.Now(), protocol.ConvertSeconds(float64(r.upload.Size)/bytesPerSecond)
	hasWaited, err := r.intake.turns.waitForTurn(r.current, duration)
	if err != nil {
		return first, newIncompleteRefusal(0, err)
	}
	admission := first
	if hasWaited {
		admission, err = r.askCoordinator(r.current)
		r.queueTime = time.Since(startTime)
	}
	if err != nil || admission.Receipt != nil {
		r.intake.turns.returnTurn(duration)
	} else if !admission.Terms.IsOpen { // A late update has no copies.
		r.intake.turns.returnTurn(duration - duration/time.Duration(max(1, directory.ReplicaCount)))
	}
	return admission, err
}

// openBody returns the update. An earlier attempt, also at another store, may have left it on this one's disk.
func (r *reception) openBody() (_ io.ReadCloser, isLocalCopy bool) {
	if files, name := r.intake.store.files, r.upload.AnnouncedDigest; files.HasBlob(name) && files.GetSize(name) == r.upload.Size {
		// The header is signed by this member, so it cannot name another one's update.
		if prefix, err := files.ReadPrefix(name, int64(protocol.UpdateOverhead)); err == nil && bytes.Equal(prefix, r.upload.Header) {
			if file, err := files.OpenFile(name); err == nil {
				return file, true
			}
		}
	}
	return io.NopCloser(io.MultiReader(bytes.NewReader(r.upload.Header), r.request.Body)), false
}

// askCoordinator returns a refusal as the error. A sender that disconnects does not keep its refusal from the audit log.
func (r *reception) askCoordinator(ctx context.Context) (placement.Admission, error) {
	if len(r.upload.Stores) == 0 {
		ctx = context.WithoutCancel(ctx)
	}
	admission, err := r.admit(ctx, r.upload)
	if err == nil && admission.Refusal != nil {
		return admission, admission.Refusal
	}
	return admission, err
}

func newIncompleteRefusal(_ int, err error) *protocol.Refusal {
	if err == nil {
		return nil
	}
	return protocol.NewRefusal(protocol.CodeIncomplete, "the upload was interrupted, too slow or superseded by a newer one: %v", err)
}

// receivePayload fills spool, validates its content, and sets the second step's fields of r.upload.
func (r *reception) receivePayload(spool *spool, terms placement.Terms) error {
	body, isLocalCopy := r.openBody()
	defer body.Close()
	if err := spool.receiveContent(func(chunk []byte) error {
		if refusal := newIncompleteRefusal(io.ReadFull(body, chunk)); refusal != nil {
			return refusal
		}
		return nil
	}); err != nil {
		return err
	}
	r.endTime = time.Now()
	r.slot.markComplete()

	partitioning, err := codec.GetPartitioning(terms.ParameterCount)
	if err != nil {
		return err
	}
	coreCount := min(1+spool.size/codec.InspectionSize, r.intake.validationCoreCount) // This also bounds the loaded bytes.
	_ = r.intake.validations.Acquire(context.Background(), coreCount)                 // It fails only if the context ends.
	defer r.intake.validations.Release(coreCount)
	defer monitoring.ObservePhase("validation", monitoring.ObservePhase("validation_queue", r.endTime))
	content, err := spool.loadContent()
	if err != nil {
		return err
	}
	contentDigest := digest.ComputeSHA256(content)
	if isLocalCopy && contentDigest != r.upload.AnnouncedDigest { // OpenFile trusts a recent verification.
		_, _ = r.intake.store.files.ReadBlob(r.upload.AnnouncedDigest) // It marks the file as corrupt, so that a retry reads the request.
		return protocol.NewRefusal(protocol.CodeIncomplete, "this store's copy of update %s is corrupt; send it again", r.upload.AnnouncedDigest)
	}
	payload := content[protocol.UpdateOverhead:]
	if err := r.header.CheckPayload(payload); err != nil {
		return err
	}
	r.upload.Digest = contentDigest
	summary, err := protocol.CheckBounds(partitioning.WithChecksumKey(terms.ChecksumKey), terms.Plan, r.header.Weight, payload)
	r.upload.Checksum, r.upload.EntryCount = summary.Checksum, summary.EntryCount
	return err
}
