package cli

import (
	"errors"
	"fmt"
)

// The exit codes. docs/using/cli.md documents them.
const (
	exitSuccess         = 0
	exitFailure         = 1 // The operation failed.
	exitUsage           = 2 // A flag, an argument or an input file is invalid.
	exitUnreachable     = 3 // No endpoint answered.
	exitNotFound        = 4 // The key is absent.
	exitConditionFailed = 5 // A condition did not hold and nothing was written.
	exitOutcomeUnknown  = 6 // The write may have been applied.
	exitOutputFailed    = 7 // The operation succeeded, and stdout refused its result.
)

// exitError attaches an exit code to an error.
type exitError struct {
	error
	code int
}

func (e *exitError) Unwrap() error { return e.error }

func attachExitCode(code int, err error) error { return &exitError{error: err, code: code} }

// newUsageError formats an error that exits with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return attachExitCode(exitUsage, fmt.Errorf(format, arguments...))
}

func getExitCode(err error) int {
	if coded, found := errors.AsType[*exitError](err); found {
		return coded.code
	}
	return exitFailure
}
