//go:build !linux

package faults

import (
	"errors"
	"os"
)

func shutDownFileSystem(*os.File) error { return errors.ErrUnsupported }

func allocateFreeSpace(*os.File, int64) (int64, error) { return 0, errors.ErrUnsupported }
