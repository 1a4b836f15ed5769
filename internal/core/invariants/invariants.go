// Package invariants asserts conditions that only a programming error can violate.
//
// A violation panics, in production too: a process that stops costs time, and one that continues may give a wrong
// answer. Never assert on input from a client, a peer or a disk; return an error for that.
//
// An assertion that holds must not allocate. Arguments of type any escape to the heap even if they are not used,
// so a message with values goes behind the condition:
//
//	if next < current {
//		invariants.Failf("I5: stateID=%d is below the current stateID=%d", next, current)
//	}
//
// A check that is not constant in time goes behind Enabled.
package invariants

import "fmt"

// Assert panics with message, which should be a constant, unless condition holds.
func Assert(condition bool, message string) {
	if !condition {
		Failf("%s", message)
	}
}

// Failf panics with a formatted description of a violated invariant.
func Failf(format string, arguments ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, arguments...))
}
