package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
)

const (
	// A shard of bulkKeyCount values spans two delta chunks.
	bulkKeyCount  = 300
	bulkValueSize = 4000
	bulkShardSize = bulkKeyCount * bulkValueSize
	// Each disaster changes 4*changeCount keys of each shard: 1 in 25.
	changeCount = 3
)

// writeBulkKeys writes incompressible values to count keys of each shard, or deletes them if valueSize is zero.
func (c *Cluster) writeBulkKeys(first, count, valueSize int) {
	const keysPerCommand = 10
	for start, end := first, first+count; start < end; start += keysPerCommand {
		var operations []*Operation
		for shard := range base.ShardID(c.Options.ShardCount) {
			var update command.Command
			for number := start; number < min(start+keysPerCommand, end); number++ {
				write := command.Write{Key: fmt.Appendf(nil, "bulk-%d-%d", shard, number), Delete: valueSize == 0}
				for range valueSize {
					write.Value = append(write.Value, byte(c.Random.Uint32()))
				}
				update.Writes = append(update.Writes, write)
			}
			operations = append(operations, c.NewWrite(shard, update))
		}
		c.RunOperations(time.Minute, operations...)
	}
}

// divergeSites drops updates, deletes and inserts of the primary site by a promotion, and makes others afterwards.
// It returns the size of the values that the old primary lacks.
func (c *Cluster) divergeSites(primary base.SiteID, firstKey int) (changedSize int) {
	changeKeys := func(first int) {
		c.writeBulkKeys(first, changeCount, bulkValueSize)
		c.writeBulkKeys(first+changeCount, changeCount, 0)
		c.writeBulkKeys(first+bulkKeyCount, changeCount, bulkValueSize)
	}
	healLink := c.Network.CutLink()
	changeKeys(firstKey)
	// Promote would retry the dropped writes in the new generation.
	_, err := c.NewCoordinator(nil).FencePrimary(c.DestroySite(primary))
	if err == nil {
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
	}
	if err != nil {
		c.Failf("fence and promote: %v", err)
	}
	healLink()
	changeKeys(firstKey + 90)
	return 4 * changeCount * bulkValueSize * c.Options.ShardCount
}

// measureRejoin returns the catch-up bytes that cross the link in both directions. It calls onFrame with each frame.
func (c *Cluster) measureRejoin(site base.SiteID, onFrame func(*Frame)) (linkSize int) {
	return c.measureFilteredRejoin(site, func(frame *Frame) bool {
		onFrame(frame)
		return true
	})
}

func (c *Cluster) measureFilteredRejoin(site base.SiteID, isDelivered func(*Frame) bool) (linkSize int) {
	c.Network.Filter = func(frame *Frame) bool {
		if frame.Header.Kind == wire.KindCatchUp && frame.From.Spec.Site != frame.To.Spec.Site {
			linkSize += wire.HeaderSize + len(frame.Payload)
			return isDelivered(frame)
		}
		return true
	}
	c.Rejoin(site)
	c.WaitUntilSettled()
	c.Network.Filter = nil
	c.StopClients()
	c.CheckReplicas()
	return linkSize
}

func runWithBulkKeys(t *testing.T, shardCount int, scenario func(*Cluster)) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: shardCount, CheckpointSize: 256 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.writeBulkKeys(0, bulkKeyCount, bulkValueSize)
		scenario(c)
	})
}

func TestRejoinTransfersOnlyChangesAfterEachPromotion(t *testing.T) {
	runWithBulkKeys(t, 3, func(c *Cluster) {
		for index, primary := range []base.SiteID{east, west, east} {
			changedSize := c.divergeSites(primary, 10*index)
			linkSize := c.measureRejoin(primary, func(*Frame) {})
			t.Logf("linkSize=%d changedSize=%d", linkSize, changedSize)
			require.Less(t, linkSize, changedSize*13/10)
		}
	})
}

// The promoted site's layouts are irregular, so only the promotion's plan says which nodes of the old site hold a shard.
func TestRejoinIsIncrementalAfterNodeMissedPromotion(t *testing.T) {
	runWithBulkKeys(t, 2, func(c *Cluster) {
		c.GetLayout(0)[topology.SlotLearner].holdDown()
		changedSize := c.divergeSites(east, 0)
		c.AllowsRebuilds = true
		linkSize := c.measureRejoin(east, func(*Frame) { c.Schedule(0, func() { c.RestoreSite(west) }) })
		require.Less(t, linkSize, changedSize*13/10)
	})
}

