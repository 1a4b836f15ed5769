package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// drainedShard has the secondary nodes of a shard during a drain of its secondary voter.
type drainedShard struct {
	drained, learner, successor *sim.Process
	// unblockSuccessor lets successor copy the shard.
	unblockSuccessor func()
}

// runDrainFenceTest calls run once the layout omits the drained node. With isStopped, that node stops before the drain.
func runDrainFenceTest(t *testing.T, isStopped bool, run func(c *sim.Cluster, shard drainedShard)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 7, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		shard := drainedShard{drained: layout[topology.SlotSecondaryVoter], learner: layout[topology.SlotLearner]}
		if isStopped {
			shard.drained.HoldDown()
		}
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: shard.drained.Spec.Name})
		c.WaitUntil("the new layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
		next := c.GetLayout(0)
		shard.successor = next[slices.IndexFunc(next[:], func(p *sim.Process) bool { return !slices.Contains(layout[:], p) })]
		shard.unblockSuccessor = c.Network.Block(layout[:], []*sim.Process{shard.successor})
		simtest.RunPuts(c, 1)
		c.RunFor(3 * time.Second)
		run(c, shard)
	})
}

// requireLosslessPromotion starts learner, and promotes without a confirmation.
func requireLosslessPromotion(c *sim.Cluster, t *testing.T, learner *sim.Process, evidence promotion.FenceOptions) {
	simtest.Release(learner)
	c.RunFor(time.Second)
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
	require.NoError(t, err)
	report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
	require.NoError(t, err)
	require.Empty(t, c.CheckPromotion(report))
}

// The drained node is still a voter, and has every write.
func TestKnownIssueFenceDuringDrainRefusesCurrentReplica(t *testing.T) {
	runDrainFenceTest(t, false, func(c *sim.Cluster, shard drainedShard) {
		evidence := c.DestroySite(simtest.East)
		shard.learner.HoldDown()
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		if err != nil {
			require.ErrorIs(t, err, promotion.ErrReplicasOutdated)
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		requireLosslessPromotion(c, t, shard.learner, evidence)
	})
}

func TestFenceRefusesReplicaThatStoppedBeforeDrain(t *testing.T) {
	runDrainFenceTest(t, true, func(c *sim.Cluster, shard drainedShard) {
		evidence := c.DestroySite(simtest.East)
		shard.learner.HoldDown()
		simtest.Release(shard.drained)
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.ErrorIs(t, err, promotion.ErrReplicasOutdated)
		requireLosslessPromotion(c, t, shard.learner, evidence)
	})
}

// The drained node knows the layout and has its successor as a member, but misses the end of the move and a sync write.
func TestFenceRefusesReplicaThatStoppedDuringDrain(t *testing.T) {
	runDrainFenceTest(t, false, func(c *sim.Cluster, shard drainedShard) {
		shard.unblockSuccessor()
		c.WaitUntil("the successor to be a member", time.Minute, func() bool {
			return shard.drained.GetGroup(0).GetCommittedConfig().FindNode(shard.successor.Spec.ID) != nil
		})
		shard.drained.HoldDown()
		c.WaitUntil("the end of the move", time.Minute, func() bool {
			leader := c.FindLeader(0)
			return leader != nil && leader.GetGroup(0).GetCommittedConfig().FindNode(shard.drained.Spec.ID) == nil
		})
		simtest.RunPuts(c, 1)
		c.RunFor(3 * time.Second)
		evidence := c.DestroySite(simtest.East)
		simtest.HoldDownNodes(shard.learner, shard.successor)
		simtest.Release(shard.drained)
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.ErrorIs(t, err, promotion.ErrReplicasOutdated)
		simtest.Release(shard.successor)
		requireLosslessPromotion(c, t, shard.learner, evidence)
	})
}
