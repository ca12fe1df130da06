package adapter

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"gonum.org/v1/gonum/mat"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	factorsSuffix = ".factors"
	// preconditionerPrefix begins the names of the factors that only a trainer reads.
	preconditionerPrefix = "preconditioner."
	// factorStep over the square root of the row length is the value of one level of a factor.
	factorStep = 2
)

// expandFactors returns the map with vectors and coefficients in place of its compressed factors F, whose rows are mapped
// by the inverse square root of I + F'F.
func (m tensorMap) expandFactors() (*tensorMap, error) {
	if m.factors == nil {
		return &m, nil
	}
	factors, err := decodeFactors(m.factors, m.rowLength)
	if err != nil {
		return nil, fmt.Errorf("decode factors: %w", err)
	}
	var gram mat.SymDense
	gram.SymOuterK(1, factors)
	var decomposition mat.EigenSym
	if !decomposition.Factorize(&gram, true) {
		return nil, errors.New("the eigendecomposition of factors does not converge")
	}
	var rotation, vectors mat.Dense
	decomposition.VectorsTo(&rotation)
	vectors.Mul(factors.T(), &rotation)
	for _, value := range vectors.RawMatrix().Data {
		m.vectors = append(m.vectors, float32(value))
	}
	for _, eigenvalue := range decomposition.Values(nil) { // It is also the squared norm of its vector.
		root := math.Sqrt(1 + eigenvalue)
		m.coefficients = append(m.coefficients, float32(-1/(root*(1+root))))
	}
	return &m, nil
}

// describeHead returns the part of a valid map file that has all but the preconditioner, or zero if that is the whole file.
func describeHead(content []byte) protocol.BlobReference {
	entries, dataOffset, _ := decodeHeader(bytes.NewReader(content), int64(len(content)))
	size := dataOffset
	for name, entry := range entries {
		if !strings.HasPrefix(name, preconditionerPrefix) {
			size = max(size, dataOffset+entry.Offsets[1])
		}
	}
	if size == int64(len(content)) {
		return protocol.BlobReference{}
	}
	return protocol.BlobReference{Digest: digest.ComputeSHA256(content[:size]), Size: size}
}

func decodeFactors(compressed []byte, rowLength int) (*mat.Dense, error) {
	reader, err := zlib.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	levels, err := io.ReadAll(io.LimitReader(reader, int64(rowLength*rowLength+1)))
	if err != nil {
		return nil, err
	}
	if len(levels) == 0 || len(levels) > rowLength*rowLength || len(levels)%rowLength != 0 {
		return nil, fmt.Errorf("read %d levels, expected 1 to %d rows of %[2]d", len(levels), rowLength)
	}
	values := make([]float64, len(levels))
	for index, level := range levels {
		values[index] = float64(int8(level)) * factorStep / math.Sqrt(float64(rowLength))
	}
	return mat.NewDense(len(values)/rowLength, rowLength, values), nil
}
