package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

const (
	// memberRecordDirectory, in the cluster directory, has one file for each command that may have changed members or settings.
	// It outlives the coordinators' disks, so that a restore can repeat the commands that the backup lacks.
	memberRecordDirectory     = "member-changes"
	memberRecordFormatVersion = 1
	// restoreCountStep exceeds the commands of any cluster, so the numbers after a restore exceed those of every earlier backup.
	// It is about one second of the clock at which an erased cluster starts its count.
	restoreCountStep = 1 << 20
	// countingStateFormat is the first format of the replicated state that counts commands.
	countingStateFormat = 5
)

// errNotRecorded accompanies a command that has taken effect.
var errNotRecorded = errors.New("the change has taken effect, but a restore would undo it; repeat the command once the cluster directory is writable")

// ErrNotSent accompanies client.ErrUnreachable if a command has ended before its first attempt.
var ErrNotSent = errors.New("the change was not sent, so no restore repeats it; repeat the command once the cluster answers")

// markUnsent adds ErrNotSent to the error of a request that precedes a command.
func markUnsent(err error) error {
	if errors.Is(err, client.ErrUnreachable) {
		return errors.Join(err, ErrNotSent)
	}
	return err
}

// stateHeader is the part of a backup's state that orders it among the commands, with its members.
type stateHeader struct {
	FormatVersion int    `json:"format_version"`
	CommandCount  uint64 `json:"command_count"`
	// Members have only the fields that the state and the status share.
	Members []protocol.MemberStatus `json:"members"`
}

type memberRecord struct {
	FormatVersion int `json:"format_version"`
	// Number is at least the cluster's count of commands after this one, so a backup with that count has its outcome.
	// It is 0 until every coordinator has release 0.5.0, and Time orders those records.
	Number uint64    `json:"number,omitzero"`
	Time   time.Time `json:"time"`
	// IsUnconfirmed is true if the command ended without the cluster's response.
	IsUnconfirmed bool `json:"is_unconfirmed,omitzero"`
	// RevokesActiveMember is true if the member of a revocation before the upgrade was active, whatever the earlier records say.
	RevokesActiveMember bool `json:"revokes_active_member,omitzero"`
	// AddsMembers is true if Changes are first invitations, which replace no key.
	AddsMembers bool                                    `json:"adds_members,omitzero"`
	Changes     []protocol.MemberChange                 `json:"changes"`
	RunSettings map[protocol.RunID]protocol.RunSettings `json:"run_settings,omitempty"`
}

// sendRecordedCommand writes record before each attempt of send, because a command can take effect without a response.
func (o *Operator) sendRecordedCommand(ctx context.Context, record memberRecord, send func(context.Context) error) error {
	path, isSent := o.newRecordPath(), false
	record.IsUnconfirmed = true
	err := send(client.WithCommandObserver(ctx, func(number uint64) {
		record.Number, isSent = max(record.Number, number), true
		_ = writeRecord(path, record) // That must not delay a revocation. The last write reports the error.
	}))
	if err != nil && !isSent {
		return markUnsent(err)
	}
	if err != nil {
		if protocol.IsConclusive(err) {
			_ = os.Remove(path) // A remaining record stays unconfirmed.
		}
		return err
	}
	record.IsUnconfirmed = false
	if err := writeRecord(path, record); err != nil {
		return fmt.Errorf("%w: %w", errNotRecorded, err)
	}
	return nil
}

func (o *Operator) newRecordPath() string {
	return filepath.Join(o.Directory, memberRecordDirectory, fmt.Sprintf("%s-%.8s.json", identity.GetWallTime().Format("20060102T150405Z"), rand.Text()))
}

func writeRecord(path string, record memberRecord) error {
	record.FormatVersion, record.Time = memberRecordFormatVersion, cmp.Or(record.Time, identity.GetWallTime())
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}

