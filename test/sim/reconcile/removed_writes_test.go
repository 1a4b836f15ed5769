package reconcile

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestShardKeepsRemovedWritesWithoutExport(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		l.PromoteWithoutExport()
		require.Equal(t, l.Retained, l.ScanItems())
		u.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{HistoryRetentionMs: 10_000}})
		u.RunFor(90 * time.Second)
		l.Options.CreateExport = nil // The plan decides, not the options of a later run.
		l.CheckResult()
	})
}

func TestLostRemovalExportIsRegenerated(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		u.StartUnevenReplication(simtest.West)
		removed := u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.RunFor(time.Second)
		u.Network.CutLink()
		dropped := u.RunOperation(u.NewPut(u.CurrentShard, 1))
		u.FencePrimary()
		report, err := u.PromoteConsistently(simtest.HeldPromotion)
		require.NoError(t, err)
		require.True(t, sim.IsRemoved(report, u.CurrentShard, removed.Response))

		regenerated, _, err := u.ExportRemovedWrites(0)
		require.NoError(t, err)
		require.ElementsMatch(t, u.Removals[report.Removal.ExportPath], regenerated)
		_, err = u.ApplyTransactions(regenerated, false)
		require.NoError(t, err)
		s := &simtest.ReconciledShard{Cluster: u.Cluster, T: t}
		file, _ := s.ExportDisks(u.GetSiteNodes(simtest.East)...)
		_, err = s.TryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, removed.Response.Result.Version, u.GetVersion(0))
		require.Equal(t, dropped.Response.Result.Version, u.GetVersion(1))
	})
}

func TestRemovalExportNeedsNoPromotedDisk(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		l.PromoteWithoutExport()
		u.AllowsRebuilds = true
		for _, p := range u.GetSiteNodes(simtest.West) {
			u.RunFor(30 * time.Second)
			p.WipeDisk()
			p.Start()
		}
		u.RunFor(30 * time.Second)
		l.CheckResult()
	})
}

func TestSecondPromotionCarriesRemovedWrites(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		l.PromoteWithoutExport()
		l.HealLink()
		u.Rejoin(simtest.East)
		u.WaitUntilSettled()
		u.CheckReplicas()
		fence := u.DestroySite(simtest.West)
		u.RunFor(3 * time.Second)
		_, err := promotion.PromoteSecondary(u.NewCoordinator(nil), l.Options)
		require.ErrorIs(t, err, promotion.ErrNotFenced, "a missing export must not make the command report the first promotion")
		_, err = promotion.FencePrimary(u.NewCoordinator(nil), fence)
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(u.NewCoordinator(nil), l.Options)
		require.NoError(t, err)
		l.CheckStoredWrites()
	})
}

const longRemovalWriteCount = 4000

func isRunningOn(l *simtest.LargeRemoval, p *sim.Process) bool {
	if p.GetNode() == nil {
		return false
	}
	state, _ := p.GetNode().GetStore().GetRemovalState(l.CurrentShard)
	return state.IsRunning()
}

// A disk of the lost site has trimmed the steps that the second promotion drops.
func TestSecondPromotionContinuesRemoval(t *testing.T) {
	t.Parallel()
	simtest.RunSerialUnevenScenario(t, sim.Options{CheckpointSize: 4 << 10, MaxArchiveSize: 1 << 10}, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLongRemoval(u, longRemovalWriteCount)
		installRunningImage(l)
		u.Network.CutLink()
		u.RunFor(5 * time.Second)
		require.True(t, isRunningOn(l, u.FindLeader(u.CurrentShard)))
		disks := l.ListReplicas()
		_, err := promotion.FencePrimary(u.NewCoordinator(nil), u.DestroySite(simtest.West))
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		for _, disk := range disks {
			_, summary := (&simtest.ReconciledShard{Cluster: u.Cluster, T: t}).ExportDisks(disk)
			require.Empty(t, summary.Unreadable)
			require.Zero(t, summary.WriteCount, "a dropped step is no write")
		}
		u.PollUntil("the removal", 5*time.Minute, func() bool {
			return !slices.ContainsFunc(u.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return isRunningOn(l, p) })
		})
		l.CheckStoredWrites()
	})
}

// installRunningImage returns a node of the rejoined site whose replica has started from an image with a running removal.
func installRunningImage(l *simtest.LargeRemoval) (receiver *sim.Process) {
	l.PromoteWithoutExport()
	l.HealLink()
	l.Rejoin(simtest.East)
	l.PollUntil("the image of the running removal", time.Minute, func() bool {
		nodes := l.GetSiteNodes(simtest.East)
		index := slices.IndexFunc(nodes, func(p *sim.Process) bool { return isRunningOn(l, p) })
		if index >= 0 {
			receiver = nodes[index]
		}
		return index >= 0
	})
	l.RunFor(3 * time.Second)
	require.True(l.T, isRunningOn(l, receiver))
	return receiver
}

