package member

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"sparsemerge/internal/format/protocol"
)

// The trainer writes the privacy ledger: see python/sparsemerge/privacy/ledger.py.
const (
	privacyLedgerFileName      = "privacy-ledger.json"
	privacyLedgerFormatVersion = 3
)

// Values of PrivacyStatus.BudgetSource. Format version 1 does not record the source, so its budget applies to every run.
const (
	budgetSourceMember = "member"
	budgetSourceRuns   = "runs"
)

// PrivacyStatus is the member's differential privacy budget over all runs.
type PrivacyStatus struct {
	Epsilon      float64 `json:"epsilon"`
	Delta        float64 `json:"delta"`
	SpentEpsilon float64 `json:"spent_epsilon"`
	// BudgetSource is "runs" if only runs have required privacy. Any other member is private in every run.
	BudgetSource string `json:"budget_source"`
	// Sequence counts the deltas that the ledger has recorded.
	Sequence uint64 `json:"sequence"`
	// IsLost is true if the ledger is missing, unreadable or older than a release.
	IsLost bool `json:"is_lost"`

	budgetRevision uint64
}

// readPrivacyStatus returns nil for a member that has never asked for privacy or trained with it.
func readPrivacyStatus(directory string, current *state) *PrivacyStatus {
	content, err := os.ReadFile(filepath.Join(directory, privacyLedgerFileName))
	if errors.Is(err, fs.ErrNotExist) && current.PrivacySequence == 0 && !current.Exclusions.HasOwnBudget {
		return nil
	}
	var ledger struct {
		PrivacyStatus
		FormatVersion  int    `json:"format_version"`
		IsIncomplete   bool   `json:"is_incomplete"`
		BudgetRevision uint64 `json:"budget_revision"`
	}
	if err != nil || json.Unmarshal(content, &ledger) != nil || ledger.FormatVersion < 1 || ledger.FormatVersion > privacyLedgerFormatVersion {
		return &PrivacyStatus{IsLost: true}
	}
	ledger.IsLost = ledger.IsIncomplete || ledger.Sequence < current.PrivacySequence ||
		(current.Exclusions.HasOwnBudget && ledger.BudgetSource != budgetSourceMember)
	ledger.budgetRevision = ledger.BudgetRevision
	return &ledger.PrivacyStatus
}

// checkCompleteness refuses a ledger that may lack a release. p may be nil.
func (p *PrivacyStatus) checkCompleteness() error {
	if p == nil || !p.IsLost {
		return nil
	}
	return protocol.NewRefusal(protocol.CodeMalformed, "the privacy ledger %s was lost or rolled back, so the spent budget is unknown "+
		"and this member does not train; restore its newest copy, and pass --epsilon again if you have passed it since", privacyLedgerFileName)
}

// isAlwaysRequired reports whether the member is private also in a run that does not require it. p may be nil.
func (p *PrivacyStatus) isAlwaysRequired() bool {
	return p != nil && (p.IsLost || p.BudgetSource != budgetSourceRuns)
}

// checkPrivacyLedger returns the sequence to commit with a new delta. Every private delta needs a new entry in the
// ledger, so a trainer without privacy cannot release anything.
func checkPrivacyLedger(directory string, current *state, runPrivacy protocol.Privacy) (sequence uint64, err error) {
	privacy := readPrivacyStatus(directory, current)
	if privacy == nil || (!privacy.isAlwaysRequired() && !runPrivacy.IsRequired()) {
		return 0, nil
	}
	if err := privacy.checkCompleteness(); err != nil {
		return 0, err
	}
	if privacy.Sequence == current.PrivacySequence {
		return 0, protocol.NewRefusal(protocol.CodeMalformed, "this member has a privacy budget, but %s has no entry for the delta", privacyLedgerFileName)
	}
	return privacy.Sequence, nil
}

// UpdateEntries is the content of a signed update, as the operator can read it. Round is 0 if there is no update.
type UpdateEntries struct {
	Round   uint32    `json:"round"`
	Indices []uint32  `json:"indices"`
	Values  []float32 `json:"values"`
}

// getUpdateEntries returns the current or last saved update.
func (a *agent) getUpdateEntries() (UpdateEntries, error) {
	run := &a.state.Load().Run
	update := run.getLastUpdate()
	if update == nil {
		return UpdateEntries{}, nil
	}
	entries, err := update.getEntries(run.ParameterCount)
	if err != nil {
		return UpdateEntries{}, err
	}
	result := UpdateEntries{Round: update.Round, Indices: entries.Indices}
	for _, level := range entries.Levels {
		result.Values = append(result.Values, float32(float64(level)*update.LevelValue))
	}
	return result, nil
}
