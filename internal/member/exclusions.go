package member

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// The trainer writes one pattern per line: see python/sparsemerge/documents/exclusion_store.py. A deleted line looks
// like a restored file, so only a line with liftedPrefix, or one with confirmedPrefix and a code, ends a restriction.
const (
	exclusionsFileName = "exclusions.txt"
	liftedPrefix       = "lifted:"
	confirmedPrefix    = "confirmed:"
)

// exclusionHistory describes the patterns with which a member withholds contracts from training.
type exclusionHistory struct {
	PatternDigests []digest.Digest `json:"pattern_digests"`
	// AddedCount also counts the patterns that the member has lifted since.
	AddedCount uint64 `json:"added_count"`
	// HasOwnBudget counts as one pattern: it withholds every contract from training without privacy.
	HasOwnBudget bool `json:"has_own_budget,omitempty"`
	// Budget is the member's own budget, which it stated last in BudgetRevision.
	Budget         ownBudget `json:"budget,omitzero"`
	BudgetRevision uint64    `json:"budget_revision,omitzero"`
	// DiscardEpoch increases with each added pattern. A run with another epoch must discard its residual.
	DiscardEpoch uint64 `json:"discard_epoch,omitzero"`
	// IsDiscardDue is from format versions up to 3. decodeState converts it to an epoch.
	IsDiscardDue bool `json:"is_discard_due,omitzero"`
	// Tag is the RestrictionTag of the state's mark.
	Tag digest.Digest `json:"tag,omitzero"`
	// IsTagUnverified holds from a rollback until the directory has the restrictions of Tag.
	IsTagUnverified bool `json:"is_tag_unverified,omitzero"`
}

type ownBudget struct {
	Epsilon float64 `json:"epsilon"`
	Delta   float64 `json:"delta"`
}

// recordBudget adopts the member's own budget from privacy, which may be nil. It refuses an older, higher one.
func (h *exclusionHistory) recordBudget(privacy *PrivacyStatus) error {
	if privacy == nil || privacy.BudgetSource != budgetSourceMember {
		return nil
	}
	if !h.HasOwnBudget {
		h.HasOwnBudget = true
		h.countAddition()
	}
	isHigher := h.Budget != ownBudget{} && (privacy.Epsilon > h.Budget.Epsilon || privacy.Delta > h.Budget.Delta)
	if isHigher && privacy.budgetRevision < h.BudgetRevision {
		return protocol.NewRefusal(protocol.CodeMalformed, "%s is an old copy with epsilon %g, but this member has set %g since; pass --epsilon again",
			privacyLedgerFileName, privacy.Epsilon, h.Budget.Epsilon)
	}
	h.Budget, h.BudgetRevision = ownBudget{privacy.Epsilon, privacy.Delta}, max(h.BudgetRevision, privacy.budgetRevision)
	return nil
}

func (h *exclusionHistory) countAddition() {
	h.AddedCount, h.DiscardEpoch = max(h.AddedCount, h.AddedCount+1), h.DiscardEpoch+1 // A stolen key can store the largest count.
}

// exclusionFile is the content of exclusionsFileName.
type exclusionFile struct {
	path      string
	isMissing bool
	// patterns has the digests of those that apply, and namedPatterns also of the lifted ones, in the file's order.
	// A further line for a pattern has its own digest there, so that an old copy cannot lift a pattern that was added again.
	patterns, namedPatterns []digest.Digest
	// knownDigests has the digest of each named pattern, and of the untrimmed lines, which releases before 0.5.0 stored.
	knownDigests map[digest.Digest]bool
	codes        []string
}

func readExclusionFile(directory string) (*exclusionFile, error) {
	file := &exclusionFile{path: filepath.Join(directory, exclusionsFileName), knownDigests: map[digest.Digest]bool{}}
	content, err := os.ReadFile(file.path)
	if file.isMissing = errors.Is(err, fs.ErrNotExist); err != nil && !file.isMissing {
		return nil, err
	}
	if bytes.IndexByte(content, 0) >= 0 {
		return nil, protocol.NewRefusal(protocol.CodeMalformed, "%s contains NUL characters; save it as UTF-8", file.path)
	}
	lineCounts := map[digest.Digest]int{}
	for line := range strings.FieldsFuncSeq(string(content), func(character rune) bool { return character == '\n' || character == '\r' }) {
		text := strings.TrimSpace(strings.TrimPrefix(line, "\ufeff"))
		if code, isCode := strings.CutPrefix(text, confirmedPrefix); isCode || text == "" {
			file.codes = append(file.codes, strings.TrimSpace(code))
			continue
		}
		pattern, isLifted := strings.CutPrefix(text, liftedPrefix)
		patternDigest := digest.ComputeSHA256([]byte(strings.TrimSpace(pattern)))
		if !isLifted {
			file.patterns = append(file.patterns, patternDigest)
		}
		lineDigest := patternDigest
		if lineCounts[patternDigest]++; lineCounts[patternDigest] > 1 {
			lineDigest = digest.ComputeSHA256(fmt.Appendf(nil, "%s\n%d", patternDigest, lineCounts[patternDigest]))
		}
		file.namedPatterns = append(file.namedPatterns, lineDigest)
		file.knownDigests[patternDigest], file.knownDigests[digest.ComputeSHA256([]byte(line))] = true, true
	}
	return file, nil
}

