package cmdutil

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/ops/adminclient"
)

// The exit codes. docs/using/cli.md documents them.
const (
	ExitSuccess         = 0
	ExitFailure         = 1 // The operation failed.
	ExitUsage           = 2 // A flag, an argument or an input file is invalid.
	ExitUnreachable     = 3 // No endpoint answered.
	ExitNotFound        = 4 // The key is absent.
	ExitConditionFailed = 5 // A condition did not hold and nothing was written.
	ExitOutcomeUnknown  = 6 // The write may have been applied.
	ExitOutputFailed    = 7 // The operation succeeded, and stdout refused its result.
)

// exitError attaches an exit code to an error.
type exitError struct {
	error
	code int
}

func (e *exitError) Unwrap() error { return e.error }

func AttachExitCode(code int, err error) error { return &exitError{error: err, code: code} }

// NewUsageError formats an error that exits with ExitUsage.
func NewUsageError(format string, arguments ...any) error {
	return AttachExitCode(ExitUsage, fmt.Errorf(format, arguments...))
}

func GetExitCode(err error) int {
	switch coded, found := errors.AsType[*exitError](err); {
	case found:
		return coded.code
	case errors.Is(err, adminclient.ErrUnreachable):
		return ExitUnreachable
	case errors.Is(err, adminclient.ErrInvalidRequest):
		return ExitUsage
	default:
		return ExitFailure
	}
}
