package requests

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func makeRetentionOptions(retention time.Duration) sim.Options {
	settings := topology.MakeDefaultSettings()
	settings.RecoverAfter, settings.HistoryRetention = 2*time.Second, retention
	return sim.Options{Seed: 1, Settings: settings}
}

// The frames from the coordinator reach one leader 20 ms late, so that leader uses the old epoch for several writes.
func TestChainsSurviveDelayedSnapshotRounds(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		for index, p := range c.GetNodes() {
			p.WallOffset = time.Duration(index%3-1) * 5 * time.Second
		}
		coordinator, delayed := c.FindLeader(0), c.FindLeader(1)
		require.NotSame(t, coordinator, delayed)
		c.Network.Filter = func(frame *sim.Frame) bool {
			if frame.From == coordinator && frame.To == delayed && frame.Header.Kind == wire.KindShardMessages {
				c.Network.GetRoute(coordinator, delayed).LastArrival[frame.Lane] = c.GetTime() + 20*time.Millisecond
			}
			return true
		}
		worker := c.NewClient()
		worker.IsActive, c.Clients = true, append(c.Clients, worker)
		for range 10 {
			worker.WriteChain(20, func() {})
			c.ScanOnRandomNodes(c.CreateSnapshot(time.Second))
		}
		c.Network.Filter = nil
	})
}

func TestSnapshotsContinueWithOneNodeDownInEveryMode(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartSnapshotClient(200 * time.Millisecond)
		coordinator := c.FindLeader(0)
		coordinator.Kill()
		c.CreateSnapshot(2 * time.Second)
		c.RunFor(10 * time.Second) // Third voters replace the dead node.
		heal := c.Network.CutLink()
		c.WaitUntil("a snapshot in async", time.Minute, func() bool { return c.Counts["snapshot in async"] > 20 })
		c.Network.LinkJitter = 20 * time.Millisecond
		heal()
		c.WaitUntil("sync-recover", time.Minute, func() bool {
			return c.FindLeader(0).GetNode().GetIdentity().StateID.GetMode() == base.ModeSyncRecover
		})
		c.CreateSnapshot(time.Second)
		require.Positive(t, c.Counts["snapshot in sync-recover"])
		c.Network.LinkJitter = 0
		coordinator.Start()
	})
}

func TestSecondarySnapshotIsAtMostTwoSecondsOld(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.CheckSnapshotProgress()
		c.StartClients(2, 100*time.Millisecond)
		for range 200 {
			c.RunFor(50 * time.Millisecond)
			for _, p := range c.GetSiteNodes(simtest.West) {
				progress := p.GetNode().GetSnapshotProgress()
				require.Empty(t, progress.Missing)
				require.Less(t, sim.StartTime.Add(c.GetTime()).Sub(progress.Snapshot.GetTime()), 2*time.Second)
			}
		}
	})
}

// The outage outlasts history_retention, the secondary site restarts in it, and its replicas are then replaced by shard
// transfers.
func TestHistoryOfSecondarySnapshotSurvivesOutage(t *testing.T) {
	t.Parallel()
	options := makeRetentionOptions(time.Second)
	options.ShardCount, options.MaxArchiveSize = 1, 1
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.OverwriteAllShards(c)
		c.CheckSnapshotProgress()
		heal, voter := c.Network.CutLink(), c.GetLayout(0)[topology.SlotSecondaryVoter]
		c.RunFor(time.Second)
		held := voter.GetNode().GetSnapshotProgress().Snapshot
		simtest.OverwriteAllShards(c)
		voter.WaitForSnapshotCode(c.CreateSnapshot(time.Minute), 0, command.CodeSnapshotUnavailable)
		voter.CutPower()
		for range 600 {
			simtest.OverwriteAllShards(c)
			c.RunFor(50 * time.Millisecond)
		}
		voter.Start()
		heal()
		c.WaitUntil("a shard transfer", time.Minute, func() bool {
			return voter.GetGroup(0) != nil && voter.GetGroup(0).GetAppliedMeta().Index > 600
		})
		_, err := voter.GetNode().GetStore().ReadEffect(0, 300)
		require.Error(t, err, "the replica must not have applied the log itself")
		voter.WaitForSnapshotCode(held, 0, command.CodeOK)
		voter.WaitForSnapshotCode(held, 0, command.CodeSnapshotExpired)
	})
}

