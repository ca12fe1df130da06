//go:build !faults

package wallclock

const offset = 0
