package codectest

import (
	"math"
	"math/rand/v2"
)

// ListLoRAShapes returns the shapes of factorCount pairs of LoRA factors for square layers.
func ListLoRAShapes(factorCount, rank, layerWidth int) (shapes [][]int) {
	for range factorCount {
		shapes = append(shapes, []int{rank, layerWidth}, []int{layerWidth, rank})
	}
	return shapes
}

// GenerateSums returns sums for two-dimensional shapes that resemble those of real training: each
// position along a tensor's longer dimension has its own scale, near typicalScale, and the sums at
// one position share a common factor.
func GenerateSums(shapes [][]int, typicalScale float64, seed uint64) (sums []int32) {
	random := rand.New(rand.NewPCG(seed, 1))
	for _, shape := range shapes {
		rank, width, rankStride, widthStride := shape[0], shape[1], shape[1], 1
		if shape[0] > shape[1] {
			rank, width, rankStride, widthStride = shape[1], shape[0], 1, shape[1]
		}
		loadings := make([]float64, rank)
		for index := range loadings {
			loadings[index] = 0.6 * random.NormFloat64()
		}
		tensor := make([]int32, rank*width)
		for position := range width {
			scale, factor := typicalScale*math.Exp(0.4*random.NormFloat64()), random.NormFloat64()
			for index, loading := range loadings {
				tensor[index*rankStride+position*widthStride] = int32(math.Round(scale * (random.NormFloat64() + loading*factor)))
			}
		}
		sums = append(sums, tensor...)
	}
	return sums
}
