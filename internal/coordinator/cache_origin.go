package coordinator

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/tcp"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica"
)

const (
	chunkIndexCacheSize = 64
	// A member's download has about the size of an update. downloadPercent of that leaves the caches some slack.
	downloadPercent = 120
	// revocationPollInterval is the period at which a revocation checks the caches' acknowledgements.
	revocationPollInterval = 10 * time.Millisecond
)

func invalidatesMemberKey(command *round.Command) bool {
	return command.RotateKey != nil || command.Restore != nil || (command.ChangeMember != nil && command.ChangeMember.Action == protocol.ActionRevoke) ||
		(command.Invite != nil && slices.ContainsFunc(command.Invite.Invitations, func(request protocol.InvitationRequest) bool { return request.Reinvite }))
}

// cacheOrigin tells the aggregators' caches what to serve to whom, and sends them the bytes.
type cacheOrigin struct {
	machine          *machine
	node             *replica.Node
	pool             *mergepool.Pool
	listCoordinators func() []string
	waitForBarrier   func(context.Context) error
	startTime        time.Time
	downloads        *tcp.Limiter
	leases           *downloadLeases
	// indices holds functions that compute a blob's index once.
	indices *lru.Cache[digest.Digest, func() (shard.ChunkIndex, error)]
}

func newCacheOrigin(c *coordinator) (*cacheOrigin, error) {
	indices, err := lru.New[digest.Digest, func() (shard.ChunkIndex, error)](chunkIndexCacheSize)
	return &cacheOrigin{
		machine: c.machine, node: c.node, pool: c.pool, listCoordinators: c.peers.listCoordinators, waitForBarrier: c.log.waitForBarrier,
		startTime: time.Now(), indices: indices, downloads: tcp.NewLimiter(func() float64 { return c.Node.LinkMbit / 2 }),
		leases: &downloadLeases{pinBlob: func(name digest.Digest) func() { return c.node.GetStore().PinBlobs(name) }},
	}, err
}

// isCacheable reports whether every member may download the run. A cache serves each of its blobs to any member.
func isCacheable(run *round.Run) bool {
	return run.Ending != protocol.RunRestored && run.Members == nil
}

// assignCaches returns view.Caches. The coordinators offer half of their links, if the caches cannot serve every member at the
// speed that the rounds are planned for. If the uploads make the rounds longer, that speed is lower.
func (o *cacheOrigin) assignCaches(view protocol.View, linkMbit float64) []string {
	var demandMbit float64
	isCached := true
	o.machine.readState(func(state *round.State) {
		run := state.GetCurrentRun(view.Experiment)
		demandMbit, isCached = float64(len(state.Members))*view.SlowestLinkMbit, run == nil || run.Members == nil
		if _, intakeRate := state.Stores.GetIntake(); intakeRate > 0 && run != nil {
			demandMbit = min(demandMbit, downloadPercent/float64(run.Settings.QuorumPercent)*intakeRate/bytesPerMegabit)
		}
	})
	if !isCached {
		return nil
	}
	return mergepool.AssignCaches(mergepool.LimitLinks(o.pool.ListCaches(), linkMbit), view.Member.ID, demandMbit, float64(len(o.listCoordinators()))*linkMbit/2)
}

// limitDownload gives the members half of the link while there are rounds and caches. By their number of connections, they
// would otherwise take all of it from the publications and the caches' fills.
func (o *cacheOrigin) limitDownload(role identity.Role, content io.ReadSeeker) io.ReadSeeker {
	var hasRound bool
	o.machine.readState(func(state *round.State) {
		hasRound = slices.ContainsFunc(state.Runs, func(run *round.Run) bool { return run.Round != nil && isCacheable(run) })
	})
	if role == identity.RoleMember && hasRound && slices.ContainsFunc(o.pool.ListCaches(), func(cache mergepool.Cache) bool { return cache.IsHealthy }) {
		return o.downloads.LimitReader(content)
	}
	return content
}

func (o *cacheOrigin) getCacheState() (current shard.CacheState) {
	o.machine.readState(func(state *round.State) {
		current.KeyRevision = o.machine.keyRevision
		if run := state.GetCurrentRun(""); run != nil && isCacheable(run) {
			current.NewestBlob = run.GetRoundDownload(run.GetVersion()).Digest
			if prepared := o.machine.runs[run.ID].preparedDownload.Load(); prepared != nil && prepared.Version > run.GetVersion() {
				current.NewestBlob = prepared.Blob.Digest
			}
		}
	})
	return current
}

func (o *cacheOrigin) checkDownload(name digest.Digest) (err error) {
	if !name.IsZero() && name == o.getCacheState().NewestBlob {
		return nil
	}
	o.machine.readState(func(state *round.State) {
		if name.IsZero() || !slices.ContainsFunc(state.Runs, func(run *round.Run) bool {
			return isCacheable(run) && (run.CoordinateMap == name || o.leases.admitDownload(run, name))
		}) {
			err = protocol.NewRefusal(protocol.CodeGone, "blob %s is not a retained download; ask a coordinator", name)
		}
	})
	return err
}

func (o *cacheOrigin) getChunkIndex(name digest.Digest) (shard.ChunkIndex, error) {
	loadIndex := sync.OnceValues(func() (shard.ChunkIndex, error) { return o.computeChunkIndex(name) })
	if earlier, isCached, _ := o.indices.PeekOrAdd(name, loadIndex); isCached {
		loadIndex = earlier
	}
	index, err := loadIndex()
	if err != nil {
		o.indices.Remove(name)
	}
	return index, err
}

