package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runStorageTest runs script after keys 0 and 1 of two shards are on all replicas. No store may be rebuilt.
func runStorageTest(t *testing.T, name string, script func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 2, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1), c.NewPut(1, 0), c.NewPut(1, 1))
			c.CheckReplicas()
			script(t, c, c.GetLayout(0))
			c.Converge()
			require.Zero(t, c.Counts["rebuild"])
		})
	})
}

func TestDamagedReplicaIsRepaired(t *testing.T) {
	runStorageTest(t, "found by the scrub on three replicas", func(_ *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		for _, p := range layout[:3] {
			p.DamageValue(0, 1)
			p.Storage.State.StartScrub()
		}
		simtest.WaitForRepairs(c, 1, layout[:3]...)
	})
	runStorageTest(t, "found by a condition on the leader", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		layout[0].DamageValue(0, 1)
		key := c.GetKey(0, 1)
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key}}})
		c.RunOperations(3*time.Second, insert, c.NewPut(0, 0), c.NewPut(1, 0))
		require.Equal(t, command.StatusConditionFailed, insert.Response.Result.Status)
		simtest.WaitForRepairs(c, 1, layout[0])
	})
	runStorageTest(t, "the entry before the refused one is answered", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		leader, key := layout[0], c.GetKey(0, 1)
		leader.DamageValue(0, 1)
		put := c.SubmitAttempt(leader, c.NewPut(0, 2))
		c.SubmitAttempt(leader, c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key}}}))
		c.WaitUntil("the response", time.Second, func() bool { return put.Response != nil })
		require.Equal(t, command.CodeOK, put.Response.Code)
		simtest.WaitForRepairs(c, 1, leader)
	})
	runStorageTest(t, "different shards of both partners in async", func(_ *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.CutLinkUntilAsync(c)()
		c.FindLeader(0).DamageValue(0, 1)
		c.GetLayout(0)[1].DamageValue(1, 1)
		layout[1].Storage.State.StartScrub()
		c.RunOperations(3*time.Second, c.NewGet(0, 1), c.NewGet(1, 1), c.NewPut(0, 0), c.NewPut(1, 0))
		simtest.WaitForRepairs(c, 1, layout[:2]...)
	})
	runStorageTest(t, "one shard of both partners in async", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		heal := simtest.CutLinkUntilAsync(c)
		for keyIndex, p := range layout[:2] {
			p.DamageValue(0, keyIndex)
			p.Storage.State.StartScrub()
		}
		c.RunFor(time.Second)
		damagedIndex := slices.Index(layout[:], c.FindLeader(0))
		require.Equal(t, command.CodeNotLeader, simtest.RunAttempt(c, c.NewGet(0, damagedIndex)))
		c.RunOperations(3*time.Second, c.NewGet(0, 1-damagedIndex), c.NewPut(0, 2))
		heal()
		simtest.WaitForRepairs(c, 1, layout[:2]...)
	})
	runStorageTest(t, "unreadable range with the shard records", func(_ *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		c.StartClients(3, 50*time.Millisecond)
		layout[0].Storage.State.DamageRange(engine.KeyRange{Start: []byte("a"), End: []byte("t")})
		simtest.WaitForRepairs(c, 2, layout[0])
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
	runStorageTest(t, "isolated", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		heal := c.Network.Block(layout[:1], c.Processes)
		layout[0].Storage.State.DamageRange(engine.KeyRange{Start: []byte("d"), End: []byte("e")})
		c.RunFor(10 * time.Second)
		require.Len(t, layout[0].Storage.State.GetEngine().TakeDamage().Ranges, 1)
		heal()
		simtest.WaitForRepairs(c, 2, layout[0])
	})
}

// A copies shard 0 from B, and later shard 1 from L. By then B is gone, and the shard 0 of L is damaged.
func TestUnreadableRangeIsKeptAfterItsSourceIsLost(t *testing.T) {
	runStorageTest(t, "two sources", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		a, b, s, l := layout[0], layout[1], layout[2], layout[3]
		s.Kill()
		healLearner := c.Network.Block([]*sim.Process{l}, c.GetNodes())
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
		simtest.StartAllExcept(c)
		c.PollUntil("the discarded range", time.Minute, func() bool { return len(a.Storage.State.GetEngine().TakeDamage().Ranges) == 0 })
	})
}

func TestFullDiskRefusesOnlyPuts(t *testing.T) {
	runStorageTest(t, "each replica", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		for _, p := range layout {
			for _, level := range []space.Level{space.LevelFull, space.LevelExhausted} {
				p.DiskUsage.Level = level
				c.RunFor(time.Second)
				require.Equal(t, command.CodeDiskFull, simtest.RunAttempt(c, c.NewPut(0, 0)))
				require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewGet(0, 0)))
				deletion := command.Command{Writes: []command.Write{{Key: c.GetKey(0, 1), Delete: true}}}
				require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewWrite(0, deletion)))
			}
			p.DiskUsage.Level = space.LevelLow
			c.RunFor(time.Second)
			require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewPut(0, 0)))
		}
	})
}

