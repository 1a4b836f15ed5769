package sim

import (
	"os"
	"runtime/debug"
	"testing"
)

// gcPercent doubles the memory of a sweep, to about 250 MB a core, and saves a quarter of its CPU time.
const gcPercent = 400

func TestMain(m *testing.M) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	m.Run()
}
