package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// storePartialUndo runs the held undo on the disk of p up to its first change. The restarted replica keeps that state.
func (l *largeRemoval) storePartialUndo(p *Process) {
	target := failover.FindHeldUndo(offline.ListUnappliedEntries(p.GetGroup(l.currentShard)))
	require.NotZero(l.t, target, p.describeProcess())
	require.NoError(l.t, p.Storage.State.GetEngine().Flush())
	p.Kill()
	state, err := p.Storage.State.OpenEngine()
	require.NoError(l.t, err)
	store, err := kv.Open(state, kv.Options{})
	require.NoError(l.t, err)
	store.RaiseVersion(version.V3)
	for isChanged := false; !isChanged; {
		isDone, err := store.NewBatch().RunUndoStep(l.currentShard, target, 1)
		require.NoError(l.t, err)
		require.False(l.t, isDone)
		page, err := store.Query(l.currentShard, &command.Query{Kind: command.QueryScan})
		require.NoError(l.t, err)
		isChanged = fmt.Sprint(page.Items) != fmt.Sprint(l.latest)
	}
	require.NoError(l.t, store.Flush())
	p.Start()
}

// installPartialImage rejoins the old primary site, and cuts the link once receiver has installed the image of a partial undo.
func (l *largeRemoval) installPartialImage() (receiver *Process) {
	l.promoteWithoutExport()
	l.RunFor(10 * time.Second)
	for _, p := range l.GetSiteNodes(west) {
		if group := p.GetGroup(l.currentShard); group != nil && !group.IsLogOnly() {
			l.storePartialUndo(p)
		}
	}
	return l.installHeldImage()
}

// installHeldImage is installPartialImage for the current state of the large shard, whose undo is held.
func (l *largeRemoval) installHeldImage() (receiver *Process) {
	l.RunFor(10 * time.Second)
	l.Network.Filter = func(frame *Frame) bool {
		p := frame.From
		if receiver == nil && slices.Contains(l.GetSiteNodes(east), p) && p.getShardState(l.currentShard).Applied.Term.GetRecoveryNumber() > 0 {
			receiver, l.healLink = p, l.Network.CutLink()
			return false
		}
		return true
	}
	l.healLink()
	l.Rejoin(east)
	l.WaitUntil("the image", time.Minute, func() bool { return receiver != nil })
	l.RunFor(time.Second)
	require.Empty(l.t, offline.ListUnappliedEntries(receiver.GetGroup(l.currentShard)))
	return receiver
}

func (l *largeRemoval) fencePromotedSite() {
	fence := l.DestroySite(west)
	fence.ConfirmDataLoss = ClusterName // Some other shards are not copied yet.
	l.RunFor(3 * time.Second)
	_, err := l.NewCoordinator(nil).FencePrimary(fence)
	require.NoError(l.t, err)
}

func TestSecondPromotionDetectsImageBeforeUndo(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		l.installHeldImage()
		l.fencePromotedSite()
		_, err := u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDataLoss: ClusterName})
		require.NoError(t, err)
		require.Equal(t, l.retained, l.scanItems())
	})
}

func TestRecoveryFromImageBeforeUndoKeepsWritesUntilExported(t *testing.T) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{NodeCount: 4}, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		receiver := l.installHeldImage()
		l.stopReplicasExcept(receiver)
		report, err := u.NewCoordinator(nil).RecoverShards(u.MakeImportOptions().RecoverOptions)
		require.NoError(t, err)
		require.NotZero(t, report.UnavailableShardCount, "the stopped nodes have all the data of other shards")
		u.restoreShards(west)
		u.RunFor(10 * time.Second)
		require.NotZero(t, failover.FindHeldUndo(offline.ListUnappliedEntries(receiver.GetGroup(u.currentShard))))
		l.checkResult()
	})
}

func TestSecondPromotionCompletesUndoOfImage(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.installPartialImage()
		l.fencePromotedSite()
		_, err := u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDataLoss: ClusterName})
		require.NoError(t, err)
		require.Equal(t, l.retained, l.scanItems())
	})
}

// stopReplicasExcept stops the nodes of the large shard other than survivor, and heals the link.
func (l *largeRemoval) stopReplicasExcept(survivor *Process) {
	l.AllowsRebuilds, l.HasChangedNodes = true, true
	for _, p := range l.GetNodes() {
		if p != survivor && p.GetGroup(l.currentShard) != nil {
			p.holdDown()
		}
	}
	l.healLink()
	l.RunFor(10 * time.Second)
}

func TestRecoveryCompletesUndoOfImage(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.stopReplicasExcept(l.installPartialImage())
		_, err := u.NewCoordinator(nil).RecoverShards(u.MakeImportOptions().RecoverOptions)
		require.NoError(t, err)
		require.Equal(t, l.retained, l.scanItems())
	})
}

// makeReceiverImport stops all replicas of the large shard, and returns the options that import the one of receiver.
func (l *largeRemoval) makeReceiverImport(receiver *Process) failover.ImportOptions {
	l.stopReplicasExcept(nil)
	options := l.MakeImportOptions()
	options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool {
		return store.Generation == 1 || store.ID.GetNode() != receiver.Spec.ID
	})
	return options
}

func (l *largeRemoval) checkConfirmedImport(options failover.ImportOptions) {
	options.ConfirmDataLoss = ClusterName
	_, err := l.NewCoordinator(nil).ImportShards(options)
	require.NoError(l.t, err)
	require.Equal(l.t, l.retained, l.scanItems())
}

func TestImportCompletesUndoOfImage(t *testing.T) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{NodeCount: 4}, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.checkConfirmedImport(l.makeReceiverImport(l.installPartialImage()))
	})
}

func TestImportDetectsImageBeforeUndo(t *testing.T) {
	t.Parallel()
	runSerialUnevenScenario(t, Options{NodeCount: 4}, func(u *unevenCluster) {
		l := prepareLargeRemoval(u)
		l.promoteWithoutExport()
		options := l.makeReceiverImport(l.installHeldImage())
		_, err := u.NewCoordinator(nil).ImportShards(options)
		require.ErrorIs(t, err, failover.ErrRemovalUnexported)
		l.checkConfirmedImport(options)
	})
}
