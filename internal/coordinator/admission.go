package coordinator

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/store"
)

// uploadAccess needs no barrier, because a receipt is final whichever replica's committed state it comes from.
var uploadAccess = access{roles: []identity.Role{identity.RoleMember}, skipsBarrier: true, logsRefusals: true}

// admissionService decides the uploads that the stores receive.
type admissionService struct {
	machine    *machine
	log        *commandLog
	keys       *keyring
	versions   *versionSource
	refusals   *refusalLog
	intake     *store.Intake
	authorizer *authorizer
}

// admission answers a store about one step of an upload.
type admission struct {
	service *admissionService
	// call is that of the authenticated member.
	call   *apiCall
	upload placement.Upload
	run    protocol.RunID
	header protocol.UpdateHeader
	// isDeferred is true if the update is valid, and its refusal only asks for a retry.
	isDeferred bool
}

// handleUpdate receives an upload with the coordinator's own store.
func (s *admissionService) handleUpdate(call *apiCall) (any, error) {
	return s.intake.ReceiveUpdate(call.response, call.request, func(ctx context.Context, upload placement.Upload) (placement.Admission, error) {
		return s.admitUpload(ctx, call, upload)
	})
}

// handleAdmission serves another store. It authorizes the member as if that had connected to this coordinator.
func (s *admissionService) handleAdmission(call *apiCall) (any, error) {
	if call.peer.Replica == 0 {
		return nil, protocol.NewRefusal(protocol.CodeForbidden, "%s belongs to no replica", call.peer.Name)
	}
	var upload placement.Upload
	if err := call.readJSON(&upload); err != nil {
		return nil, err
	}
	memberCall := &apiCall{request: call.request, peer: identity.Peer{Role: identity.RoleMember, MemberKey: upload.MemberKey}}
	answer, err := s.authorizer.authorizeAndServe(memberCall, uploadAccess, func(call *apiCall) (any, error) {
		return s.admitUpload(call.request.Context(), call, upload)
	})
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal && refusal != errInvalidCertificate {
		s.authorizer.countAccessRefusal(memberCall, refusal.Code)
		return placement.Admission{Refusal: refusal}, nil
	}
	return answer, err
}

// admitUpload returns a refusal as the error, once that is logged.
func (s *admissionService) admitUpload(ctx context.Context, call *apiCall, upload placement.Upload) (answer placement.Admission, err error) {
	a := &admission{service: s, call: call, upload: upload, run: call.run}
	if upload.Digest.IsZero() && upload.Refusal == nil { // In later steps the upload holds a slot that all members share.
		if err := s.refusals.waitForUploadDelay(call); err != nil {
			return answer, err
		}
	}
	var outcome protocol.Outcome
	if err = a.parseHeader(); err == nil && upload.Digest.IsZero() {
		if answer.Terms, err = a.findTerms(ctx); err == nil && !answer.Terms.IsOpen && !upload.AnnouncedDigest.IsZero() {
			// Only the log proves a digest. A stale receipt for an unproven one could name a merged update, and so accuse the cluster.
			a.upload.Digest = upload.AnnouncedDigest
			if final, err := a.checkAgainstState(ctx, a.newSave()); err == nil && final == protocol.OutcomeSaved {
				outcome = final
			}
		} else if err == nil {
			answer.PendingStores = a.findPendingStores()
		}
	} else if err == nil {
		outcome, err = a.decideUpdate(ctx)
	}
	if err != nil && !a.isDeferred {
		err = s.refusals.logRefusal(ctx, call, a.header.Round, err)
	}
	if err != nil || outcome == "" {
		return answer, err
	}
	if outcome == protocol.OutcomeStale {
		s.refusals.addStaleUpdate(a.run, call.member)
	}
	receipt, err := signMessage(s.keys, protocol.Receipt{Run: a.run, Member: call.member, Round: a.header.Round, Update: a.upload.Digest, Outcome: outcome})
	return placement.Admission{Receipt: receipt}, err
}

// parseHeader verifies the member's signature, so that a store cannot make up an update's header.
func (a *admission) parseHeader() (err error) {
	if a.upload.Size < int64(protocol.UpdateOverhead) {
		return protocol.NewRefusal(protocol.CodeMalformed, "Content-Length is %d, expected at least the %d-byte header", a.upload.Size, protocol.UpdateOverhead)
	}
	a.header, err = protocol.ParseUpdateHeader(a.upload.Header)
	switch {
	case a.upload.Refusal != nil && a.upload.Digest.IsZero():
		return a.upload.Refusal
	case err != nil:
		return err
	case a.header.Member != a.call.member:
		return protocol.NewRefusal(protocol.CodeReplay, "member %d presented an update of member %d", a.call.member, a.header.Member)
	case a.header.Run != a.run:
		return protocol.NewRefusal(protocol.CodeReplay, "an update for run %s was presented to run %s", a.header.Run, a.run)
	case a.header.Round == 0:
		return protocol.NewRefusal(protocol.CodeMalformed, "header names round 0; rounds start at 1")
	}
	return protocol.CheckLevel(a.upload.ProtocolLevel, protocol.CodeForbidden)
}

func (a *admission) findTerms(ctx context.Context) (placement.Terms, error) {
	terms, err := a.readTerms(ctx)
	if code := protocol.GetCode(err); code == protocol.CodeUnknownRound || code == protocol.CodeNotFound {
		// This replica may be behind the one that told the member about the round.
		if err := a.service.log.waitForBarrier(ctx); err != nil {
			return terms, err
		}
		terms, err = a.readTerms(ctx)
	}
	if err != nil {
		return terms, err
	}
	return terms, protocol.CheckUpdateSize(terms.Plan, a.upload.Size-int64(protocol.UpdateOverhead))
}

