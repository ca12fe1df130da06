package codec

import "math/bits"

// symbolCountBits is the width of the field that gives the length of a frequency table.
const symbolCountBits = 8

// normalizeFrequencies scales counts to frequencies that sum to 1<<precision, keeping every used
// symbol at 1 or more and dropping unused symbols at the end. Without any used symbol, symbol 0
// receives the whole range.
func normalizeFrequencies(counts []uint32, precision uint) []uint32 {
	var total uint64
	symbolCount := 1
	for symbol, count := range counts {
		if count > 0 {
			total, symbolCount = total+uint64(count), symbol+1
		}
	}
	if total == 0 {
		return []uint32{1 << precision}
	}
	frequencies := make([]uint32, symbolCount)
	excess := -(1 << precision)
	for symbol, count := range counts[:symbolCount] {
		if count > 0 {
			frequencies[symbol] = uint32(max(1, (uint64(count)<<precision+total/2)/total))
			excess += int(frequencies[symbol])
		}
	}
	for excess != 0 {
		step := -max(-1, min(1, excess))
		frequencies[findCheapestAdjustment(counts, frequencies, step)] += uint32(step)
		excess += step
	}
	return frequencies
}

// findCheapestAdjustment returns the symbol whose frequency, changed by step (1 or -1), gives the
// shortest code. The change in length is close to -step * count / (frequency + step/2).
func findCheapestAdjustment(counts, frequencies []uint32, step int) int {
	best, bestCount, bestDivisor := -1, int64(0), int64(0)
	for symbol, frequency := range frequencies {
		if counts[symbol] == 0 || int(frequency)+step == 0 {
			continue
		}
		count, divisor := int64(step)*int64(counts[symbol]), 2*int64(frequency)+int64(step)
		if best < 0 || count*bestDivisor > bestCount*divisor {
			best, bestCount, bestDivisor = symbol, count, divisor
		}
	}
	return best
}

// writeFrequencies writes each frequency but the last, which follows from the total, in an
// exponential Golomb code whose order follows the previous frequency.
func (w *bitWriter) writeFrequencies(frequencies []uint32) {
	w.writeBits(uint64(len(frequencies)-1), symbolCountBits)
	var previous uint32
	for _, frequency := range frequencies[:len(frequencies)-1] {
		w.writeExponentialGolomb(frequency, uint(bits.Len32(previous>>1)))
		previous = frequency
	}
}

// readFrequencies returns at most maximumSymbolCount frequencies that sum to 1<<precision.
func (r *bitReader) readFrequencies(maximumSymbolCount int, precision uint) ([]uint32, error) {
	symbolCount := int(r.readBits(symbolCountBits)) + 1
	if symbolCount > maximumSymbolCount {
		return nil, newMalformedError("frequency table has %d symbols, more than %d", symbolCount, maximumSymbolCount)
	}
	frequencies := make([]uint32, symbolCount)
	remaining, previous := uint32(1)<<precision, uint32(0)
	for symbol := range symbolCount - 1 {
		frequency := r.readExponentialGolomb(uint(bits.Len32(previous >> 1)))
		if frequency >= remaining {
			return nil, newMalformedError("frequency %d of symbol %d leaves nothing of the total %d", frequency, symbol, 1<<precision)
		}
		frequencies[symbol], remaining, previous = frequency, remaining-frequency, frequency
	}
	frequencies[symbolCount-1] = remaining
	return frequencies, nil
}
