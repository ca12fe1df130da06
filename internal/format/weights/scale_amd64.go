//go:build !purego

package weights

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		addScaledVectors = addScaledAVX2
	}
}

//go:noescape
func addScaledAVX2(destination, source []float32, sums []int32, factor float32)
