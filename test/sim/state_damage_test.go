package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
)

type shardLayout = [topology.SlotCount]*Process

// runStorageTest runs script after keys 0 and 1 of two shards are on all replicas. No store may be rebuilt.
func runStorageTest(t *testing.T, name string, script func(t *testing.T, c *Cluster, layout shardLayout)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 2, CheckpointSize: 8 << 10}, func(c *Cluster) {
			c.WaitUntilSettled()
			c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1), c.NewPut(1, 0), c.NewPut(1, 1))
			c.CheckReplicas()
			script(t, c, c.GetLayout(0))
			c.Converge()
			require.Zero(t, c.counts["rebuild"])
		})
	})
}

func (c *Cluster) waitForRepairs(minCount uint64, processes ...*Process) {
	c.PollUntil("the repairs", time.Minute, func() bool {
		return !slices.ContainsFunc(processes, func(p *Process) bool {
			storage := p.GetNode().CollectMeasurements().Storage
			return storage.DamagedReplicaCount > 0 || storage.RepairedReplicaCount < minCount
		})
	})
}

// runAttempt sends operation to the leader once, and returns the code of the response.
func (c *Cluster) runAttempt(operation *Operation) command.Code {
	return c.runSingleAttempt(operation).Response.Code
}

func (c *Cluster) cutLinkUntilAsync() (heal func()) {
	heal = c.Network.CutLink()
	c.WaitUntil("async", time.Minute, func() bool { return c.GetStateID().GetMode() == base.ModeAsync })
	return heal
}

func TestDamagedReplicaIsRepaired(t *testing.T) {
	runStorageTest(t, "found by the scrub on three replicas", func(_ *testing.T, c *Cluster, layout shardLayout) {
		for _, p := range layout[:3] {
			p.DamageValue(0, 1)
			p.Storage.State.StartScrub()
		}
		c.waitForRepairs(1, layout[:3]...)
	})
	runStorageTest(t, "found by a condition on the leader", func(t *testing.T, c *Cluster, layout shardLayout) {
		layout[0].DamageValue(0, 1)
		key := c.GetKey(0, 1)
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key}}})
		c.RunOperations(3*time.Second, insert, c.NewPut(0, 0), c.NewPut(1, 0))
		require.Equal(t, command.StatusConditionFailed, insert.Response.Result.Status)
		c.waitForRepairs(1, layout[0])
	})
	runStorageTest(t, "different shards of both partners in async", func(_ *testing.T, c *Cluster, layout shardLayout) {
		defer c.cutLinkUntilAsync()()
		c.FindLeader(0).DamageValue(0, 1)
		c.GetLayout(0)[1].DamageValue(1, 1)
		layout[1].Storage.State.StartScrub()
		c.RunOperations(3*time.Second, c.NewGet(0, 1), c.NewGet(1, 1), c.NewPut(0, 0), c.NewPut(1, 0))
		c.waitForRepairs(1, layout[:2]...)
	})
	runStorageTest(t, "one shard of both partners in async", func(t *testing.T, c *Cluster, layout shardLayout) {
		heal := c.cutLinkUntilAsync()
		for keyIndex, p := range layout[:2] {
			p.DamageValue(0, keyIndex)
			p.Storage.State.StartScrub()
		}
		c.RunFor(time.Second)
		damagedIndex := slices.Index(layout[:], c.FindLeader(0))
		require.Equal(t, command.CodeNotLeader, c.runAttempt(c.NewGet(0, damagedIndex)))
		c.RunOperations(3*time.Second, c.NewGet(0, 1-damagedIndex), c.NewPut(0, 2))
		heal()
		c.waitForRepairs(1, layout[:2]...)
	})
	runStorageTest(t, "unreadable range with the shard records", func(_ *testing.T, c *Cluster, layout shardLayout) {
		c.StartClients(3, 50*time.Millisecond)
		layout[0].Storage.State.DamageRange(engine.KeyRange{Start: []byte("a"), End: []byte("t")})
		c.waitForRepairs(2, layout[0])
		// The rest of the range, which has the shard records, is discarded at a tick after the last repair.
		state := layout[0].Storage.State
		c.WaitUntil("the discarded range", time.Second, func() bool {
			return !slices.ContainsFunc(state.GetEngine().TakeDamage().Ranges, func(keys engine.KeyRange) bool {
				hasArchive := keys.Contains([]byte("a")) || keys.Contains([]byte("n"))
				return !hasArchive || keys.Contains([]byte("d")) || keys.Contains([]byte("s"))
			})
		})
		// No copy restores an archive, so its part is read again for 15 s.
		c.PollUntil("the discarded archives", 15*time.Second, func() bool { return len(state.GetEngine().TakeDamage().Ranges) == 0 })
		layout[0].CutPower()
		layout[0].Start()
	})
}

