package durable

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// CheckFormatVersion refuses a stored format_version other than the supported one.
func CheckFormatVersion(actual, supported int) error {
	if actual != supported {
		return fmt.Errorf("format_version is %d, but this release reads only %d", actual, supported)
	}
	return nil
}

// ReadIndexFile decodes the JSON file that command writes last into its output directory, and checks its format_version.
func ReadIndexFile[T any](path, command string, supportedVersion int) (index T, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return index, fmt.Errorf("%w; expected a directory that `%s` completed", err, command)
	}
	if err != nil {
		return index, err
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := cmp.Or(json.Unmarshal(content, &header), json.Unmarshal(content, &index)); err != nil {
		return index, fmt.Errorf("decode %s: %w", path, err)
	}
	if err := CheckFormatVersion(header.FormatVersion, supportedVersion); err != nil {
		return index, fmt.Errorf("%s: %w", path, err)
	}
	return index, nil
}