// The sender or the receiver of one catch-up frame loses power.
func TestIncrementalRejoinSurvivesCrashAtEveryFrame(t *testing.T) {
	const frameCount = 12
	for index := range 2 * frameCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithBulkKeys(t, 1, func(c *Cluster) {
				c.divergeSites(east, 0)
				remainingCount := index / 2
				linkSize := c.measureRejoin(east, func(frame *Frame) {
					if remainingCount--; remainingCount == -1 {
						victim := []*Process{frame.From, frame.To}[index%2]
						c.Schedule(0, victim.CutPower)
						c.Schedule(200*time.Millisecond, victim.Start)
					}
				})
				require.Negative(t, remainingCount, "the rejoin had fewer frames")
				require.Less(t, linkSize, bulkShardSize/5)
			})
		})
	}
}

// Lost frames end sessions, so exchanges restart on snapshots that the clients have changed meanwhile.
func TestIncrementalRejoinUnderLoadAndFrameLoss(t *testing.T) {
	runWithBulkKeys(t, 3, func(c *Cluster) {
		c.divergeSites(east, 0)
		bulkCount := len(c.Operations)
		c.StartClients(4, 10*time.Millisecond)
		c.Network.LossRate = 0.02
		c.Schedule(20*time.Second, func() { c.Network.LossRate = 0 })
		require.Less(t, c.measureRejoin(east, func(*Frame) {}), bulkShardSize)
		c.ResolveOperations()
		c.CheckHistory(c.Operations[bulkCount:]) // The model has only the clients' keys.
	})
}

func TestRejoinFromRolledBackDisksTransfersWhatTheyLack(t *testing.T) {
	runWithBulkKeys(t, 1, func(c *Cluster) {
		nodes := c.GetSiteNodes(east)
		var backups []Backup
		for _, p := range nodes {
			backups = append(backups, p.CopyDisk())
		}
		const lateCount = 20
		c.writeBulkKeys(200, lateCount, bulkValueSize)
		// The disks lack the value and the undo record of each late update.
		changedSize := c.divergeSites(east, 0) + 2*lateCount*bulkValueSize
		for index, p := range nodes {
			p.RestoreDisk(backups[index])
		}
		require.Less(t, c.measureRejoin(east, func(*Frame) {}), changedSize*13/10)
	})
}

func TestRejoinCopiesOnlyShardsWithoutBasis(t *testing.T) {
	runWithBulkKeys(t, 2, func(c *Cluster) {
		wiped, kept := c.GetLayout(0), c.GetLayout(1)
		changedSize := c.divergeSites(east, 0)
		for _, p := range wiped[:2] {
			require.False(t, slices.Contains(kept[:], p))
			p.WipeDisk()
		}
		linkSize := c.measureRejoin(east, func(*Frame) {})
		require.Greater(t, linkSize, bulkShardSize)
		require.Less(t, linkSize, (bulkShardSize+changedSize)*11/10)
	})
}

// runOnSlowLink runs scenario on a link on which every answer with data is sent in fragments.
func runOnSlowLink(t *testing.T, shardCount, keyCount int, scenario func(c *Cluster, changedSize int)) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond, settings.RecoverAfter = 4_000_000, 2*time.Second
	options := Options{Seed: 1, NodeCount: 2, ShardCount: shardCount, Settings: settings, CheckpointSize: 1 << 20}
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		c.writeBulkKeys(0, keyCount, bulkValueSize)
		changedSize := c.divergeSites(east, 0)
		c.Network.LinkBytesPerSecond = int(settings.LinkBitsPerSecond / 8)
		scenario(c, changedSize)
	})
}

// Each source has more shards than it serves at once.
func TestIncrementalRejoinCrossesSlowLinkOnce(t *testing.T) {
	runOnSlowLink(t, 48, 20, func(c *Cluster, changedSize int) {
		require.Less(t, c.measureRejoin(east, func(*Frame) {}), changedSize*115/100, "no learner may cross the link")
	})
}

func TestIncrementalRejoinResumesAfterLostFragments(t *testing.T) {
	runOnSlowLink(t, 1, bulkKeyCount, func(c *Cluster, changedSize int) {
		frameCount := 0
		linkSize := c.measureFilteredRejoin(east, func(*Frame) bool {
			frameCount++
			return frameCount%7 != 0
		})
		require.Less(t, linkSize, 2*changedSize)
	})
}