// readRecords returns the records, oldest first.
func (o *Operator) readRecords() (records []memberRecord, _ error) {
	directory := filepath.Join(o.Directory, memberRecordDirectory)
	if _, err := os.Lstat(directory); errors.Is(err, fs.ErrNotExist) { // A link to an unmounted volume is an error.
		return nil, nil
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if isRecord, _ := filepath.Match("[0-9]*.json", file.Name()); !isRecord {
			continue
		}
		record, err := durable.ReadIndexFile[memberRecord](filepath.Join(directory, file.Name()), "sparsemerge member", memberRecordFormatVersion)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	slices.SortStableFunc(records, func(left, right memberRecord) int {
		return cmp.Or(cmp.Compare(left.Number, right.Number), left.Time.Compare(right.Time))
	})
	return records, nil
}

// isInBackup reports whether state, which was copied at backupTime, has the outcome of the record's command.
func (r memberRecord) isInBackup(state stateHeader, backupTime time.Time) bool {
	if r.Number == 0 && state.FormatVersion < countingStateFormat {
		return r.Time.Before(backupTime)
	}
	return r.Number <= state.CommandCount
}

// isRepeatable excludes an unconfirmed command that would end a restriction, or that the cluster may have refused.
func (r memberRecord) isRepeatable() bool {
	isReinstatement := func(change protocol.MemberChange) bool { return change.Action == protocol.ActionReinstate }
	return !r.IsUnconfirmed || (!r.AddsMembers && r.RunSettings == nil && !slices.ContainsFunc(r.Changes, isReinstatement))
}

// addRecordedChanges adds to backup the changes that its state lacks, oldest first, and the count of commands to continue from.
// It returns the count of those changes.
func (o *Operator) addRecordedChanges(backup *protocol.Backup, backupTime time.Time) (changeCount int, _ error) {
	var state stateHeader
	if err := json.Unmarshal(backup.State, &state); err != nil {
		return 0, err
	}
	records, err := o.readRecords()
	if err != nil {
		return 0, err
	}
	backup.RunSettings, backup.CommandCount = map[protocol.RunID]protocol.RunSettings{}, state.CommandCount+restoreCountStep
	contractCounts := map[string]uint32{}
	for _, record := range records {
		backup.CommandCount = max(backup.CommandCount, record.Number+restoreCountStep)
		if record.isInBackup(state, backupTime) {
			continue
		}
		for _, change := range record.Changes {
			contractCounts[change.Name] = cmp.Or(change.ContractCount, contractCounts[change.Name])
		}
		if record.IsUnconfirmed {
			slog.Warn("a command since the backup got no response; check its members or settings after the restore", "time", record.Time,
				"changes", record.Changes, "runs", slices.Collect(maps.Keys(record.RunSettings)), "is_repeated", record.isRepeatable())
		}
		if record.isRepeatable() {
			backup.MemberChanges = append(backup.MemberChanges, record.Changes...)
			maps.Copy(backup.RunSettings, record.RunSettings)
		}
	}
	changeCount = len(backup.MemberChanges)
	backup.MemberChanges = addMissingInvitations(state, backup.MemberChanges, contractCounts)
	return changeCount, nil
}

// addMissingInvitations inserts an invitation before the first change to each member that state lacks, unless that change adds it.
// The member's own first invitation may have no record, or an unconfirmed one.
func addMissingInvitations(state stateHeader, changes []protocol.MemberChange, contractCounts map[string]uint32) (completed []protocol.MemberChange) {
	exists := map[string]bool{}
	for _, member := range state.Members {
		exists[member.Name] = true
	}
	for _, change := range changes {
		addsMember := change.Action == protocol.ActionInvalidateKey && change.ContractCount > 0
		if !exists[change.Name] && !addsMember {
			if contractCounts[change.Name] == 0 {
				slog.Warn("neither the backup nor a record has the member's contract count, so it is 1; pass --contracts with --reinvite", "member", change.Name)
			}
			completed = append(completed, protocol.MemberChange{Name: change.Name, Action: protocol.ActionInvalidateKey, ContractCount: max(contractCounts[change.Name], 1)})
		}
		exists[change.Name] = true
		completed = append(completed, change)
	}
	return completed
}
