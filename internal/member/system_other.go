//go:build !linux

package member

import "os"

func allocateVector(length int) (values []float32, release func(), err error) {
	return make([]float32, length), func() {}, nil
}

func startWriteback(*os.File, int, int) {}
