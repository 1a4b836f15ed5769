package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// hasSecondaryCopy reports whether a node of the secondary site has applied shard 0 through index.
func (c *Cluster) hasSecondaryCopy(index base.LogIndex) bool {
	return slices.ContainsFunc(c.GetSiteNodes(west), func(p *Process) bool {
		return p.GetGroup(0) != nil && p.getShardState(0).Applied.Index >= index
	})
}

// blockImageTransfers keeps every new secondary replica empty, and returns the commit index of shard 0.
func (c *Cluster) blockImageTransfers() base.LogIndex {
	c.Network.Filter = func(frame *Frame) bool { return frame.Lane != env.LaneBulk || frame.To.Spec.Site == east }
	return c.FindLeader(0).GetGroup(0).GetCommitIndex()
}

func TestLinkCutDuringDrainKeepsSecondaryCopies(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index := c.blockImageTransfers()
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
		}
		c.RunFor(15 * time.Second)
		heal := c.Network.CutLink()
		c.RunFor(15 * time.Second)
		require.True(t, c.hasSecondaryCopy(index))
		heal()
		c.RunFor(30 * time.Second)
		require.True(t, c.hasSecondaryCopy(index))
		c.Network.Filter = nil
		c.RunFor(time.Minute)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			require.Nil(t, p.GetGroup(0), "the drain of %s has not finished", p.Spec.Name)
		}
		require.True(t, c.hasSecondaryCopy(index))
	})
}

// Two voters die while a primary replica moves. The two best survivors are in the primary site.
func TestRecoveryKeepsSecondaryCopy(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index := c.blockImageTransfers()
		learner := layout[topology.SlotLearner]
		learnerID := learner.GetGroup(0).GetID()
		heal := c.Network.Block(c.GetNodes(), []*Process{learner})
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[topology.SlotPrimaryVoter].Spec.Name})
		c.WaitUntil("the copy of the successor", time.Minute, func() bool {
			return slices.ContainsFunc(c.GetSiteNodes(east), func(p *Process) bool {
				return !slices.Contains(layout[:], p) && p.GetGroup(0) != nil && p.GetGroup(0).GetCommitIndex() > index
			})
		})
		deadNodes := holdDownNodes(layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter])
		c.RunFor(2 * maxRetransmissionTime)
		heal()
		c.RunFor(5 * time.Second)
		c.recoverShards(t, deadNodes)
		c.RunFor(30 * time.Second)
		require.True(t, c.hasSecondaryCopy(index))
		require.NotNil(t, c.getLeaderConfig().FindMember(learnerID))
	})
}
