package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// largeRemoval is a fenced cluster whose currentShard has several pages of writes after the snapshot.
type largeRemoval struct {
	*unevenCluster
	// retained and latest are the items of that shard at the snapshot and at the fence.
	retained, latest    []command.Item
	options             failover.PromoteOptions
	expectedLargeShards []uint32
	healLink            func()
}

func (u *unevenCluster) scanItems() []command.Item {
	return u.runOperation(u.NewScan(u.currentShard)).Response.Page.Items
}

func prepareLargeRemoval(u *unevenCluster) *largeRemoval { return prepareLongRemoval(u, 0) }

// prepareLongRemoval adds extraWriteCount removed writes, each of which takes most of a step.
func prepareLongRemoval(u *unevenCluster, extraWriteCount int) *largeRemoval {
	l, shard := &largeRemoval{unevenCluster: u, options: u.makePartOptions(u.removals, 2<<10)}, u.currentShard
	l.options.CreateExport, l.expectedLargeShards = u.removals.createExport, []uint32{uint32(shard)}
	for index := range KeyCount - 1 {
		u.runOperation(u.NewPut(shard, index))
	}
	l.retained = u.scanItems()
	l.healLink = u.startUnevenReplication(west)
	u.runOperation(u.NewPut(u.cutShard, 0))
	for range extraWriteCount {
		u.runOperation(u.NewPut(shard, 0))
	}
	for range 3 {
		for index := range KeyCount {
			u.runOperation(u.NewPut(shard, index))
		}
		u.CreateSnapshot(time.Minute)
	}
	u.runOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, 1), Delete: true}}}))
	l.latest = u.scanItems()
	u.RunFor(3 * time.Second)
	u.fencePrimary()
	return l
}

// checkResult completes the promotion, and verifies the retained items and that the export restores the others.
func (l *largeRemoval) checkResult() {
	var report *twinkvv1.PromotionReport
	l.PollUntil("the promotion", 2*time.Minute, func() bool {
		var err error
		report, err = l.NewCoordinator(nil).PromoteSecondary(l.options)
		l.Logf("RECOVERY error=%v", err)
		return err == nil
	})
	require.True(l.t, report.Consistent)
	require.Equal(l.t, l.expectedLargeShards, report.Removal.LargeShards)
	require.Equal(l.t, l.retained, l.scanItems())
	l.removals.checkExport(l.Cluster, report)
	summary, err := l.applyTransactions(l.removals[report.Removal.ExportPath], false)
	require.NoError(l.t, err)
	require.Empty(l.t, summary.Conflicts)
	require.Equal(l.t, l.latest, l.scanItems())
}

// fullDisk fails every export after the promotion.
type fullDisk struct{ removalRecorder }

var errNoSpace = errors.New("no space for the export")

func (fullDisk) RecreateExport(*failoverpb.Plan) (failover.RemovalExport, error) {
	return nil, errNoSpace
}

// promoteWithoutExport returns before the removal has ended.
func (l *largeRemoval) promoteWithoutExport() {
	options := l.options
	options.Exports, options.WaitForRetry = fullDisk{}, func(int) bool { return false }
	_, err := l.NewCoordinator(nil).PromoteSecondary(options)
	require.ErrorIs(l.t, err, errNoSpace)
}

func TestSalvageAbandonsRemoval(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		_, phase := l.flushAfterSteps(1)
		require.Equal(t, command.RemovalStoring, phase)
		l.restartSite(func(p *Process) { // The next leader opens a view after the damage.
			require.NoError(t, p.Storage.State.GetEngine().Flush())
			p.Kill()
		})
		for _, p := range l.listReplicas() {
			p.DamageValue(u.currentShard, 0)
		}
		_, err := u.NewCoordinator(nil).PromoteSecondary(l.options)
		require.ErrorIs(t, err, failover.ErrRemovalIncomplete)
		u.RunFor(3 * repairRoundDuration)
		leader := u.FindLeader(u.currentShard)
		losses := leader.FindLosses()
		require.Len(t, losses, 1)
		require.NoError(t, losses[0].Refusal)
		require.True(t, losses[0].Plan.Loss.SkipsUndo())
		leader.SalvageShard(losses[0])()
		isLost := func(item command.Item) bool { return losses[0].Plan.Loss.ContainsKey(item.Key) }
		require.Equal(t, slices.DeleteFunc(l.latest, isLost), l.scanItems())
		l.options.CreateExport = nil
		report, err := u.NewCoordinator(nil).PromoteSecondary(l.options)
		require.NoError(t, err)
		require.False(t, report.Consistent)
		// The shard accepts a dropped write only after the position of its removed ones.
		next := base.Version(findAffectedShard(report.Shards, u.currentShard).RemovedVersions.Last + 1)
		dropped := reconcile.Transaction{Shard: u.currentShard, Reapplication: command.Reapplication{
			Version: next, Writes: []command.ExportedWrite{{Write: command.Write{Key: u.GetKey(u.currentShard, 2)}, Version: next}},
		}}
		_, err = u.applyTransactions(append(u.removals[report.Removal.ExportPath], dropped), false)
		require.NoError(t, err)
		require.Equal(t, next, u.getVersion(2))
	})
}

