package codec

import (
	"encoding/binary"
	"slices"
	"sync"
)

// blockEncoder holds the buffers that encoding a block needs, a few megabytes.
type blockEncoder struct {
	matrixBuffers
	model           matrixModel
	firstActivities []uint16
	// symbols and escapes cover the whole block.
	symbols []uint16
	escapes []byte
	words   []byte
	counts  [contextCount * tokenCount]uint32
	tokenEncoder
}

var blockEncoders = sync.Pool{New: func() any { return new(blockEncoder) }}

// AppendBlock appends the lossless encoding of at most MaximumBlockLength sums.
func AppendBlock(output []byte, sums []int32) []byte {
	matrices := planMatrices(len(sums))
	e := blockEncoders.Get().(*blockEncoder)
	defer blockEncoders.Put(e)
	symbolCount := 0
	for _, shape := range matrices {
		symbolCount += shape.depth * shape.getPaddedWidth()
	}
	e.symbols, e.escapes = resizeSlice(e.symbols, symbolCount), e.escapes[:0]
	clear(e.counts[:])
	var modelWriter bitWriter
	symbols := e.symbols
	for _, shape := range matrices {
		count := shape.depth * shape.getPaddedWidth()
		e.loadMatrix(shape, sums[:shape.countSums()])
		e.modelMatrix(symbols[:count], sums)
		modelWriter.writeModel(&e.model)
		sums, symbols = sums[shape.countSums():], symbols[count:]
	}
	tables := e.buildTables()
	fillSlice(e.states[:], minimumState)
	e.words = resizeSlice(e.words, 2*symbolCount+wordPaddingSize)
	words := e.words[e.encodeTokens(e.words, e.symbols):]

	sections := [][]byte{tables, modelWriter.finishBytes(), e.escapes}
	output = slices.Grow(output, len(sections)*binary.MaxVarintLen32+len(tables)+len(sections[1])+len(e.escapes)+statesSize+len(words))
	for _, section := range sections {
		output = append(binary.AppendUvarint(output, uint64(len(section))), section...)
	}
	for _, state := range e.states {
		output = binary.LittleEndian.AppendUint32(output, state)
	}
	return append(output, words...)
}

func (e *blockEncoder) loadMatrix(shape matrixShape, sums []int32) {
	e.resizeBuffers(shape)
	for row := range shape.depth {
		narrowRow(getRow(e.values, shape, row)[:shape.width], sums[row*shape.width:])
		clear(getRow(e.values, shape, row)[shape.width:])
	}
}

// modelMatrix sets e.model for the loaded matrix, fills symbols, and counts them. The first pass
// finds the tokens, whose magnitudes give the scales; the second finds the contexts.
func (e *blockEncoder) modelMatrix(symbols []uint16, sums []int32) {
	shape, width := e.shape, e.shape.getPaddedWidth()
	e.model.matrixShape = shape
	var rowMagnitudes [maximumDepth]uint32
	clear(e.activities)
	for row := range shape.depth {
		if row == shape.depth/2 {
			e.firstActivities = append(e.firstActivities[:0], e.activities[:shape.width]...)
		}
		rowSymbols := symbols[row*width:][:width]
		tokenizeRow(rowSymbols, getRow(e.values, shape, row))
		var hasEscape bool
		rowMagnitudes[row], hasEscape = addMagnitudes(e.activities, rowSymbols)
		if hasEscape {
			for column, symbol := range rowSymbols {
				if symbol == escapeToken {
					e.escapes = binary.AppendVarint(e.escapes, int64(sums[row*shape.width+column]))
				}
			}
		}
	}
	e.model.estimateScales(rowMagnitudes[:shape.depth], estimatePriorWeight(e.firstActivities, e.activities, shape.depth/2))
	fillSlice(e.activities, e.model.initialActivity)
	for row, scaleOffset := range e.model.scaleOffsets {
		rowSymbols := symbols[row*width:][:width]
		selectContexts(rowSymbols, nil, e.activities, scaleOffset)
		addMagnitudes(e.activities, rowSymbols)
		e.countSymbols(rowSymbols)
	}
}

func (e *blockEncoder) countSymbols(symbols []uint16) {
	for ; len(symbols) >= 8; symbols = symbols[8:] {
		// Loading all eight first keeps the loads from waiting for the stores' addresses.
		s0, s1, s2, s3, s4, s5, s6, s7 := symbols[0], symbols[1], symbols[2], symbols[3], symbols[4], symbols[5], symbols[6], symbols[7]
		e.counts[s0]++
		e.counts[s1]++
		e.counts[s2]++
		e.counts[s3]++
		e.counts[s4]++
		e.counts[s5]++
		e.counts[s6]++
		e.counts[s7]++
	}
}

// buildTables fills e.table from e.counts and returns the coded frequency tables.
func (e *blockEncoder) buildTables() []byte {
	var writer bitWriter
	for context := range contextCount {
		counts := e.counts[context*tokenCount:][:tokenCount]
		isUsed := [tokenCount]uint32(counts) != [tokenCount]uint32{}
		writer.writeFlag(isUsed)
		if !isUsed {
			continue
		}
		frequencies := normalizeFrequencies(counts, precisionBits)
		writer.writeFrequencies(frequencies)
		var start uint32
		for token, frequency := range frequencies {
			e.table[context*tokenCount+token] = newTokenEncoding(start, max(frequency, 1))
			start += frequency
		}
	}
	return writer.finishBytes()
}
