//go:build !linux

package tcp

import (
	"net"
	"syscall"
)

func configureSocket(string, string, syscall.RawConn) error { return nil }

func monitorConnection(connection net.Conn) net.Conn { return connection }

func enableCongestionMonitor() {}
