package member

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	"sparsemerge/internal/format/digest"
)

// namedTagSize is the part of a tag that does not depend on which of its patterns are lifted.
const namedTagSize = sha256.Size / 2

// patternSums identifies a set of lines, in any order, and those of them whose pattern is lifted.
type patternSums struct{ named, lifted digest.Digest }

func (s *patternSums) addPattern(named namedPattern) {
	subtle.XORBytes(s.named[:], s.named[:], named.line[:])
	if named.isLifted {
		subtle.XORBytes(s.lifted[:], s.lifted[:], named.line[:])
	}
}

// computeTag is keyed, so that the cluster cannot test a guess of the patterns.
func (s *patternSums) computeTag(key ed25519.PrivateKey, history *exclusionHistory) (tag digest.Digest) {
	mac := hmac.New(sha256.New, key.Seed())
	mac.Write(fmt.Appendf(nil, "sparsemerge restriction tag 1 %s %t %g %g", s.named, history.HasOwnBudget, history.Budget.Epsilon, history.Budget.Delta))
	if tag = digest.Digest(mac.Sum(nil)); !s.lifted.IsZero() {
		mac.Write(s.lifted[:])
		copy(tag[namedTagSize:], mac.Sum(nil))
	}
	return tag
}

// includesTag reports whether the restrictions are at least those of history.Tag: the same lines, apart from later ones and an
// added budget, of which either none or the same ones are lifted.
func includesTag(key ed25519.PrivateKey, patterns []namedPattern, history *exclusionHistory) bool {
	var sums patternSums
	for _, named := range slices.Concat([]namedPattern{{}}, patterns) {
		sums.addPattern(named)
		for _, tag := range []digest.Digest{sums.computeTag(key, history), sums.computeTag(key, new(exclusionHistory))} {
			if tag == history.Tag || (sums.lifted.IsZero() && bytes.Equal(tag[:namedTagSize], history.Tag[:namedTagSize])) {
				return true
			}
		}
	}
	return false
}
