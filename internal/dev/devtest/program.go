package devtest

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of a program of another project. Without it, the test is skipped, unless TWINKV_REQUIRE_PROGRAMS is set.
func FindProgram(tb testing.TB, name string) string {
	tb.Helper()
	path, err := exec.LookPath(name)
	switch {
	case err == nil:
	case os.Getenv("TWINKV_REQUIRE_PROGRAMS") != "":
		tb.Fatal(err)
	default:
		tb.Skip(err)
	}
	return path
}
