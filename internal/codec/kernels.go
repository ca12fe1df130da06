package codec

// kernelSet holds the inner loops that have an assembly version. Both versions give identical bits.
type kernelSet struct {
	decodeEntries func(entries []localEntry, tables *[updateContextCount]decodingTables, input []byte) segmentResult
}

var portableKernels = kernelSet{
	decodeEntries: decodeEntriesPortable,
}

// kernels is the fastest set that the processor supports. The build tag purego disables the assembly.
var kernels = portableKernels
