package weights

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	checkpointMagic         = "SMCK"
	checkpointFormatVersion = 1
	checkpointHeaderSize    = 16
)

// GetCheckpointSize returns the size in bytes of a checkpoint of parameterCount values.
func GetCheckpointSize(parameterCount int) int64 {
	return checkpointHeaderSize + 4*int64(parameterCount)
}

// WriteCheckpoint writes a header and values as little-endian float32.
func WriteCheckpoint(writer io.Writer, values []float32) error {
	for _, part := range [][]byte{buildCheckpointHeader(len(values)), ViewBytes(values)} {
		if _, err := writer.Write(part); err != nil {
			return fmt.Errorf("write checkpoint: %w", err)
		}
	}
	return nil
}

// ReadCheckpoint fills values from a checkpoint of exactly len(values) parameters and reads reader
// to its end. The caller verifies the values with ComputeDigest.
func ReadCheckpoint(reader io.Reader, values []float32) error {
	header := make([]byte, checkpointHeaderSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return fmt.Errorf("read checkpoint header: %w", err)
	}
	if expected := buildCheckpointHeader(len(values)); !bytes.Equal(header, expected) {
		return fmt.Errorf("checkpoint header is %x, expected %x (format %d, %d parameters)", header, expected, checkpointFormatVersion, len(values))
	}
	if _, err := io.ReadFull(reader, ViewBytes(values)); err != nil {
		return fmt.Errorf("read %d checkpoint values: %w", len(values), err)
	}
	switch _, err := io.ReadFull(reader, header[:1]); {
	case err == nil:
		return fmt.Errorf("checkpoint has trailing bytes after %d values", len(values))
	case !errors.Is(err, io.EOF):
		return fmt.Errorf("read end of checkpoint: %w", err)
	}
	return nil
}

func buildCheckpointHeader(parameterCount int) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(checkpointMagic), checkpointFormatVersion)
	return binary.LittleEndian.AppendUint64(header, uint64(parameterCount))
}
