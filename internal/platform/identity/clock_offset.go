//go:build !faults

package identity

const clockOffset = 0
