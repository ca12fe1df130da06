package adapter

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"sparsemerge/internal/format/protocol"
)

const (
	// maximumConditionNumber bounds how much the inverse map amplifies the float32 rounding of an adapter.
	maximumConditionNumber = 1e6
	// roundingTolerance is the relative L2 error that evaluating the map in float32 can cause.
	roundingTolerance = 0x1p-21
)

// tensorMap is the coordinate map of one tensor. For each row x,
//
//	plain = (x + ((x @ vectors) * coefficients) @ vectors.T) * diagonal.
type tensorMap struct {
	// rowLength is the length of x. The rows are the tensor's columns if isTransposed.
	rowLength    int
	isTransposed bool

	diagonal     []float32
	vectors      []float32 // rowLength by len(coefficients), row-major
	coefficients []float32
	// factors is the compressed form of vectors and coefficients, or nil.
	factors []byte
}

// getRowLayout returns the length of the rows on which the map of tensor acts, and whether they are its columns.
func getRowLayout(tensor protocol.Tensor) (rowLength int, isTransposed bool) {
	switch {
	case len(tensor.Shape) < 2:
		return multiplyLengths(tensor.Shape), false
	case strings.Contains(tensor.Name, "lora_B") || strings.Contains(tensor.Name, "lora_embedding_B"):
		return tensor.Shape[0], true
	default:
		return multiplyLengths(tensor.Shape[1:]), false
	}
}

func multiplyLengths(shape []int) int {
	product := 1
	for _, length := range shape {
		product *= length
	}
	return product
}

// convertToPlain replaces the tensor's mapped values by its plain values.
func (m *tensorMap) convertToPlain(values []float32) error {
	rows := m.loadRows(values)
	m.addLowRankTerm(rows, m.buildForwardCore())
	rows.Apply(func(_, column int, value float64) float64 { return value * float64(m.diagonal[column]) }, rows)
	return m.storeRows(values, rows)
}

// convertToMapped replaces the tensor's plain values by its mapped values. If bfloat16 values map to the plain values
// within roundingTolerance, it selects those, so that rounding noise does not make version 0 incompressible.
func (m *tensorMap) convertToMapped(values []float32) error {
	inverseCore, err := m.buildInverseCore()
	if err != nil {
		return err
	}
	unscaled := m.loadRows(values)
	unscaled.Apply(func(_, column int, value float64) float64 { return value / float64(m.diagonal[column]) }, unscaled)
	exact := mat.DenseCopyOf(unscaled)
	m.addLowRankTerm(exact, inverseCore)

	var rounded mat.Dense
	rounded.Apply(func(_, _ int, value float64) float64 { return roundToBFloat16(value) }, exact)
	reproduced := mat.DenseCopyOf(&rounded)
	m.addLowRankTerm(reproduced, m.buildForwardCore())
	expected := unscaled.RawMatrix().Data
	if floats.Distance(reproduced.RawMatrix().Data, expected, 2) <= roundingTolerance*floats.Norm(expected, 2) {
		return m.storeRows(values, &rounded)
	}
	return m.storeRows(values, exact)
}

func roundToBFloat16(value float64) float64 {
	return float64(math.Float32frombits((math.Float32bits(float32(value)) + 0x8000) &^ 0xffff))
}

// addLowRankTerm adds rows @ vectors @ core @ vectors.T to rows. core is nil for a map without vectors.
func (m *tensorMap) addLowRankTerm(rows *mat.Dense, core mat.Matrix) {
	if core == nil {
		return
	}
	vectors := convertMatrix(m.vectors, m.rowLength)
	var projections, scaled, term mat.Dense
	projections.Mul(rows, vectors)
	scaled.Mul(&projections, core)
	term.Mul(&scaled, vectors.T())
	rows.Add(rows, &term)
}

func (m *tensorMap) buildForwardCore() mat.Matrix {
	if len(m.coefficients) == 0 {
		return nil
	}
	return mat.NewDiagDense(len(m.coefficients), convertMatrix(m.coefficients, 1).RawRowView(0))
}

// buildInverseCore applies the Woodbury identity: the inverse of I + V C V' is I - V (I + C V'V)^-1 C V'.
func (m *tensorMap) buildInverseCore() (core mat.Matrix, err error) {
	if core = m.buildForwardCore(); core == nil {
		return core, nil
	}
	vectors := convertMatrix(m.vectors, m.rowLength)
	var gram, capacitance, inverse, product mat.Dense
	gram.Mul(vectors.T(), vectors)
	capacitance.Mul(core, &gram)
	for index := range m.coefficients {
		capacitance.Set(index, index, capacitance.At(index, index)+1)
	}
	// The eigenvalues of I + V C V' are those of capacitance, and 1.
	if inverse.Inverse(&capacitance) != nil || !(max(1, capacitance.Norm(1))*max(1, inverse.Norm(1)) <= maximumConditionNumber) {
		return nil, fmt.Errorf("the map is not invertible: its condition number exceeds %g", maximumConditionNumber)
	}
	product.Mul(&inverse, core)
	product.Scale(-1, &product)
	return &product, nil
}

func (m *tensorMap) loadRows(values []float32) *mat.Dense {
	if m.isTransposed {
		return mat.DenseCopyOf(convertMatrix(values, m.rowLength).T())
	}
	return convertMatrix(values, len(values)/m.rowLength)
}

func (m *tensorMap) storeRows(values []float32, rows *mat.Dense) error {
	if m.isTransposed {
		rows = mat.DenseCopyOf(rows.T())
	}
	for index, value := range rows.RawMatrix().Data {
		values[index] = float32(value)
	}
	if slices.ContainsFunc(values, isNonFinite) {
		return errors.New("the converted values overflow float32")
	}
	return nil
}

// convertMatrix returns a float64 copy of the row-major values.
func convertMatrix(values []float32, rowCount int) *mat.Dense {
	converted := make([]float64, len(values))
	for index, value := range values {
		converted[index] = float64(value)
	}
	return mat.NewDense(rowCount, len(values)/rowCount, converted)
}
