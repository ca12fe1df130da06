package adapter

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"math"

	"gonum.org/v1/gonum/mat"
)

const (
	factorsSuffix = ".factors"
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
