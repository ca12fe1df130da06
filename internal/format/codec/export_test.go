package codec

// RunWithPortableKernels calls run with the assembly disabled. No other test may run concurrently.
func RunWithPortableKernels(run func()) {
	selected := kernels
	defer func() { kernels = selected }()
	kernels = portableKernels
	run()
}
