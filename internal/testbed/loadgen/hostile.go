package loadgen

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/history"
)

const (
	invalidInputInterval = 20 * time.Millisecond
	slowUploadInterval   = 100 * time.Millisecond
	// One cycle through the defects in twoUpdatePeriod ends with two updates for one round, and the others with a slow upload.
	twoUpdatePeriod    = 100
	slowUploadDuration = 3 * time.Second
)

// draft is a valid update before a defect is put into it.
type draft struct {
	member *member
	view   client.View
	header protocol.UpdateHeader
	update generatedUpdate
}

// defect is one kind of invalid update.
type defect struct {
	codes []protocol.Code
	// isRoundIndependent is true if the update is invalid whatever the state of its round, so that `stale` is a wrong reply.
	isRoundIndependent bool
	build              func(d draft) ([]byte, error)
}

var defects = []defect{
	{[]protocol.Code{protocol.CodeBadSignature}, true, func(d draft) ([]byte, error) { return d.signAndFlipBit(protocol.UpdateOverhead - 1) }},
	{[]protocol.Code{protocol.CodeBadSignature}, true, func(d draft) ([]byte, error) {
		return d.signAndFlipBit(protocol.UpdateOverhead + len(d.update.Payload) - 1)
	}},
	{[]protocol.Code{protocol.CodeBadSignature, protocol.CodeReplay}, true, func(d draft) ([]byte, error) { // signed with an unknown key
		return protocol.SignUpdate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), d.header, d.update.Payload)
	}},
	{[]protocol.Code{protocol.CodeReplay}, true, func(d draft) ([]byte, error) { // signed by another member
		otherMember := d.member.workload.members[0]
		d.header.Member = otherMember.id
		return protocol.SignUpdate(otherMember.key, d.header, d.update.Payload)
	}},
	{[]protocol.Code{protocol.CodeReplay}, true, func(d draft) ([]byte, error) { d.header.Run[0]++; return d.signUpdate() }},
	{[]protocol.Code{protocol.CodeMalformed}, true, func(d draft) ([]byte, error) { d.header.Norm = float32(math.NaN()); return d.signUpdate() }},
	{[]protocol.Code{protocol.CodeMalformed}, true, func(d draft) ([]byte, error) { d.header.Magnitude = float32(math.Inf(1)); return d.signUpdate() }},
	{[]protocol.Code{protocol.CodeMalformed}, true, func(d draft) ([]byte, error) { // shorter than its header declares
		content, err := d.signUpdate()
		return content[:d.member.random.IntN(max(1, len(content)))], err
	}},
	{[]protocol.Code{protocol.CodeMalformed}, false, func(d draft) ([]byte, error) { // a truncated payload with a valid signature
		d.update.Payload = d.update.Payload[:len(d.update.Payload)/2]
		return d.signUpdate()
	}},
	{[]protocol.Code{protocol.CodeTooLarge}, false, func(d draft) ([]byte, error) {
		d.update.Payload = slices.Concat(d.update.Payload, make([]byte, d.view.Round.Plan.ByteLimit))
		return d.signUpdate()
	}},
	{[]protocol.Code{protocol.CodeEntryBound}, false, func(d draft) ([]byte, error) { return d.signLevels(codec.MaximumLevel, 1) }},
	{[]protocol.Code{protocol.CodeNormBound, protocol.CodeTooLarge}, false, func(d draft) ([]byte, error) {
		level, squaredNorm := d.view.Round.Plan.GetLevelLimits(d.header.Weight)
		return d.signLevels(level, int(squaredNorm/uint64(level*level))+1)
	}},
	{[]protocol.Code{protocol.CodeWeightMismatch}, false, func(d draft) ([]byte, error) { d.header.Weight *= 2; return d.signUpdate() }},
	{[]protocol.Code{protocol.CodePreviousRound}, false, func(d draft) ([]byte, error) { d.header.PreviousRound += 1 << 20; return d.signUpdate() }},
}

func (d draft) signUpdate() ([]byte, error) {
	return protocol.SignUpdate(d.member.key, d.header, d.update.Payload)
}

func (d draft) signAndFlipBit(offset int) ([]byte, error) {
	content, err := d.signUpdate()
	if err == nil {
		content[offset] ^= 1
	}
	return content, err
}

