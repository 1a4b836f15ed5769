package pairs

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const (
	// observationDuration is how long puts start after the second fault.
	observationDuration = 15 * time.Second
	// commandSettleDuration is the time after a command from which no put may fail.
	commandSettleDuration = 10 * time.Second
)

var (
	gaps = []time.Duration{0, time.Second, 10 * time.Second}

	runsAllGaps  = flag.Bool("all-gaps", false, "run all 300 cases")
	updatesTable = flag.Bool("update", false, "write the outcomes to "+tablePath)
)

type pair struct {
	first, second string
	gap           time.Duration
}

func (p pair) String() string { return fmt.Sprintf("%s,%s,%s", p.first, p.second, p.gap) }

// outcome is outcomeNoFailure, outcomeStuck, or the name of the command after which no write fails.
type outcome string

const (
	outcomeNoFailure outcome = "no failure"
	// outcomeStuck means that writes fail, and that the status prints no command that ends this.
	outcomeStuck outcome = "stuck"
)

// listPairs returns every ordered pair. Without -all-gaps, each has the gap of 1 s, and every second one also 0 s: the
// order of simultaneous faults hardly matters, and after 10 s the cluster has recovered from the first.
func listPairs() (pairs []pair) {
	for firstIndex, first := range faults {
		for secondIndex, second := range faults {
			for _, gap := range gaps {
				if *runsAllGaps || *updatesTable || gap == time.Second || gap == 0 && firstIndex <= secondIndex {
					pairs = append(pairs, pair{first.name, second.name, gap})
				}
			}
		}
	}
	return pairs
}

func findFault(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

func runPair(t *testing.T, p pair) outcome {
	return runFaults(t, p.gap, func(faultTargets *targets) {
		findFault(p.first).inject(faultTargets)
		faultTargets.cluster.Schedule(p.gap, func() { findFault(p.second).inject(faultTargets) })
	})
}

// runFaults calls startFaults under load. The last fault must begin within duration.
func runFaults(t *testing.T, duration time.Duration, startFaults func(*targets)) (result outcome) {
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 4, Settings: topology.MakeDefaultSettings()}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		writes := newWorkload(c)
		c.Schedule(time.Second, func() { startFaults(&targets{cluster: c}) })
		if writes.runWrites(time.Second+duration+observationDuration) == 0 {
			t.Logf("longestStall=%s", writes.longestStall)
			writes.checkHistory()
			result = outcomeNoFailure
		} else {
			result = followAdvice(t, c, writes)
		}
	})
	return result
}

func followAdvice(t *testing.T, c *sim.Cluster, writes *workload) outcome {
	advice := fetchAdvice(c)
	command, err := runPrintedCommand(c, advice)
	t.Logf("failureCount=%d advice=%q error=%v", writes.failureCount, advice, err)
	if err != nil {
		return outcomeStuck
	}
	c.RunFor(commandSettleDuration)
	if writes.runWrites(2*time.Second) > 0 {
		return outcomeStuck
	}
	if !command.mayLoseWrites {
		writes.checkHistory()
	}
	return outcome(command.name)
}

// runPairs returns the outcomes of those pairs that -run selects.
func runPairs(t *testing.T, pairs []pair) map[pair]outcome {
	var mutex sync.Mutex
	outcomes := map[pair]outcome{}
	t.Run("pair", func(t *testing.T) {
		for _, p := range pairs {
			t.Run(p.String(), func(t *testing.T) {
				t.Parallel()
				result := runPair(t, p)
				mutex.Lock()
				defer mutex.Unlock()
				outcomes[p] = result
			})
		}
	})
	return outcomes
}

// A pair for which the table names a command may also fail no write, because that can depend on milliseconds.
func TestPairs(t *testing.T) {
	expected := readTable(t)
	if *updatesTable {
		maps.Copy(expected, runPairs(t, listPairs()))
		writeTable(t, expected)
		return
	}
	require.Len(t, expected, len(faults)*len(faults)*len(gaps))
	require.NotContains(t, slices.Collect(maps.Values(expected)), outcomeStuck)
	for p, actual := range runPairs(t, listPairs()) {
		assert.Contains(t, []outcome{outcomeNoFailure, expected[p]}, actual, "pair=%s", p)
	}
}

// With few shards, a switchover ends within the gap of 1 s. With thousands, the second fault can hit the shards' moves.
func TestFaultWhileSwitchoverMovesShards(t *testing.T) {
	for _, second := range faults {
		t.Run(second.name, func(t *testing.T) {
			t.Parallel()
			actual := runFaults(t, time.Second, func(faultTargets *targets) {
				c := faultTargets.cluster
				formerLayout := c.GetLayout(0)
				var injectAfterExchange func()
				injectAfterExchange = func() {
					if c.GetLayout(0) == formerLayout {
						c.Schedule(time.Millisecond, injectAfterExchange)
					} else {
						second.inject(faultTargets)
					}
				}
				findFault("switchover").inject(faultTargets)
				injectAfterExchange()
			})
			expected := outcomeNoFailure
			if second.name == "link-cut" {
				expected = "dr fence"
			}
			require.Equal(t, expected, actual)
		})
	}
}
