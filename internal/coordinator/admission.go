package coordinator

import (
	"bytes"
	"context"
	"io"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/replica"
)

// admission is one upload on its way to a receipt or a refusal.
type admission struct {
	*coordinator
	exchange *exchange
	slot     *uploadSlot
	run      protocol.RunID
	header   protocol.UpdateHeader
	content  []byte
}

func (c *coordinator) handleUpdate(exchange *exchange) (_ any, err error) {
	ctx := exchange.request.Context()
	upload := &admission{coordinator: c, exchange: exchange}
	if upload.run, err = exchange.parseRun(); err != nil {
		return nil, err
	}
	if upload.slot, err = c.uploads.acquire(ctx, exchange.member, exchange.response); err != nil {
		return nil, err
	}
	defer upload.slot.release()

	receipt, err := upload.admitUpdate(ctx)
	if err != nil {
		return nil, c.logRefusal(ctx, round.LogRefusal{Run: upload.run, Round: upload.header.Round, Member: exchange.member}, err)
	}
	if receipt.Outcome == protocol.OutcomeStale {
		c.counts.addStale()
	}
	return protocol.Sign(c.Credentials.SigningKey, receipt)
}

func (a *admission) admitUpdate(ctx context.Context) (receipt protocol.Receipt, err error) {
	if err := a.readHeader(); err != nil {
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
	if err := a.readPayload(plan); err != nil {
		return receipt, err
	}
	save := &round.Save{
		Run: a.run, Round: a.header.Round, Member: a.header.Member, PreviousRound: a.header.PreviousRound, Weight: a.header.Weight,
		Update:     round.SavedUpdate{Digest: digest.Compute(a.content), Size: len(a.content)},
		Statistics: round.Statistics{Magnitude: a.header.Magnitude, Norm: a.header.Norm, CycleSeconds: a.header.CycleSeconds},
	}
	receipt = protocol.Receipt{Run: a.run, Member: save.Member, Round: save.Round, Update: save.Update.Digest}
	receipt.Outcome, err = a.decideUpdate(ctx, save, plan, parameterCount)
	return receipt, err
}

func (a *admission) readHeader() (err error) {
	length := a.exchange.request.ContentLength
	if length < int64(protocol.UpdateOverhead) {
		return protocol.Refuse(protocol.CodeMalformed, "Content-Length is %d, expected at least the %d-byte header", length, protocol.UpdateOverhead)
	}
	a.content = make([]byte, protocol.UpdateOverhead)
	if err := a.readBody(a.content); err != nil {
		return err
	}
	if a.header, err = protocol.ParseUpdateHeader(a.content); err != nil {
		return err
	}
	switch {
	case a.header.Member != a.exchange.member:
		return protocol.Refuse(protocol.CodeReplay, "member %d presented an update of member %d", a.exchange.member, a.header.Member)
	case a.header.Run != a.run:
		return protocol.Refuse(protocol.CodeReplay, "an update for run %s was presented to run %s", a.header.Run, a.run)
	case a.header.Round == 0:
		return protocol.Refuse(protocol.CodeMalformed, "header names round 0; rounds start at 1")
	}
	return nil
}

func (a *admission) readBody(buffer []byte) error {
	if _, err := io.ReadFull(a.exchange.request.Body, buffer); err != nil {
		return protocol.Refuse(protocol.CodeIncomplete, "the upload was interrupted, too slow or superseded by a newer one: %v", err)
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
		plan = run.Round.Descriptor.Plan
		return nil
	})
	if err != nil || !isPublished {
		return plan, parameterCount, err
	}
	manifest, _, err := a.GetManifest(ctx, a.run, a.header.Round)
	return manifest.Plan, parameterCount, err
}

func (a *admission) readPayload(plan recipe.Plan) error {
	payloadSize := a.exchange.request.ContentLength - int64(protocol.UpdateOverhead)
	if err := protocol.CheckUpdateSize(plan, payloadSize); err != nil {
		return err
	}
	a.content = append(make([]byte, 0, a.exchange.request.ContentLength), a.content...)[:a.exchange.request.ContentLength]
	payload := a.content[protocol.UpdateOverhead:]
	if err := a.readBody(payload); err != nil {
		return err
	}
	a.slot.finishReading()
	return a.header.CheckPayload(payload)
}

// decideUpdate looks the update's key up first, so that a saved update keeps its receipt after a key rotation.
func (a *admission) decideUpdate(ctx context.Context, save *round.Save, plan recipe.Plan, parameterCount int) (protocol.Outcome, error) {
	outcome, lookupError := a.lookUpOutcome(ctx, save)
	if outcome == protocol.OutcomeSaved {
		return outcome, nil
	}
	if !bytes.Equal(a.header.PublicKey[:], a.exchange.peer.MemberKey) {
		return "", protocol.Refuse(protocol.CodeBadSignature, "the update is not signed with the current key of member %d", save.Member)
	}
	if lookupError != nil {
		return "", lookupError
	}
	partitioning, err := a.getPartitioning(parameterCount)
	if err != nil {
		return "", err
	}
	summary, err := protocol.CheckBounds(partitioning, plan, save.Weight, a.content[protocol.UpdateOverhead:])
	if err != nil {
		return "", err
	}
	save.Update.Checksum = summary.Checksum
	defer a.enterGate(ctx, save)()
	result, err := a.execute(ctx, &round.Command{Save: save}, replica.Blob{Digest: save.Update.Digest, Content: a.content})
	if err != nil || result.Outcome != "" {
		return result.Outcome, err
	}
	if outcome != "" {
		return outcome, nil
	}
	// The round was published in the meantime; the barrier brings its manifest to this replica.
	if err := a.waitForBarrier(ctx); err != nil {
		return "", err
	}
	return a.lookUpOutcome(ctx, save)
}

// lookUpOutcome returns the final outcome that the committed state already holds for the update, or "" if its round
// is open and would save it.
func (a *admission) lookUpOutcome(ctx context.Context, save *round.Save) (protocol.Outcome, error) {
	var result round.Result
	var changesState bool
	a.machine.read(func(state *round.State) { result, changesState = state.Preview(&round.Command{Save: save}) })
	switch {
	case changesState:
		return "", nil
	case result.Refusal != nil:
		return "", result.Refusal
	case result.Outcome != "":
		return result.Outcome, nil
	}
	manifest, _, err := a.GetManifest(ctx, a.run, save.Round)
	if err != nil {
		return "", err
	}
	saved, _ := manifest.FindUpdate(save.Member)
	return save.DecideClosed(saved.Update)
}
