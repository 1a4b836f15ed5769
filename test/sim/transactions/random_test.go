package transactions

import (
	"testing"
	"time"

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
