package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Both west replicas fail during a switchover to west. A promotion of west would discard the entries of a log-only voter
// there, so both east replicas must keep their votes.
func TestStalledSwitchoverKeepsTwoVotersWithData(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		heal := c.Network.Block(layout[topology.SlotLearner:], c.GetSiteNodes(east)) // The learner then gets no vote.
		c.RunFor(500 * time.Millisecond)
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == west })
		holdDownNodes(layout[topology.SlotSecondaryVoter:]...)
		heal()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(20 * time.Second)
		for _, p := range layout[:topology.SlotSecondaryVoter] {
			require.True(t, c.FindLeader(0).GetGroup(0).GetConfig().FindNode(p.Spec.ID).Voter, "node=%s", p)
		}
		c.RestoreSite(west)
		c.Converge()
	})
}
