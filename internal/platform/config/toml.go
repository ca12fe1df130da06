// Package config reads and writes the TOML files of clusters and nodes. Unknown keys are errors.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sparsemerge/internal/platform/durable"
)

// formatVersion is the version of the cluster and node files. A file without the key has version 1.
const formatVersion = 1

// ReadText returns the content of a user's text file as UTF-8, without a byte order mark.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return content, nil
}

// ReadTOML decodes the file at path into destination. Keys that are absent leave their fields unchanged.
func ReadTOML(path string, destination any) error {
	content, err := ReadText(path)
	if err != nil {
		return err
	}
	return DecodeTOML(path, content, destination)
}

// DecodeTOML decodes content into destination. Errors name source and the line.
func DecodeTOML(source string, content []byte, destination any) error {
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(destination)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", source, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return fmt.Errorf("%s:%d: %w", source, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	return nil
}

// WriteTOML durably replaces the file at path with the encoding of value.
func WriteTOML(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durable.WriteFile(path, content)
}
