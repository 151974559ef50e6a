package main

import (
	"errors"

	"github.com/roamkv/roamkv/internal/bench/cli"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// The exit codes, which docs/cli.md documents.
const (
	exitSuccess        = 0
	exitFailure        = 1
	exitUsage          = 2 // invalid arguments or configuration
	exitNegative       = 3 // the answer is no: not found, not healthy, not safe
	exitUnavailable    = 4 // nothing was applied; retry
	exitOutcomeUnknown = 5 // the change may have been applied
)

// exitError is an error that selects the exit code.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// withExitCode returns nil if err is nil.
func withExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

func getExitCode(err error) int {
	if coded, found := errors.AsType[exitError](err); found {
		return coded.code
	}
	if errors.As(err, new(node.OptionError)) || errors.As(err, new(cli.UsageError)) {
		return exitUsage
	}
	if reply, found := errors.AsType[*admin.Error](err); found {
		switch reply.Code {
		case admin.CodeInvalid:
			return exitUsage
		case admin.CodeNotFound, admin.CodeRefused, admin.CodeGap:
			return exitNegative
		case admin.CodeUnavailable:
			return exitUnavailable
		case admin.CodeOutcomeUnknown:
			return exitOutcomeUnknown
		}
	}
	return exitFailure
}
