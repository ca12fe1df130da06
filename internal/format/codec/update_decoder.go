package codec

import (
	"encoding/binary"
	"math"
)

// Update is a payload whose frame and tables are valid. Its segments are validated when they are
// decoded. An Update refers to the payload's bytes and is safe for concurrent use.
type Update struct {
	partitioning *Partitioning
	frame        updateFrame
	tables       decodingTables
}

// ParseUpdate prepares payload for decoding.
func ParseUpdate(p *Partitioning, payload []byte) (*Update, error) {
	frame, err := parseUpdateFrame(p, payload)
	if err != nil {
		return nil, err
	}
	update := &Update{partitioning: p, frame: frame}
	reader := bitReader{input: frame.tables}
	update.tables.fillConstants()
	for context := range updateContextCount {
		gapFrequencies, err := reader.readFrequencies(gapClassCount, stateBits)
		if err != nil {
			return nil, err
		}
		magnitudeFrequencies, err := reader.readFrequencies(magnitudeClassCount, stateBits)
		if err != nil {
			return nil, err
		}
		update.tables.gaps.buildContext(context, gapFrequencies)
		update.tables.magnitudes.buildContext(context, magnitudeFrequencies)
	}
	if !reader.isAtEnd() {
		return nil, newMalformedError("frequency tables of the update take %d bits but have %d bytes", reader.position, len(frame.tables))
	}
	return update, nil
}

// HasEntries reports whether the update has an entry in partition.
func (u *Update) HasEntries(partition int) bool {
	return u.frame.offsets[partition] < u.frame.offsets[partition+1]
}

// InspectUpdate validates payload completely and summarizes it.
func InspectUpdate(p *Partitioning, payload []byte) (Summary, error) {
	var summary Summary
	err := visitUpdate(p, payload, func(partition int, entries []localEntry) {
		summary.addEntries(entries, p.partitionHashes[partition])
	})
	if err != nil {
		return Summary{}, err
	}
	return summary, nil
}

//go:noinline
func (s *Summary) addEntries(entries []localEntry, stripeHashes []uint64) {
	var maximumSquare, squaredNorm, checksum uint64
	for position := range entries {
		index, level := entries[position].index, uint64(entries[position].level)
		checksum += level * stripeHashes[index>>stripeBits] * offsetHashes[index%StripeLength]
		maximumSquare, squaredNorm = max(maximumSquare, level*level), squaredNorm+level*level
	}
	maximumLevel := max(s.MaximumLevel, int32(math.Sqrt(float64(maximumSquare))))
	*s = Summary{s.EntryCount + len(entries), maximumLevel, s.SquaredNorm + squaredNorm, s.Checksum + checksum}
}

// DecodeUpdate returns the entries of payload.
func DecodeUpdate(p *Partitioning, payload []byte) (Entries, error) {
	// An entry takes at least one bit, so the allocations are proportional to the payload size.
	unordered := make([]localEntry, 0, len(payload))
	stripeStarts := make([]uint32, len(p.stripeLocations)+1)
	err := visitUpdate(p, payload, func(partition int, entries []localEntry) {
		for _, entry := range entries {
			entry.index = p.GetFlatIndex(partition, entry.index)
			unordered = append(unordered, entry)
			stripeStarts[entry.index>>stripeBits+1]++
		}
	})
	if err != nil {
		return Entries{}, err
	}
	for stripe := range p.stripeLocations {
		stripeStarts[stripe+1] += stripeStarts[stripe]
	}
	entries := Entries{Indices: make([]uint32, len(unordered)), Levels: make([]int32, len(unordered))}
	for _, entry := range unordered {
		position := &stripeStarts[entry.index>>stripeBits]
		entries.Indices[*position], entries.Levels[*position] = entry.index, entry.level
		*position++
	}
	return entries, nil
}

func visitUpdate(p *Partitioning, payload []byte, visit func(partition int, entries []localEntry)) error {
	update, err := ParseUpdate(p, payload)
	if err != nil {
		return err
	}
	var decoder SegmentDecoder
	for partition := range p.GetPartitionCount() {
		entries, err := decoder.decodeSegment(update, partition)
		if err != nil {
			return err
		}
		visit(partition, entries)
	}
	return nil
}

// localEntry is an entry whose index counts within its partition.
type localEntry struct {
	index uint32
	level int32
}

// SegmentDecoder decodes segments into a buffer that it reuses. Admission and merge both use it.
// The zero value is ready; it is not safe for concurrent use.
type SegmentDecoder struct {
	buffer []localEntry
}

// AddSegment adds the levels that update has in partition to sums, which are in local order, and
// returns their count. A malformed segment leaves sums unchanged.
func (d *SegmentDecoder) AddSegment(sums []int32, update *Update, partition int) (int, error) {
	entries, err := d.decodeSegment(update, partition)
	count := len(entries)
	for ; len(entries) >= 4; entries = entries[4:] {
		// Loading all four first keeps the loads from waiting for the stores' addresses. The indices are distinct.
		sum0, sum1, sum2, sum3 := &sums[entries[0].index], &sums[entries[1].index], &sums[entries[2].index], &sums[entries[3].index]
		*sum0, *sum1, *sum2, *sum3 = *sum0+entries[0].level, *sum1+entries[1].level, *sum2+entries[2].level, *sum3+entries[3].level
	}
	for _, entry := range entries {
		sums[entry.index] += entry.level
	}
	return count, err
}

