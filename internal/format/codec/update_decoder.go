package codec

import (
	"encoding/binary"
	"math"

	"sparsemerge/internal/format/parallel"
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
	update.tables.decodingConstants = sharedDecodingConstants
	for context := range updateContextCount {
		gapFrequencies, err := reader.readFrequencies(gapClassCount, stateBits)
		if err != nil {
			return nil, err
		}
		magnitudeFrequencies, err := reader.readFrequencies(magnitudeClassCount, stateBits)
		if err != nil {
			return nil, err
		}
		update.tables.gaps.buildContext(context, gapFrequencies, 0)
		update.tables.magnitudes.buildContext(context, magnitudeFrequencies, 1)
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

// InspectionSize is the number of payload bytes for which InspectUpdate uses a further core.
const InspectionSize = 2 << 20

// InspectUpdate validates payload completely and summarizes it.
func InspectUpdate(p *Partitioning, payload []byte) (total Summary, _ error) {
	update, err := ParseUpdate(p, payload)
	if err != nil {
		return total, err
	}
	summaries := make([]Summary, 1+len(payload)/InspectionSize)
	if err := parallel.RunTasks(len(summaries), func(decoder *SegmentDecoder, index int) error {
		var summary Summary
		for partition := index * p.GetPartitionCount() / len(summaries); partition < (index+1)*p.GetPartitionCount()/len(summaries); partition++ {
			if _, err := decoder.decodeSegment(update, partition, func(entries []localEntry) {
				for len(entries) > 0 {
					stripe := summarizeStripe(entries, p.offsetHashes)
					stripe.Checksum *= p.partitionHashes[partition][entries[0].index>>stripeBits]
					summary.addSummary(stripe)
					entries = entries[stripe.EntryCount:]
				}
			}); err != nil {
				return err
			}
		}
		summaries[index] = summary
		return nil
	}); err != nil {
		return total, err
	}
	for _, summary := range summaries {
		total.addSummary(summary)
	}
	return total, nil
}

func (s *Summary) addSummary(other Summary) {
	*s = Summary{s.EntryCount + other.EntryCount, max(s.MaximumLevel, other.MaximumLevel), s.SquaredNorm + other.SquaredNorm, s.Checksum + other.Checksum}
}

// summarizeStripe covers the leading entries that are in the same stripe. The checksum lacks the hash of that stripe.
//
//go:noinline
func summarizeStripe(entries []localEntry, offsetHashes *[StripeLength]uint64) Summary {
	var checksum, squaredNorm, maximumSquare uint64
	_ = offsetHashes[0] // Moves the nil check out of the loop.
	count, stripeStart := 0, entries[0].index&^(StripeLength-1)
	for ; count < len(entries); count++ {
		offset, level := entries[count].index-stripeStart, uint64(entries[count].level)
		if offset >= StripeLength {
			break
		}
		checksum, squaredNorm, maximumSquare = checksum+level*offsetHashes[offset], squaredNorm+level*level, max(maximumSquare, level*level)
	}
	return Summary{count, int32(math.Sqrt(float64(maximumSquare))), squaredNorm, checksum}
}

// DecodeUpdate returns the entries of payload.
func DecodeUpdate(p *Partitioning, payload []byte) (Entries, error) {
	// An entry takes at least one bit, and rarely under four, so the allocations are proportional to the payload size.
	unordered := make([]localEntry, 0, 2*len(payload))
	stripeStarts := make([]uint32, len(p.stripeLocations)+1)
	update, err := ParseUpdate(p, payload)
	var decoder SegmentDecoder
	for partition := 0; err == nil && partition < p.GetPartitionCount(); partition++ {
		_, err = decoder.decodeSegment(update, partition, func(entries []localEntry) {
			for _, entry := range entries {
				entry.index = p.GetFlatIndex(partition, entry.index)
				unordered = append(unordered, entry)
				stripeStarts[entry.index>>stripeBits+1]++
			}
		})
	}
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

// localEntry is an entry whose index counts within its partition.
type localEntry struct {
	index uint32
	level int32
}

const (
	// chunkLength entries stay in the L1 cache from their decoding until their use.
	chunkLength = 1 << 8
	// maximumEntrySize covers a sign, a gap and a magnitude of 1 + (9 + 15) + (9 + 13) bits.
	maximumEntrySize = 6
	// chunkInputSize is a power of two above the size of a chunk, so that a mask replaces the bounds check.
	chunkInputSize = 8 * chunkLength
)

// SegmentDecoder decodes a segment in chunks. Admission and merge both use it. Its arrays have a fixed size, so that one
// register addresses them in the decoding loop. The zero value is ready; it is not safe for concurrent use.
type SegmentDecoder struct {
	// input starts with the chunk's bytes. Other bytes are left from earlier chunks; a segment that uses them is refused.
	input   [chunkInputSize + 8]byte
	entries [chunkLength]localEntry

	// bitCount is the position in input.
	bitCount                 uint32
	gapState, magnitudeState uint32
	history, lastIndex       uint32
	// maximumLevel is the segment's largest absolute level with extra bits.
	maximumLevel uint32
}

// AddSegment adds the levels that update has in partition to sums, which are in local order, and
// returns their count. After an error, sums may include a part of the segment.
func (d *SegmentDecoder) AddSegment(sums []int32, update *Update, partition int) (int, error) {
	return d.decodeSegment(update, partition, func(entries []localEntry) { addLevels(sums, entries) })
}

func addLevels(sums []int32, entries []localEntry) {
	for ; len(entries) >= 4; entries = entries[4:] {
		// Loading all four first keeps the loads from waiting for the stores' addresses. The indices are distinct.
		sum0, sum1, sum2, sum3 := &sums[entries[0].index], &sums[entries[1].index], &sums[entries[2].index], &sums[entries[3].index]
		*sum0, *sum1, *sum2, *sum3 = *sum0+entries[0].level, *sum1+entries[1].level, *sum2+entries[2].level, *sum3+entries[3].level
	}
	for _, entry := range entries {
		sums[entry.index] += entry.level
	}
}

// decodeSegment passes the entries to visit in chunks, and returns their count. The indices and levels of each chunk
// are in range, but an error can follow calls of visit, which must not retain a chunk.
func (d *SegmentDecoder) decodeSegment(update *Update, partition int, visit func([]localEntry)) (int, error) {
	segment := update.frame.body[update.frame.offsets[partition]:update.frame.offsets[partition+1]]
	if len(segment) == 0 {
		return 0, nil
	}
	length := update.partitioning.GetPartitionLength(partition)
	count, size := binary.Uvarint(segment)
	if size <= 0 || count == 0 || count > uint64(length) || 2*stateBits+int(count) > 8*(len(segment)-size) {
		return 0, newMalformedError("entry count %d of partition %d does not fit %d indices and %d bytes", count, partition, length, len(segment))
	}
	input := segment[size:]
	states := bitReader{input: input}
	d.gapState, d.magnitudeState = states.readBits(stateBits), states.readBits(stateBits)
	d.bitCount, d.history, d.lastIndex, d.maximumLevel = 2*stateBits, initialHistory, math.MaxUint32, 0
	for remainingCount := int(count); remainingCount > 0; remainingCount -= chunkLength {
		entryCount := min(remainingCount, chunkLength)
		input, d.bitCount = input[d.bitCount/8:], d.bitCount%8
		copy(d.input[:1+entryCount*maximumEntrySize], input)
		if d.decodeChunk(&update.tables, uint8(chunkLength-entryCount)); int(d.bitCount) > 8*len(input) {
			break
		}
		if d.lastIndex >= uint32(length) {
			return 0, newMalformedError("partition %d has index %d, beyond its length %d", partition, d.lastIndex, length)
		}
		if d.maximumLevel > MaximumLevel {
			return 0, newMalformedError("partition %d has a level above %d in absolute value", partition, MaximumLevel)
		}
		visit(d.entries[chunkLength-entryCount:])
	}
	if int(d.bitCount+7)/8 != len(input) || d.gapState != 0 || d.magnitudeState != 0 {
		return 0, newMalformedError("%d entries of partition %d do not end with its %d bytes", count, partition, len(segment))
	}
	return int(count), nil
}

// decodeChunk fills d.entries from first to their end. Levels up to plainClassCount take no branch, which their random order
// would mispredict. See journal/server-cpu.md.
func (d *SegmentDecoder) decodeChunk(tables *decodingTables, first uint8) {
	gapState, magnitudeState, history, bitCount := d.gapState, d.magnitudeState, d.history, d.bitCount
	_ = tables.classMasks[0] // Moves the nil check out of the loop.
	for position := uint(first); position < chunkLength; position++ {
		// This is selectUpdateContext with a predictable branch, which keeps the comparison out of the dependency chain.
		contextStart := history >> 3 << stateBits
		if history >= updateContextCount<<3 {
			contextStart = decodingTableLength - stateCount
		}
		gapState, magnitudeState = (contextStart+gapState)%decodingTableLength, (contextStart+magnitudeState)%decodingTableLength
		offset := uint(bitCount) / 8 % chunkInputSize
		window := binary.LittleEndian.Uint64(d.input[offset:offset+8]) >> (bitCount % 8)
		magnitudeClass := uint64(tables.magnitudes.classes[magnitudeState])
		d.entries[position].level = tables.levels[2*magnitudeClass+window&1]
		window >>= 1
		bitCount += uint32(tables.gaps.bitCounts[gapState]) + uint32(tables.magnitudes.bitCounts[magnitudeState])

		class := tables.gaps.classes[gapState]
		history = advanceHistory(history, uint32(class))
		d.lastIndex += tables.classSuccessors[class] + uint32(window)>>(tables.gaps.stateBitCounts[gapState]%32)&tables.classMasks[class]
		d.entries[position].index = d.lastIndex
		gapBitCount := uint32(tables.gaps.bitCounts[gapState])
		gapState = uint32(tables.gaps.stateBases[gapState]) + uint32(window)&uint32(tables.gaps.stateMasks[gapState])
		window >>= gapBitCount % 64

		if magnitudeClass >= plainClassCount {
			magnitude := tables.classSuccessors[magnitudeClass] + uint32(window)>>(tables.magnitudes.stateBitCounts[magnitudeState]%32)&tables.classMasks[magnitudeClass]
			d.entries[position].level *= int32(magnitude)
			d.maximumLevel = max(d.maximumLevel, magnitude)
		}
		magnitudeState = uint32(tables.magnitudes.stateBases[magnitudeState]) + uint32(window)&uint32(tables.magnitudes.stateMasks[magnitudeState])
	}
	d.gapState, d.magnitudeState, d.history, d.bitCount = gapState, magnitudeState, history, bitCount
}
