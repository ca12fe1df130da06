package codec

import (
	"encoding/binary"
	"fmt"
)

const (
	// MaximumLevel is the largest absolute value of a level.
	MaximumLevel = 32767
	// MaximumUpdateCount is the largest number of updates whose sum cannot overflow an int32.
	MaximumUpdateCount = 65536

	updateFormatVersion = 1
)

// Entries is a sparse integer vector.
type Entries struct {
	// Indices are flat and strictly ascending.
	Indices []uint32
	// Levels are non-zero and at most MaximumLevel in absolute value.
	Levels []int32
}

// Summary holds the quantities that admission checks and records.
type Summary struct {
	EntryCount int
	// MaximumLevel is the largest absolute level.
	MaximumLevel int32
	// SquaredNorm is the sum of the squared levels.
	SquaredNorm uint64
	// Checksum is linear: the checksum of a sum of updates is the sum of their checksums mod 2^64.
	Checksum uint64
}

// EncodeUpdate returns the payload that holds entries.
func EncodeUpdate(p *Partitioning, entries Entries) ([]byte, error) {
	if len(entries.Indices) != len(entries.Levels) {
		return nil, fmt.Errorf("entries have %d indices but %d levels", len(entries.Indices), len(entries.Levels))
	}
	starts := make([]int, p.countStripes()+1)
	for position, index := range entries.Indices {
		if int(index) >= p.parameterCount || position > 0 && index <= entries.Indices[position-1] {
			return nil, fmt.Errorf("index %d at position %d is not ascending or not below %d", index, position, p.parameterCount)
		}
		if level := entries.Levels[position]; level == 0 || level > MaximumLevel || level < -MaximumLevel {
			return nil, fmt.Errorf("level %d at index %d is zero or exceeds %d", level, index, MaximumLevel)
		}
		starts[index>>stripeBits+1]++
	}
	for stripe := range p.countStripes() {
		starts[stripe+1] += starts[stripe]
	}
	payload := binary.AppendUvarint([]byte{updateFormatVersion}, uint64(p.parameterCount))
	for _, stripes := range p.partitionStripes {
		var gaps []uint32
		var levels []int32
		var next uint32
		var levelTotal uint64
		for position, stripe := range stripes {
			for entry := starts[stripe]; entry < starts[stripe+1]; entry++ {
				local := uint32(position)<<stripeBits | entries.Indices[entry]%StripeLength
				gaps, levels, next = append(gaps, local-next), append(levels, entries.Levels[entry]), local+1
				levelTotal += uint64(max(entries.Levels[entry], -entries.Levels[entry]) - 1)
			}
		}
		var writer bitWriter
		if len(gaps) > 0 {
			gapParameter, levelParameter := chooseRiceParameter(uint64(next), len(gaps)), chooseRiceParameter(levelTotal, len(gaps))
			writer.writeBits(uint64(len(gaps))|uint64(gapParameter)<<18|uint64(levelParameter)<<23, 27)
			for entry, level := range levels {
				writer.writeRice(gaps[entry], gapParameter)
				writer.writeRice(uint32(max(level, -level)-1), levelParameter)
				writer.writeBits(uint64(uint32(level)>>31), 1)
			}
		}
		segment := writer.finishBytes()
		payload = append(binary.AppendUvarint(payload, uint64(len(segment))), segment...)
	}
	return payload, nil
}

func visitUpdate(p *Partitioning, payload []byte, visit func(index uint32, level int32)) error {
	header := binary.AppendUvarint([]byte{updateFormatVersion}, uint64(p.parameterCount))
	if len(payload) < len(header) || string(payload[:len(header)]) != string(header) {
		return newMalformedError("update header is not that of format %d for %d parameters", updateFormatVersion, p.parameterCount)
	}
	payload = payload[len(header):]
	for partition := range p.partitionStripes {
		length, size := binary.Uvarint(payload)
		if size <= 0 || length > uint64(len(payload)-size) {
			return newMalformedError("segment %d is truncated", partition)
		}
		reader := bitReader{input: payload[size : size+int(length)]}
		payload = payload[size+int(length):]
		if length == 0 {
			continue
		}
		count, gapParameter, levelParameter := reader.readBits(18), reader.readBits(5), reader.readBits(4)
		next, limit := uint64(0), uint64(p.GetPartitionLength(partition))
		for range count {
			next += uint64(reader.readRice(uint(gapParameter))) + 1
			magnitude := reader.readRice(uint(levelParameter))
			if next > limit || magnitude >= MaximumLevel || uint64(reader.position) > 8*length {
				return newMalformedError("segment %d has an entry out of range", partition)
			}
			visit(p.GetFlatIndex(partition, uint32(next-1)), int32(magnitude+1)*(1-2*int32(reader.readBits(1))))
		}
		if !reader.isAtEnd() {
			return newMalformedError("segment %d has the wrong length", partition)
		}
	}
	if len(payload) > 0 {
		return newMalformedError("update has %d trailing bytes", len(payload))
	}
	return nil
}

// DecodeUpdate returns the entries of payload.
func DecodeUpdate(p *Partitioning, payload []byte) (Entries, error) {
	starts := make([]int, p.countStripes()+1)
	if err := visitUpdate(p, payload, func(index uint32, _ int32) { starts[index>>stripeBits+1]++ }); err != nil {
		return Entries{}, err
	}
	for stripe := range p.countStripes() {
		starts[stripe+1] += starts[stripe]
	}
	count := starts[p.countStripes()]
	entries := Entries{Indices: make([]uint32, count), Levels: make([]int32, count)}
	return entries, visitUpdate(p, payload, func(index uint32, level int32) {
		position := starts[index>>stripeBits]
		entries.Indices[position], entries.Levels[position] = index, level
		starts[index>>stripeBits]++
	})
}

// InspectUpdate validates payload completely and summarizes it.
func InspectUpdate(p *Partitioning, payload []byte) (Summary, error) {
	var summary Summary
	err := visitUpdate(p, payload, func(index uint32, level int32) {
		summary.EntryCount++
		summary.MaximumLevel = max(summary.MaximumLevel, level, -level)
		summary.SquaredNorm += uint64(level * level)
		summary.Checksum += uint64(level) * hashStripe(index>>stripeBits) * offsetHashes[index%StripeLength]
	})
	return summary, err
}
