package codec

import "encoding/binary"

// headerSize is the size of the format version and parameter count that start an update or a delta.
const headerSize = 5

func appendHeader(output []byte, formatVersion byte, p *Partitioning) []byte {
	return binary.LittleEndian.AppendUint32(append(output, formatVersion), uint32(p.parameterCount))
}

// removeHeader validates the header of input, which is of the named kind, and returns what follows.
func removeHeader(input []byte, kind string, formatVersion byte, p *Partitioning) ([]byte, error) {
	if len(input) < headerSize {
		return nil, newMalformedError("%s has %d bytes, fewer than its header", kind, len(input))
	}
	if input[0] != formatVersion {
		return nil, newMalformedError("%s has format version %d, expected %d; use the same release as the cluster", kind, input[0], formatVersion)
	}
	if count := binary.LittleEndian.Uint32(input[1:]); count != uint32(p.parameterCount) {
		return nil, newMalformedError("%s is for %d parameters, expected %d", kind, count, p.parameterCount)
	}
	return input[headerSize:], nil
}

// GetMaximumEncodedSize bounds the size in bytes of any update, any delta, and the blocks of all partitions.
func (p *Partitioning) GetMaximumEncodedSize() int64 {
	return getMaximumSize(int64(p.parameterCount), int64(p.GetPartitionCount()))
}

// getMaximumSize allows for each value's token, escape and table entry, and for each part's fixed costs.
func getMaximumSize(valueCount, partCount int64) int64 {
	return 12*valueCount + 32<<10*partCount
}
