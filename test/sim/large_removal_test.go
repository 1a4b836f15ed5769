package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/kv"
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

func prepareLargeRemoval(u *unevenCluster) *largeRemoval {
	l, shard := &largeRemoval{unevenCluster: u, options: u.makePartOptions(u.removals, 2<<10)}, u.currentShard
	l.options.CreateExport, l.expectedLargeShards = u.removals.createExport, []uint32{uint32(shard)}
	for index := range KeyCount - 1 {
		u.runOperation(u.NewPut(shard, index))
	}
	l.retained = u.scanItems()
	l.healLink = u.startUnevenReplication(west)
	u.runOperation(u.NewPut(u.cutShard, 0))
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

// fullDisk fails the export of every large shard.
type fullDisk struct{ removalRecorder }

var errNoSpace = errors.New("no space for the export")

func (fullDisk) CreatePart(*failoverpb.Plan, base.ShardID) (failover.RemovalExport, error) {
	return nil, errNoSpace
}

func (l *largeRemoval) promoteWithoutExport() {
	options := l.options
	options.ExportParts = fullDisk{}
	_, err := l.NewCoordinator(nil).PromoteSecondary(options)
	require.ErrorIs(l.t, err, errNoSpace)
}

func TestLargeShardKeepsWritesUntilExported(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		u.RunOperations(5*time.Second, u.NewPut(u.cutShard, 1))
		u.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{HistoryRetentionMs: 10_000}})
		u.RunFor(90 * time.Second)
		for _, operation := range []*Operation{u.NewGet(u.currentShard, 0), u.NewPut(u.currentShard, 0)} {
			require.Equal(t, command.CodeNotServing, u.runAttempt(operation))
		}
		require.ErrorIs(t, u.NewCoordinator(nil).CheckRemovals(), failover.ErrRemovalIncomplete)
		l.options.CreateExport = nil // The plan decides, not the options of a later run.
		l.checkResult()
		require.NoError(t, u.NewCoordinator(nil).CheckRemovals())
	})
}

func TestLargeShardIsExportedFromIntactReplica(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		u.FindLeader(u.currentShard).DamageValue(u.currentShard, 0)
		l.checkResult()
	})
}

func TestSalvageEndsHeldUndo(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		u.RunFor(time.Second)
		for _, member := range u.FindLeader(u.currentShard).GetGroup(u.currentShard).GetConfig().Members {
			u.GetProcess(member.ID.GetNode()).DamageValue(u.currentShard, 0)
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
		require.Equal(t, l.latest[1:], l.scanItems())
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

func TestLargeRemovalResumesAfterRejoin(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		l.healLink()
		u.Rejoin(east)
		u.RunFor(30 * time.Second)
		_, err := u.NewCoordinator(nil).PromoteSecondary(l.options)
		require.NoError(t, err)
		require.Equal(t, l.retained, l.scanItems())
		u.WaitUntilSettled()
		u.CheckReplicas()
	})
}

// Version 2 has no held undo, so all pages precede the plan.
func TestLargeRemovalAtVersion2(t *testing.T) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{Versions: version.Range{Min: version.Negotiated, Max: version.Negotiated}}, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.expectedLargeShards, l.options.HoldWrites = nil, true
		l.checkResult()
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

// flushPartialUndo promotes, and flushes the state of the leader once the undo has changed its items changeCount times.
func (l *largeRemoval) flushPartialUndo(changeCount int) (isPartial bool) {
	l.promoteWithoutExport()
	leader, options := l.FindLeader(l.currentShard), l.options
	options.WaitForRetry = func(int) bool { return false }
	_, err := l.NewCoordinator(nil).PromoteSecondary(options)
	require.ErrorIs(l.t, err, failover.ErrRemovalIncomplete)
	stored := fmt.Sprint(l.latest)
	for range changeCount {
		previous := stored
		l.WaitUntil("a step of the undo", time.Minute, func() bool {
			store, err := kv.Open(leader.Storage.State.CopyIntactState(), kv.Options{})
			require.NoError(l.t, err)
			page, err := store.Query(l.currentShard, &command.Query{Kind: command.QueryScan})
			require.NoError(l.t, err)
			stored = fmt.Sprint(page.Items)
			return stored != previous
		})
	}
	require.NoError(l.t, leader.Storage.State.GetEngine().Flush())
	return stored != fmt.Sprint(l.retained)
}

// Each run cuts the power when the stored items of the leader have changed once more, with that partial state on disk.
func TestUndoResumesAfterEachStep(t *testing.T) {
	t.Parallel()
	changeCount := 1
	for isPartial := true; isPartial; changeCount++ {
		runSerialUnevenScenario(t, Options{}, func(u *unevenCluster) {
			l := prepareLargeRemoval(u)
			isPartial = l.flushPartialUndo(changeCount)
			l.restartSite(func(p *Process) { p.CutPower() })
			require.Equal(t, l.retained, l.scanItems())
			l.checkResult()
		})
	}
	require.Greater(t, changeCount, 3)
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

func TestHeldUndoCompletesWithoutPromotedDisk(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		u.AllowsRebuilds = true
		for _, p := range u.GetSiteNodes(west) {
			u.RunFor(30 * time.Second)
			require.ErrorIs(t, u.NewCoordinator(nil).CheckRemovals(), failover.ErrRemovalIncomplete)
			p.WipeDisk()
			p.Start()
		}
		u.RunFor(30 * time.Second)
		require.Equal(t, l.expectedLargeShards, u.ReadPlan().Report.Removal.LargeShards)
		require.ErrorIs(t, u.NewCoordinator(nil).CheckRemovals(), failover.ErrRemovalIncomplete)
		l.checkResult()
		require.NoError(t, u.NewCoordinator(nil).CheckRemovals())
	})
}

// failingJoin stores the parts of an export, and fails to join them.
type failingJoin struct{ removalRecorder }

func (failingJoin) JoinParts(*failoverpb.Plan) error { return errNoSpace }

func TestKnownIssueJoinOfExportNeedsPromotedDisk(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		options := l.options
		options.ExportParts = failingJoin{u.removals}
		_, err := u.NewCoordinator(nil).PromoteSecondary(options)
		require.ErrorIs(t, err, errNoSpace)
		u.AllowsRebuilds = true
		for _, p := range u.GetSiteNodes(west) {
			u.RunFor(30 * time.Second)
			p.WipeDisk()
			p.Start()
		}
		u.RunFor(30 * time.Second)
		require.Equal(t, l.retained, u.scanItems())
		_, err = u.NewCoordinator(nil).PromoteSecondary(l.options)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}
