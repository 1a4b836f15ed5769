package promotion

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestSalvageAbandonsRemoval(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		_, phase := l.FlushAfterSteps(1)
		require.Equal(t, command.RemovalStoring, phase)
		restartSite(l.UnevenCluster, func(p *sim.Process) { // The next leader opens a view after the damage.
			require.NoError(t, p.Storage.State.GetEngine().Flush())
			p.Kill()
		})
		replicas := l.ListReplicas()
		for _, p := range replicas {
			p.DamageValue(u.CurrentShard, 0)
		}
		_, err := promotion.PromoteSecondary(u.NewCoordinator(nil), l.Options)
		require.ErrorIs(t, err, promotion.ErrRemovalIncomplete)
		u.RunFor(3 * sim.RepairRoundDuration)
		for _, p := range replicas {
			if !p.HasUnreadableRecords(u.CurrentShard, "d") { // The restart has rewritten the key.
				require.NoError(t, p.Storage.State.GetEngine().Flush())
				p.DamageValue(u.CurrentShard, 0)
			}
		}
		leader := u.FindLeader(u.CurrentShard)
		losses := leader.FindLosses()
		require.Len(t, losses, 1)
		require.NoError(t, losses[0].Refusal)
		require.True(t, losses[0].Plan.Loss.SkipsUndo())
		leader.SalvageShard(losses[0])()
		require.Equal(t, l.Latest[1:], l.ScanItems())
		for index := range sim.KeyCount {
			require.Equal(t, index == 0, losses[0].Plan.Loss.ContainsKey(u.GetKey(u.CurrentShard, index)), "key index=%d", index)
		}
		l.Options.CreateExport = nil
		report, err := promotion.PromoteSecondary(u.NewCoordinator(nil), l.Options)
		require.NoError(t, err)
		require.False(t, report.Consistent)
		_, copied, err := u.ExportRemovedWrites(0)
		require.ErrorIs(t, err, promotion.ErrRemovalIncomplete)
		require.Equal(t, []uint32{uint32(u.CurrentShard)}, copied.AbandonedShards)
		// The shard accepts a dropped write only after the position of its removed ones.
		next := base.Version(sim.FindAffectedShard(report.Shards, u.CurrentShard).RemovedVersions.Last + 1)
		dropped := reconcile.Transaction{Shard: u.CurrentShard, Reapplication: command.Reapplication{
			Version: next, Writes: []command.ExportedWrite{{Write: command.Write{Key: u.GetKey(u.CurrentShard, 2)}, Version: next}},
		}}
		_, err = u.ApplyTransactions(append(u.Removals[report.Removal.ExportPath], dropped), false)
		require.NoError(t, err)
		require.Equal(t, next, u.GetVersion(2))
	})
}

// The first page of the removed writes is readable.
func TestKnownDamageOfLargeShardRefusesPromotion(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		l := simtest.PrepareLargeRemoval(u)
		l.Options.RemovalPageSize = 1
		connected := u.GetSiteNodes(simtest.West)[2]
		connected.DamageValue(u.CurrentShard, sim.KeyCount-1)
		connected.Storage.State.StartScrub()
		u.RunFor(sim.RepairRoundDuration)
		_, err := promotion.PromoteSecondary(u.NewCoordinator(nil), l.Options)
		require.ErrorIs(t, err, proof.ErrIncompleteShard)
		require.EqualValues(t, 1, u.Generation)
	})
}

// No shard is large, but their total is.
func TestPlanPrecedesReadOfManyRemovals(t *testing.T) {
	t.Parallel()
	const shardCount, pageSize = 48, 1 << 10
	simtest.RunScenario(t, sim.Options{ShardCount: shardCount, CheckpointSize: 1 << 20}, func(c *sim.Cluster) {
		fenceAfterWriteToEachShard(t, c, shardCount)
		removals, readCount := sim.RemovalRecorder{}, 0
		options := c.MakePartOptions(removals, pageSize)
		options.CreateExport = removals.CreateExport
		options.OnExportStart = func(string) { require.Empty(t, removals) }

		report, err := promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetReadChanges() != nil {
				readCount++
			}
			return false
		}), options)

		require.NoError(t, err)
		require.EqualValues(t, shardCount, report.Removal.ShardCount)
		require.Less(t, report.Removal.KeyCount, uint64(shardCount/3), "keys read before the plan")
		require.LessOrEqual(t, readCount, 3*len(c.GetSiteNodes(simtest.West)))
		require.GreaterOrEqual(t, len(report.Removal.LargeShards), shardCount-int(report.Removal.KeyCount))
		removals.CheckExport(c, report)
		require.Len(t, removals[report.Removal.ExportPath], shardCount)
	})
}

