package disks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestImportKeepsSecondaryCopies(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index := blockImageTransfers(c)
		options := simtest.MakeImportOptionsWithout(c, layout[:topology.SlotSecondaryVoter]...)
		require.True(t, hasSecondaryCopy(c, index))
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		require.True(t, hasSecondaryCopy(c, index))
	})
}

// The kept replica lacks the writes of an outage, so it needs an image, which does not arrive before the promotion.
func TestImportKeepsLaggingSecondaryCopy(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index := blockImageTransfers(c)
		heal := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		simtest.RunPuts(c, 1)
		options := simtest.MakeImportOptionsWithout(c, layout[:topology.SlotSecondaryVoter]...)
		heal()
		c.RunFor(3 * time.Second)
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		require.True(t, hasSecondaryCopy(c, index))
		evidence := c.DestroySite(simtest.East)
		c.Network.Filter = nil
		report, lost := c.Promote(evidence)
		require.Len(t, lost, 1, "only the async write")
		require.Empty(t, report.Shards[0].MissingMembers, "the other secondary replica is detached, and answers")
	})
}

// The replica that the first import kept has not received its image, so its log still has the earlier recovery number.
func TestSecondImportKeepsSecondaryCopy(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index := blockImageTransfers(c)
		heal := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		simtest.RunPuts(c, 1)
		options := simtest.MakeImportOptionsWithout(c, layout[:topology.SlotSecondaryVoter]...)
		heal()
		c.RunFor(3 * time.Second)
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		options = simtest.MakeImportOptionsWithout(c, layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter], c.FindLeader(0))
		require.True(t, hasSecondaryCopy(c, index))
		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		require.True(t, hasSecondaryCopy(c, index))
	})
}

// hasSecondaryCopy reports whether a node of the secondary site has applied shard 0 through index.
func hasSecondaryCopy(c *sim.Cluster, index base.LogIndex) bool {
	return slices.ContainsFunc(c.GetSiteNodes(simtest.West), func(p *sim.Process) bool {
		return p.GetGroup(0) != nil && p.GetShardState(0).Applied.Index >= index
	})
}

// blockImageTransfers keeps every new secondary replica empty, and returns the commit index of shard 0.
func blockImageTransfers(c *sim.Cluster) base.LogIndex {
	c.Network.Filter = func(frame *sim.Frame) bool { return frame.Lane != env.LaneBulk || frame.To.Spec.Site == simtest.East }
	return c.FindLeader(0).GetGroup(0).GetCommitIndex()
}

func TestLinkCutDuringDrainKeepsSecondaryCopies(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index := blockImageTransfers(c)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
		}
		c.RunFor(15 * time.Second)
		heal := c.Network.CutLink()
		c.RunFor(15 * time.Second)
		require.True(t, hasSecondaryCopy(c, index))
		heal()
		c.RunFor(30 * time.Second)
		require.True(t, hasSecondaryCopy(c, index))
		c.Network.Filter = nil
		c.RunFor(time.Minute)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			require.Nil(t, p.GetGroup(0), "the drain of %s has not finished", p.Spec.Name)
		}
		require.True(t, hasSecondaryCopy(c, index))
	})
}

// Two voters die while a primary replica moves. The two best survivors are in the primary site.
func TestRecoveryKeepsSecondaryCopy(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index := blockImageTransfers(c)
		learner := layout[topology.SlotLearner]
		learnerID := learner.GetGroup(0).GetID()
		heal := c.Network.Block(c.GetNodes(), []*sim.Process{learner})
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[topology.SlotPrimaryVoter].Spec.Name})
		c.WaitUntil("the copy of the successor", time.Minute, func() bool {
			return slices.ContainsFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool {
				return !slices.Contains(layout[:], p) && p.GetGroup(0) != nil && p.GetGroup(0).GetCommitIndex() > index
			})
		})
		deadNodes := simtest.HoldDownNodes(layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter])
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		c.RunFor(5 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		c.RunFor(30 * time.Second)
		require.True(t, hasSecondaryCopy(c, index))
		require.NotNil(t, simtest.GetLeaderConfig(c).FindMember(learnerID))
	})
}

