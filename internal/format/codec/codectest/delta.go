package codectest

import (
	"bytes"

	"sparsemerge/internal/format/codec"
)

// DecodeDelta returns the sums of delta in flat order.
func DecodeDelta(p *codec.Partitioning, delta []byte) ([]int32, error) {
	sums := make([]int32, p.GetParameterCount())
	if err := codec.ReadDelta(p, bytes.NewReader(delta), func(start int, part []int32) { copy(sums[start:], part) }); err != nil {
		return nil, err
	}
	return sums, nil
}
