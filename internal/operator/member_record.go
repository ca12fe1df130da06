package operator

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

const (
	// memberRecordDirectory, in the cluster directory, has one file for each confirmed command that changed members or settings.
	// It outlives the coordinators' disks, so that a restore can repeat the commands that the backup lacks.
	memberRecordDirectory     = "member-changes"
	memberRecordFormatVersion = 1
)

type memberRecord struct {
	FormatVersion int `json:"format_version"`
	// Time is after the command's commit, so a backup that started later includes the command.
	Time        time.Time                               `json:"time"`
	Changes     []protocol.MemberChange                 `json:"changes"`
	RunSettings map[protocol.RunID]protocol.RunSettings `json:"run_settings,omitempty"`
}

func (o *Operator) recordMemberChanges(changes ...protocol.MemberChange) error {
	return o.writeRecord(memberRecord{Changes: changes})
}

func (o *Operator) writeRecord(record memberRecord) error {
	record.FormatVersion, record.Time = memberRecordFormatVersion, identity.GetWallTime()
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	directory := filepath.Join(o.Directory, memberRecordDirectory)
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%.8s.json", record.Time.Format("20060102T150405Z"), rand.Text())), content)
}

// addRecordedChanges adds to backup the changes that were recorded from start on, oldest first.
func (o *Operator) addRecordedChanges(backup *protocol.Backup, start time.Time) error {
	directory := filepath.Join(o.Directory, memberRecordDirectory)
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var records []memberRecord
	for _, file := range files {
		if isRecord, _ := filepath.Match("[0-9]*.json", file.Name()); !isRecord {
			continue
		}
		record, err := durable.ReadIndexFile[memberRecord](filepath.Join(directory, file.Name()), "sparsemerge member", memberRecordFormatVersion)
		if err != nil {
			return err
		}
		if !record.Time.Before(start) {
			records = append(records, record)
		}
	}
	slices.SortStableFunc(records, func(left, right memberRecord) int { return left.Time.Compare(right.Time) })
	backup.RunSettings = map[protocol.RunID]protocol.RunSettings{}
	for _, record := range records {
		backup.MemberChanges = append(backup.MemberChanges, record.Changes...)
		maps.Copy(backup.RunSettings, record.RunSettings)
	}
	return nil
}

// RecordRunSettings notes the confirmed settings of run, so that a restore does not lower a safeguard such as minimum_updates.
func (o *Operator) RecordRunSettings(run protocol.RunID, settings protocol.RunSettings) error {
	if err := o.writeRecord(memberRecord{RunSettings: map[protocol.RunID]protocol.RunSettings{run: settings}}); err != nil {
		return fmt.Errorf("the settings have taken effect, but a restore would undo them; repeat the command once the cluster directory is writable: %w", err)
	}
	return nil
}
