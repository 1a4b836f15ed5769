package simtest

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/puvela/twinkv/test/sim"
)

var (
	SeedCount = flag.Uint64("seeds", 8, "number of random simulations")
	FirstSeed = flag.Uint64("first-seed", 1, "seed of the first random simulation")
	printsLog = flag.Bool("log", false, "print faults and the logs of all processes")
)

func RunScenario(t *testing.T, options sim.Options, scenario func(*sim.Cluster)) sim.Result {
	t.Helper()
	if *printsLog {
		options.Log = os.Stdout
	}
	result, err := sim.Run(options, scenario)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func RunSeeds(t *testing.T, scenario func(*sim.Cluster)) {
	RunSeedsWithOptions(t, func(c *sim.Cluster) { c.RunWithStatusChecks(scenario) }, sim.DrawOptions)
}

func RunSeedsWithOptions(t *testing.T, scenario func(*sim.Cluster), drawOptions func(seed uint64) sim.Options) {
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
	for seed := *FirstSeed; seed < *FirstSeed+*SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := RunScenario(t, drawOptions(seed), scenario)
			mutex.Lock()
			defer mutex.Unlock()
			duration += result.Duration
			for name, count := range result.Counts {
				counts[name] += count
			}
		})
	}
}

// gcPercent doubles the memory of a sweep, to about 250 MB a core, and saves a quarter of its CPU time.
const gcPercent = 400

// RunTests is the body of each package's TestMain.
func RunTests(m *testing.M) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	m.Run()
}
