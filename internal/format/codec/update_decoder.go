package codec

import "encoding/binary"

// Update is a payload whose frame and tables are valid. Its segments are validated when they are
// decoded. An Update refers to the payload's bytes and is safe for concurrent use.
type Update struct {
	partitioning *Partitioning
	frame        updateFrame
	tables       [updateContextCount]decodingTables
}

type decodingTables struct {
	gaps, magnitudes [stateCount]decodingState
}

// ParseUpdate prepares payload for decoding.
func ParseUpdate(p *Partitioning, payload []byte) (*Update, error) {
	frame, err := parseUpdateFrame(p, payload)
	if err != nil {
		return nil, err
	}
	update := &Update{partitioning: p, frame: frame}
	reader := bitReader{input: frame.tables}
	for context := range update.tables {
		gapFrequencies, err := reader.readFrequencies(gapClassCount, stateBits)
		if err != nil {
			return nil, err
		}
		magnitudeFrequencies, err := reader.readFrequencies(magnitudeClassCount, stateBits)
		if err != nil {
			return nil, err
		}
		buildDecodingTable(&update.tables[context].gaps, gapFrequencies)
		buildDecodingTable(&update.tables[context].magnitudes, magnitudeFrequencies)
	}
	if !reader.isAtEnd() {
		return nil, newMalformedError("frequency tables of the update take %d bits but have %d bytes", reader.position, len(frame.tables))
	}
	return update, nil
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

func (s *Summary) addEntries(entries []localEntry, stripeHashes []uint64) {
	maximumLevel, squaredNorm, checksum := uint32(s.MaximumLevel), s.SquaredNorm, s.Checksum
	for _, entry := range entries {
		if magnitude := computeMagnitude(entry.level); magnitude > maximumLevel {
			maximumLevel = magnitude
		}
		squaredNorm += uint64(entry.level * entry.level)
		checksum += uint64(entry.level) * offsetHashes[entry.index%StripeLength] * stripeHashes[entry.index>>stripeBits]
	}
	*s = Summary{s.EntryCount + len(entries), int32(maximumLevel), squaredNorm, checksum}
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
	for _, entry := range entries {
		sums[entry.index] += entry.level
	}
	return len(entries), err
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
	case (result.bitCount+7)/8 != uint64(end-start-size) || result.states != 0:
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
	// magnitudeUnion is the bitwise OR of the absolute levels.
	magnitudeUnion uint64
	// states is the bitwise OR of the final states, which a valid segment leaves at 0.
	states uint64
}

// decodeEntries fills entries, which is not empty, from input, which includes
// updatePaddingSize bytes after the segment.
func decodeEntries(entries []localEntry, tables *[updateContextCount]decodingTables, input []byte) segmentResult {
	window := binary.LittleEndian.Uint64(input)
	gapState, magnitudeState := window%stateCount, window>>stateBits%stateCount
	result := segmentResult{bitCount: 2 * stateBits}
	history := uint32(initialHistory)
	for position := range entries {
		offset := result.bitCount / 8
		if offset+8 > uint64(len(input)) {
			return segmentResult{bitCount: 8 * uint64(len(input))}
		}
		// An entry has at most 1 + (9 + 15) + (9 + 13) bits, and the window at least 57.
		window = binary.LittleEndian.Uint64(input[offset:]) >> (result.bitCount % 8)
		table := &tables[selectUpdateContext(history)]
		gap, magnitude := table.gaps[gapState], table.magnitudes[magnitudeState]
		var gapValue, magnitudeValue uint64
		gapState, gapValue = gap.decodeValue(window >> 1)
		magnitudeState, magnitudeValue = magnitude.decodeValue(window >> 1 >> (gap.bitCount % 64))
		history = advanceHistory(history, uint32(gap.classAndBase>>stateBits))
		result.bitCount += uint64(1 + gap.bitCount + magnitude.bitCount)
		result.endIndex += gapValue + 1
		result.magnitudeUnion |= magnitudeValue + 1
		sign := -int32(window & 1)
		entries[position] = localEntry{uint32(result.endIndex - 1), (int32(magnitudeValue+1) ^ sign) - sign}
	}
	result.states = gapState | magnitudeState
	return result
}

func (s decodingState) decodeValue(window uint64) (nextState, value uint64) {
	nextState = (uint64(s.classAndBase) + window&(1<<(s.stateBitCount%64)-1)) % stateCount
	extraBits := window & (1<<(s.bitCount%64) - 1) >> (s.stateBitCount % 64)
	return nextState, uint64(classBases[s.classAndBase>>stateBits%64]) + extraBits
}
