package chaos

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
)

var checksRealTime = flag.Bool("real-time", false, "run the tests of stall bounds, which need an otherwise idle machine")

// With the default settings, no fault may stall a shard or a request beyond max_write_stall.
func TestScenariosStayWithinMaxWriteStall(t *testing.T) {
	if !*checksRealTime {
		t.Skip("requires -real-time")
	}
	const maxWriteStallMilliseconds = 10_000.0
	for name, duration := range map[string]time.Duration{
		"link-cut": time.Second, "primary-kill": longFault, "secondary-pause": longFault,
		"flap-short": flapPeriod + shortOutage, "flap-recovery": 0, "gray-link": longFault,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := makeTestOptions(t)
			options.Duration, options.Cluster.Settings = duration, topology.Settings{}
			result := RunScenario(t.Context(), FindScenario(name), options)
			require.Empty(t, result.ListFailures(false))
			require.NotEmpty(t, result.Loads)
			for _, finished := range result.Loads {
				t.Logf("max_stall_ms=%.0f, max_request_ms=%.0f", float64(finished.MaxStall), float64(finished.MaxRequestTime))
				require.LessOrEqual(t, float64(max(finished.MaxStall, finished.MaxRequestTime)), maxWriteStallMilliseconds)
			}
		})
	}
}