// checkConfirmation refuses with problem, unless the file has the code that identifies this loss.
func (f *exclusionFile) checkConfirmation(problem string, count uint64, digests ...digest.Digest) error {
	code := digest.ComputeSHA256(fmt.Append(nil, count, digests)).String()[:8]
	if slices.Contains(f.codes, code) {
		return nil
	}
	return protocol.NewRefusal(protocol.CodeMalformed, "%s, so training would use withheld contracts; pass them again, or, "+
		"once you have checked that all that still apply are there, add the line `%s %s` to %s", problem, confirmedPrefix, code, f.path)
}

// restrictions is what a member directory withholds now.
type restrictions struct {
	history exclusionHistory
	// tag is the RestrictionTag for the next mark. Without a key, and while a rollback has lost restrictions, it is history.Tag.
	tag digest.Digest
	// loss is the refusal to train while a restriction is missing. history retains that restriction.
	loss error
}

// compareRestrictions compares the files of directory with current. Only a caller with the key can verify a tag.
func compareRestrictions(directory string, current *state, key ed25519.PrivateKey) (restrictions, error) {
	file, err := readExclusionFile(directory)
	if err != nil {
		return restrictions{}, err
	}
	result := restrictions{history: current.Exclusions, tag: current.Exclusions.Tag}
	history, storedDigests := &result.history, map[digest.Digest]bool{}
	var lostDigests []digest.Digest
	for _, patternDigest := range history.PatternDigests {
		if storedDigests[patternDigest] = true; !file.knownDigests[patternDigest] {
			lostDigests = append(lostDigests, patternDigest)
		}
	}
	for _, patternDigest := range file.patterns {
		if !storedDigests[patternDigest] {
			storedDigests[patternDigest] = true
			history.countAddition()
		}
	}
	result.loss = history.recordBudget(readPrivacyStatus(directory, current))
	if lostDigests != nil {
		problem := fmt.Sprintf("%s lacks %d --exclude pattern(s)", exclusionsFileName, len(lostDigests))
		if file.isMissing {
			problem = fmt.Sprintf("%s is missing, and had %d --exclude pattern(s)", exclusionsFileName, len(lostDigests))
		}
		if loss := file.checkConfirmation(problem, history.AddedCount, lostDigests...); loss != nil {
			result.loss = loss
		} else {
			lostDigests = nil
		}
	}
	history.PatternDigests = slices.Concat(file.patterns, lostDigests)
	namedPatterns := slices.Concat(file.namedPatterns, lostDigests)

	// A mark of a release before 0.5.0 has no tag, and only its count reveals a lost pattern.
	if history.IsTagUnverified || history.AddedCount < current.ExclusionCount {
		if !history.IsTagUnverified || key == nil || !includesTag(key, namedPatterns, history) {
			problem := "the member directory was lost or restored, and its --exclude patterns and --epsilon are not known to be the earlier ones"
			if loss := file.checkConfirmation(problem, current.ExclusionCount, history.Tag); loss != nil {
				result.loss = loss
				return result, nil
			}
		}
		history.IsTagUnverified, history.AddedCount = false, max(history.AddedCount, current.ExclusionCount)
	}
	if key != nil && history.AddedCount > 0 {
		result.tag = computeTag(key, sumDigests(namedPatterns), history)
	}
	return result, nil
}

// checkExclusions returns the history with the current patterns. It refuses a directory that has lost a restriction.
func checkExclusions(directory string, current *state) (exclusionHistory, error) {
	result, err := compareRestrictions(directory, current, nil)
	if err != nil {
		return exclusionHistory{}, err
	}
	return result.history, result.loss
}

// sumDigests identifies a set of digests, in any order.
func sumDigests(digests []digest.Digest) (sum digest.Digest) {
	for _, item := range digests {
		subtle.XORBytes(sum[:], sum[:], item[:])
	}
	return sum
}

// computeTag is keyed, so that the cluster cannot test a guess of the patterns.
func computeTag(key ed25519.PrivateKey, patternSum digest.Digest, history *exclusionHistory) digest.Digest {
	mac := hmac.New(sha256.New, key.Seed())
	mac.Write(fmt.Appendf(nil, "sparsemerge restriction tag 1 %s %t %g %g", patternSum, history.HasOwnBudget, history.Budget.Epsilon, history.Budget.Delta))
	return digest.Digest(mac.Sum(nil))
}

// includesTag reports whether the restrictions are those of history.Tag, apart from later patterns and an added budget.
func includesTag(key ed25519.PrivateKey, patterns []digest.Digest, history *exclusionHistory) bool {
	var sum digest.Digest
	for _, pattern := range slices.Concat([]digest.Digest{{}}, patterns) {
		subtle.XORBytes(sum[:], sum[:], pattern[:])
		if computeTag(key, sum, history) == history.Tag || computeTag(key, sum, new(exclusionHistory)) == history.Tag {
			return true
		}
	}
	return false
}
