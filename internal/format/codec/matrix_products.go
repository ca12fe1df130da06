package codec

import (
	"math"
	"math/bits"
)

// productChunkLength is the number of columns whose products are first tried in 16 bits.
const productChunkLength = 256

// gramMatrix holds, in its lower triangle, the dot products of the rows of a matrix.
type gramMatrix struct {
	products [maximumDepth][maximumDepth]int64
	// chunk holds the current columns of each row. Each word is the polynomial in 2^16 whose coefficients are four values.
	chunk [maximumDepth][productChunkLength / packedLength]packed
}

func (g *gramMatrix) computeProducts(values []int16, shape matrixShape) {
	clear(g.products[:shape.depth])
	for start := 0; start < shape.getPaddedWidth(); start += productChunkLength {
		g.addColumns(values[start:], shape, min(productChunkLength, shape.getPaddedWidth()-start))
	}
}

// addColumns adds the products of the first columnCount columns. In the product of one polynomial and the reverse of
// another, the top 16 bits are the dot product of their values. By the Cauchy-Schwarz inequality no coefficient
// overflows if the product of the rows' squared norms is small enough; other pairs of rows are multiplied one by one.
func (g *gramMatrix) addColumns(values []int16, shape matrixShape, columnCount int) {
	var reversedBuffer [productChunkLength / packedLength]packed
	reversed := reversedBuffer[:columnCount/packedLength]
	var norms [maximumDepth]float64
	for row := range shape.depth {
		rowValues := values[row*shape.getStride():][:columnCount]
		convertPolynomials(g.chunk[row][:], reversed, viewPacked(rowValues))
		square := multiplyRows(rowValues, rowValues)
		norms[row] = math.Sqrt(float64(square))
		g.products[row][row] += square
		for first := 0; first < row; first += 4 {
			var products [4]packed
			products[0], products[1], products[2], products[3] = multiplyPolynomials((*[4][len(reversedBuffer)]packed)(g.chunk[first:]), reversed)
			for other := first; other < min(first+4, row); other++ {
				if norms[row]*norms[other] < math.MaxInt16 {
					g.products[row][other] += int64(products[other-first]+1<<47) >> 48
				} else {
					g.products[row][other] += multiplyRows(rowValues, values[other*shape.getStride():])
				}
			}
		}
	}
}

// Inlined, the loops of multiplyPolynomials, multiplyRows and convertPolynomials keep their variables in memory.
//
//go:noinline
func multiplyPolynomials(rows *[4][productChunkLength / packedLength]packed, reversed []packed) (total0, total1, total2, total3 packed) {
	row0, row1, row2, row3 := rows[0][:len(reversed)], rows[1][:len(reversed)], rows[2][:len(reversed)], rows[3][:len(reversed)]
	for index, word := range reversed {
		total0, total1, total2, total3 = total0+word*row0[index], total1+word*row1[index], total2+word*row2[index], total3+word*row3[index]
	}
	return total0, total1, total2, total3
}

//go:noinline
func multiplyRows(left, right []int16) (product int64) {
	right = right[:len(left)]
	for column, value := range left {
		product += int64(value) * int64(right[column])
	}
	return product
}

//go:noinline
func convertPolynomials(polynomials, reversed, words []packed) {
	const evenElements = 0x0000_ffff_0000_ffff
	polynomials, reversed = polynomials[:len(words)], reversed[:len(words)]
	for index, word := range words {
		word ^= packedSigns
		swapped := packed(bits.RotateLeft64(uint64(word), 32))
		polynomials[index], reversed[index] = word-packedSigns, (swapped&evenElements<<16|swapped>>16&evenElements)-packedSigns
	}
}
