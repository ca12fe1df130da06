package protocol

import (
	"crypto/ed25519"
	"time"

	"sparsemerge/internal/format/digest"
)

// RouteKeyRecords returns the KeyRecords that the addressed replica has stored outside its data directory.
const RouteKeyRecords Route = "GET /v1/operator/key-records"

// KeyRecord is a member's key after a rotation.
type KeyRecord struct {
	PublicKey ed25519.PublicKey `json:"public_key"`
	// TokenDigest identifies the enrolment whose key was rotated. The record says nothing about another one.
	TokenDigest digest.Digest `json:"token_digest"`
	RotatedAt   time.Time     `json:"rotated_at"`
}

// KeyRecords has the latest rotation of each member, by name.
type KeyRecords map[string]KeyRecord

// AddRecords adopts the records of other that are later than those of r, and reports whether there was one.
func (r KeyRecords) AddRecords(other KeyRecords) (isChanged bool) {
	for name, record := range other {
		if record.RotatedAt.After(r[name].RotatedAt) {
			r[name], isChanged = record, true
		}
	}
	return isChanged
}
