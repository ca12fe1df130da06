package member

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strings"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// The trainer writes the privacy ledger: see python/sparsemerge/privacy/ledger.py.
const (
	privacyLedgerFileName      = "privacy-ledger.json"
	privacyLedgerFormatVersion = 5
	// The checksum of an earlier version covers the fields as Python's json.dumps writes them with sort_keys.
	firstContentChecksumVersion = 5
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
	runs           map[string]json.RawMessage
	formatVersion  int
	isDamaged      bool
}

type privacyRunEntry struct {
	LastRound uint32 `json:"last_round"`
}

// readPrivacyStatus returns nil for a member that has never asked for privacy or trained with it.
func readPrivacyStatus(directory string, current *state) *PrivacyStatus {
	content, err := os.ReadFile(filepath.Join(directory, privacyLedgerFileName))
	if errors.Is(err, fs.ErrNotExist) && current.getLedgerSequence() == 0 && !current.Exclusions.HasOwnBudget {
		return nil
	}
	var ledger struct {
		PrivacyStatus
		FormatVersion  int                        `json:"format_version"`
		IsIncomplete   bool                       `json:"is_incomplete"`
		BudgetRevision uint64                     `json:"budget_revision"`
		Runs           map[string]json.RawMessage `json:"runs"`
		Checksum       string                     `json:"checksum"`
	}
	if err != nil || json.Unmarshal(content, &ledger) != nil || ledger.FormatVersion < 1 || ledger.FormatVersion > privacyLedgerFormatVersion {
		return &PrivacyStatus{IsLost: true}
	}
	ledger.IsLost = ledger.IsIncomplete || ledger.Sequence < current.getLedgerSequence() ||
		(current.Exclusions.HasOwnBudget && ledger.BudgetSource != budgetSourceMember)
	ledger.isDamaged = ledger.Checksum != digest.ComputeSHA256(selectChecksummedContent(content, ledger.FormatVersion)).String()
	ledger.budgetRevision, ledger.runs, ledger.formatVersion = ledger.BudgetRevision, ledger.Runs, ledger.FormatVersion
	return &ledger.PrivacyStatus
}

// selectChecksummedContent returns what the checksum of a ledger covers. content is a valid JSON object.
func selectChecksummedContent(content []byte, formatVersion int) []byte {
	if formatVersion >= firstContentChecksumVersion {
		_, covered, _ := bytes.Cut(content, []byte(","))
		return bytes.Join(bytes.Fields(covered), nil)
	}
	var fields map[string]any
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber() // Preserves Python's notation of each number.
	_ = decoder.Decode(&fields)
	delete(fields, "checksum")
	sorted, _ := json.Marshal(fields)
	return []byte(strings.NewReplacer(",", ", ", ":", ": ").Replace(string(sorted))) // No string of a ledger contains a separator.
}

// verifyChecksum refuses a damaged ledger of any format version. p may be nil.
func (p *PrivacyStatus) verifyChecksum() error {
	if p == nil || !p.isDamaged {
		return nil
	}
	return protocol.NewRefusal(protocol.CodeMalformed, "the privacy ledger %s is damaged (its checksum is wrong), so the spent budget is unknown "+
		"and this member does not train; restore its newest copy", privacyLedgerFileName)
}

