package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/storage/space"
)

func TestShardKeepsRemovedWritesWithoutExport(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		require.Equal(t, l.retained, l.scanItems())
		u.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{HistoryRetentionMs: 10_000}})
		u.RunFor(90 * time.Second)
		l.options.CreateExport = nil // The plan decides, not the options of a later run.
		l.checkResult()
	})
}

func TestLostRemovalExportIsRegenerated(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.startUnevenReplication(west)
		removed := u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(time.Second)
		u.Network.CutLink()
		dropped := u.runOperation(u.NewPut(u.currentShard, 1))
		u.fencePrimary()
		report, err := u.promoteConsistently(heldPromotion)
		require.NoError(t, err)
		require.True(t, isRemoved(report, u.currentShard, removed.Response))

		regenerated, _, err := u.exportRemovedWrites(0)
		require.NoError(t, err)
		require.ElementsMatch(t, u.removals[report.Removal.ExportPath], regenerated)
		_, err = u.applyTransactions(regenerated, false)
		require.NoError(t, err)
		s := &reconciledShard{Cluster: u.Cluster, t: t}
		file, _ := s.exportDisks(u.GetSiteNodes(east)...)
		_, err = s.tryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, removed.Response.Result.Version, u.getVersion(0))
		require.Equal(t, dropped.Response.Result.Version, u.getVersion(1))
	})
}

func TestRemovalExportNeedsNoPromotedDisk(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		u.AllowsRebuilds = true
		for _, p := range u.GetSiteNodes(west) {
			u.RunFor(30 * time.Second)
			p.WipeDisk()
			p.Start()
		}
		u.RunFor(30 * time.Second)
		l.checkResult()
	})
}

func TestSecondPromotionCarriesRemovedWrites(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		l.healLink()
		u.Rejoin(east)
		u.WaitUntilSettled()
		u.CheckReplicas()
		fence := u.DestroySite(west)
		u.RunFor(3 * time.Second)
		_, err := u.NewCoordinator(nil).PromoteSecondary(l.options)
		require.ErrorIs(t, err, failover.ErrNotFenced, "a missing export must not make the command report the first promotion")
		_, err = u.NewCoordinator(nil).FencePrimary(fence)
		require.NoError(t, err)
		_, err = u.NewCoordinator(nil).PromoteSecondary(l.options)
		require.NoError(t, err)
		l.checkStoredWrites()
	})
}

const longRemovalWriteCount = 4000

func (l *largeRemoval) isRunningOn(p *Process) bool {
	if p.GetNode() == nil {
		return false
	}
	state, _ := p.GetNode().GetStore().GetRemovalState(l.currentShard)
	return state.IsRunning()
}

// A disk of the lost site has trimmed the steps that the second promotion drops.
func TestSecondPromotionContinuesRemoval(t *testing.T) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{CheckpointSize: 4 << 10, MaxArchiveSize: 1 << 10}, func(u *unevenCluster) {
		l := prepareLongRemoval(u, longRemovalWriteCount)
		l.promoteWithoutExport()
		l.healLink()
		u.Rejoin(east)
		u.PollUntil("the image of the running removal", time.Minute, func() bool { return slices.ContainsFunc(u.GetSiteNodes(east), l.isRunningOn) })
		u.RunFor(3 * time.Second)
		u.Network.CutLink()
		u.RunFor(5 * time.Second)
		require.True(t, l.isRunningOn(u.FindLeader(u.currentShard)))
		disks := l.listReplicas()
		_, err := u.NewCoordinator(nil).FencePrimary(u.DestroySite(west))
		require.NoError(t, err)
		_, err = u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		for _, disk := range disks {
			_, summary := (&reconciledShard{Cluster: u.Cluster, t: t}).exportDisks(disk)
			require.Empty(t, summary.Unreadable)
			require.Zero(t, summary.WriteCount, "a dropped step is no write")
		}
		u.PollUntil("the removal", 5*time.Minute, func() bool { return !slices.ContainsFunc(u.GetSiteNodes(east), l.isRunningOn) })
		l.checkStoredWrites()
	})
}

// The removal pauses without a majority, while a full disk ends the history of every other shard.
func TestRunningRemovalKeepsHistory(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		leader, _ := l.flushAfterSteps(1)
		heal := u.Network.Block(u.GetSiteNodes(west), u.GetSiteNodes(west))
		leader.DiskUsage.Level, leader.hasLackedSpace = space.LevelFull, true
		u.RunFor(30 * time.Second)
		require.True(t, l.isRunningOn(leader))
		require.False(t, leader.GetNode().GetStore().LacksRemovalHistory(u.currentShard))
		leader.DiskUsage.Level = space.LevelNormal
		heal()
		l.checkResult()
	})
}

// checkStoredWrites is checkResult with an export from `dr reconcile removed`.
func (l *largeRemoval) checkStoredWrites() {
	require.Equal(l.t, l.retained, l.scanItems())
	transactions, _, err := l.exportRemovedWrites(2)
	require.NoError(l.t, err)
	summary, err := l.applyTransactions(transactions, false)
	require.NoError(l.t, err)
	require.Empty(l.t, summary.Conflicts)
	require.Equal(l.t, l.latest, l.scanItems())
}

// damageRemovedWrite damages the last stored record of the large shard on p.
func (l *largeRemoval) damageRemovedWrite(p *Process) {
	keys := p.listStateKeys(binary.BigEndian.AppendUint32([]byte{'z'}, uint32(l.currentShard)))
	last := keys[len(keys)-1]
	l.recordFault("unreadable values", p)
	p.recordDamagedKeys(last, last)
	p.Storage.State.DamageValue(last)
}

func TestRemovedWritesAreExportedFromIntactReplica(t *testing.T) {
	t.Parallel()
	for damagedIndex := range 2 {
		runSerialUnevenScenario(t, Options{}, func(u *unevenCluster) {
			l := prepareLargeRemoval(u)
			l.promoteWithoutExport()
			u.RunFor(10 * time.Second)
			l.damageRemovedWrite(l.listReplicas()[damagedIndex])
			l.checkResult()
		})
	}
}

func TestSalvageOfRemovedWriteKeepsEarlierTransactions(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		u.RunFor(10 * time.Second)
		complete, _, err := u.exportRemovedWrites(0)
		require.NoError(t, err)
		for _, p := range l.listReplicas() {
			l.damageRemovedWrite(p)
		}
		for _, needsSalvage := range []bool{true, false} {
			readable, summary, err := u.exportRemovedWrites(0)
			require.ErrorIs(t, err, failover.ErrRemovalIncomplete)
			require.Equal(t, []uint32{uint32(u.currentShard)}, summary.UnreadableShards)
			require.Subset(t, complete, readable)
			require.Less(t, len(readable), len(complete))
			require.GreaterOrEqual(t, len(readable), len(complete)-2)
			u.RunFor(repairRoundDuration)
			require.Equal(t, needsSalvage, u.RepairSite(west))
			require.Equal(t, l.retained, l.scanItems())
		}
	})
}

func (l *largeRemoval) listReplicas() []*Process {
	return slices.DeleteFunc(l.GetSiteNodes(west), func(p *Process) bool {
		group := p.GetGroup(l.currentShard)
		return group == nil || group.IsLogOnly()
	})
}