// decodeSegment returns valid entries, which the next call overwrites.
func (d *SegmentDecoder) decodeSegment(update *Update, partition int) ([]localEntry, error) {
	start, end := update.frame.offsets[partition], update.frame.offsets[partition+1]
	if start == end {
		return nil, nil
	}
	length := update.partitioning.GetPartitionLength(partition)
	count, size := binary.Uvarint(update.frame.body[start:end])
	if size <= 0 || count == 0 || count > uint64(length) || 2*stateBits+int(count) > 8*(end-start-size) {
		return nil, newMalformedError("entry count %d of partition %d does not fit %d indices and %d bytes", count, partition, length, end-start)
	}
	if int(count) > cap(d.buffer) {
		d.buffer = make([]localEntry, 2*count)
	}
	entries := d.buffer[:count]
	result := decodeEntries(entries, &update.tables, update.frame.body[start+size:end+updatePaddingSize])
	switch {
	case (result.bitCount+7)/8 != uint64(end-start-size) || result.states != [2]uint32{}:
		return nil, newMalformedError("%d entries of partition %d do not end with its %d bytes", count, partition, end-start)
	case result.endIndex > uint64(length):
		return nil, newMalformedError("partition %d has index %d, beyond its length %d", partition, result.endIndex-1, length)
	case result.magnitudeUnion > MaximumLevel:
		return nil, newMalformedError("partition %d has a level above %d in absolute value", partition, MaximumLevel)
	}
	return entries, nil
}

// segmentResult holds what is needed to validate the entries that decodeEntries wrote.
type segmentResult struct {
	// bitCount is the number of bits read. It exceeds the segment if decoding stopped early.
	bitCount uint64
	// endIndex is the last index plus 1.
	endIndex uint64
	// magnitudeUnion is the bitwise OR of the absolute levels above 4.
	magnitudeUnion uint64
	// states are the final states, which a valid segment leaves at 0.
	states [2]uint32
}

// decodeEntries fills entries, which is not empty, from input, which includes
// updatePaddingSize bytes after the segment.
func decodeEntries(entries []localEntry, tables *decodingTables, input []byte) (result segmentResult) {
	first := binary.LittleEndian.Uint32(input)
	gapState, magnitudeState := first%stateCount, first>>stateBits%stateCount
	bitCount, history := uint(2*stateBits), uint32(initialHistory)
	_ = tables.classMasks[0] // Moves the nil check out of the loop.
	for position := range entries {
		// This is selectUpdateContext with a predictable branch, which keeps the comparison out of the dependency chain.
		contextStart := history >> 3 << stateBits
		if history >= updateContextCount<<3 {
			contextStart = decodingTableLength - stateCount
		}
		offset := int(bitCount / 8)
		if offset+8 > len(input) {
			return segmentResult{bitCount: 8 * uint64(len(input))}
		}
		// An entry has at most 1 + (9 + 15) + (9 + 13) bits, and the window at least 57.
		window := binary.LittleEndian.Uint64(input[offset:offset+8:len(input)]) >> (bitCount % 8)
		gapState, magnitudeState = (contextStart+gapState)%decodingTableLength, (contextStart+magnitudeState)%decodingTableLength
		// The sign waits in memory. The compiler moves no load before a store, so the stores also limit the live registers.
		entries[position].level = -int32(window & 1)
		window >>= 1

		class := tables.gaps.classes[gapState]
		history = advanceHistory(history, uint32(class))
		result.endIndex += uint64(tables.classSuccessors[class] + uint32(window)>>(tables.gaps.stateBitCounts[gapState]%32)&tables.classMasks[class])
		gapBitCount := uint(tables.gaps.bitCounts[gapState])
		gapState = uint32(tables.gaps.stateBases[gapState]) + uint32(window)&uint32(tables.gaps.stateMasks[gapState])
		window, bitCount = window>>(gapBitCount%64), bitCount+gapBitCount+1
		entries[position].index = uint32(result.endIndex - 1)

		class = tables.magnitudes.classes[magnitudeState]
		magnitude := uint32(class) + 1
		if class >= 4 { // Smaller classes have no extra bits.
			magnitude = tables.classSuccessors[class] + uint32(window)>>(tables.magnitudes.stateBitCounts[magnitudeState]%32)&tables.classMasks[class]
			result.magnitudeUnion |= uint64(magnitude)
		}
		entries[position].level = (int32(magnitude) ^ entries[position].level) - entries[position].level
		bitCount += uint(tables.magnitudes.bitCounts[magnitudeState])
		magnitudeState = uint32(tables.magnitudes.stateBases[magnitudeState]) + uint32(window)&uint32(tables.magnitudes.stateMasks[magnitudeState])
	}
	result.bitCount, result.states = uint64(bitCount), [2]uint32{gapState, magnitudeState}
	return result
}
