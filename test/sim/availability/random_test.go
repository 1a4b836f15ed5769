package availability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// TestRandomFaults runs RunRandomScenario for each seed. Replay a failure with -seeds 1 -first-seed SEED -log.
func TestRandomFaults(t *testing.T) { simtest.RunSeeds(t, sim.RunRandomScenario) }

// TestSeedReplaysIdentically detects a machine that depends on map order, a real clock or global state.
func TestSeedReplaysIdentically(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+max(2, *simtest.SeedCount/20); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected := simtest.RunScenario(t, sim.DrawOptions(seed), sim.RunRandomScenario)
			require.Equal(t, expected, simtest.RunScenario(t, sim.DrawOptions(seed), sim.RunRandomScenario))
		})
	}
}

// TestParallelStepsAreIndependent requires the same result whether the stripes of a step run concurrently or one by
// one. Run it with -race, which then finds a stripe that changes shared state. It takes the flags of TestRandomFaults.
func TestParallelStepsAreIndependent(t *testing.T) {
	scenario := func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(12, 100*time.Millisecond)
		c.Bank.StartWorkload(100 * time.Millisecond)
		c.InjectRandomFaults(10 * time.Second)
		c.ConfirmNoPromotion()
		c.Converge()
	}
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+max(2, *simtest.SeedCount/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: seed, NodeCount: 2 + int(seed%2), ShardCount: 24}
			expected := simtest.RunScenario(t, options, scenario)
			require.Positive(t, expected.Counts["parallel step"])
			options.UsesGoroutines = true
			require.Equal(t, expected, simtest.RunScenario(t, options, scenario))
		})
	}
}

// After a short drop, the leaders of all stripes become protected again in one tick. Run it with -race too.
func TestParallelStepsAreIndependentAfterLinkDrops(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 128, UsesGoroutines: true}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(12, 20*time.Millisecond)
		for duration := 300 * time.Millisecond; duration <= time.Second; duration += 100 * time.Millisecond {
			c.Schedule(duration, c.Network.CutLink())
			for deadline := c.GetTime() + duration + time.Second; c.GetTime() < deadline; c.RunFor(50 * time.Millisecond) {
				require.Zero(t, c.GetSummary().ThirdVoterShardCount, "a site of two nodes has no host for a third voter")
			}
		}
	})
}
