package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestDeltaNeedsANewPrivacyLedgerEntry(t *testing.T) {
	for name, test := range map[string]struct {
		content                            string
		recordedSequence, expectedSequence uint64
		isRunPrivate, isRefused, isLost    bool
	}{
		"never private":                    {},
		"first entry":                      {content: `{"format_version":1,"sequence":1}`, expectedSequence: 1},
		"after a crash":                    {content: `{"format_version":1,"sequence":5}`, recordedSequence: 3, expectedSequence: 5},
		"no new entry":                     {content: `{"format_version":1,"sequence":3}`, recordedSequence: 3, isRefused: true},
		"deleted":                          {recordedSequence: 3, isRefused: true, isLost: true},
		"rolled back":                      {content: `{"format_version":1,"sequence":2}`, recordedSequence: 3, isRefused: true, isLost: true},
		"incomplete":                       {content: `{"format_version":1,"sequence":4,"is_incomplete":true}`, isRefused: true, isLost: true},
		"ordinary run after a private one": {content: `{"format_version":2,"sequence":3,"budget_source":"runs"}`, recordedSequence: 3},
		"second private run":               {content: `{"format_version":2,"sequence":3,"budget_source":"runs"}`, recordedSequence: 3, isRunPrivate: true, isRefused: true},
		"truncated":                        {content: `{"format_version":1,`, isRefused: true, isLost: true},
	} {
		directory, current := t.TempDir(), &state{PrivacySequence: test.recordedSequence}
		if test.content != "" {
			require.NoError(t, os.WriteFile(filepath.Join(directory, privacyLedgerFileName), []byte(test.content), 0o600))
		}
		var runPrivacy protocol.Privacy
		if test.isRunPrivate {
			runPrivacy.Epsilon = 8
		}
		sequence, err := checkPrivacyLedger(directory, current, &protocol.Descriptor{Privacy: runPrivacy})
		require.Equal(t, test.isRefused, err != nil, name)
		require.Equal(t, test.expectedSequence, sequence, name)
		status := readPrivacyStatus(directory, current)
		require.Equal(t, test.isLost, status != nil && status.IsLost, name)
	}
}
