package main

import (
	"context"
	"errors"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// Exit codes.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitUnavailable = 3
	exitRefused     = 4
	exitCheckFailed = 5
)

const exitCodeHelp = `Exit codes:
  0  success
  1  failure, such as an unreadable or invalid file
  2  invalid command line
  3  the cluster is unreachable or has no quorum; the command may be repeated
  4  the cluster refused the request
  5  a check or verification found a problem`

// exitError is an error with an explicit exit code.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// withExitCode attaches an exit code to a non-nil error.
func withExitCode(code int, err error) error {
	return &exitError{code: code, err: err}
}

func getExitCode(err error) int {
	if explicit, ok := errors.AsType[*exitError](err); ok {
		return explicit.code
	}
	switch code := protocol.GetCode(err); {
	case code.IsRetryable(), errors.Is(err, client.ErrUnreachable), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	case code != "":
		return exitRefused
	default:
		return exitFailure
	}
}
