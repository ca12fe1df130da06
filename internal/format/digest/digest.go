// Package digest defines the SHA-256 digest that names blobs, manifests and weights.
package digest

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
)

// Digest is a SHA-256 hash. Its text form is lowercase hexadecimal.
type Digest [sha256.Size]byte

// ComputeSHA256 returns the digest of content.
func ComputeSHA256(content []byte) Digest {
	return sha256.Sum256(content)
}

// ComputeStream reads reader to its end, and returns the digest and the size of its content.
func ComputeStream(reader io.Reader) (Digest, int64, error) {
	hash := sha256.New()
	size, err := io.Copy(hash, reader)
	return Digest(hash.Sum(nil)), size, err
}

// ParseHex decodes the text form of a digest.
func ParseHex(text string) (Digest, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != sha256.Size {
		return Digest{}, fmt.Errorf("digest %.80q is not %d hexadecimal digits", text, 2*sha256.Size)
	}
	return Digest(decoded), nil
}

// IsZero reports whether d is the zero value, which names no content.
func (d Digest) IsZero() bool {
	return d == Digest{}
}

func (d Digest) String() string {
	return hex.EncodeToString(d[:])
}

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, d[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) (err error) {
	*d, err = ParseHex(string(text))
	return err
}
