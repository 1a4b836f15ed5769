package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// runWithStoppedPrimary cuts the link, stops enough of the primary site that it acknowledges nothing, and runs script.
func runWithStoppedPrimary(t *testing.T, script func(t *testing.T, c *Cluster, restart func() (isAnyServing bool))) {
	for name, stopped := range map[string]struct{ controllerCount, nodeCount int }{
		"one controller survives":             {2, 3},
		"one controller and one node survive": {2, 2},
		"two controllers survive":             {1, 3},
		"all controllers survive":             {0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunFor(time.Second)
				c.Network.CutLink()
				controllers := c.listSiteControllers(east)
				nodes := c.GetSiteNodes(east)[:stopped.nodeCount]
				processes := slices.Concat(controllers[:stopped.controllerCount], nodes)
				for _, p := range processes {
					p.Kill()
				}
				c.RunFor(time.Second)
				script(t, c, func() bool {
					for _, p := range processes {
						p.Start()
					}
					return c.RunUntil(10*time.Second, func() bool {
						return slices.ContainsFunc(nodes, func(p *Process) bool { return p.GetNode().IsServing() })
					})
				})
			})
		})
	}
}

// The primary site cannot tell this schedule from one with a promotion.
func TestRestartedPrimaryWaitsForConfirmation(t *testing.T) {
	runWithStoppedPrimary(t, func(t *testing.T, c *Cluster, restart func() bool) {
		require.False(t, restart())
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: ClusterName})
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}