// The first page of the removed writes is readable.
func TestKnownDamageOfLargeShardRefusesPromotion(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.options.RemovalPageSize = 1
		connected := u.GetSiteNodes(west)[2]
		connected.DamageValue(u.currentShard, KeyCount-1)
		connected.Storage.State.StartScrub()
		u.RunFor(repairRoundDuration)
		_, err := u.NewCoordinator(nil).PromoteSecondary(l.options)
		require.ErrorIs(t, err, failover.ErrIncompleteShard)
		require.EqualValues(t, 1, u.generation)
	})
}

func TestRemovalExportRestartsAtPartnerAfterFirstPage(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.RunFor(4 * time.Second)
		u.CreateSnapshot(time.Minute)
		for index := range 3 {
			u.runOperation(u.NewPut(u.currentShard, index))
		}
		u.RunFor(200 * time.Millisecond)
		u.Network.CutLink()
		u.fencePrimary()
		isDamaged := false
		report, err := u.NewCoordinator(func(request *failoverpb.Request) bool {
			if cursors := request.GetReadChanges().GetCursors(); len(cursors) == 1 && cursors[0].PageIndex == 1 && !isDamaged {
				isDamaged = true
				u.GetProcess(base.StoreID(cursors[0].Store).GetNode()).DamageValue(u.currentShard, 2)
			}
			return false
		}).PromoteSecondary(failover.PromoteOptions{CreateExport: u.removals.createExport, RemovalPageSize: 1})
		require.NoError(t, err)
		require.True(t, isDamaged)
		require.EqualValues(t, 3, report.Removal.KeyCount)
		require.Len(t, u.removals[report.Removal.ExportPath], 3)
	})
}

func TestLargeRemovalResumesAfterEachRequest(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"command", "site"} {
		// The loop ends with the first promotion that needs fewer requests than faultIndex.
		for faultIndex, requestCount := 0, 1; faultIndex < requestCount; faultIndex++ {
			requestCount = 0
			t.Run(fmt.Sprint(victim, "/", faultIndex), func(t *testing.T) {
				runSerialUnevenScenario(t, Options{}, func(u *unevenCluster) {
					l := prepareLargeRemoval(u)
					_, _ = u.NewCoordinator(func(request *failoverpb.Request) bool {
						if request.Step == nil {
							return false
						}
						requestCount++
						if requestCount == faultIndex+1 && victim == "site" {
							l.restartSite(func(p *Process) { p.Kill() })
						}
						return requestCount == faultIndex+1 && victim == "command"
					}).PromoteSecondary(l.options)
					l.checkResult()
				})
			})
		}
	}
}

func (u *unevenCluster) restartSite(stop func(*Process)) {
	for _, p := range u.GetSiteNodes(west) {
		stop(p)
		p.Start()
	}
}

// flushAfterSteps promotes, and flushes the state of the leader once that has applied stepCount more entries.
func (l *largeRemoval) flushAfterSteps(stepCount int) (leader *Process, phase command.RemovalPhase) {
	l.promoteWithoutExport()
	var firstIndex base.LogIndex
	l.WaitUntil("the steps of the removal", time.Minute, func() bool {
		if leader = l.FindLeader(l.currentShard); leader == nil {
			return false
		}
		state, appliedIndex := leader.GetNode().GetStore().GetRemovalState(l.currentShard)
		if phase = state.Phase; state.IsRunning() {
			firstIndex = cmp.Or(firstIndex, appliedIndex)
		}
		return firstIndex != 0 && (appliedIndex >= firstIndex+base.LogIndex(stepCount) || !state.IsRunning())
	})
	require.NoError(l.t, leader.Storage.State.GetEngine().Flush())
	return leader, phase
}

