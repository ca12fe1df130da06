package weights

// vectorLength is the number of values that addScaledVectors handles at a time.
const vectorLength = 8

// addScaledVectors is the fastest version of addScaledPortable that the processor supports. It needs
// a multiple of vectorLength sums. The build tag purego disables the assembly.
var addScaledVectors = addScaledPortable

func addScaledSums(destination, source []float32, sums []int32, factor float32) {
	split := len(sums) / vectorLength * vectorLength
	addScaledVectors(destination[:split], source[:split], sums[:split], factor)
	addScaledPortable(destination[split:], source[split:], sums[split:], factor)
}

func addScaledPortable(destination, source []float32, sums []int32, factor float32) {
	destination, source = destination[:len(sums)], source[:len(sums)]
	for index, sum := range sums {
		// The explicit conversion rounds the product, which forbids a fused multiply-add.
		destination[index] = source[index] + float32(factor*float32(sum))
	}
}
