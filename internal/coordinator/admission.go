package coordinator

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/replica"
)

// admission is one upload on its way to a receipt or a refusal.
type admission struct {
	*coordinator
	call    *apiCall
	slot    *uploadSlot
	run     protocol.RunID
	header  protocol.UpdateHeader
	content []byte
	// checksumKey is set if the update is for the unpublished round.
	checksumKey [32]byte
	// isDeferred is true if the update is valid, and its refusal only asks for a retry.
	isDeferred bool
}

func (c *coordinator) handleUpdate(call *apiCall) (_ any, err error) {
	ctx := call.request.Context()
	upload := &admission{coordinator: c, call: call}
	if upload.run, err = call.parseRun(); err != nil {
		return nil, err
	}
	if upload.slot, err = c.uploads.acquireSlot(ctx, call.member, func() { _ = http.NewResponseController(call.response).SetReadDeadline(time.Now()) }); err != nil {
		return nil, err
	}
	defer upload.slot.releaseSlot()

	receipt, err := upload.admitUpdate(ctx)
	if upload.isDeferred {
		return nil, err
	}
	if err != nil {
		return nil, c.logRefusal(ctx, round.LogRefusal{Run: upload.run, Round: upload.header.Round, Member: call.member}, err)
	}
	if receipt.Outcome == protocol.OutcomeStale {
		c.counts.addStaleUpdate(call.member)
	}
	return signMessage(c, receipt)
}

func (a *admission) admitUpdate(ctx context.Context) (receipt protocol.Receipt, err error) {
	if err := a.readHeader(); err != nil {
		return receipt, err
	}
	if err := a.call.checkProtocolLevel(); err != nil {
		return receipt, err
	}
	plan, parameterCount, err := a.findPlan(ctx)
	if code := protocol.GetCode(err); code == protocol.CodeUnknownRound || code == protocol.CodeNotFound {
		// This replica may be behind the one that told the member about the round.
		if err := a.waitForBarrier(ctx); err != nil {
			return receipt, err
		}
		plan, parameterCount, err = a.findPlan(ctx)
	}
	if err != nil {
		return receipt, err
	}
	if err := a.readPayload(ctx, plan); err != nil {
		return receipt, err
	}
	receiveTime := time.Now()
	save := &round.Save{
		Run: a.run, Round: a.header.Round, Member: a.header.Member, PreviousRound: a.header.PreviousRound, Weight: a.header.Weight,
		Update:     round.SavedUpdate{Digest: digest.ComputeSHA256(a.content), Size: len(a.content)},
		Statistics: round.Statistics{Magnitude: a.header.Magnitude, Norm: a.header.Norm, StepSeconds: a.header.StepSeconds},
	}
	receipt = protocol.Receipt{Run: a.run, Member: save.Member, Round: save.Round, Update: save.Update.Digest}
	receipt.Outcome, err = a.decideUpdate(ctx, save, plan, parameterCount)
	if err == nil {
		a.call.response.Header().Set(protocol.HeaderHeldSeconds, strconv.FormatFloat(time.Since(receiveTime).Seconds(), 'f', 3, 64))
	}
	return receipt, err
}

func (a *admission) readHeader() (err error) {
	length := a.call.request.ContentLength
	if length < int64(protocol.UpdateOverhead) {
		return protocol.NewRefusal(protocol.CodeMalformed, "Content-Length is %d, expected at least the %d-byte header", length, protocol.UpdateOverhead)
	}
	a.content = make([]byte, protocol.UpdateOverhead)
	if err := a.readBody(a.content); err != nil {
		return err
	}
	if a.header, err = protocol.ParseUpdateHeader(a.content); err != nil {
		return err
	}
	switch {
	case a.header.Member != a.call.member:
		return protocol.NewRefusal(protocol.CodeReplay, "member %d presented an update of member %d", a.call.member, a.header.Member)
	case a.header.Run != a.run:
		return protocol.NewRefusal(protocol.CodeReplay, "an update for run %s was presented to run %s", a.header.Run, a.run)
	case a.header.Round == 0:
		return protocol.NewRefusal(protocol.CodeMalformed, "header names round 0; rounds start at 1")
	}
	return nil
}

func (a *admission) readBody(buffer []byte) error {
	if _, err := io.ReadFull(a.call.request.Body, buffer); err != nil {
		return protocol.NewRefusal(protocol.CodeIncomplete, "the upload was interrupted, too slow or superseded by a newer one: %v", err)
	}
	return nil
}

// findPlan returns the plan of the update's own round, which may be published already.
func (a *admission) findPlan(ctx context.Context) (plan recipe.Plan, parameterCount int, err error) {
	isPublished := false
	err = a.machine.readRun(a.run, func(run *round.Run) error {
		parameterCount, isPublished = run.ParameterCount, a.header.Round <= run.GetVersion()
		switch {
		case isPublished:
			return nil
		case run.Round == nil || run.Round.Descriptor.Round != a.header.Round:
			return run.RefuseUnopenedRound(a.header.Round)
		}
		plan, a.checksumKey = run.Round.Descriptor.Plan, a.getChecksumKey(run.Round)
		return nil
	})
	if err != nil || !isPublished {
		return plan, parameterCount, err
	}
	manifest, _, err := a.GetManifest(ctx, a.run, a.header.Round)
	return manifest.Plan, parameterCount, err
}

func (a *admission) readPayload(ctx context.Context, plan recipe.Plan) (err error) {
	payloadSize := a.call.request.ContentLength - int64(protocol.UpdateOverhead)
	if err := protocol.CheckUpdateSize(plan, payloadSize); err != nil {
		return err
	}
	if a.content, err = a.slot.receiveContent(ctx, a.Node.DataDirectory, a.content, payloadSize, a.readBody); err != nil {
		return err
	}
	return a.header.CheckPayload(a.content[protocol.UpdateOverhead:])
}

