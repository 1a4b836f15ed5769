// Package lint enforces the architecture as tests: which layer may import which, and that the state machines
// are deterministic. docs/internals/architecture.md gives the reasons.
package lint
