package member

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// verifyPrivacyChecksum returns an error if the directory has a privacy ledger whose checksum the trainer would refuse.
func verifyPrivacyChecksum(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, privacyLedgerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var fields map[string]json.RawMessage
	if err := errors.Join(err, json.Unmarshal(content, &fields)); err != nil {
		return err
	}
	storedChecksum := strings.Trim(string(fields["checksum"]), `"`)
	delete(fields, "checksum")
	if storedChecksum != fmt.Sprintf("%x", sha256.Sum256([]byte(formatLedgerObject(fields)))) {
		return fmt.Errorf("the privacy ledger %s is damaged (its checksum is wrong), so the spent budget is unknown "+
			"and this member does not train; restore its newest copy", privacyLedgerFileName)
	}
	return nil
}

// formatLedgerObject returns Python's json.dumps(fields, sort_keys=True) for an object with ASCII keys that Python has written.
func formatLedgerObject(fields map[string]json.RawMessage) string {
	items := make([]string, 0, len(fields))
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		items = append(items, fmt.Sprintf("%q: %s", key, formatLedgerValue(fields[key])))
	}
	return "{" + strings.Join(items, ", ") + "}"
}

func formatLedgerValue(value json.RawMessage) string {
	var fields map[string]json.RawMessage
	if json.Unmarshal(value, &fields) == nil && fields != nil {
		return formatLedgerObject(fields)
	}
	var elements []json.RawMessage
	if json.Unmarshal(value, &elements) != nil || elements == nil {
		return formatLedgerScalar(string(value))
	}
	items := make([]string, len(elements))
	for index, element := range elements {
		items[index] = formatLedgerValue(element)
	}
	return "[" + strings.Join(items, ", ") + "]"
}

// formatLedgerScalar returns Python's repr of a float in any notation, and the text of any other scalar.
func formatLedgerScalar(text string) string {
	number, err := strconv.ParseFloat(text, 64)
	switch magnitude := math.Abs(number); {
	case err != nil || !strings.ContainsAny(text, ".eE"):
		return text
	case magnitude != 0 && (magnitude < 1e-4 || magnitude >= 1e16):
		return strconv.FormatFloat(number, 'e', -1, 64)
	case number == math.Trunc(number):
		return strconv.FormatFloat(number, 'f', 1, 64)
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}