func TestIdleNodesFreeTheirArchives(t *testing.T) {
	hasArchive := func(p *sim.Process) bool {
		state, _ := p.GetNode().GetStore().GetShardState(0)
		return state.ArchiveSize > 0
	}
	for _, name := range []string{"after the catch-up", "on a low disk"} {
		runStorageTest(t, name, func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
			heal := simtest.CutLinkUntilAsync(c)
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
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		defer simtest.CutLinkUntilAsync(c)()
		c.RunFor(time.Minute)
		_, lost := c.Promote(c.DestroySite(simtest.East))
		for _, p := range c.GetSiteNodes(simtest.East) {
			if keys := p.ListStateKeys([]byte{'a'}); len(keys) > 0 {
				c.RecordFault("unreadable values", p)
				p.Storage.State.DamageValue(keys[len(keys)*3/4])
			}
			c.CheckExport(simtest.East, lost)
			p.Storage.State.RemoveDamage()
		}
		require.GreaterOrEqual(t, c.Counts["unreadable values"], 2)
		require.Positive(t, c.Counts["exported write"])
	})
}

func TestDamagedSecondaryVoterIsPromotedAndRepaired(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.CheckReplicas()
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		voter.DamageValue(0, 0)
		_, lost := c.Promote(c.DestroySite(simtest.East))
		require.Empty(t, lost)
		voter.Storage.State.StartScrub()
		c.RunOperations(time.Minute, c.NewGet(0, 0))
		simtest.WaitForRepairs(c, 1, voter)
	})
}

// Both intact replicas are down, so only the archives of the damaged ones can make an intact state current (I11).
func TestDamagedReplicaKeepsFullArchive(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		layout[1].Kill()
		layout[3].Kill()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(2 * time.Second)
		damaged := []*sim.Process{layout[0], layout[2]}
		for _, p := range damaged {
			p.DamageValue(0, 0)
			p.Storage.State.StartScrub()
		}
		for _, p := range damaged {
			c.PollUntil("the scrub", time.Minute, func() bool { return p.GetNode().CollectMeasurements().Storage.DamagedReplicaCount == 1 })
		}
		simtest.WriteBulkKeys(c, 0, 200, 400)
		sim.MakeGroupStart(layout[:])()
		c.Operations = nil // The history's model has no bulk keys.
		require.False(t, c.SalvageLostCopies())
		for _, p := range damaged {
			c.PollUntil("the repair", time.Minute, func() bool { return p.GetNode().CollectMeasurements().Storage.DamagedReplicaCount == 0 })
		}
		c.CheckReplicas()
	})
}

// No repair can finish, so the replicas in the slots stay damaged.
func TestDamagedReplicaIsNoCopy(t *testing.T) {
	for name, test := range map[string]struct {
		slots      []int
		missingIDs []uint64
	}{
		"voter":             {slots: []int{topology.SlotSecondaryVoter}},
		"learner":           {slots: []int{topology.SlotLearner}},
		"voter and learner": {slots: []int{topology.SlotSecondaryVoter, topology.SlotLearner}, missingIDs: []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				c.CheckReplicas()
				c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
				for _, slot := range test.slots {
					c.GetLayout(0)[slot].DamageValue(0, 0)
					c.GetLayout(0)[slot].Storage.State.StartScrub()
				}
				c.RunFor(5 * time.Second)
				status, isSafe := c.GetSummary(), test.missingIDs == nil

				_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
				require.NoError(t, err)
				report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
				require.NoError(t, err)
				simtest.RequireVerdict(t, report, test.missingIDs...)
				require.Equal(t, !isSafe, sim.FindAffectedShard(report.Shards, 0).GetDamaged())
				require.Equal(t, isSafe, status.Headline == controlpb.HeadlineSafe, status.Headline)
				require.Equal(t, isSafe, status.PromotionReady)
				require.Equal(t, isSafe, status.SingleSiteWriteCount != nil)
			})
		})
	}
}

// The write precedes a recovery marker, and a restarted node reads none of its damaged data before the promotion.
func TestVerdictNamesEveryStateOfDamagedShard(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				heal := c.Network.CutLink()
				c.RunFor(6 * time.Second)
				heal()
				c.WaitUntilSettled()
				c.CheckReplicas()
				c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
				for _, p := range c.GetSiteNodes(simtest.West) {
					p.DamageValue(0, 0)
					p.Storage.State.StartScrub()
				}
				c.RunFor(5 * time.Second)
				evidence := c.DestroySite(simtest.East)
				if isRestarted {
					for _, p := range c.GetSiteNodes(simtest.West) {
						p.Kill()
						p.Start()
					}
				}

				_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
				require.NoError(t, err)
				report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
				require.NoError(t, err)
				simtest.RequireVerdict(t, report, 1, 2, 3, 4)
			})
		})
	}
}
