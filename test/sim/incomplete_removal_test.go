package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
)

// stopReplicas stops the nodes of the large shard, and returns options that import only their stores.
func (l *largeRemoval) stopReplicas() failover.ImportOptions {
	l.AllowsRebuilds, l.HasChangedNodes = true, true
	for _, member := range l.FindLeader(l.currentShard).GetGroup(l.currentShard).GetConfig().Members {
		l.GetProcess(member.ID.GetNode()).holdDown()
	}
	options := l.MakeImportOptions()
	options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool { return store.Generation == 1 })
	return options
}

func TestImportOfHeldUndoNeedsConfirmation(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		options := l.stopReplicas()
		u.RunFor(5 * time.Second)
		report, err := u.NewCoordinator(nil).ImportShards(options)
		require.ErrorIs(t, err, failover.ErrRemovalUnexported)
		require.Nil(t, findAffectedShard(report.GetShards(), u.currentShard))
		options.ConfirmDataLoss = ClusterName
		_, err = u.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		require.Equal(t, l.retained, l.scanItems())
	})
}

func TestPromotionFinishesAfterRefusedImport(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		options := l.stopReplicas()
		u.RunFor(5 * time.Second)
		_, err := u.NewCoordinator(nil).ImportShards(options)
		require.ErrorIs(t, err, failover.ErrRemovalUnexported)
		u.RestoreSite(west)
		l.checkResult()
	})
}

func TestImportCompletesPartialUndo(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		require.True(t, l.flushPartialUndo(2))
		leader := u.FindLeader(u.currentShard)
		options := l.stopReplicas()
		u.RunFor(5 * time.Second)
		options.DryRun = true
		_, err := u.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err, "a released undo needs no confirmation")
		options.DryRun, options.ConfirmDataLoss = false, ClusterName
		options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool { return store.ID.GetNode() != leader.Spec.ID })
		_, err = u.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		require.Equal(t, l.retained, l.scanItems())
	})
}

// The logs are edited to those of replicas that have installed an image from before the undo's entry.
func TestImportRefusesReplicaWithoutUndoEntry(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		require.True(t, l.flushPartialUndo(2))
		applied := u.FindLeader(u.currentShard).GetGroup(u.currentShard).GetAppliedMeta()
		options := l.stopReplicas()
		for _, store := range options.Stores {
			for index := range store.Logs {
				if log := &store.Logs[index]; log.Shard == u.currentShard {
					log.Committed, log.Tail = applied, nil
				}
			}
		}
		options.ConfirmDataLoss = ClusterName
		_, err := u.NewCoordinator(nil).ImportShards(options)
		require.ErrorIs(t, err, failover.ErrUndoMissing)
	})
}

func TestSecondPromotionDuringHeldUndo(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		l.healLink()
		u.Rejoin(east)
		u.RunFor(30 * time.Second)
		fence := u.DestroySite(west)
		u.RunFor(3 * time.Second)
		_, err := u.NewCoordinator(nil).FencePrimary(fence)
		require.NoError(t, err)
		for _, options := range []failover.PromoteOptions{{}, l.options} {
			_, err = u.NewCoordinator(nil).PromoteSecondary(options)
			require.ErrorIs(t, err, failover.ErrRemovalUnexported)
			require.EqualValues(t, 2, u.generation)
		}
		_, err = u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDataLoss: ClusterName})
		require.NoError(t, err)
		require.Equal(t, l.retained, l.scanItems())
	})
}
