package codec

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// modelledEntry is an entry in the form that the entropy coder sees.
type modelledEntry struct {
	gap uint32
	// magnitude is the absolute level minus 1.
	magnitude uint16
	signBit   uint8
	context   uint8
}

// EncodeUpdate returns the payload that holds entries.
func EncodeUpdate(p *Partitioning, entries Entries) ([]byte, error) {
	if err := validateEntries(p, entries); err != nil {
		return nil, err
	}
	partitions := modelEntries(p, entries)
	var gapCounts, magnitudeCounts [updateContextCount][gapClassCount]uint32
	for _, partition := range partitions {
		for _, entry := range partition {
			gapClass, _ := classifyValue(entry.gap)
			magnitudeClass, _ := classifyValue(uint32(entry.magnitude))
			gapCounts[entry.context][gapClass]++
			magnitudeCounts[entry.context][magnitudeClass]++
		}
	}
	var encoder updateEncoder
	var tableWriter bitWriter
	for context := range updateContextCount {
		gapFrequencies := normalizeFrequencies(gapCounts[context][:], stateBits)
		magnitudeFrequencies := normalizeFrequencies(magnitudeCounts[context][:], stateBits)
		tableWriter.writeFrequencies(gapFrequencies)
		tableWriter.writeFrequencies(magnitudeFrequencies)
		buildEncodingTable(&encoder.gapTables[context], gapFrequencies)
		buildEncodingTable(&encoder.magnitudeTables[context], magnitudeFrequencies)
	}
	body := append(make([]byte, 0, 2*len(entries.Levels)), tableWriter.finishBytes()...)
	offsets := []int{len(body)}
	for _, partition := range partitions {
		body = encoder.appendSegment(body, partition)
		offsets = append(offsets, len(body))
	}
	return slices.Concat(encodeUpdateLengths(p, offsets), body, make([]byte, updatePaddingSize)), nil
}

func validateEntries(p *Partitioning, entries Entries) error {
	if len(entries.Indices) != len(entries.Levels) {
		return fmt.Errorf("entries have %d indices but %d levels", len(entries.Indices), len(entries.Levels))
	}
	for position, index := range entries.Indices {
		if index >= uint32(p.parameterCount) || position > 0 && index <= entries.Indices[position-1] {
			return fmt.Errorf("index %d at position %d is not ascending or not below the parameter count %d", index, position, p.parameterCount)
		}
		if level := entries.Levels[position]; computeMagnitude(level)-1 >= MaximumLevel {
			return fmt.Errorf("level %d at index %d is zero or exceeds %d in absolute value", level, index, MaximumLevel)
		}
	}
	return nil
}

// modelEntries returns the entries of each partition in local order. It reads entries in flat
// order, because reading them stripe by stripe misses the cache once for every few entries.
func modelEntries(p *Partitioning, entries Entries) [][]modelledEntry {
	type cursor struct{ entryCount, nextIndex, history uint32 }
	cursors := make([]cursor, p.GetPartitionCount())
	for _, index := range entries.Indices {
		cursors[p.stripeLocations[index>>stripeBits].partition].entryCount++
	}
	partitions := make([][]modelledEntry, len(cursors))
	for partition := range partitions {
		partitions[partition] = make([]modelledEntry, cursors[partition].entryCount)
		cursors[partition] = cursor{history: initialHistory}
	}
	for position, index := range entries.Indices {
		location, level := p.stripeLocations[index>>stripeBits], entries.Levels[position]
		current := &cursors[location.partition]
		localIndex := location.firstLocalIndex + index%StripeLength
		gapClass, _ := classifyValue(localIndex - current.nextIndex)
		partitions[location.partition][current.entryCount] = modelledEntry{
			gap:       localIndex - current.nextIndex,
			magnitude: uint16(computeMagnitude(level) - 1),
			signBit:   uint8(uint32(level) >> 31),
			context:   uint8(selectUpdateContext(current.history)),
		}
		*current = cursor{current.entryCount + 1, localIndex + 1, advanceHistory(current.history, gapClass)}
	}
	return partitions
}

type updateEncoder struct {
	gapTables, magnitudeTables [updateContextCount]encodingTable
	// codes holds each entry's bits above their count, which takes the low 8 bits.
	codes []uint64
}

// appendSegment encodes entries from last to first, as tANS requires, and writes them from first to last.
func (e *updateEncoder) appendSegment(output []byte, entries []modelledEntry) []byte {
	if len(entries) == 0 {
		return output
	}
	e.codes = e.codes[:0]
	gapState, magnitudeState := uint32(stateCount), uint32(stateCount)
	for _, entry := range slices.Backward(entries) {
		var gapCode, magnitudeCode uint64
		var gapBitCount, magnitudeBitCount uint
		gapState, gapCode, gapBitCount = e.gapTables[entry.context].encodeValue(entry.gap, gapState)
		magnitudeState, magnitudeCode, magnitudeBitCount = e.magnitudeTables[entry.context].encodeValue(uint32(entry.magnitude), magnitudeState)
		code := uint64(entry.signBit) | gapCode<<1 | magnitudeCode<<((1+gapBitCount)%64)
		e.codes = append(e.codes, code<<8|uint64(1+gapBitCount+magnitudeBitCount))
	}
	writer := bitWriter{output: binary.AppendUvarint(output, uint64(len(entries)))}
	writer.writeBits(uint64(gapState%stateCount|magnitudeState%stateCount<<stateBits), 2*stateBits)
	for _, code := range slices.Backward(e.codes) {
		writer.writeBits(code>>8, uint(code&0xff))
	}
	return writer.finishBytes()
}

// computeMagnitude returns the absolute value without a branch, which random signs would mispredict.
func computeMagnitude(value int32) uint32 {
	sign := value >> 31
	return uint32((value ^ sign) - sign)
}