func TestRemovalExportRestartsAtPartnerAfterFirstPage(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.RunFor(4 * time.Second)
		u.CreateSnapshot(time.Minute)
		for index := range 3 {
			u.RunOperation(u.NewPut(u.CurrentShard, index))
		}
		u.RunFor(200 * time.Millisecond)
		u.Network.CutLink()
		u.FencePrimary()
		isDamaged := false
		report, err := promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
			if cursors := request.GetReadChanges().GetCursors(); len(cursors) == 1 && cursors[0].PageIndex == 1 && !isDamaged {
				isDamaged = true
				u.GetProcess(base.StoreID(cursors[0].Store).GetNode()).DamageValue(u.CurrentShard, 2)
			}
			return false
		}), promotion.PromoteOptions{CreateExport: u.Removals.CreateExport, RemovalPageSize: 1})

		require.NoError(t, err)
		require.True(t, isDamaged)
		require.EqualValues(t, 3, report.Removal.KeyCount)
		require.Len(t, u.Removals[report.Removal.ExportPath], 3)
	})
}

func TestLargeRemovalResumesAfterEachRequest(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"command", "site"} {
		// The loop ends with the first promotion that needs fewer requests than faultIndex.
		for faultIndex, requestCount := 0, 1; faultIndex < requestCount; faultIndex++ {
			requestCount = 0
			t.Run(fmt.Sprint(victim, "/", faultIndex), func(t *testing.T) {
				simtest.RunSerialUnevenScenario(t, sim.Options{}, func(u *simtest.UnevenCluster) {
					l := simtest.PrepareLargeRemoval(u)
					_, _ = promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
						if request.Step == nil {
							return false
						}
						requestCount++
						if requestCount == faultIndex+1 && victim == "site" {
							restartSite(l.UnevenCluster, func(p *sim.Process) { p.Kill() })
						}
						return requestCount == faultIndex+1 && victim == "command"
					}), l.Options)

					l.CheckResult()
				})
			})
		}
	}
}

func restartSite(u *simtest.UnevenCluster, stop func(*sim.Process)) {
	for _, p := range u.GetSiteNodes(simtest.West) {
		stop(p)
		p.Start()
	}
}

// stopReplicas stops the nodes of the large shard other than survivor.
func stopReplicas(l *simtest.LargeRemoval, survivor *sim.Process) {
	l.AllowsRebuilds, l.HasChangedNodes = true, true
	for _, p := range l.ListReplicas() {
		if p != survivor {
			p.HoldDown()
		}
	}
	l.RunFor(5 * time.Second)
}

func recoverShards(l *simtest.LargeRemoval) {
	_, err := shardrecovery.RecoverShards(l.NewCoordinator(nil), l.MakeImportOptions().RecoverOptions)
	require.NoError(l.T, err)
}

func TestRemovalResumesInEachPhase(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(l *simtest.LargeRemoval, leader *sim.Process){
		"power loss": func(l *simtest.LargeRemoval, _ *sim.Process) {
			restartSite(l.UnevenCluster, func(p *sim.Process) { p.CutPower() })
		},
		"import": func(l *simtest.LargeRemoval, _ *sim.Process) {
			stopReplicas(l, nil)
			options := l.MakeImportOptions()
			options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool { return store.Generation == 1 })
			options.ConfirmDataLoss = sim.ClusterName // The replicas that were being added have no copy yet.
			_, err := shardrecovery.ImportShards(l.NewCoordinator(nil), options)
			require.NoError(l.T, err)
			recoverShards(l)
		},
		"forced recovery": func(l *simtest.LargeRemoval, leader *sim.Process) {
			stopReplicas(l, leader)
			recoverShards(l)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCounts := map[command.RemovalPhase]int{}
			for stepCount := 0; runCounts[command.RemovalDone] == 0; stepCount += 2 {
				simtest.RunSerialUnevenScenario(t, sim.Options{NodeCount: 4}, func(u *simtest.UnevenCluster) {
					l := simtest.PrepareLargeRemoval(u)
					leader, phase := l.FlushAfterSteps(stepCount)
					runCounts[phase]++
					interrupt(l, leader)
					l.CheckStoredWrites()
				})
			}
			require.Greater(t, min(runCounts[command.RemovalStoring], runCounts[command.RemovalUndoing]), 2)
		})
	}
}

