// Package cmdutil has what the command groups share: the global flags and the environment, the output formats, and the
// exit codes. Procedures that act on a cluster belong in the packages below ops.
package cmdutil
