package daemon

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountIsBoundedUnlessConfigured(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct {
		adjustCount                 func()
		variable                    string
		initialCount, expectedCount int
	}{
		{raiseProcessorCount, "", 2, 4}, {raiseProcessorCount, "", 8, 8}, {raiseProcessorCount, "2", 2, 2},
		{limitProcessorCount, "", 8, 4}, {limitProcessorCount, "", 2, 2}, {limitProcessorCount, "8", 8, 8},
	} {
		t.Setenv("GOMAXPROCS", test.variable)
		runtime.GOMAXPROCS(test.initialCount)
		test.adjustCount()
		require.Equal(t, test.expectedCount, runtime.GOMAXPROCS(0), "%+v", test)
	}
}
