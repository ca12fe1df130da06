package member

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestDeltaNeedsANewPrivacyLedgerEntry(t *testing.T) {
	const round = 7
	run := protocol.NewRunID()
	formatLedger := func(fields string, entryRun protocol.RunID, entryRound int) string {
		return fmt.Sprintf(`{%s,"runs":{"%s":{"last_round":%d}}}`, fields, entryRun, entryRound)
	}
	withEntry := func(fields string) string { return formatLedger(fields, run, round) }
	for name, test := range map[string]struct {
		content                                          string
		recordedSequence, taskSequence, expectedSequence uint64
		isRunPrivate, isRefused, isLost                  bool
	}{
		"never private":                    {},
		"first entry":                      {content: withEntry(`"format_version":1,"sequence":1`), expectedSequence: 1},
		"after a crash":                    {content: withEntry(`"format_version":1,"sequence":5`), recordedSequence: 3, taskSequence: 4, expectedSequence: 5},
		"no new entry":                     {content: withEntry(`"format_version":1,"sequence":3`), recordedSequence: 3, isRefused: true},
		"entry before the task":            {content: withEntry(`"format_version":1,"sequence":4`), recordedSequence: 3, taskSequence: 4, isRefused: true},
		"entry of an earlier round":        {content: formatLedger(`"format_version":1,"sequence":1`, run, round-1), isRefused: true},
		"entry of another run":             {content: formatLedger(`"format_version":1,"sequence":1`, protocol.NewRunID(), round), isRefused: true},
		"private run without a ledger":     {isRunPrivate: true, isRefused: true},
		"deleted":                          {recordedSequence: 3, isRefused: true, isLost: true},
		"rolled back":                      {content: withEntry(`"format_version":1,"sequence":2`), recordedSequence: 3, isRefused: true, isLost: true},
		"incomplete":                       {content: withEntry(`"format_version":1,"sequence":4,"is_incomplete":true`), isRefused: true, isLost: true},
		"ordinary run after a private one": {content: withEntry(`"format_version":2,"sequence":3,"budget_source":"runs"`), recordedSequence: 3},
		"second private run":               {content: withEntry(`"format_version":2,"sequence":3,"budget_source":"runs"`), recordedSequence: 3, isRunPrivate: true, isRefused: true},
		"truncated":                        {content: `{"format_version":1,`, isRefused: true, isLost: true},
	} {
		directory, current := t.TempDir(), &state{PrivacySequence: test.recordedSequence}
		if test.content != "" {
			require.NoError(t, os.WriteFile(filepath.Join(directory, privacyLedgerFileName), []byte(test.content), 0o600))
		}
		task := &issuedTask{Descriptor: protocol.Descriptor{Run: run, Round: round}, Ledger: ledgerPosition{Sequence: test.taskSequence}}
		if test.isRunPrivate {
			task.Descriptor.Privacy.Epsilon = 8
		}
		sequence, err := checkPrivacyLedger(directory, current, task)
		require.Equal(t, test.isRefused, err != nil, name)
		require.Equal(t, test.expectedSequence, sequence, name)
		status := readPrivacyStatus(directory, current)
		require.Equal(t, test.isLost, status != nil && status.IsLost, name)
	}
}

func TestEntryOfAnotherRunDoesNotRenewAnUnusedOne(t *testing.T) {
	directory, task := t.TempDir(), &issuedTask{Descriptor: protocol.Descriptor{Run: protocol.NewRunID(), Round: 7}}
	writeLedger := func(sequence, ownStepCount, otherStepCount int) {
		content := fmt.Appendf(nil, `{"format_version":4,"budget_source":"member","sequence":%d,"runs":{"%s":{"last_round":7,"step_count":%d},"other":{"step_count":%d}}}`,
			sequence, task.Descriptor.Run, ownStepCount, otherStepCount)
		require.NoError(t, os.WriteFile(filepath.Join(directory, privacyLedgerFileName), content, 0o600))
	}
	writeLedger(1, 5, 0)
	task.Ledger = readPrivacyStatus(directory, new(state)).getPosition(task.Descriptor.Run)
	for _, test := range []struct {
		ownStepCount, otherStepCount int
		isAdmitted                   bool
	}{{5, 5, false}, {10, 5, true}, {10, 0, true}, {5, 0, true}} {
		writeLedger(3, test.ownStepCount, test.otherStepCount)
		_, err := checkPrivacyLedger(directory, new(state), task)
		require.Equal(t, test.isAdmitted, err == nil, "%+v", test)
	}
}
