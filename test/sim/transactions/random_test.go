package transactions

import (
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// wideShardCount exceeds the 64 shards above which a transaction is wide.
const wideShardCount = 66

// TestRandomContention overlaps far more transactions with each fault than TestRandomFaults does. It takes the same flags.
func TestRandomContention(t *testing.T) {
	simtest.RunSeedsWithOptions(t, runBankUnderFaults(20*time.Millisecond, 6*time.Second), func(seed uint64) sim.Options {
		options := sim.DrawOptions(seed)
		options.ShardCount = max(options.ShardCount, 2)
		return options
	})
}

// TestRandomWideTransactions has settlements of all shards, beside transfers and reads of their accounts.
func TestRandomWideTransactions(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		c.Bank.IsWide = true
		runBankUnderFaults(300*time.Millisecond, 4*time.Second)(c)
	}, func(seed uint64) sim.Options {
		return sim.Options{Seed: seed, NodeCount: 2 + int(seed%2), ShardCount: wideShardCount}
	})
}

// TestRandomStalledIntents loses the steps and the votes of some attempts for up to 2 s. Their keys stall, so additions pass
// the waiters, and wide transactions give up their turn. Every third seed has those.
func TestRandomStalledIntents(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		f, releaseTimes := &fixture{Cluster: c, t: t}, map[transaction.AttemptID]time.Duration{}
		stalls := f.dropItems(func(i *item) bool {
			if i.message == nil || i.message.Step.Kind == transaction.StepPrepare && i.shard%2 == 0 {
				return false
			}
			attempt := i.message.Step.Attempt
			if _, isKnown := releaseTimes[attempt]; !isKnown {
				if releaseTimes[attempt] = 0; c.DrawChance(0.1) {
					releaseTimes[attempt] = c.GetTime() + c.DrawDuration(50*time.Millisecond, 2*time.Second)
				}
			}
			return c.GetTime() < releaseTimes[attempt]
		})
		c.Bank.IsWide = c.Options.ShardCount == wideShardCount
		c.WaitUntilSettled()
		c.Bank.StartWorkload(30 * time.Millisecond)
		c.RunFor(6 * time.Second)
		c.InjectRandomFaults(3 * time.Second)
		c.ConfirmNoPromotion()
		stalls.release()
		c.StopClients()
		c.Converge()
		c.Counts["dropped transaction message"] += len(stalls.dropped)
	}, func(seed uint64) sim.Options {
		options := sim.Options{Seed: seed, ShardCount: []int{wideShardCount, 3, 6}[seed%3]}
		if seed%4 == 0 { // No shard reports a wait.
			options.Versions = version.Range{Min: version.V5, Max: version.V5}
		}
		return options
	})
}

func runBankUnderFaults(interval, duration time.Duration) func(*sim.Cluster) {
	return func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Bank.StartWorkload(interval)
		c.RunFor(c.DrawDuration(0, time.Second))
		c.InjectRandomFaults(duration)
		c.ConfirmNoPromotion()
		c.RunFor(c.DrawDuration(0, time.Second))
		c.StopClients()
		c.Converge()
	}
}
