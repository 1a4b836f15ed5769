package failover

import (
	"errors"
)

// NodeError is the failure of one node in a step.
type NodeError struct {
	Name  string
	Cause error
}

func (e NodeError) Error() string { return "node " + e.Name + ": " + e.Cause.Error() }

func (e NodeError) Unwrap() error { return e.Cause }

// Is matches a NodeError of the same node whose cause e wraps.
func (e NodeError) Is(target error) bool {
	expected, isNodeError := target.(NodeError)
	return isNodeError && expected.Name == e.Name && errors.Is(e.Cause, expected.Cause)
}
