package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestParallelStepsAreIndependent requires the same result whether the stripes of a step run concurrently or one by
// one. Run it with -race, which then finds a stripe that changes shared state. It takes the flags of TestRandomFaults.
func TestParallelStepsAreIndependent(t *testing.T) {
	scenario := func(c *Cluster) {
		c.WaitUntilSettled()
		c.StartClients(12, 100*time.Millisecond)
		c.InjectRandomFaults(10 * time.Second)
		c.confirmNoPromotion()
		c.Converge()
	}
	for seed := *firstSeed; seed < *firstSeed+max(2, *seedCount/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, NodeCount: 2 + int(seed%2), ShardCount: 24}
			expected := runScenario(t, options, scenario)
			require.Positive(t, expected.Counts["parallel step"])
			options.UsesGoroutines = true
			require.Equal(t, expected, runScenario(t, options, scenario))
		})
	}
}