// stopHoldersExcept stops the nodes of the large shard in both sites, other than survivor.
func stopHoldersExcept(l *simtest.LargeRemoval, survivor *sim.Process) {
	l.AllowsRebuilds, l.HasChangedNodes = true, true
	for _, p := range l.GetNodes() {
		if p != survivor && p.GetGroup(l.CurrentShard) != nil {
			p.HoldDown()
		}
	}
	l.RunFor(10 * time.Second)
}

func TestImageOfRunningRemovalIsOnlySurvivor(t *testing.T) {
	t.Parallel()
	for name, continueShard := range map[string]func(l *simtest.LargeRemoval, receiver *sim.Process){
		"forced recovery": stopHoldersExcept,
		"import": func(l *simtest.LargeRemoval, receiver *sim.Process) {
			stopHoldersExcept(l, nil)
			options := l.MakeImportOptions()
			options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool {
				return store.Generation == 1 || store.ID.GetNode() != receiver.Spec.ID
			})
			options.ConfirmDataLoss = sim.ClusterName
			_, err := shardrecovery.ImportShards(l.NewCoordinator(nil), options)
			require.NoError(l.T, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunSerialUnevenScenario(t, sim.Options{NodeCount: 4, CheckpointSize: 4 << 10}, func(u *simtest.UnevenCluster) {
				l := simtest.PrepareLongRemoval(u, longRemovalWriteCount)
				continueShard(l, installRunningImage(l))
				_, err := shardrecovery.RecoverShards(u.NewCoordinator(nil), u.MakeImportOptions().RecoverOptions)
				require.NoError(t, err)
				u.PollUntil("the removal", 5*time.Minute, func() bool {
					return !slices.ContainsFunc(u.GetNodes(), func(p *sim.Process) bool { return isRunningOn(l, p) })
				})
				l.CheckStoredWrites()
			})
		})
	}
}

// The removal pauses without a majority, while a full disk ends the history of every other shard.
func TestRunningRemovalKeepsHistory(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		leader, _ := l.FlushAfterSteps(1)
		heal := u.Network.Block(u.GetSiteNodes(simtest.West), u.GetSiteNodes(simtest.West))
		leader.DiskUsage.Level, leader.HasLackedSpace = space.LevelFull, true
		u.RunFor(30 * time.Second)
		require.True(t, isRunningOn(l, leader))
		require.False(t, leader.GetNode().GetStore().LacksRemovalHistory(u.CurrentShard))
		leader.DiskUsage.Level = space.LevelNormal
		heal()
		l.CheckResult()
	})
}

// damageRemovedWrite damages the last stored record of the large shard on p.
func damageRemovedWrite(l *simtest.LargeRemoval, p *sim.Process) {
	keys := p.ListStateKeys(binary.BigEndian.AppendUint32([]byte{'z'}, uint32(l.CurrentShard)))
	last := keys[len(keys)-1]
	l.RecordFault("unreadable values", p)
	p.RecordDamagedKeys(last, last)
	p.Storage.State.DamageValue(last)
}

func TestRemovedWritesAreExportedFromIntactReplica(t *testing.T) {
	t.Parallel()
	for damagedIndex := range 2 {
		simtest.RunSerialUnevenScenario(t, sim.Options{}, func(u *simtest.UnevenCluster) {
			l := simtest.PrepareLargeRemoval(u)
			l.PromoteWithoutExport()
			u.RunFor(10 * time.Second)
			damageRemovedWrite(l, l.ListReplicas()[damagedIndex])
			l.CheckResult()
		})
	}
}

// Removals are planned on env.QueueHistory, and the promotion record grows with the number of shards.
func TestPartReadsAvoidRemovalQueueAndPromotionRecord(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		l.PromoteWithoutExport()
		u.RunFor(10 * time.Second)
		replica, coordinator := l.ListReplicas()[0], u.NewCoordinator(nil)
		view, err := coordinator.ProbeCluster()
		require.NoError(t, err)
		state := view.States[replica.Spec.ID]
		require.NotNil(t, state.Promotion)
		replica.HungQueues[env.QueueHistory] = true
		step := &failoverpb.ReadRemovedWrites{Generation: 2, Cursors: []*failoverpb.PartCursor{{Store: state.Store, Shard: uint32(u.CurrentShard)}}}
		answered, err := coordinator.RunRead(view, []failover.NodeResponse{{Node: replica.Spec, State: state}},
			&failoverpb.Request{Step: &failoverpb.Request_ReadRemovedWrites{ReadRemovedWrites: step}})
		require.NoError(t, err)
		require.Len(t, answered[0].RemovedWrites.Parts, 1)
		require.Positive(t, answered[0].RemovedWrites.PartsSize)
		require.Nil(t, answered[0].State.Promotion)
		replica.Kill()
		replica.Start()
	})
}

