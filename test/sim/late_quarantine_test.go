package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/wal"
)

func TestLateNodeOffersStoreBeforeRetiredStore(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		voter.holdDown()
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{voter.Spec.Name}, ConfirmDataLoss: ClusterName})
		voter.release()
		learner.release()
		c.RunResumers(20*time.Second, nil)
		require.Len(t, voter.Quarantined, 2)
		require.NotNil(t, c.FindLeader(0))
	}, 0)
}

// newResumerWithUnreadableStore returns a Resumer whose latest store fails to open with cause.
func (p *Process) newResumerWithUnreadableStore(cause error) *reconcile.Resumer {
	resumer := p.newResumer(nil)
	resumer.Sources = append(resumer.Sources, offline.MakeUnreadableSource("latest", cause))
	return resumer
}

func (p *Process) runResumerRound(resumer *reconcile.Resumer) error {
	_, err := resumer.RunRound(p.GetNode().GetTopology())
	p.cluster.RunFor(time.Second)
	return err
}

func TestLateNodeOffersStoreBeforeCorruptStore(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, learner *Process) {
		learner.release()
		c.RunResumers(10*time.Second, nil)
		voter.release()
		c.RunFor(10 * time.Second)
		require.ErrorIs(t, voter.runResumerRound(voter.newResumerWithUnreadableStore(syscall.EMFILE)), syscall.EMFILE)
		resumer := voter.newResumerWithUnreadableStore(wal.ErrCorrupt)
		require.NoError(t, voter.runResumerRound(resumer))
		require.Zero(t, c.GetTopology().Layouts[0], "the corrupt store may be from before the promotion")
		require.NoError(t, c.readmitNode(learner), "the learner has the best log of another shard")
		require.NoError(t, learner.runResumerRound(learner.newResumer(nil)))
		require.NoError(t, learner.runResumerRound(learner.newResumer(nil)))
		require.Zero(t, c.GetTopology().Layouts[0])
		require.ErrorContains(t, c.readmitNode(voter), "may have been replaced")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

// The voter's Resumer restarts after the grant, and cannot tell which of its stores was offered.
func TestGrantIsReleasedIfOfferedStoreMayBeCorrupt(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, voter, _ *Process) {
		voter.release()
		c.RunResumers(10*time.Second, nil)
		require.NoError(t, c.readmitNode(voter))
		c.RunFor(time.Second)
		require.ErrorContains(t, voter.runResumerRound(voter.newResumerWithUnreadableStore(wal.ErrCorrupt)), "dr import")
		require.Contains(t, c.GetSummary().WaitingFor, "whose import has failed")
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

// rebuildStore does what `node rebuild` does between a stop and a start of the node.
func (p *Process) rebuildStore() {
	p.cluster.AllowsRebuilds = true
	p.holdDown()
	p.Quarantined = append(p.Quarantined, p.Storage)
	p.deleteCurrentStore()
	p.release()
	p.cluster.RunFor(10 * time.Second)
	p.cluster.WaitUntilSettled()
}

// deleteCurrentStore keeps the quarantined stores.
func (p *Process) deleteCurrentStore() {
	p.WipeDisk()
	p.Storage.hasQuarantinedStore = true
}

// runReplacedStoreTest calls script once the late voter has offered a store that was replaced before the promotion.
func runReplacedStoreTest(t *testing.T, script func(c *Cluster, voter, learner *Process)) {
	runPreparedLateNodeTest(t, func(c *Cluster) { c.GetLayout(0)[2].rebuildStore() }, func(c *Cluster, voter, learner *Process) {
		voter.deleteCurrentStore()
		voter.release()
		c.RunResumers(10*time.Second, nil)
		script(c, voter, learner)
		c.RunResumers(10*time.Second, nil)
		require.Zero(t, c.GetTopology().Layouts[0])
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

func TestReplacedStoreDoesNotResumeShard(t *testing.T) {
	runReplacedStoreTest(t, func(_ *Cluster, _, learner *Process) { learner.release() })
}

func TestReadmissionRefusesReplacedStore(t *testing.T) {
	runReplacedStoreTest(t, func(c *Cluster, voter, learner *Process) {
		require.ErrorContains(t, c.readmitNode(voter), "replaced before the promotion")
		learner.release()
	})
}

// The replaced stores are from before their nodes received the shard, so their offers have no log.
func TestReplacedStoresDoNotLetOutdatedReplicasResumeShard(t *testing.T) {
	rebuildSpareNodes := func(c *Cluster) {
		for _, p := range c.GetSiteNodes(west) {
			if p.GetGroup(0) == nil {
				p.rebuildStore()
			}
		}
	}
	runPreparedOutdatedReplicaTest(t, rebuildSpareNodes, func(c *Cluster, _ []*Process, _ []string) {
		current := c.GetLayout(0)
		c.promoteAfterRefusal(west, c.DestroySite(east))
		current[2].deleteCurrentStore()
		current[3].deleteCurrentStore()
		c.RestoreSite(west)
		c.RunResumers(20*time.Second, nil)
		require.Zero(t, c.GetTopology().Layouts[0])
	})
}

// runUnknownReplacementTest calls script once the late voter has lost its last store. The survivors were down during
// the rebuild, so only the learner's log names that store.
func runUnknownReplacementTest(t *testing.T, script func(c *Cluster, voter *Process)) {
	runUnwitnessedReplacementTest(t, func(*Cluster) []*Process { return nil }, script)
}

// runUnwitnessedReplacementTest is runUnknownReplacementTest in which the result of listAbsent misses the replacement too.
func runUnwitnessedReplacementTest(t *testing.T, listAbsent func(*Cluster) []*Process, script func(c *Cluster, voter *Process)) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 9, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		survivors := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(west)), func(p *Process) bool { return slices.Contains(layout[:], p) })
		survivors = append(survivors, listAbsent(c)...)
		holdDownNodes(survivors...)
		layout[2].rebuildStore()
		c.runPuts(1)
		c.RunFor(3 * time.Second)
		holdDownNodes(layout[2:]...)
		evidence := c.DestroySite(east)
		for _, p := range survivors {
			p.release()
		}
		c.RunFor(time.Second)
		c.promoteAfterRefusal(west, evidence)
		require.Equal(t, 1+base.StoreSerialGap, c.GetTopology().FindNode(layout[2].Spec.ID).StoreSerial)
		layout[2].deleteCurrentStore()
		script(c, layout[2])
	})
}

func TestReplacedStoreUnknownToSurvivorsDoesNotResumeShard(t *testing.T) {
	runUnknownReplacementTest(t, func(c *Cluster, _ *Process) {
		c.RestoreSite(west)
		c.RunResumers(20*time.Second, nil)
		require.Zero(t, c.GetTopology().Layouts[0])
	})
}
