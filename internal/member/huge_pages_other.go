//go:build !linux

package member

func adviseHugePages([]byte) {}
