package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	seedCount = flag.Uint64("seeds", 8, "number of random simulations")
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first random simulation")
	printsLog = flag.Bool("log", false, "print faults and the logs of all processes")
)

func runScenario(t *testing.T, options Options, scenario func(*Cluster)) Result {
	t.Helper()
	if *printsLog {
		options.Log = os.Stdout
	}
	result, err := Run(options, scenario)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// TestRandomFaults runs RunRandomScenario for each seed. Replay a failure with -seeds 1 -first-seed SEED -log.
func TestRandomFaults(t *testing.T) { runSeeds(t, RunRandomScenario) }

func runSeeds(t *testing.T, scenario func(*Cluster)) {
	runSeedsWithOptions(t, func(c *Cluster) { c.RunWithStatusChecks(scenario) }, DrawOptions)
}

func runSeedsWithOptions(t *testing.T, scenario func(*Cluster), drawOptions func(seed uint64) Options) {
	var mutex sync.Mutex
	var duration time.Duration
	counts := map[string]int{}
	t.Cleanup(func() {
		summary := fmt.Sprintf("simulated time: %s", duration.Round(time.Second))
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			summary += fmt.Sprintf("\n%s: %d", name, counts[name])
		}
		t.Log(summary)
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, drawOptions(seed), scenario)
			mutex.Lock()
			defer mutex.Unlock()
			duration += result.Duration
			for name, count := range result.Counts {
				counts[name] += count
			}
		})
	}
}

// TestSeedReplaysIdentically detects a machine that depends on map order, a real clock or global state.
func TestSeedReplaysIdentically(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(2, *seedCount/20); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected := runScenario(t, DrawOptions(seed), RunRandomScenario)
			require.Equal(t, expected, runScenario(t, DrawOptions(seed), RunRandomScenario))
		})
	}
}
