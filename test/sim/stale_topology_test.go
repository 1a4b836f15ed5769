package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

// requireStableShard requires that shard 0 keeps its term and configuration, and accepts writes, while staleNode lacks
// the newest layout.
func requireStableShard(t *testing.T, c *Cluster, staleNode *Process) {
	c.RunFor(15 * time.Second)
	require.NotEqual(t, c.GetTopology().Layouts[0], staleNode.GetNode().GetTopology().Layouts[0])
	c.WaitUntil("a leader", time.Second, func() bool { return c.FindLeader(0) != nil })
	group := c.FindLeader(0).GetGroup(0)
	term, config := group.GetTerm(), group.GetConfig()
	c.RunFor(20 * time.Second)
	require.Equal(t, term, group.GetTerm())
	require.Same(t, config, group.GetConfig())
	c.RunOperations(time.Second, c.NewPut(0, 0))
}

// Each node of the shard in turn misses the layouts of a switchover.
func TestStaleTopologyCausesNoRepeatedTransfers(t *testing.T) {
	for slot := range topology.SlotCount {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				staleNode := c.GetLayout(0)[slot]
				c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
				c.WaitUntil("the new primary site on staleNode", time.Minute, func() bool {
					return staleNode.GetNode().GetTopology().PrimarySite == west
				})
				heal := c.Network.BlockOneWay(c.GetControllers(), []*Process{staleNode})
				requireStableShard(t, c, staleNode)
				heal()
				c.Converge()
			})
		})
	}
}

// Each node of the shard in turn misses its own drain.
func TestStaleTopologyCausesNoRepeatedMembershipChanges(t *testing.T) {
	for slot := range topology.SlotCount {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunFor(10 * time.Second) // Every node is then stable enough to take a leadership.
				layout := c.GetLayout(0)
				heal := c.Network.BlockOneWay(c.GetControllers(), layout[slot:slot+1])
				c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[slot].Spec.Name})
				c.PollUntil("the new layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
				if leader := layout[0]; c.FindLeader(0) == leader && slot != 1 {
					leader.Call(func() { require.NoError(t, leader.GetGroup(0).TransferLeadership(layout[1].GetGroup(0).GetID())) })
				}
				requireStableShard(t, c, layout[slot])
				heal()
				c.Converge()
			})
		})
	}
}
