package member

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/flate"

	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
	"sparsemerge/internal/member/outbox"
)

// residualChange sets residual = Decay*(residual - update) + Gain*delta. Without a delta, a Decay of 0 means 1.
// Its encoding is the little-endian changeHeader, the update, and the int8 delta as a DEFLATE stream.
type residualChange struct {
	changeHeader
	update []byte      // a signed update that was saved, or empty
	delta  io.ReaderAt // or nil
}

type changeHeader struct {
	Decay, Gain float64
	// Scale is the value of one int8 unit of the delta, or 0 for a float32 delta.
	Scale      float32
	UpdateSize uint32
	LevelValue float64
}

// newResidualChange takes a nil delta for a change without one.
func newResidualChange(change outbox.Change, delta io.ReaderAt, scale float32) residualChange {
	result := residualChange{changeHeader: changeHeader{Decay: change.Decay, Gain: change.Gain, Scale: scale}, delta: delta}
	if saved := change.Saved; saved != nil {
		result.update, result.UpdateSize, result.LevelValue = saved.Content, uint32(len(saved.Content)), change.SavedLevelValue
	}
	return result
}

// applyChange changes values in place. After an error their content is undefined.
func (c *residualChange) applyChange(values []float32) error {
	entries, err := decodeEntries(c.update, len(values))
	if err != nil {
		return err
	}
	return processChunks(values, func(start int, chunk, buffer []float32) error {
		sparsify.SubtractEntries(chunk, start, entries, c.LevelValue)
		if c.delta == nil {
			sparsify.ApplyDecay(chunk, cmp.Or(c.Decay, 1))
			return nil
		}
		if err := c.readDelta(buffer, start); err != nil {
			return err
		}
		return sparsify.AccumulateDelta(chunk, buffer, recipe.Plan{Decay: c.Decay, Gain: c.Gain, Anneal: 1})
	})
}

func (c *residualChange) readDelta(values []float32, start int) error {
	if c.Scale == 0 {
		return readValues(c.delta, values, start)
	}
	// The levels occupy the last quarter of values, so the loop overwrites only those that it has read.
	levels := weights.ViewBytes(values)[3*len(values):]
	_, err := c.delta.ReadAt(levels, int64(start))
	for index, level := range levels {
		values[index] = c.Scale * float32(int8(level))
	}
	return err
}

// encodeChange requires an int8 delta or none.
func (c *residualChange) encodeChange(writer io.Writer, parameterCount int) error {
	header, _ := binary.Append(nil, binary.LittleEndian, c.changeHeader) // The type has a fixed size.
	if _, err := writer.Write(append(header, c.update...)); err != nil || c.delta == nil {
		return err
	}
	compressor, err := flate.NewWriter(writer, flate.HuffmanOnly) // The levels are independent, so a search finds no matches.
	if err != nil {
		return err
	}
	_, err = io.Copy(compressor, io.NewSectionReader(c.delta, 0, int64(parameterCount)))
	return errors.Join(err, compressor.Close())
}

// decodeResidualChange requires content that encodeChange wrote.
func decodeResidualChange(content []byte, parameterCount int) (*residualChange, error) {
	change, buffer := new(residualChange), bytes.NewBuffer(content)
	if err := binary.Read(buffer, binary.LittleEndian, &change.changeHeader); err != nil {
		return nil, err
	}
	if change.update = buffer.Next(int(change.UpdateSize)); buffer.Len() == 0 {
		return change, nil
	}
	levels := make([]byte, parameterCount)
	_, err := io.ReadFull(flate.NewReader(buffer), levels)
	change.delta = bytes.NewReader(levels)
	return change, err
}