func TestUnreadableRangeIsKeptWithoutAnotherCopy(t *testing.T) {
	runStorageTest(t, "isolated", func(t *testing.T, c *Cluster, layout shardLayout) {
		heal := c.Network.Block(layout[:1], c.Processes)
		layout[0].Storage.State.DamageRange(engine.KeyRange{Start: []byte("d"), End: []byte("e")})
		c.RunFor(10 * time.Second)
		require.Len(t, layout[0].Storage.State.GetEngine().TakeDamage().Ranges, 1)
		heal()
		c.waitForRepairs(2, layout[0])
	})
}

// A copies shard 0 from B, and later shard 1 from L. By then B is gone, and the shard 0 of L is damaged.
func TestUnreadableRangeIsKeptAfterItsSourceIsLost(t *testing.T) {
	runStorageTest(t, "two sources", func(t *testing.T, c *Cluster, layout shardLayout) {
		a, b, s, l := layout[0], layout[1], layout[2], layout[3]
		s.Kill()
		healLearner := c.Network.Block([]*Process{l}, c.GetNodes())
		b.DamageValue(1, 0)
		l.DamageValue(0, 0)
		b.Storage.State.StartScrub()
		l.Storage.State.StartScrub()
		a.Storage.State.DamageRange(engine.KeyRange{Start: []byte("d"), End: []byte("e")})
		getRepairCount := func() uint64 { return a.GetNode().CollectMeasurements().Storage.RepairedReplicaCount }
		c.RunFor(10 * time.Second)
		firstCount := getRepairCount()
		require.Positive(t, firstCount)
		require.Len(t, a.Storage.State.GetEngine().TakeDamage().Ranges, 1)
		b.Kill()
		c.RunFor(2 * time.Second)
		healLearner()
		c.RunFor(10 * time.Second)
		require.Greater(t, getRepairCount(), firstCount)
		require.Zero(t, a.GetNode().CollectMeasurements().Storage.DamagedReplicaCount, "A has lost its copy of shard 0")
		c.startAllExcept()
		c.PollUntil("the discarded range", time.Minute, func() bool { return len(a.Storage.State.GetEngine().TakeDamage().Ranges) == 0 })
	})
}

func TestFullDiskRefusesOnlyPuts(t *testing.T) {
	runStorageTest(t, "each replica", func(t *testing.T, c *Cluster, layout shardLayout) {
		for _, p := range layout {
			for _, level := range []space.Level{space.LevelFull, space.LevelExhausted} {
				p.DiskUsage.Level = level
				c.RunFor(time.Second)
				require.Equal(t, command.CodeDiskFull, c.runAttempt(c.NewPut(0, 0)))
				require.Equal(t, command.CodeOK, c.runAttempt(c.NewGet(0, 0)))
				deletion := command.Command{Writes: []command.Write{{Key: c.GetKey(0, 1), Delete: true}}}
				require.Equal(t, command.CodeOK, c.runAttempt(c.NewWrite(0, deletion)))
			}
			p.DiskUsage.Level = space.LevelLow
			c.RunFor(time.Second)
			require.Equal(t, command.CodeOK, c.runAttempt(c.NewPut(0, 0)))
		}
	})
}

func TestIdleNodesFreeTheirArchives(t *testing.T) {
	hasArchive := func(p *Process) bool {
		state, _ := p.GetNode().GetStore().GetShardState(0)
		return state.ArchiveSize > 0
	}
	for _, name := range []string{"after the catch-up", "on a low disk"} {
		runStorageTest(t, name, func(t *testing.T, c *Cluster, layout shardLayout) {
			heal := c.cutLinkUntilAsync()
			for range 20 {
				c.RunOperations(time.Minute, c.NewPut(0, 0))
			}
			require.True(t, hasArchive(layout[0]) && hasArchive(layout[1]))
			if name == "on a low disk" {
				defer heal()
				for _, p := range layout {
					p.DiskUsage = space.Usage{Level: space.LevelLow, ReserveSize: 1 << 20}
				}
			} else {
				heal()
			}
			c.PollUntil("empty archives", time.Minute, func() bool { return !slices.ContainsFunc(layout[:], hasArchive) })
		})
	}
}

func TestExportContinuesFromPartnerOfDamagedStore(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		defer c.cutLinkUntilAsync()()
		c.RunFor(time.Minute)
		_, lost := c.Promote(c.DestroySite(east))
		for _, p := range c.GetSiteNodes(east) {
			if keys := p.listStateKeys([]byte{'a'}); len(keys) > 0 {
				c.recordFault("unreadable values", p)
				p.Storage.State.DamageValue(keys[len(keys)*3/4])
			}
			c.CheckExport(east, lost)
			p.Storage.State.RemoveDamage()
		}
		require.GreaterOrEqual(t, c.counts["unreadable values"], 2)
		require.Positive(t, c.counts["exported write"])
	})
}

func TestDamagedSecondaryVoterIsPromotedAndRepaired(t *testing.T) {
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.CheckReplicas()
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		voter.DamageValue(0, 0)
		_, lost := c.Promote(c.DestroySite(east))
		require.Empty(t, lost)
		voter.Storage.State.StartScrub()
		c.RunOperations(time.Minute, c.NewGet(0, 0))
		c.waitForRepairs(1, voter)
	})
}
