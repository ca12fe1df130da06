//go:build 386 || amd64 || arm || arm64 || loong64 || ppc64le || riscv64 || wasm

package weights

import "unsafe"

// ViewBytes returns the memory of values, without a copy. The build constraint admits only
// little-endian architectures, so the bytes are in the order that the formats specify.
func ViewBytes(values []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 4*len(values))
}