func (o *cacheOrigin) computeChunkIndex(name digest.Digest) (index shard.ChunkIndex, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), shard.HeartbeatInterval) // A missing blob must not delay a lease.
	defer cancel()
	file, err := o.node.OpenBlob(ctx, name)
	if err != nil {
		return index, err
	}
	defer file.Close()
	if index.Size, err = file.Seek(0, io.SeekEnd); err != nil {
		return index, err
	}
	index.Digest, index.Chunks = name, make([]digest.Digest, (index.Size+shard.ChunkSize-1)/shard.ChunkSize)
	return index, parallel.RunTasks(len(index.Chunks), func(_ *struct{}, chunkIndex int) (err error) {
		index.Chunks[chunkIndex], _, err = digest.ComputeStream(io.NewSectionReader(file, int64(chunkIndex)*shard.ChunkSize, shard.ChunkSize))
		return err
	})
}

// waitForStateChange returns the cache's part of a heartbeat reply once the state differs from known, or after shard.HeartbeatInterval.
func (o *cacheOrigin) waitForStateChange(ctx context.Context, known shard.CacheState) (reply shard.HeartbeatReply) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, shard.HeartbeatInterval)
	defer cancel()
	o.machine.progress.WaitUntil(ctx, func() bool { return o.getCacheState() != known })
	reply.CacheState = o.getCacheState()
	if reply.NewestBlob != known.NewestBlob && !reply.NewestBlob.IsZero() {
		indices := make(chan *shard.ChunkIndex, 1)
		go func(name digest.Digest) {
			if index, err := o.getChunkIndex(name); err == nil {
				indices <- &index
			}
		}(reply.NewestBlob)
		select {
		case reply.NewestIndex = <-indices:
		case <-time.After(shard.HeartbeatInterval): // A slow disk must not delay a lease. The first member's grant brings the index.
		}
	}
	for _, cache := range o.pool.ListCaches() {
		if cache.IsHealthy {
			reply.Caches = append(reply.Caches, cache.Address)
		}
	}
	reply.HeldDuration = time.Since(startTime)
	return reply
}

// waitForCaches makes a handler that can invalidate a member's key answer only once no cache uses earlier grants. It also waits
// if serve changes nothing, because that may be the retry of a command that is still waiting.
func (o *cacheOrigin) waitForCaches(serve handler) handler {
	return func(call *apiCall) (any, error) {
		output, err := serve(call)
		if err != nil {
			return output, err
		}
		ctx, cancel := context.WithTimeout(call.request.Context(), identity.LeaseDuration)
		defer cancel()
		if o.waitForBarrier(ctx) != nil { // The leader's result can arrive before this replica applies the command.
			<-ctx.Done()
		}
		if o.getCacheState().KeyRevision == "" {
			return output, nil
		}
		// This process does not know the caches that its predecessor has answered.
		wait.SleepForDuration(ctx, identity.LeaseDuration-time.Since(o.startTime))
		var revisions []string
		for isWaiting := true; isWaiting; {
			revisions = append(revisions, o.getCacheState().KeyRevision) // Any later revision includes this change.
			isWaiting = slices.ContainsFunc(o.pool.ListCaches(), func(cache mergepool.Cache) bool {
				return !slices.Contains(revisions, cache.KeyRevision) && time.Since(cache.HeartbeatTime) < identity.LeaseDuration
			}) && wait.SleepForDuration(ctx, revocationPollInterval)
		}
		return output, nil
	}
}

func (o *cacheOrigin) handleHeartbeat(call *apiCall, message shard.Heartbeat) (any, error) {
	if err := o.pool.RecordHeartbeat(message, call.request.TLS.PeerCertificates[0]); err != nil {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "invalid heartbeat: %v", err)
	}
	reply := o.waitForStateChange(call.request.Context(), message.CacheState)
	reply.Coordinators = o.listCoordinators()
	return reply, nil
}

func (o *cacheOrigin) handleGrant(call *apiCall, request shard.GrantRequest) (_ any, err error) {
	call.peer.MemberKey = request.MemberKey
	o.machine.readState(func(state *round.State) { _, err = findMember(state, call) })
	if err != nil || request.Blob.IsZero() {
		return acknowledged, err
	}
	if err := o.checkDownload(request.Blob); err != nil {
		return nil, err
	}
	return o.getChunkIndex(request.Blob)
}

func (o *cacheOrigin) handleChunk(call *apiCall) (any, error) {
	ctx := call.request.Context()
	id, err := shard.ParseChunkID(call.request)
	if err != nil {
		return nil, err
	}
	if o.checkDownload(id.Blob) != nil { // This replica may be behind the one that announced the blob.
		if err := o.waitForBarrier(ctx); err != nil {
			return nil, err
		}
		if err := o.checkDownload(id.Blob); err != nil {
			return nil, err
		}
	}
	file, err := o.node.OpenBlobForRange(ctx, id.Blob)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	start := min(int64(id.Index)*shard.ChunkSize, size)
	call.response.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(call.response, call.request, "", time.Time{}, io.NewSectionReader(file, start, min(shard.ChunkSize, size-start)))
	return nil, nil //nolint:nilnil // The response is written.
}
