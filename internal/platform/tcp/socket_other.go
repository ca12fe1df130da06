//go:build !linux

package tcp

import "syscall"

func configureSocket(string, string, syscall.RawConn) error { return nil }
