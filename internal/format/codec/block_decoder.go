package codec

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

// DecodeBlock fills sums from the output of AppendBlock for as many sums.
func DecodeBlock(sums []int32, block []byte) error {
	return decodeBlock(block, len(sums), func(start int, part []int32) { copy(sums[start:], part) })
}

// blockDecoder holds the buffers and the position of the decoding of one block.
type blockDecoder struct {
	matrixBuffers
	model       matrixModel
	predictions []int16
	symbols     []uint16
	sums        []int32
	// wideSums are the sums of the current matrix that exceed 16 bits.
	wideSums    []localEntry
	paddedWords []byte

	// escapes and words are the unread parts; words ends with wordPaddingSize bytes of padding.
	escapes, words []byte
	// hasTable marks the contexts whose part of table is not zero.
	hasTable [contextCount]bool
	*tokenDecoder
}

var blockDecoders = sync.Pool{New: func() any { return &blockDecoder{tokenDecoder: new(tokenDecoder)} }}

// decodeBlock passes the length sums of block to visit in consecutive parts, which visit must not
// retain. An error can follow calls of visit.
func decodeBlock(block []byte, length int, visit func(start int, sums []int32)) error {
	d := blockDecoders.Get().(*blockDecoder)
	defer blockDecoders.Put(d)
	models, err := d.openBlock(block)
	if err != nil {
		return err
	}
	modelReader := bitReader{input: models}
	for start := 0; start < length; start += d.shape.countSums() {
		if err := modelReader.readModel(&d.model, length-start); err != nil {
			return err
		}
		if err := d.decodeMatrix(); err != nil {
			return err
		}
		d.visitMatrix(start, visit)
	}
	var initialStates laneStates
	fillSlice(initialStates[:], minimumState)
	if !modelReader.isAtEnd() || len(d.escapes) > 0 || len(d.words) != wordPaddingSize || d.states != initialStates {
		return newMalformedError("block of %d bytes does not end with its %d sums", len(block), length)
	}
	return nil
}

// openBlock builds the tables, positions the streams and returns the coded matrix models.
func (d *blockDecoder) openBlock(block []byte) (models []byte, err error) {
	var tables []byte
	for _, section := range []*[]byte{&tables, &models, &d.escapes} {
		length, size := binary.Uvarint(block)
		if size <= 0 || length > uint64(len(block)-size) {
			return nil, newMalformedError("section of a block exceeds the remaining %d bytes", len(block))
		}
		*section, block = block[size:][:length], block[size:][length:]
	}
	if len(block) < statesSize {
		return nil, newMalformedError("block has %d bytes for its states, expected %d", len(block), statesSize)
	}
	for lane := range d.states {
		d.states[lane] = binary.LittleEndian.Uint32(block[4*lane:])
		if d.states[lane] < minimumState || d.states[lane] >= minimumState<<16 {
			return nil, newMalformedError("state %d of a block is out of range: %d", lane, d.states[lane])
		}
	}
	d.paddedWords = append(append(d.paddedWords[:0], block[statesSize:]...), make([]byte, wordPaddingSize)...)
	d.words = d.paddedWords
	return models, d.buildTables(tables)
}

func (d *blockDecoder) buildTables(tables []byte) error {
	reader := bitReader{input: tables}
	for context := range contextCount {
		slots := d.table[context*slotCount:][:slotCount]
		if reader.readBits(1) == 0 {
			if d.hasTable[context] {
				clear(slots)
			}
			d.hasTable[context] = false
			continue
		}
		frequencies, err := reader.readFrequencies(tokenCount, precisionBits)
		if err != nil {
			return err
		}
		d.hasTable[context] = true
		var start uint32
		for token, frequency := range frequencies {
			if frequency > 0 {
				fillSlice(slots[start:][:frequency], newTokenRange(token, start, frequency))
			}
			start += frequency
		}
	}
	if !reader.isAtEnd() {
		return newMalformedError("frequency tables of a block take %d bits but have %d bytes", reader.position, len(tables))
	}
	return nil
}

func (d *blockDecoder) decodeMatrix() error {
	shape := d.model.matrixShape
	d.resizeBuffers(shape)
	d.predictions, d.symbols = resizeSlice(d.predictions, shape.getPaddedWidth()), resizeSlice(d.symbols, shape.getPaddedWidth())
	fillSlice(d.activities, d.model.initialActivity)
	d.wideSums = d.wideSums[:0]
	for row, scaleOffset := range d.model.scaleOffsets {
		predictions := d.predictNextRow(d.predictions, d.model.getCoefficients(row))
		selectContexts(d.symbols, predictions, d.activities, scaleOffset)
		d.words = d.words[d.decodeTokens(d.symbols, d.words):]
		if len(d.words) < wordPaddingSize {
			return newMalformedError("words of a block end in row %d of a matrix", row)
		}
		reconstructRow(getRow(d.values, shape, row), d.symbols, predictions)
		if _, hasEscape := addMagnitudes(d.activities, d.symbols); hasEscape {
			if err := d.readEscapes(row); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *blockDecoder) readEscapes(row int) error {
	values := getRow(d.values, d.shape, row)
	start, step := d.shape.locateRow(row)
	for column, symbol := range d.symbols {
		if symbol%tokenCount != escapeToken {
			continue
		}
		sum, size := binary.Varint(d.escapes)
		if size <= 0 || sum != int64(int32(sum)) {
			return newMalformedError("escaped sum in row %d of a matrix is missing or exceeds 32 bits", row)
		}
		values[column], d.escapes = saturateSum(int32(sum)), d.escapes[size:]
		if sum != int64(values[column]) && column < d.shape.width {
			d.wideSums = append(d.wideSums, localEntry{uint32(start + column*step), int32(sum)})
		}
	}
	return nil
}

// visitMatrix passes the decoded matrix to visit in flat order, one row at a time unless it is transposed.
func (d *blockDecoder) visitMatrix(start int, visit func(start int, sums []int32)) {
	shape, wideSums := d.shape, d.wideSums
	slices.SortFunc(wideSums, func(left, right localEntry) int { return cmp.Compare(left.index, right.index) })
	for offset := 0; offset < shape.countSums(); offset += len(d.sums) {
		if shape.isTransposed {
			d.sums = resizeSlice(d.sums, shape.countSums())
			for row := range shape.depth {
				widenRow(d.sums[row:], getRow(d.values, shape, row)[:shape.width], shape.depth)
			}
		} else {
			d.sums = resizeSlice(d.sums, shape.width)
			widenRow(d.sums, getRow(d.values, shape, offset/shape.width)[:shape.width], 1)
		}
		for ; len(wideSums) > 0 && int(wideSums[0].index) < offset+len(d.sums); wideSums = wideSums[1:] {
			d.sums[int(wideSums[0].index)-offset] = wideSums[0].level
		}
		visit(start+offset, d.sums)
	}
}
