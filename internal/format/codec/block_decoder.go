package codec

import (
	"encoding/binary"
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
	transposed  []int32
	paddedWords []byte

	// escapes and words are the unread parts; words ends with wordPaddingSize bytes of padding.
	escapes, words []byte
	states         laneStates
	// hasTable marks the contexts whose part of table is not zero.
	hasTable [contextCount]bool
	table    *slotTable
}

var blockDecoders = sync.Pool{New: func() any { return &blockDecoder{table: new(slotTable)} }}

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
	for row, scaleOffset := range d.model.scaleOffsets {
		predictRow(d.predictions, d.values, shape.getStride(), d.model.getCoefficients(row))
		selectContexts(d.symbols, d.predictions, d.activities, scaleOffset)
		d.words = d.words[decodeTokens(d.symbols, d.words, &d.states, d.table):]
		if len(d.words) < wordPaddingSize {
			return newMalformedError("words of a block end in row %d of a matrix", row)
		}
		sums, values := getRow(d.sums, shape, row), getRow(d.values, shape, row)
		reconstructRow(sums, values, d.symbols, d.predictions)
		_, escapeCount := addMagnitudes(d.activities, d.symbols)
		for column := 0; escapeCount > 0; column++ {
			if d.symbols[column]%tokenCount != escapeToken {
				continue
			}
			sum, size := binary.Varint(d.escapes)
			if size <= 0 || sum != int64(int32(sum)) {
				return newMalformedError("escaped sum in row %d of a matrix is missing or exceeds 32 bits", row)
			}
			sums[column], values[column], d.escapes = int32(sum), saturateSum(int32(sum)), d.escapes[size:]
			escapeCount--
		}
	}
	return nil
}

func (d *blockDecoder) visitMatrix(start int, visit func(start int, sums []int32)) {
	shape := d.shape
	if !shape.isTransposed {
		for row := range shape.depth {
			visit(start+row*shape.width, getRow(d.sums, shape, row)[:shape.width])
		}
		return
	}
	// A few columns at a time stay in the first-level cache until they are visited.
	const columnStep = 64
	for column := 0; column < shape.width; column += columnStep {
		columnCount := min(columnStep, shape.width-column)
		d.transposed = resizeSlice(d.transposed, columnCount*shape.depth)
		transposeMatrix(d.transposed, shape.depth, d.sums[column:], shape.getStride(), shape.depth, columnCount)
		visit(start+column*shape.depth, d.transposed)
	}
}