// signLevels signs an update whose first count admitted coordinates have the given level.
func (d draft) signLevels(level int32, count int) (content []byte, err error) {
	partitioning, entries := d.member.workload.partitioning, codec.Entries{}
	for index := 0; index < partitioning.GetParameterCount() && len(entries.Indices) < count; index++ {
		if d.view.Round.Plan.AdmitsPartition(partitioning.GetStripePartition(index / codec.StripeLength)) {
			entries.Indices, entries.Levels = append(entries.Indices, uint32(index)), append(entries.Levels, level)
		}
	}
	if d.update.Payload, err = codec.EncodeUpdate(partitioning, entries); err != nil {
		return nil, err
	}
	return d.signUpdate()
}

// sendInvalidInput sends every defect in turn, slow uploads, and two different updates for one round.
func (m *member) sendInvalidInput(ctx context.Context) error {
	for iteration := 0; wait.SleepForDuration(ctx, invalidInputInterval); iteration++ {
		view, err := m.workload.waitForView(ctx, m.client, canContribute)
		if err != nil {
			return err
		}
		// An earlier iteration may have been canceled before its receipt arrived.
		m.lastSavedRound = view.Member.LastSavedRound
		d := draft{member: m, view: view}
		if d.update, d.header, err = m.generateUpdate(view); err != nil {
			return err
		}
		switch cycle, kind := iteration/(len(defects)+1), iteration%(len(defects)+1); {
		case kind < len(defects):
			err = m.sendDefect(ctx, d, defects[kind])
		case cycle%twoUpdatePeriod == 0:
			err = m.sendTwoUpdates(ctx, d)
		default:
			err = m.sendSlowUpload(ctx, d)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (m *member) sendDefect(ctx context.Context, d draft, kind defect) error {
	content, err := kind.build(d)
	if err != nil {
		return err
	}
	codes := kind.codes
	if m.lastSavedRound == d.header.Round {
		codes = append(slices.Clone(codes), protocol.CodeReplay) // Admission looks the round's key up first.
	}
	_, err = m.sendUpload(ctx, &upload{d.header.Round, content, history.NewSubmission(history.Update{
		Member: m.id, Round: d.header.Round, Content: content, ExpectedRefusals: codes, MayBeStale: !kind.isRoundIndependent,
	})})
	return err
}

// sendTwoUpdates sends a valid update and, if that is saved, a different one for the same round.
func (m *member) sendTwoUpdates(ctx context.Context, d draft) error {
	if m.lastSavedRound != d.header.Round {
		update, err := m.prepareUpload(d.view)
		if err != nil {
			return err
		}
		if result, err := m.sendUpload(ctx, update); result.Receipt.Outcome != protocol.OutcomeSaved {
			return err
		}
	}
	return m.sendDefect(ctx, d, defect{[]protocol.Code{protocol.CodeReplay}, true, draft.signUpdate})
}

// sendSlowUpload sends a valid header, then single bytes, and disconnects before the end. The update is not in the history,
// so a version that includes it is a violation.
func (m *member) sendSlowUpload(ctx context.Context, d draft) error {
	content, err := d.signUpdate()
	if err != nil {
		return err
	}
	uploadContext, cancel := context.WithTimeout(ctx, slowUploadDuration)
	defer cancel()
	remainder := content[protocol.UpdateOverhead : len(content)-1]
	body := io.MultiReader(bytes.NewReader(content[:protocol.UpdateOverhead]), readerFunc(func(buffer []byte) (int, error) {
		if len(remainder) == 0 || !wait.SleepForDuration(uploadContext, slowUploadInterval) {
			return 0, io.ErrUnexpectedEOF
		}
		count := copy(buffer, remainder[:1])
		remainder = remainder[count:]
		return count, nil
	}))
	addresses := m.client.GetCoordinators()
	url := "https://" + addresses[m.random.IntN(len(addresses))] + protocol.RouteSubmitUpdate.FormatPath(m.workload.Run)
	request, err := http.NewRequestWithContext(uploadContext, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	request.ContentLength = int64(len(content))
	request.Header.Set(protocol.HeaderProtocol, strconv.Itoa(protocol.CurrentLevel))
	if response, err := m.http.Do(request); err == nil { // A disconnection is the expected end.
		return errors.Join(response.Body.Close(), ctx.Err())
	}
	return ctx.Err()
}

type readerFunc func(buffer []byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }
