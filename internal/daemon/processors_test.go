package daemon

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountHasMinimumUnlessConfigured(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct {
		variable                    string
		initialCount, expectedCount int
	}{{"", 2, 4}, {"", 8, 8}, {"2", 2, 2}} {
		t.Setenv("GOMAXPROCS", test.variable)
		runtime.GOMAXPROCS(test.initialCount)
		raiseProcessorCount()
		require.Equal(t, test.expectedCount, runtime.GOMAXPROCS(0), "%+v", test)
	}
}
