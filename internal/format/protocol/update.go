package protocol

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"

	"sparsemerge/internal/format/digest"
)

const (
	updateMagic = "SMU1"
	// In the field of CycleSeconds, a header with stepMagic has StepSeconds. Stored updates of 0.2.0 and 0.3.0 with
	// divergenceMagic have a value there that nothing reads.
	divergenceMagic, stepMagic = "SMU2", "SMU3"
	updateSigningContext       = "sparsemerge update\n"
	updateSignedSize           = len(updateMagic) + 16 + 4*4 + 3*4 + ed25519.PublicKeySize + 4 + len(digest.Digest{})

	// UpdateOverhead is the size of the header and signature that precede an update's payload.
	UpdateOverhead = updateSignedSize + ed25519.SignatureSize
)

// UpdateHeader is the signed, fixed-size, little-endian prefix of an update.
type UpdateHeader struct {
	Run    RunID
	Member uint32
	Round  uint32
	// PreviousRound is the last round in which this member was saved in this run, or 0.
	PreviousRound uint32
	// Weight is the member's roster weight for Round, on which the levels depend.
	Weight uint32
	// Magnitude and Norm are the median absolute value and the L2 norm of the selected entries before clipping.
	Magnitude float32
	Norm      float32
	// CycleSeconds is how long the member needs to download a version, train and upload.
	CycleSeconds float32
	// StepSeconds is the mean time of the member's optimizer steps, or 0. It replaces CycleSeconds, and is only for a
	// descriptor with RoundSeconds.
	StepSeconds float32

	// SignUpdate sets the remaining fields.
	PublicKey     [ed25519.PublicKeySize]byte
	PayloadSize   uint32
	PayloadDigest digest.Digest
}

// listFields returns the fields that follow the magic, in order. The meaning of report depends on the magic.
func (h *UpdateHeader) listFields(report *uint32) []any {
	return []any{
		&h.Run, &h.Member, &h.Round, &h.PreviousRound, &h.Weight, &h.Magnitude, &h.Norm, report,
		&h.PublicKey, &h.PayloadSize, &h.PayloadDigest,
	}
}

func (h *UpdateHeader) encodeReport() (magic string, report uint32) {
	if h.StepSeconds != 0 {
		return stepMagic, math.Float32bits(h.StepSeconds)
	}
	return updateMagic, math.Float32bits(h.CycleSeconds)
}

func (h *UpdateHeader) decodeReport(magic string, report uint32) error {
	switch magic {
	case stepMagic:
		h.StepSeconds = math.Float32frombits(report)
	case divergenceMagic:
	case updateMagic:
		h.CycleSeconds = math.Float32frombits(report)
	default:
		return NewRefusal(CodeMalformed, "update format is %q, expected %q, %q or %q", magic, updateMagic, divergenceMagic, stepMagic)
	}
	return nil
}

// SignUpdate returns the wire form of an update. The digest of these bytes identifies the update.
func SignUpdate(key ed25519.PrivateKey, header UpdateHeader, payload []byte) ([]byte, error) {
	copy(header.PublicKey[:], key[ed25519.SeedSize:])
	header.PayloadSize = uint32(len(payload))
	header.PayloadDigest = digest.ComputeSHA256(payload)
	magic, report := header.encodeReport()
	content := append(make([]byte, 0, UpdateOverhead+len(payload)), magic...)
	for _, field := range header.listFields(&report) {
		var err error
		if content, err = binary.Append(content, binary.LittleEndian, field); err != nil {
			return nil, fmt.Errorf("encode update header: %w", err)
		}
	}
	content = append(content, ed25519.Sign(key, append([]byte(updateSigningContext), content...))...)
	return append(content, payload...), nil
}

// ParseUpdateHeader decodes the first UpdateOverhead bytes of content and verifies their signature against the key
// in the header. The caller checks that the key belongs to the member. Errors are of type *Refusal.
func ParseUpdateHeader(content []byte) (UpdateHeader, error) {
	var header UpdateHeader
	if len(content) < UpdateOverhead {
		return header, NewRefusal(CodeMalformed, "update has %d bytes, fewer than its %d-byte header", len(content), UpdateOverhead)
	}
	magic, fields := string(content[:len(updateMagic)]), bytes.NewReader(content[len(updateMagic):])
	var report uint32
	for _, field := range header.listFields(&report) {
		if err := binary.Read(fields, binary.LittleEndian, field); err != nil {
			return header, NewRefusal(CodeMalformed, "decode update header: %v", err)
		}
	}
	if err := header.decodeReport(magic, report); err != nil {
		return header, err
	}
	message := append([]byte(updateSigningContext), content[:updateSignedSize]...)
	if !ed25519.Verify(header.PublicKey[:], message, content[updateSignedSize:UpdateOverhead]) {
		return header, NewRefusal(CodeBadSignature, "update signature does not match its header")
	}
	for _, value := range []float32{header.Magnitude, header.Norm, header.CycleSeconds, header.StepSeconds} {
		if !isFiniteAndNonNegative(float64(value)) {
			return header, NewRefusal(CodeMalformed, "header statistics must be finite and non-negative: magnitude %g, norm %g, cycle_seconds %g, step_seconds %g",
				header.Magnitude, header.Norm, header.CycleSeconds, header.StepSeconds)
		}
	}
	return header, nil
}

// CheckPayload verifies that payload is the one that the header signs. Errors are of type *Refusal.
func (h UpdateHeader) CheckPayload(payload []byte) error {
	if int64(len(payload)) != int64(h.PayloadSize) {
		return NewRefusal(CodeMalformed, "payload has %d bytes, but the header declares %d", len(payload), h.PayloadSize)
	}
	if digest.ComputeSHA256(payload) != h.PayloadDigest {
		return NewRefusal(CodeBadSignature, "payload does not match the signed digest %s", h.PayloadDigest)
	}
	return nil
}

// ParseUpdate verifies a whole update and returns its header and codec payload.
func ParseUpdate(content []byte) (UpdateHeader, []byte, error) {
	header, err := ParseUpdateHeader(content)
	if err != nil {
		return header, nil, err
	}
	return header, content[UpdateOverhead:], header.CheckPayload(content[UpdateOverhead:])
}

func isFiniteAndNonNegative(value float64) bool {
	return value >= 0 && !math.IsInf(value, 1)
}