func TestHistoryIsDeletedByAgeAndByFullDisk(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, makeRetentionOptions(20*time.Second), func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.OverwriteAllShards(c)
		snapshot := c.CreateSnapshot(time.Second)
		simtest.OverwriteAllShards(c)
		full, other := c.GetLayout(0)[topology.SlotLearner], c.GetLayout(0)[topology.SlotLeader]
		full.WaitForSnapshotCode(snapshot, 0, command.CodeOK)
		c.RunFor(time.Second)
		hasUndoRecords := func(p *sim.Process) bool { return len(p.ListStateKeys([]byte("u"))) > 0 }
		require.True(t, hasUndoRecords(full))

		full.DiskUsage.Level = space.LevelFull
		c.PollUntil("the full node to delete its history", 3*time.Second, func() bool { return !hasUndoRecords(full) })
		full.DiskUsage.Level = space.LevelNormal
		full.WaitForSnapshotCode(snapshot, 0, command.CodeSnapshotExpired)
		other.WaitForSnapshotCode(snapshot, 0, command.CodeOK)

		other.WaitForSnapshotCode(snapshot, 0, command.CodeSnapshotExpired)
		require.Greater(t, sim.StartTime.Add(c.GetTime()).Sub(snapshot.GetTime()), 20*time.Second)
		c.PollUntil("expired history to be deleted", time.Minute, func() bool { return !hasUndoRecords(other) })
	})
}

func TestPromotionExpiresEarlierSnapshots(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.OverwriteAllShards(c)
		earlier := c.CreateSnapshot(time.Second)
		for _, p := range c.GetSite(simtest.East) {
			p.HoldDown()
		}
		c.CheckPromotion(c.PromoteAfterRefusal(simtest.West, simtest.NoEvidence))
		simtest.OverwriteAllShards(c)
		c.FindLeader(0).WaitForSnapshotCode(earlier, 0, command.CodeSnapshotExpired)
		c.FindLeader(0).WaitForSnapshotCode(c.CreateSnapshot(time.Minute), 0, command.CodeOK)
	})
}

func TestRestartedSecondarySiteServesItsSnapshotAlone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		simtest.RunScenario(t, sim.Options{Seed: seed + 1, CheckpointSize: 64 << 20}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			if seed%2 == 1 {
				simtest.CutLinkUntilAsync(c)()
			}
			for range 20 {
				simtest.OverwriteAllShards(c)
				c.RunFor(c.DrawDuration(0, 400*time.Millisecond))
			}
			if seed >= 4 { // An election stores a commit index that is above the flushed state.
				c.RunFor(4 * time.Second)
				leader := c.FindLeader(0)
				leader.CutPower()
				c.RunFor(700 * time.Millisecond)
				leader.Start()
			}
			c.Network.CutLink()
			for _, p := range c.GetSite(simtest.West) {
				p.CutPower()
				p.Start()
			}
			c.RunFor(3 * time.Second)
			for _, p := range c.GetSiteNodes(simtest.West) {
				status := p.GetNode().GetAgent().GetLocalStatus()
				held, err := base.ParseSnapshot(status.SecondarySnapshot)
				require.NoError(t, err)
				require.Less(t, status.GetSecondarySnapshotAgeMs(), int64(6000))
				require.False(t, p.GetNode().IsServing())
				require.Len(t, p.GetNode().GetTopology().Layouts, c.Options.ShardCount)
				for shard := range base.ShardID(c.Options.ShardCount) {
					layout := c.GetLayout(shard)
					for _, member := range layout[topology.SlotSecondaryVoter:] {
						member.WaitForSnapshotCode(held, shard, command.CodeOK)
					}
				}
			}
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
			require.NoError(t, err)
			voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
			voter.WaitForSnapshotCode(voter.GetNode().CollectReport().StoredFloor, 0, command.CodeNotServing)
		})
	}
}

// The secondary replicas lose the raft.MessageCommit of the last write, so their stored commit indexes are below it.
func TestRestartedSecondarySiteServesSnapshotAboveCommitIndex(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		c.RunFor(2 * time.Second)
		c.WaitBetweenSnapshotRounds()
		members, index := c.GetSiteNodes(simtest.West), c.FindLeader(0).GetGroup(0).GetLastID().Index+1
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || !slices.Contains(members, frame.To) ||
				frame.To.GetGroup(0).GetLastID().Index < index
		}
		simtest.RunPuts(c, 1)
		writeEpoch := c.FindLeader(0).GetGroup(0).GetAppliedEpoch()
		c.RunFor(time.Second)
		c.Network.Filter = nil
		for _, p := range members {
			c.PollUntil("a floor above the write", 5*time.Second, func() bool { return p.GetNode().CollectReport().StoredFloor.Epoch > writeEpoch })
		}
		c.Network.CutLink()
		for _, p := range c.GetSite(simtest.West) {
			p.CutPower()
			p.Start()
		}
		c.RunFor(3 * time.Second)
		for _, p := range members {
			require.Less(t, p.GetGroup(0).GetCommitIndex(), index)
			p.WaitForSnapshotCode(p.GetNode().CollectReport().StoredFloor, 0, command.CodeOK)
			require.Equal(t, index, p.GetGroup(0).GetAppliedMeta().Index)
		}
	})
}

