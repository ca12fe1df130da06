// Package adapter converts between a PEFT adapter directory and a run's specification with its flat float32 weights.
package adapter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"sparsemerge/internal/format/protocol"
)

// File names in an adapter directory.
const (
	WeightsFileName = "adapter_model.safetensors"
	ConfigFileName  = "adapter_config.json"
	// TrainerFileName is optional. It holds the base model and tokenizer fingerprints and the trainer settings.
	TrainerFileName = "sparsemerge.json"
	// CoordinateMapFileName is optional. It holds the linear map from a run's vector to the adapter's values.
	CoordinateMapFileName = "coordinate_map.safetensors"
)

const maximumConfigSize = 1 << 20

// ReadDirectory loads a directory written by PeftModel.save_pretrained. The values are the tensors sorted by name,
// each in row-major order, converted exactly to float32.
func ReadDirectory(directory string) (protocol.Specification, []float32, error) {
	specification := protocol.Specification{FormatVersion: protocol.SpecificationFormatVersion}
	var err error
	if specification.AdapterConfig, err = readJSONObject(filepath.Join(directory, ConfigFileName)); err != nil {
		return specification, nil, addDirectoryHint(err)
	}
	specification.Trainer, err = readJSONObject(filepath.Join(directory, TrainerFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return specification, nil, err
	}
	file, err := os.Open(filepath.Join(directory, WeightsFileName))
	if err != nil {
		return specification, nil, addDirectoryHint(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return specification, nil, err
	}
	tensors, values, err := decodeTensors(file, info.Size())
	if err != nil {
		return specification, nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	specification.Tensors, specification.ParameterCount = tensors, len(values)
	return specification, values, nil
}

// FileWriter stores what write produces at path, and creates its directory.
type FileWriter func(path string, write func(io.Writer) error) error

func (w FileWriter) writeContent(path string, content []byte) error {
	return w(path, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
}

// WriteDirectory creates an adapter directory that PeftModel.from_pretrained loads. Every tensor is stored as F32, whatever
// its type in the initial adapter, because a version is float32 and a narrower type would round it.
func WriteDirectory(writeFile FileWriter, directory string, specification protocol.Specification, values []float32) error {
	header, err := encodeHeader(specification.Tensors, len(values))
	if err != nil {
		return err
	}
	if len(specification.AdapterConfig) == 0 {
		return fmt.Errorf("the run's specification has no %s, so it was not created from a PEFT adapter", ConfigFileName)
	}
	err = writeFile(filepath.Join(directory, WeightsFileName), func(writer io.Writer) error {
		return encodeTensors(writer, header, values)
	})
	if err != nil {
		return err
	}
	if len(specification.Trainer) > 0 {
		if err := writeFile.writeJSONObject(filepath.Join(directory, TrainerFileName), specification.Trainer); err != nil {
			return err
		}
	} else if err := os.Remove(filepath.Join(directory, TrainerFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err // The settings of a replaced adapter must not become those of the next run.
	}
	return writeFile.writeJSONObject(filepath.Join(directory, ConfigFileName), specification.AdapterConfig)
}

// baseRewritingInitializations matches the values of init_lora_weights with which PEFT changes the base weights.
var baseRewritingInitializations = regexp.MustCompile(`(?i)^(pissa|olora|corda|astra|loftq|lora_ga)`)

func checkInitialAdapter(specification protocol.Specification) error {
	var config struct {
		Initialization any `json:"init_lora_weights"`
	}
	if err := json.Unmarshal(specification.AdapterConfig, &config); err != nil {
		return fmt.Errorf("decode %s: %w", ConfigFileName, err)
	}
	if method, _ := config.Initialization.(string); baseRewritingInitializations.MatchString(method) {
		return fmt.Errorf("init_lora_weights=%q rewrites the base weights in each process, so the members and the export would not share "+
			"one base model; create the adapter with init_lora_weights=True", method)
	}
	for _, tensor := range specification.Tensors {
		if strings.HasSuffix(tensor.Name, protocol.MappedTensorSuffix) {
			return fmt.Errorf("tensor %q is in a run's coordinates, expected a PEFT adapter; export the run again with this release", tensor.Name)
		}
	}
	return nil
}

func addDirectoryHint(err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w; expected the directory with %s and %s that PeftModel.save_pretrained(safe_serialization=True) writes "+
		"(a subdirectory, if the adapter has a custom name)", err, ConfigFileName, WeightsFileName)
}

// readJSONObject returns the compact form of the JSON object in path.
func readJSONObject(path string) (json.RawMessage, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maximumConfigSize+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maximumConfigSize {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, maximumConfigSize)
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, bytes.TrimPrefix(content, []byte("\ufeff"))); err != nil {
		return nil, fmt.Errorf("%s is not valid JSON: %w", path, err)
	}
	if compact.Bytes()[0] != '{' {
		return nil, fmt.Errorf("%s does not hold a JSON object", path)
	}
	return compact.Bytes(), nil
}

func (w FileWriter) writeJSONObject(path string, content json.RawMessage) error {
	var indented bytes.Buffer
	if err := json.Indent(&indented, content, "", "  "); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return w.writeContent(path, append(indented.Bytes(), '\n'))
}
