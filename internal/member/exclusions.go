package member

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// The trainer writes one pattern per line: see python/sparsemerge/commands/scan.py.
const exclusionsFileName = "exclusions.txt"

// exclusionHistory describes the patterns with which a member withholds contracts from training.
type exclusionHistory struct {
	PatternDigests []digest.Digest `json:"pattern_digests"`
	// AddedCount also counts the patterns that the member has deleted since.
	AddedCount uint64 `json:"added_count"`
	// HasOwnBudget counts as one pattern: it withholds every contract from training without privacy.
	HasOwnBudget bool `json:"has_own_budget,omitempty"`
}

// checkExclusions returns the history with the current patterns. It refuses a directory to which fewer patterns were
// added than its mark states, because a trainer would then read withheld contracts.
func checkExclusions(directory string, current *state) (exclusionHistory, error) {
	path := filepath.Join(directory, exclusionsFileName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return exclusionHistory{}, err
	}
	if err != nil && len(current.Exclusions.PatternDigests) > 0 {
		return exclusionHistory{}, protocol.NewRefusal(protocol.CodeMalformed, "%s is missing, so training would use withheld contracts; "+
			"pass its %d --exclude pattern(s) again, or create it empty if none applies", path, len(current.Exclusions.PatternDigests))
	}
	history := exclusionHistory{AddedCount: current.Exclusions.AddedCount, HasOwnBudget: current.Exclusions.HasOwnBudget}
	if privacy := readPrivacyStatus(directory, current); privacy != nil && privacy.BudgetSource == budgetSourceMember && !history.HasOwnBudget {
		history.HasOwnBudget = true
		history.AddedCount++
	}
	for pattern := range bytes.FieldsFuncSeq(content, func(character rune) bool { return character == '\n' || character == '\r' }) {
		patternDigest := digest.ComputeSHA256(pattern)
		history.PatternDigests = append(history.PatternDigests, patternDigest)
		if !slices.Contains(current.Exclusions.PatternDigests, patternDigest) {
			history.AddedCount++
		}
	}
	if history.AddedCount < current.ExclusionCount {
		return exclusionHistory{}, protocol.NewRefusal(protocol.CodeMalformed, "the member directory was lost or restored and lacks %d "+
			"--exclude pattern(s) or --epsilon, so training would use withheld contracts; pass them again, or add a line such as `unused` to %s "+
			"for each that no longer applies", current.ExclusionCount-history.AddedCount, path)
	}
	return history, nil
}
