// Package adminclient calls the Admin service for an operator, and waits for the work that the controller then does.
//
// The error of an action whose response is lost wraps ErrUnknownOutcome, also after a retry that was refused. A wait has no
// time limit while the status shows progress.
package adminclient