// detachSecondaryReplicas imports shard 0 from damaged stores, which no running replica can follow. It blocks the transfer of
// new copies, and returns the index of the last sync write.
func detachSecondaryReplicas(c *sim.Cluster, t *testing.T, layout simtest.ShardLayout) base.LogIndex {
	c.RunOperations(5*time.Second, c.NewPut(0, 0), c.NewPut(0, 1))
	c.RunFor(time.Second)
	index := blockImageTransfers(c)
	for _, p := range layout[:topology.SlotSecondaryVoter] {
		p.DamageValue(0, 0)
	}
	_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), simtest.MakeImportOptionsWithout(c, layout[:topology.SlotSecondaryVoter]...))
	require.NoError(t, err)
	c.RunFor(30 * time.Second)
	for _, p := range layout[topology.SlotSecondaryVoter:] {
		require.NotNil(t, p.GetGroup(0))
		require.Nil(t, c.FindLeader(0).GetGroup(0).GetConfig().FindMember(p.GetGroup(0).GetID()), "%s is still a member", p)
	}
	return index
}

func TestSalvagingImportKeepsSecondaryCopies(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		require.True(t, hasSecondaryCopy(c, detachSecondaryReplicas(c, t, layout)))
		c.Network.Filter = nil
		c.RestoreSite(simtest.East)
		c.Converge()
		require.Positive(t, c.Counts["replacement of a detached replica"])
	})
}

func TestPromotionContinuesFromDetachedReplicas(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("restarted=%t", isRestarted), func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				detachSecondaryReplicas(c, t, layout)
				simtest.RunPuts(c, 1)
				for _, p := range layout[topology.SlotSecondaryVoter:] {
					if isRestarted {
						p.Kill()
						p.Start()
					}
				}
				c.RunFor(10 * time.Second)
				evidence := c.DestroySite(simtest.East)
				c.Network.Filter = nil
				report, lost := c.Promote(evidence)
				require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
				require.Zero(t, report.UnavailableShardCount)
				require.Len(t, lost, 1, "only the async write")
			})
		})
	}
}

// The new members are on other nodes, so only a verdict can delete the detached replicas.
func TestDetachedReplicasDelayDrain(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index := detachSecondaryReplicas(c, t, layout)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
		}
		c.RunFor(30 * time.Second)
		require.True(t, hasSecondaryCopy(c, index))
		holder := layout[topology.SlotSecondaryVoter]
		holder.Kill()
		c.RunFor(5 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: holder.Spec.Name}), "--confirm-data-loss")
		holder.Start()
		c.Network.Filter = nil
		c.WaitUntil("the release of both replicas", time.Minute, func() bool {
			return holder.GetGroup(0) == nil && layout[topology.SlotLearner].GetGroup(0) == nil
		})
	})
}

// cutPowerAfterImageFlush stops p as soon as its disk has an applied state of shard 0 from index on, while its log still names
// the replica id. It reports whether that has happened.
func cutPowerAfterImageFlush(p *sim.Process, id base.ReplicaID, index base.LogIndex) bool {
	image := p.InspectDisk()
	state, _ := image.State.Store.GetShardState(0)
	if state.Applied.Index < index || image.Log.Replicas[0].ID != id {
		return false
	}
	p.CutPower()
	return true
}

func TestPowerLossDuringReplacementKeepsCopy(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index, p := detachSecondaryReplicas(c, t, layout), layout[topology.SlotSecondaryVoter]
		id := p.GetGroup(0).GetID()
		c.Network.Filter = nil
		require.True(t, c.RunUntil(time.Minute, func() bool { return cutPowerAfterImageFlush(p, id, index+1) }))
		p.Start()
		require.Equal(t, id, p.GetGroup(0).GetID())
		require.Greater(t, p.GetShardState(0).Applied.Index, index)
		c.RestoreSite(simtest.East)
		c.Converge()
	})
}