// Within one epoch, the second transaction deletes a key of the first, and the last write replaces its other key.
func TestConflictStopsOnlyDependentRemovedWrites(t *testing.T) {
	t.Parallel()
	simtest.RunSerialUnevenScenario(t, sim.Options{CheckpointSize: 1 << 20}, func(u *simtest.UnevenCluster) {
		shard := u.CurrentShard
		u.StartUnevenReplication(simtest.West)
		u.RunOperation(u.NewPut(u.CutShard, 0))
		u.CreateSnapshot(time.Minute)
		first := u.RunOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{
			{Key: u.GetKey(shard, 0), Value: []byte("0")}, {Key: u.GetKey(shard, 1), Value: []byte("1")},
		}}))
		independent := u.RunOperation(u.NewPut(shard, 2))
		u.RunOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, 1), Delete: true}}}))
		u.CreateSnapshot(time.Minute)
		u.RunOperation(u.NewPut(shard, 0))
		u.RunFor(500 * time.Millisecond)
		u.DestroySite(simtest.East)
		restartSite(u, func(p *sim.Process) {
			p.Storage.State.Crash() // The node loses unflushed state, and applies it again without a topology.
			p.Kill()
		})
		u.FencePrimary()
		report, err := u.PromoteConsistently(promotion.PromoteOptions{})
		require.NoError(t, err)
		changed := u.RunOperation(u.NewPut(shard, 1))
		summary, err := u.ApplyTransactions(u.Removals[report.Removal.ExportPath], false)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		require.Len(t, summary.Conflicts, 3)
		require.Equal(t, reconcile.ReasonKeyChanged, summary.Conflicts[0].Reason)
		require.Equal(t, reconcile.ReasonEarlierConflict, summary.Conflicts[1].Reason)
		require.Equal(t, reconcile.ReasonEarlierConflict, summary.Conflicts[2].Reason)
		require.Equal(t, []base.Version{0, changed.Response.Result.Version, independent.Response.Result.Version},
			[]base.Version{u.GetVersion(0), u.GetVersion(1), u.GetVersion(2)})
		for _, write := range []*sim.Operation{independent, first} {
			retry := u.RunOperation(&sim.Operation{Shard: shard, Command: write.Command, Request: write.Request})
			require.Equal(t, write == independent, retry.Response.Result.Replayed)
		}
	})
}

func TestLockedLeaderNamesItself(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		leader, phase := simtest.PrepareLargeRemoval(u).FlushAfterSteps(1)
		require.NotEqual(t, command.RemovalDone, phase)
		var response *command.Response
		leader.SubmitQuery(u.CurrentShard, command.Query{Kind: command.QueryScan}, func(received *command.Response) { response = received })
		u.WaitUntil("the response", time.Second, func() bool { return response != nil })
		require.Equal(t, command.CodeNotServing, response.Code)
		require.Equal(t, leader.Spec.ID, response.Leader)
	})
}

// Their keys alone show that the export must follow the plan.
func TestSurveyOfManyRemovedKeysReadsOneShard(t *testing.T) {
	t.Parallel()
	const shardCount, pageSize = 48, 1 << 10
	simtest.RunScenario(t, sim.Options{ShardCount: shardCount, CheckpointSize: 1 << 20}, func(c *sim.Cluster) {
		fenceAfterWriteToEachShard(t, c, shardCount)
		removals, readShardCount := sim.RemovalRecorder{}, 0
		options := c.MakePartOptions(removals, pageSize)
		options.CreateExport = removals.CreateExport
		var phases []string
		options.OnPhaseEnd = func(name string, _ time.Duration) { phases = append(phases, name) }

		report, err := promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if step := request.GetReadChanges(); step != nil && !step.StartOnly {
				readShardCount = max(readShardCount, len(step.Cursors))
			}
			return false
		}), options)

		require.NoError(t, err)
		require.Equal(t, 1, readShardCount)
		require.EqualValues(t, 1, report.Removal.KeyCount)
		require.Len(t, report.Removal.LargeShards, shardCount)
		require.Contains(t, phases, "survey the removed writes")
		removals.CheckExport(c, report)
	})
}

func fenceAfterWriteToEachShard(t *testing.T, c *sim.Cluster, shardCount base.ShardID) {
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	c.RunFor(4 * time.Second)
	c.WaitBetweenSnapshotRounds()
	var writes []*sim.Operation
	for shard := range shardCount {
		writes = append(writes, c.NewPut(shard, 0))
	}
	c.RunOperations(time.Minute, writes...)
	c.RunFor(100 * time.Millisecond)
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
	require.NoError(t, err)
}
