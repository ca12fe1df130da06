//go:build !linux

package wal

import (
	"errors"
	"os"
)

func allocateSpace(*os.File, int64) error { return errors.ErrUnsupported }