func (a *admission) decideUpdate(ctx context.Context, save *round.Save, plan recipe.Plan, parameterCount int) (protocol.Outcome, error) {
	outcome, err := a.checkAgainstState(ctx, save)
	if protocol.GetCode(err) != "" {
		// This replica may be behind one that has given the update a receipt. A sender that disconnects must not escape the audit log.
		if err := a.waitForBarrier(context.WithoutCancel(ctx)); err != nil {
			return "", err
		}
		outcome, err = a.checkAgainstState(ctx, save)
	}
	if err != nil || outcome == protocol.OutcomeSaved {
		return outcome, err
	}
	partitioning, err := a.getPartitioning(parameterCount)
	if err != nil {
		return "", err
	}
	summary, err := a.checkBounds(partitioning.WithChecksumKey(a.checksumKey), plan)
	if err != nil {
		return "", err
	}
	if outcome == protocol.OutcomeStale {
		return outcome, nil
	}
	save.Update.Checksum, save.EntryCount = summary.Checksum, summary.EntryCount
	if outcome, err = a.submitUntilDecided(ctx, save); err != nil || outcome != "" {
		return outcome, err
	}
	// The round was published in the meantime; the barrier brings its manifest to this replica.
	if err := a.waitForBarrier(ctx); err != nil {
		return "", err
	}
	outcome, _, err = a.lookUpOutcome(ctx, save)
	return outcome, err
}

// checkAgainstState looks the update up first, so that a saved or pending update is unaffected by the key that signed it.
// A key that the member has rotated may sign, because only the current key can present the update.
func (a *admission) checkAgainstState(ctx context.Context, save *round.Save) (protocol.Outcome, error) {
	outcome, isPending, err := a.lookUpOutcome(ctx, save)
	if outcome == protocol.OutcomeSaved {
		return outcome, nil
	}
	if !isPending && !bytes.Equal(a.header.PublicKey[:], a.call.peer.MemberKey) && !a.isSignedWithRotatedKey() {
		return "", protocol.NewRefusal(protocol.CodeBadSignature, "the update is not signed with the current key of member %d", save.Member)
	}
	return outcome, err
}

func (a *admission) isSignedWithRotatedKey() (isRotated bool) {
	a.machine.readState(func(state *round.State) {
		isRotated = slices.ContainsFunc(state.GetMember(a.call.member).RotatedKeys, func(key ed25519.PublicKey) bool { return bytes.Equal(key, a.header.PublicKey[:]) })
	})
	return isRotated
}

// checkBounds ignores the request's context, so that a sender that disconnects does not escape the audit log.
func (a *admission) checkBounds(partitioning *codec.Partitioning, plan recipe.Plan) (codec.Summary, error) {
	a.uploads.validations <- struct{}{}
	defer func() { <-a.uploads.validations }()
	return protocol.CheckBounds(partitioning, plan, a.header.Weight, a.content[protocol.UpdateOverhead:])
}

// submitUntilDecided waits for the outcome of a pending update. A client without heartbeats cannot tell that wait from a
// hung replica, and gets the refusal at once.
func (a *admission) submitUntilDecided(ctx context.Context, save *round.Save) (protocol.Outcome, error) {
	progress := a.machine.watchProgress()
	result, err := a.executeAcrossElection(ctx, &round.Command{Save: save}, replica.Blob{Digest: save.Update.Digest, Content: a.content})
	a.content = nil
	a.slot.releaseMemory()
	for a.isDeferred = result.IsDeferred; a.isDeferred && httpserver.RequestsHeartbeat(a.call.request) && a.isConnected.Load(); a.isDeferred = result.IsDeferred {
		select {
		case <-progress:
		case <-ctx.Done():
			return "", ctx.Err()
		}
		progress = a.machine.watchProgress()
		var changesState bool
		a.machine.readState(func(state *round.State) { result, changesState = state.PreviewCommand(&round.Command{Save: save}) })
		if changesState { // A change of the member's key has dropped the update.
			break
		}
		if err = nil; result.Refusal != nil {
			err = result.Refusal
		}
	}
	if err != nil {
		return "", err
	}
	return result.Outcome, nil
}

// executeAcrossElection repeats a command that was lost with the leader, once this replica follows another one.
// A refusal would make the member upload its update again, and possibly to the lost replica.
func (a *admission) executeAcrossElection(ctx context.Context, command *round.Command, blobs ...replica.Blob) (round.Result, error) {
	result, err := a.executeCommand(ctx, command, blobs...)
	if errors.Is(err, replica.ErrUnavailable) && a.waitForBarrier(ctx) == nil {
		return a.executeCommand(ctx, command, blobs...)
	}
	return result, err
}

// lookUpOutcome returns the final outcome that the committed state already holds for the update, or "".
func (a *admission) lookUpOutcome(ctx context.Context, save *round.Save) (outcome protocol.Outcome, isPending bool, err error) {
	var result round.Result
	var changesState bool
	a.machine.readState(func(state *round.State) {
		result, changesState = state.PreviewCommand(&round.Command{Save: save})
		isPending = state.IsPending(save)
	})
	switch {
	case changesState || result.IsDeferred:
		return "", isPending, nil
	case result.Refusal != nil:
		return "", false, result.Refusal
	case result.Outcome != "":
		return result.Outcome, isPending, nil
	}
	manifest, _, err := a.GetManifest(ctx, a.run, save.Round)
	if err != nil {
		return "", false, err
	}
	saved, _ := manifest.FindUpdate(save.Member)
	outcome, err = save.DecideClosed(saved.Update)
	return outcome, false, err
}
