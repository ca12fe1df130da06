package protocol

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"sparsemerge/internal/format/digest"
)

// ErrBadSignature reports a message that its claimed signer did not sign.
var ErrBadSignature = errors.New("signature verification failed")

// Signable is a message that the cluster key signs. Its context separates the signatures of different types.
type Signable interface {
	getSigningContext() string
}

// Signed is a JSON message with the cluster's Ed25519 signature over the signing context and the compact body.
type Signed[T Signable] struct {
	Body      json.RawMessage `json:"body"`
	Signature []byte          `json:"signature"`
}

// SignMessage encodes and signs message. Ed25519 is deterministic, so every replica produces the same bytes.
func SignMessage[T Signable](key ed25519.PrivateKey, message T) (Signed[T], error) {
	body, err := json.Marshal(message)
	if err != nil {
		return Signed[T]{}, fmt.Errorf("encode %T: %w", message, err)
	}
	return Signed[T]{Body: body, Signature: ed25519.Sign(key, append([]byte(message.getSigningContext()), body...))}, nil
}

// VerifyMessage checks the signature and returns the message.
func (s Signed[T]) VerifyMessage(key ed25519.PublicKey) (T, error) {
	var message T
	signedBytes := bytes.NewBufferString(message.getSigningContext())
	if err := json.Compact(signedBytes, s.Body); err != nil {
		return message, fmt.Errorf("decode %T: %w", message, err)
	}
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, signedBytes.Bytes(), s.Signature) {
		return message, fmt.Errorf("%T: %w", message, ErrBadSignature)
	}
	if err := json.Unmarshal(s.Body, &message); err != nil {
		return message, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}

// EncodeJSON returns the compact JSON form, which coordinators store and serve, and its digest.
func (s Signed[T]) EncodeJSON() ([]byte, digest.Digest, error) {
	content, err := json.Marshal(s)
	return content, digest.ComputeSHA256(content), err
}
