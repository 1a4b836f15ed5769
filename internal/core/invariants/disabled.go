//go:build !invariants

package invariants

// Enabled reports whether the build tag "invariants" is set, which turns on the expensive checks.
const Enabled = false
