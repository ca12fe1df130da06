package member

import (
	"bytes"
	"crypto/ed25519"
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

// namedPattern is a line of exclusionsFileName.
type namedPattern struct {
	pattern digest.Digest
	// line differs for each further line of a pattern, so that an old copy cannot lift a pattern that was added again.
	line digest.Digest
	// isLifted is true if no line applies the pattern.
	isLifted bool
}

// exclusionFile is the content of exclusionsFileName.
type exclusionFile struct {
	path      string
	isMissing bool
	// patterns has the digests of those that apply, and namedPatterns also the lifted ones, in the file's order.
	patterns      []digest.Digest
	namedPatterns []namedPattern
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
	lineCounts, isApplied := map[digest.Digest]int{}, map[digest.Digest]bool{}
	for line := range strings.FieldsFuncSeq(string(content), func(character rune) bool { return character == '\n' || character == '\r' }) {
		text := strings.TrimSpace(strings.TrimPrefix(line, "\ufeff"))
		if code, isCode := strings.CutPrefix(text, confirmedPrefix); isCode || text == "" {
			file.codes = append(file.codes, strings.TrimSpace(code))
			continue
		}
		pattern, isLifted := strings.CutPrefix(text, liftedPrefix)
		patternDigest := digest.ComputeSHA256([]byte(strings.TrimSpace(pattern)))
		if !isLifted {
			file.patterns, isApplied[patternDigest] = append(file.patterns, patternDigest), true
		}
		lineDigest := patternDigest
		if lineCounts[patternDigest]++; lineCounts[patternDigest] > 1 {
			lineDigest = digest.ComputeSHA256(fmt.Appendf(nil, "%s\n%d", patternDigest, lineCounts[patternDigest]))
		}
		file.namedPatterns = append(file.namedPatterns, namedPattern{pattern: patternDigest, line: lineDigest})
		file.knownDigests[patternDigest], file.knownDigests[digest.ComputeSHA256([]byte(line))] = true, true
	}
	for index, named := range file.namedPatterns {
		file.namedPatterns[index].isLifted = !isApplied[named.pattern]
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
	namedPatterns := file.namedPatterns
	for _, lost := range lostDigests {
		namedPatterns = append(namedPatterns, namedPattern{pattern: lost, line: lost})
	}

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
		var sums patternSums
		for _, named := range namedPatterns {
			sums.addPattern(named)
		}
		result.tag = sums.computeTag(key, history)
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