// readTerms returns those of the update's own round, which may be published already.
func (a *admission) readTerms(ctx context.Context) (terms placement.Terms, err error) {
	isPublished := false
	err = a.service.machine.readRun(a.run, func(run *round.Run) error {
		terms.ParameterCount, isPublished = run.ParameterCount, a.header.Round <= run.GetVersion()
		switch {
		case isPublished:
			return nil
		case run.Round == nil || run.Round.Descriptor.Round != a.header.Round:
			return run.RefuseUnopenedRound(a.header.Round)
		}
		_, isSaved := run.Round.Saved[a.call.member]
		terms.Plan, terms.ChecksumKey, terms.IsOpen = run.Round.Descriptor.Plan, a.service.keys.getChecksumKey(run.Round), !run.Round.Closed && !isSaved
		return nil
	})
	if err != nil || !isPublished {
		return terms, err
	}
	manifest, _, err := a.service.versions.GetManifest(ctx, a.run, a.header.Round)
	terms.Plan = manifest.Plan
	return terms, err
}

// findPendingStores returns the stores of the announced update if that is the member's pending one in the header's round.
// The third step then has no confirmations, so it can await the decision but cannot save anything.
func (a *admission) findPendingStores() (stores []string) {
	_ = a.service.machine.readRun(a.run, func(run *round.Run) error { // A run that is gone has no pending update.
		if run.Round != nil && run.Round.Descriptor.Round == a.header.Round {
			if pending := run.Round.Pending[a.call.member].Update; pending.Digest == a.upload.AnnouncedDigest {
				stores = slices.Clone(pending.Stores)
			}
		}
		return nil
	})
	return stores
}

func (a *admission) newSave() *round.Save {
	return &round.Save{
		Run: a.run, Round: a.header.Round, Member: a.header.Member, PreviousRound: a.header.PreviousRound, Weight: a.header.Weight,
		Update:     round.SavedUpdate{Digest: a.upload.Digest, Size: int(a.upload.Size), Checksum: a.upload.Checksum},
		Statistics: round.Statistics{Magnitude: a.header.Magnitude, Norm: a.header.Norm, StepSeconds: a.header.StepSeconds},
		EntryCount: a.upload.EntryCount,
	}
}

// decideUpdate returns no outcome if the update needs the confirmations of its stores.
func (a *admission) decideUpdate(ctx context.Context) (protocol.Outcome, error) {
	save := a.newSave()
	outcome, err := a.checkAgainstState(ctx, save)
	if protocol.GetCode(err) != "" {
		// This replica may be behind one that has given the update a receipt. A sender that disconnects must not escape the audit log.
		if err := a.service.log.waitForBarrier(context.WithoutCancel(ctx)); err != nil {
			return "", err
		}
		outcome, err = a.checkAgainstState(ctx, save)
	}
	switch {
	case err != nil || outcome == protocol.OutcomeSaved:
		return outcome, err
	case a.upload.Refusal != nil:
		return "", a.upload.Refusal
	case outcome != "" || len(a.upload.Stores) == 0:
		return outcome, nil
	}
	if outcome, err = a.submitUntilDecided(ctx, *save); err != nil || outcome != "" {
		return outcome, err
	}
	// The round was published in the meantime; the barrier brings its manifest to this replica.
	if err := a.service.log.waitForBarrier(ctx); err != nil {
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
	a.service.machine.readState(func(state *round.State) {
		isRotated = slices.ContainsFunc(state.GetMember(a.call.member).RotatedKeys, func(key ed25519.PublicKey) bool { return bytes.Equal(key, a.header.PublicKey[:]) })
	})
	return isRotated
}

// submitUntilDecided waits for the decision of a pending update, so that the member uploads it once.
// A client without heartbeats cannot tell that wait from a hung replica, and gets the refusal at once.
func (a *admission) submitUntilDecided(ctx context.Context, save round.Save) (_ protocol.Outcome, err error) {
	save.Update.Stores = a.upload.Stores
	var result round.Result
	if !a.service.machine.progress.WaitUntil(ctx, func() bool {
		result, err = a.executeAcrossElection(ctx, &round.Command{Save: &save, Confirmations: a.upload.Confirmations})
		a.isDeferred = result.IsDeferred
		return !a.isDeferred || !a.upload.HasHeartbeats || !a.service.log.isConnected.Load()
	}) {
		return "", ctx.Err()
	}
	return result.Outcome, err
}

// executeAcrossElection repeats a command that was lost with the leader, or previewed before this replica had applied the
// registration of a store. A refusal would make the member upload its update again.
func (a *admission) executeAcrossElection(ctx context.Context, command *round.Command) (round.Result, error) {
	result, err := a.service.log.executeCommand(ctx, command)
	isTransient := errors.Is(err, replica.ErrUnavailable) || protocol.GetCode(err) == protocol.CodeUnavailable && !result.IsDeferred
	if isTransient && a.service.log.waitForBarrier(ctx) == nil {
		return a.service.log.executeCommand(ctx, command)
	}
	return result, err
}

// lookUpOutcome returns the final outcome that the committed state already holds for the update, or "".
func (a *admission) lookUpOutcome(ctx context.Context, save *round.Save) (outcome protocol.Outcome, isPending bool, err error) {
	var result round.Result
	var changesState bool
	a.service.machine.readState(func(state *round.State) {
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
	manifest, _, err := a.service.versions.GetManifest(ctx, a.run, save.Round)
	if err != nil {
		return "", false, err
	}
	saved, _ := manifest.FindUpdate(save.Member)
	outcome, err = save.DecideClosed(saved.Update)
	return outcome, false, err
}
