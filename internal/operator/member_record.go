package operator

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

const (
	// memberRecordDirectory, in the cluster directory, has one file for each confirmed command that changed members.
	// It outlives the coordinators' disks, so that a restore can repeat the commands that the backup lacks.
	memberRecordDirectory     = "member-changes"
	memberRecordFormatVersion = 1
)

type memberRecord struct {
	FormatVersion int `json:"format_version"`
	// Time is after the command's commit, so a backup that started later includes the command.
	Time    time.Time               `json:"time"`
	Changes []protocol.MemberChange `json:"changes"`
}

func (o *Operator) recordMemberChanges(changes ...protocol.MemberChange) error {
	record := memberRecord{FormatVersion: memberRecordFormatVersion, Time: identity.GetWallTime(), Changes: changes}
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

// readMemberChanges returns the changes that were recorded from start on, oldest first.
func (o *Operator) readMemberChanges(start time.Time) (changes []protocol.MemberChange, err error) {
	directory := filepath.Join(o.Directory, memberRecordDirectory)
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var records []memberRecord
	for _, file := range files {
		if isRecord, _ := filepath.Match("[0-9]*.json", file.Name()); !isRecord {
			continue
		}
		record, err := durable.ReadIndexFile[memberRecord](filepath.Join(directory, file.Name()), "sparsemerge member", memberRecordFormatVersion)
		if err != nil {
			return nil, err
		}
		if !record.Time.Before(start) {
			records = append(records, record)
		}
	}
	slices.SortStableFunc(records, func(left, right memberRecord) int { return left.Time.Compare(right.Time) })
	for _, record := range records {
		changes = append(changes, record.Changes...)
	}
	return changes, nil
}