// stopReplicas stops the nodes of the large shard other than survivor.
func (l *largeRemoval) stopReplicas(survivor *Process) {
	l.AllowsRebuilds, l.HasChangedNodes = true, true
	for _, p := range l.listReplicas() {
		if p != survivor {
			p.holdDown()
		}
	}
	l.RunFor(5 * time.Second)
}

func (l *largeRemoval) recoverShards() {
	_, err := l.NewCoordinator(nil).RecoverShards(l.MakeImportOptions().RecoverOptions)
	require.NoError(l.t, err)
}

func TestRemovalResumesInEachPhase(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(l *largeRemoval, leader *Process){
		"power loss": func(l *largeRemoval, _ *Process) { l.restartSite(func(p *Process) { p.CutPower() }) },
		"import": func(l *largeRemoval, _ *Process) {
			l.stopReplicas(nil)
			options := l.MakeImportOptions()
			options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool { return store.Generation == 1 })
			options.ConfirmDataLoss = ClusterName // The replicas that were being added have no copy yet.
			_, err := l.NewCoordinator(nil).ImportShards(options)
			require.NoError(l.t, err)
			l.recoverShards()
		},
		"forced recovery": func(l *largeRemoval, leader *Process) {
			l.stopReplicas(leader)
			l.recoverShards()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCounts := map[command.RemovalPhase]int{}
			for stepCount := 0; runCounts[command.RemovalDone] == 0; stepCount += 2 {
				runSerialUnevenScenario(t, Options{NodeCount: 4}, func(u *unevenCluster) {
					l := prepareLargeRemoval(u)
					leader, phase := l.flushAfterSteps(stepCount)
					runCounts[phase]++
					interrupt(l, leader)
					l.checkStoredWrites()
				})
			}
			require.Greater(t, min(runCounts[command.RemovalStoring], runCounts[command.RemovalUndoing]), 2)
		})
	}
}

// Within one epoch, the second transaction deletes a key of the first, so they are one unit.
func TestConflictStopsOnlyDependentRemovedWrites(t *testing.T) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{CheckpointSize: 1 << 20}, func(u *unevenCluster) {
		shard := u.currentShard
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.CreateSnapshot(time.Minute)
		first := u.runOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{
			{Key: u.GetKey(shard, 0), Value: []byte("0")}, {Key: u.GetKey(shard, 1), Value: []byte("1")},
		}}))
		independent := u.runOperation(u.NewPut(shard, 2))
		u.runOperation(u.NewWrite(shard, command.Command{Writes: []command.Write{{Key: u.GetKey(shard, 1), Delete: true}}}))
		u.CreateSnapshot(time.Minute)
		u.runOperation(u.NewPut(shard, 0))
		u.RunFor(500 * time.Millisecond)
		u.DestroySite(east)
		u.restartSite(func(p *Process) {
			p.Storage.State.Crash() // The node loses unflushed state, and applies it again without a topology.
			p.Kill()
		})
		u.fencePrimary()
		report, err := u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		changed := u.runOperation(u.NewPut(shard, 1))
		summary, err := u.applyTransactions(u.removals[report.Removal.ExportPath], false)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		require.Len(t, summary.Conflicts, 2)
		require.Equal(t, reconcile.ReasonKeyChanged, summary.Conflicts[0].Reason)
		require.Equal(t, reconcile.ReasonEarlierConflict, summary.Conflicts[1].Reason)
		require.Equal(t, []base.Version{0, changed.Response.Result.Version, independent.Response.Result.Version},
			[]base.Version{u.getVersion(0), u.getVersion(1), u.getVersion(2)})
		for _, write := range []*Operation{independent, first} {
			retry := u.runOperation(&Operation{Shard: shard, Command: write.Command, request: write.request})
			require.Equal(t, write == independent, retry.Response.Result.Replayed)
		}
	})
}
