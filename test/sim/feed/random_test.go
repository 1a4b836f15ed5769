package feed

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// drawOptions has pages that end within a transaction, and often a history that is much shorter than the feed.
func drawOptions(seed uint64) sim.Options {
	options := sim.DrawOptions(seed)
	options.Settings.FeedRetention, options.FeedPageSize = time.Hour, []int{200, 4 << 10, 0}[seed%3]
	return options
}

// startConsumers starts one of each mode. They crash at random, and one may have a prefix and a small buffer.
func startConsumers(c *sim.Cluster, options Options, prefixes ...string) (consumers []*Consumer) {
	observer := StartObserver(c)
	c.WaitUntilSettled()
	for _, options.IncludesSingleSite = range []bool{false, true} {
		options.Prefix, options.BufferSize = "", sim.DrawItem(c, []int{0, 256 << 10})
		if c.DrawChance(0.25) {
			options.Prefix = sim.DrawItem(c, append(prefixes, string(c.GetKeyPrefix(0))))
		}
		consumers = append(consumers, observer.StartConsumer(options))
	}
	for _, consumer := range consumers {
		consumer.CrashRandomly(c.DrawDuration(3*time.Second, 20*time.Second))
	}
	return consumers
}

func checkConsumers(consumers []*Consumer) {
	for _, consumer := range consumers {
		consumer.CheckCompleteness()
	}
}

// hasLossyRecovery reports whether a shard has had a forced recovery or a salvage.
func hasLossyRecovery(c *sim.Cluster) bool {
	for shard := range base.ShardID(c.Options.ShardCount) {
		if slices.ContainsFunc(c.GetNodes(), func(p *sim.Process) bool {
			group := p.GetGroup(shard)
			return group != nil && (group.GetTerm().GetRecoveryNumber()%base.RecoveriesPerGeneration != 0 || p.GetNode().GetStore().GetSalvageIndex(shard) != 0)
		}) {
			return true
		}
	}
	return false
}

// excuseLostDisks accepts the errors that the manual documents for the faults that destroy data.
func excuseLostDisks(c *sim.Cluster) func(error) bool {
	// A promotion without the disks of two nodes can lack both secondary replicas of a shard. Its topology gives such a node
	// another store.
	generation, lostNodeCount := c.Generation, 0
	countLostNodes := func() {
		if current := c.GetTopology(); current != nil && current.Generation > max(generation, 1) {
			generation = current.Generation
			for _, p := range c.GetSiteNodes(current.PrimarySite) {
				if node := current.FindNode(p.Spec.ID); p.IsDamaged || node == nil || node.StoreSerial != p.InspectDisk().Identity.Store.GetStoreSerial() {
					lostNodeCount++
				}
			}
		}
	}
	var observePromotions func()
	observePromotions = func() {
		countLostNodes()
		c.Schedule(10*time.Millisecond, observePromotions)
	}
	observePromotions()
	return func(err error) bool {
		if errors.Is(err, feedreader.ErrLost) {
			countLostNodes() // The error can precede the next observation.
			return hasLossyRecovery(c) || lostNodeCount >= 2
		}
		return errors.Is(err, feedreader.ErrExpired) && c.Counts["low disk space"]+c.Counts["unreadable values"]+c.Counts["unreadable key range"] > 0
	}
}

func TestRandomFaultsKeepFeedExact(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		consumers := startConsumers(c, Options{IsExcused: excuseLostDisks(c)})
		sim.RunRandomScenario(c)
		checkConsumers(consumers)
	}, drawOptions)
}

func TestRandomPromotionsKeepFeedExact(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		consumers := startConsumers(c, Options{IsExcused: excuseLostDisks(c), MayBePartial: func() bool { return c.Generation > 1 }})
		if sim.RunRandomPromotion(c); c.IsSettled() { // Otherwise too much was destroyed for a rejoin.
			checkConsumers(consumers)
		}
	}, drawOptions)
}