// unmountOnlyHolder restarts the secondary voter without its volume in async, after a sync write that the learner has missed.
// isReplaced reports whether the controllers have admitted the empty directory.
func unmountOnlyHolder(c *sim.Cluster, layout simtest.ShardLayout) (isReplaced func() bool, mount func()) {
	voter := layout[topology.SlotSecondaryVoter]
	store := voter.GetNode().GetIdentity().Store
	simtest.RunPuts(c, 1)
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	simtest.WaitForState(c, 2)
	mount = voter.UnmountDisk()
	voter.Start()
	return func() bool { return c.GetTopology().FindNode(voter.Spec.ID).GetStore() != store }, mount
}

func TestEmptyDirectoryWaitsForOtherCopyInItsSite(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		simtest.DropReplicationTo(c, layout[topology.SlotLearner])
		isReplaced, _ := unmountOnlyHolder(c, layout)
		require.False(t, c.RunUntil(5*time.Second, isReplaced))
		c.Network.Filter = nil
		c.PollUntil("the admission", time.Minute, isReplaced)
	})
}

// replaceOnlyHolder admits the empty directory of unmountOnlyHolder while the learner is down, and blocks the refill.
func replaceOnlyHolder(c *sim.Cluster, layout simtest.ShardLayout) (mount func()) {
	layout[topology.SlotLearner].HoldDown()
	blockImageTransfers(c)
	isReplaced, mount := unmountOnlyHolder(c, layout)
	c.PollUntil("the admission", time.Minute, isReplaced)
	c.RunFor(5 * time.Second)
	return mount
}

func TestPromotionReadsReplacedStoreBeforeRefill(t *testing.T) {
	for _, isLearnerRunning := range []bool{false, true} {
		t.Run(fmt.Sprintf("learner=%t", isLearnerRunning), func(t *testing.T) {
			simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
				voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
				mount := replaceOnlyHolder(c, layout)
				evidence := c.DestroySite(simtest.East)
				c.Network.Filter = nil
				if isLearnerRunning {
					learner.IsHeldDown = false
					learner.Start()
					c.RunFor(3 * time.Second)
				}
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
				require.ErrorIs(t, err, promotion.ErrEarlierDisksNeeded)
				require.ErrorContains(t, err, voter.Spec.Name+" started on an empty data directory")

				mount()
				voter.Start()
				c.RunFor(3 * time.Second)
				if !isLearnerRunning { // A replaced store may lack a promised ballot, so it is no part of a majority.
					evidence.DeadNodes, evidence.ConfirmDataLoss = []string{learner.Spec.Name}, sim.ClusterName
				}
				report, lost := c.Promote(evidence)
				require.Empty(t, lost)
				require.Equal(t, []string{voter.Spec.Name}, report.RolledBackNodes)
				require.Equal(t, verdict.PossibleDataLoss, report.Verdict, "the replaced store proves nothing")
				learner.IsHeldDown = false
				c.Rejoin(simtest.East)
				c.Converge()
			})
		})
	}
}

func TestImportReadsReplacedStoreAfterConfirmedPromotion(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		index := c.FindLeader(0).GetGroup(0).GetCommitIndex() + 1 // The sync write of unmountOnlyHolder.
		mount := replaceOnlyHolder(c, layout)
		evidence := c.DestroySite(simtest.East)
		c.Network.Filter = nil
		require.NotZero(t, c.PromoteAfterRefusal(simtest.West, evidence).UnavailableShardCount)
		mount()
		options := simtest.MakeImportOptionsWithout(c, layout[topology.SlotSecondaryVoter:]...)
		options.ConfirmDataLoss = sim.ClusterName
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		c.PollUntil("the imported sync write", time.Minute, func() bool { return hasSecondaryCopy(c, index) })
	})
}

func TestRefillEndsPromotabilityOfReplacedStore(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		voter := layout[topology.SlotSecondaryVoter]
		mount := replaceOnlyHolder(c, layout)
		c.Network.Filter = nil
		layout[topology.SlotLearner].IsHeldDown = false
		layout[topology.SlotLearner].Start()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.PollUntil("sync", 5*time.Minute, c.IsSettled)
		c.RunFor(time.Second)
		evidence := c.DestroySite(simtest.East)
		mount()
		voter.Start()
		c.RunFor(3 * time.Second)
		report, lost := c.Promote(evidence)
		require.Empty(t, lost)
		require.Equal(t, []string{voter.Spec.Name}, report.MissingNodes)
	})
}
