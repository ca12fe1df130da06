//go:build !linux

package wan

import (
	"errors"
	"net/netip"
	"os"
)

const isPrivateNamespace = false

var errNotLinux = errors.New("an emulated network needs Linux")

// EnterPrivateNamespace fails on this system.
func EnterPrivateNamespace() error { return errNotLinux }

func createNamespace(func() error) (*os.File, error) { return nil, errNotLinux }

func createDevice(netip.Addr, int, int, string) ([]*os.File, error) { return nil, errNotLinux }
