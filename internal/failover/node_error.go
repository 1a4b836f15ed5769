package failover

import "errors"

// nodeError is the failure of one node in a step.
type nodeError struct {
	name  string
	cause error
}

func (e nodeError) Error() string { return "node " + e.name + ": " + e.cause.Error() }

func (e nodeError) Unwrap() error { return e.cause }

// Is matches a nodeError of the same node whose cause e wraps.
func (e nodeError) Is(target error) bool {
	expected, isNodeError := target.(nodeError)
	return isNodeError && expected.name == e.name && errors.Is(e.cause, expected.cause)
}
