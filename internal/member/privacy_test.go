package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeltaNeedsANewPrivacyLedgerEntry(t *testing.T) {
	for name, test := range map[string]struct {
		content                            string
		recordedSequence, expectedSequence uint64
		isRefused, isLost                  bool
	}{
		"never private": {},
		"first entry":   {content: `{"format_version":1,"sequence":1}`, expectedSequence: 1},
		"after a crash": {content: `{"format_version":1,"sequence":5}`, recordedSequence: 3, expectedSequence: 5},
		"no new entry":  {content: `{"format_version":1,"sequence":3}`, recordedSequence: 3, isRefused: true},
		"deleted":       {recordedSequence: 3, isRefused: true, isLost: true},
		"rolled back":   {content: `{"format_version":1,"sequence":2}`, recordedSequence: 3, isRefused: true, isLost: true},
		"incomplete":    {content: `{"format_version":1,"sequence":4,"is_incomplete":true}`, isRefused: true, isLost: true},
		"truncated":     {content: `{"format_version":1,`, isRefused: true, isLost: true},
	} {
		directory, current := t.TempDir(), &state{PrivacySequence: test.recordedSequence}
		if test.content != "" {
			require.NoError(t, os.WriteFile(filepath.Join(directory, privacyLedgerFileName), []byte(test.content), 0o600))
		}
		sequence, err := checkPrivacyLedger(directory, current)
		require.Equal(t, test.isRefused, err != nil, name)
		require.Equal(t, test.expectedSequence, sequence, name)
		status := readPrivacyStatus(directory, current)
		require.Equal(t, test.isLost, status != nil && status.IsLost, name)
	}
}
