package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The draining node stays the second copy in its site until the repair has replaced the dead node.
func TestDrainBesideDeadPartnerEndsWithRepair(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 30 * time.Second
	for _, slot := range []int{topology.SlotLeader, topology.SlotSecondaryVoter} {
		runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 1, Settings: settings}, func(c *Cluster) {
			c.WaitUntilSettled()
			drained, dead := c.GetLayout(0)[slot], c.GetLayout(0)[slot+1]
			countCopies := func() int {
				return len(slices.DeleteFunc(c.GetSiteNodes(dead.Spec.Site), func(p *Process) bool { return p.GetGroup(0) == nil }))
			}
			dead.holdDown()
			c.RunFor(5 * time.Second)
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name})
			c.RunFor(15 * time.Second)
			require.Equal(t, 2, countCopies())
			c.WaitUntil("the drain", time.Minute, func() bool { return drained.GetGroup(0) == nil })
			require.Equal(t, 2, countCopies())
		})
	}
}