// checkCompleteness refuses a ledger that may lack a release. p may be nil.
// It leaves the checksum of an earlier format version to the trainer, which verifies it before it converts the ledger.
func (p *PrivacyStatus) checkCompleteness() error {
	if err := p.verifyChecksum(); err != nil && p.formatVersion >= firstContentChecksumVersion {
		return err
	}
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

// ledgerPosition is the state of a privacy ledger as one run sees it.
type ledgerPosition struct {
	Sequence uint64 `json:"sequence"`
	// OwnEntry and OtherEntries are digests of the entries of that run and of the others.
	OwnEntry     digest.Digest `json:"own_entry"`
	OtherEntries digest.Digest `json:"other_entries"`
}

// getPosition takes a nil p for a ledger without entries.
func (p *PrivacyStatus) getPosition(run protocol.RunID) ledgerPosition {
	p = cmp.Or(p, new(PrivacyStatus))
	others := map[string]json.RawMessage{}
	maps.Copy(others, p.runs)
	delete(others, run.String())
	content, _ := json.Marshal(others) // Each entry is valid JSON.
	return ledgerPosition{Sequence: p.Sequence, OwnEntry: digest.ComputeSHA256(p.runs[run.String()]), OtherEntries: digest.ComputeSHA256(content)}
}

// hasEntrySince reports whether the ledger has got an entry for round since it was at earlier. The repetition of an entry that
// costs nothing changes only the sequence. p may be nil.
func (p *PrivacyStatus) hasEntrySince(earlier ledgerPosition, round *protocol.Descriptor) bool {
	var entry privacyRunEntry
	current := p.getPosition(round.Run)
	return current.Sequence > earlier.Sequence && (current.OwnEntry != earlier.OwnEntry || current.OtherEntries == earlier.OtherEntries) &&
		json.Unmarshal(p.runs[round.Run.String()], &entry) == nil && entry.LastRound == round.Round
}

// isPrivateIn reports whether the member may send only private deltas in round. p may be nil.
func (p *PrivacyStatus) isPrivateIn(round *protocol.Descriptor) bool {
	return p.isAlwaysRequired() || round.Privacy.IsRequired()
}

// checkPrivacyLedger returns the sequence to commit with the delta of task, or 0 if the delta need not be private. A private
// delta needs an entry for its run and round that was written after its trainer got the task, so a trainer without privacy
// cannot use the entry of its predecessor.
func checkPrivacyLedger(directory string, current *state, task *issuedTask) (sequence uint64, err error) {
	privacy, round := readPrivacyStatus(directory, current), &task.Descriptor
	if !privacy.isPrivateIn(round) {
		return 0, nil
	}
	if err := privacy.checkCompleteness(); err != nil {
		return 0, err
	}
	if !privacy.hasEntrySince(task.Ledger, round) || privacy.Sequence <= current.getLedgerSequence() {
		return 0, protocol.NewRefusal(protocol.CodeMalformed, "this member or run has a privacy budget, but %s has no entry for the delta: "+
			"expected one for round %d of run %s, written after the task was issued", privacyLedgerFileName, round.Round, round.Run)
	}
	return privacy.Sequence + current.ForeignPrivacyCount, nil
}

// getLedgerSequence returns the sequence that a complete privacy ledger has at least.
func (s *state) getLedgerSequence() uint64 {
	return s.PrivacySequence - s.ForeignPrivacyCount
}

// disownPrivacyMarks attributes to a thief the releases that only the cluster's mark shows. Nothing distinguishes those from
// releases that a restore of the member's machine has erased, so it needs both a reinvitation and the member's statement.
// The ledger must still have every release that this state has accepted, and the cluster's mark is never lowered.
func disownPrivacyMarks(ctx context.Context, cluster *client.Client, directory string) error {
	view, err := cluster.PollView(ctx, "", protocol.ReadinessIdle)
	if err != nil || view.Member.StateMark == nil {
		return explainError(err)
	}
	if err := createDatabase(directory, state{IsRecreated: true}); err != nil {
		return err
	}
	current, err := readState(directory)
	if err != nil {
		return err
	}
	next, ownSequence := *current, current.getLedgerSequence()-current.AdoptedPrivacyCount
	next.PrivacySequence = max(current.PrivacySequence, view.Member.StateMark.PrivacySequence)
	if next.PrivacySequence > math.MaxInt64 { // Releases before 0.5.0 stored any value, and later sequences would overflow.
		return fmt.Errorf("the cluster has privacy_sequence %d for this member, expected less than 2^63; ask the operator to invite the firm under another name", next.PrivacySequence)
	}
	if privacy := readPrivacyStatus(directory, current); privacy != nil {
		ownSequence = max(ownSequence, min(privacy.Sequence, next.PrivacySequence))
	}
	next.AdoptedPrivacyCount, next.ForeignPrivacyCount = 0, next.PrivacySequence-ownSequence
	next.ForeignRun, next.ForeignSavedRound = view.Run, view.Member.LastSavedRound
	return writeState(directory, &next, nil)
}

// UpdateEntries is the content of a signed update, as the operator can read it. Round is 0 if there is no update.
type UpdateEntries struct {
	Round   uint32    `json:"round"`
	Indices []uint32  `json:"indices"`
	Values  []float32 `json:"values"`
}

// getUpdateEntries returns the current or last saved update.
func (s *runStore) getUpdateEntries() (UpdateEntries, error) {
	run := &s.getState().Run
	update := run.GetLastUpdate()
	if update == nil {
		return UpdateEntries{}, nil
	}
	entries, err := decodeStoredUpdate(update, run.ParameterCount)
	if err != nil {
		return UpdateEntries{}, err
	}
	result := UpdateEntries{Round: update.Round, Indices: entries.Indices}
	for _, level := range entries.Levels {
		result.Values = append(result.Values, float32(float64(level)*update.LevelValue))
	}
	return result, nil
}

// isPrivate is also true if that is unknown, or if the member has trained with privacy in another run.
func (s *runStore) isPrivate() bool {
	view := s.view.Load()
	return view == nil || getTrainerPrivacy(view.View).IsRequired() || readPrivacyStatus(s.directory, s.getState()) != nil
}