func TestLaggingReplicaRefusesSnapshotThatItsNodeKnows(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 2}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.OverwriteAllShards(c)
		coordinator, learner := c.FindLeader(0), c.GetLayout(1)[topology.SlotLearner]
		require.NotSame(t, coordinator, c.FindLeader(1))
		c.Network.Block([]*sim.Process{learner}, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool {
			return p == learner || p == coordinator
		}))
		simtest.OverwriteAllShards(c)
		snapshot := c.CreateSnapshot(time.Minute)
		c.WaitUntil("the learner's node to know the snapshot", time.Minute, func() bool {
			return learner.GetNode().GetSnapshotLineage().HasSnapshot(snapshot)
		})
		learner.WaitForSnapshotCode(snapshot, 1, command.CodeSnapshotUnavailable)
		learner.WaitForSnapshotCode(snapshot, 0, command.CodeOK)
	})
}

// The leader of shard 0 coordinates the rounds, and cannot reach a node that leads other shards. With two nodes in each
// site, only the secondary site can relay.
func TestSnapshotsContinueDuringPartitionOfTwoLeaders(t *testing.T) {
	for _, nodeCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d nodes per site", nodeCount), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: nodeCount, ShardCount: 24}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.CreateSnapshot(2 * time.Second)
				coordinator := c.FindLeader(0)
				for _, p := range c.GetSiteNodes(simtest.East) {
					if p != coordinator && (nodeCount == 2 || p != c.GetLayout(0)[topology.SlotPrimaryVoter]) {
						defer c.Network.Block([]*sim.Process{coordinator}, []*sim.Process{p})()
					}
				}
				c.RunFor(25 * time.Second)
				for range 3 {
					simtest.RunPuts(c, 1)
					c.CreateSnapshot(2 * time.Second)
				}
				require.Equal(t, base.InitialStateID, c.GetStateID())
			})
		})
	}
}

// A caller with the read role may hold history. That must neither displace the hold of a backup nor fill a disk.
func TestHistoryHoldSurvivesOtherHoldsAndYieldsToLowSpace(t *testing.T) {
	t.Parallel()
	options := simtest.MakeForgetfulOptions()
	options.Seed, options.ShardCount = *simtest.FirstSeed, 1
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		p, held := c.GetLayout(0)[2], c.CreateSnapshot(time.Minute).Epoch
		c.RunOperations(time.Second, c.NewPut(0, 0))
		p.Call(func() {
			const otherCount = 2000
			for id := range uint64(otherCount) {
				p.GetNode().HoldHistory(id, base.MaxEpoch, time.Hour)
			}
			p.GetNode().HoldHistory(otherCount, held, time.Hour)
		})
		getHistoryStart := func() base.Epoch {
			state, _ := p.GetNode().GetStore().GetShardState(0)
			return state.HistoryStart
		}
		c.RunFor(time.Minute)
		require.LessOrEqual(t, getHistoryStart(), held)
		p.DiskUsage.Level = space.LevelLow
		c.RunFor(5 * time.Second)
		require.Greater(t, getHistoryStart(), held)
	})
}

// A backup learns of new nodes every 5 s.
func TestAddedNodesKeepHeldSnapshot(t *testing.T) {
	t.Parallel()
	options := simtest.MakeForgetfulOptions()
	options.Seed, options.NodeCount, options.ShardCount = *simtest.FirstSeed, 2, 1
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		held, originals := c.CreateSnapshot(time.Minute), c.GetNodes()
		holdOnAllNodes := func() {
			for _, p := range c.GetNodes() {
				p.Call(func() { p.GetNode().HoldHistory(1, held.Epoch, time.Hour) })
			}
		}
		hasHistory := func(p *sim.Process) bool { return p.GetShardState(0).HistoryStart <= held.Epoch }
		holdOnAllNodes()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(time.Minute)
		c.Schedule(5*time.Second, holdOnAllNodes)
		for _, p := range originals {
			require.True(t, hasHistory(p))
			added := c.AddProcess(topology.RoleStorage, p.Spec.Site)
			c.RunAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)})
			added.Start()
		}
		for _, p := range originals {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
		}
		c.PollUntil("the moves", time.Minute, func() bool {
			return c.IsSettled() && !slices.ContainsFunc(originals, func(p *sim.Process) bool { return p.GetGroup(0) != nil })
		})
		c.RunFor(10 * time.Second)
		layout := c.GetLayout(0)
		for _, p := range layout {
			require.True(t, hasHistory(p), "node=%s lacks the history of the held snapshot", p.Spec.Name)
		}
	})
}