func TestSalvageOfRemovedWriteKeepsEarlierTransactions(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		l.PromoteWithoutExport()
		u.RunFor(10 * time.Second)
		complete, _, err := u.ExportRemovedWrites(0)
		require.NoError(t, err)
		for _, p := range l.ListReplicas() {
			damageRemovedWrite(l, p)
		}
		for _, needsSalvage := range []bool{true, false} {
			readable, summary, err := u.ExportRemovedWrites(0)
			require.ErrorIs(t, err, promotion.ErrRemovalIncomplete)
			require.Equal(t, []uint32{uint32(u.CurrentShard)}, summary.UnreadableShards)
			require.Subset(t, complete, readable)
			require.Less(t, len(readable), len(complete))
			require.GreaterOrEqual(t, len(readable), len(complete)-2)
			u.RunFor(sim.RepairRoundDuration)
			require.Equal(t, needsSalvage, u.RepairSite(simtest.West))
			require.Equal(t, l.Retained, l.ScanItems())
		}
	})
}

// electWithoutAppend waits until candidate leads shard above term. voter then receives none of its entries.
func electWithoutAppend(c *sim.Cluster, shard base.ShardID, term base.Term, candidate, voter *sim.Process) {
	c.WaitUntil("the election", time.Minute, func() bool {
		return c.FindLeader(shard) == candidate && candidate.GetGroup(shard).GetLastID().Term > term
	})
	voter.Kill()
	c.Network.Block([]*sim.Process{candidate}, []*sim.Process{voter})
	voter.Start()
}

// commitBelowSurvivingTerm commits write in the primary site, in a lower term than the last one of the learner's log.
func commitBelowSurvivingTerm(c *sim.Cluster, write *sim.Operation) {
	shard, layout := write.Shard, c.GetLayout(write.Shard)
	c.Network.Block(layout[:1], layout[3:])
	healFollower, healVoter := c.Network.Block(layout[:1], layout[1:2]), c.Network.Block(layout[:1], layout[2:3])
	c.SubmitAttempt(layout[0], write)
	electWithoutAppend(c, shard, 0, layout[1], layout[2])
	c.RunFor(200 * time.Millisecond)
	healVoter()
	electWithoutAppend(c, shard, layout[1].GetGroup(shard).GetLastID().Term, layout[0], layout[2])
	c.Network.CutLink()
	healFollower()
	c.RunOperations(time.Minute, write)
}

func TestDroppedWriteOfLowerTermFollowsRemovedWrites(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		layout := u.GetLayout(u.CurrentShard)
		isMember := func(p *sim.Process) bool { return slices.Contains(layout[:], p) }
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.RunFor(4 * time.Second)
		u.Network.Block(u.GetSite(simtest.East), slices.DeleteFunc(u.GetSiteNodes(simtest.West), isMember))
		u.RunFor(2 * time.Second)
		removed := u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.RunFor(time.Second)
		dropped := u.NewPut(u.CurrentShard, 0)
		commitBelowSurvivingTerm(u.Cluster, dropped)
		successor := u.RunOperation(u.NewPut(u.CurrentShard, 1))
		u.FencePrimary()
		report, err := u.PromoteConsistently(simtest.HeldPromotion)
		require.NoError(t, err)
		require.True(t, sim.ContainsVersion(dropped.Response, sim.FindAffectedShard(report.Shards, u.CurrentShard).RemovedVersions))

		s := &simtest.ReconciledShard{Cluster: u.Cluster, T: t}
		file, _ := s.ExportDisks(u.GetSiteNodes(simtest.East)...)
		_, orderError := s.TryApply(file, true)
		_, err = u.ApplyTransactions(u.Removals[report.Removal.ExportPath], false)
		require.NoError(t, err)
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, dropped.Response.Result.Version, u.GetVersion(0))
		require.Equal(t, successor.Response.Result.Version, u.GetVersion(1))
		require.ErrorIs(t, orderError, reconcile.ErrRemovalFirst)

		require.True(t, sim.IsRemoved(report, u.CurrentShard, removed.Response))
		u.Removals.CheckExport(u.Cluster, report)
		u.ResumeWrites()
		retry := u.RunOperation(&sim.Operation{Shard: dropped.Shard, Command: dropped.Command, Request: dropped.Request})
		require.Equal(t, dropped.Response.Result.Version, retry.Response.Result.Version)
	})
}
