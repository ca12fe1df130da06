//go:build !purego

package codec

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT {
		kernels = kernelSet{
			decodeEntries: decodeEntriesBMI2,
		}
	}
}

//go:noescape
func decodeEntriesBMI2(entries []localEntry, tables *[updateContextCount]decodingTables, input []byte) (result segmentResult)
