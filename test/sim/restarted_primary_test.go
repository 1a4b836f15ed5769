package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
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

// The last reports of the killed processes, and those of the secondary site, have not expired when the new processes report.
func TestImmediatelyRestartedPrimaryWaitsForConfirmation(t *testing.T) {
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		c.Network.CutLink()
		c.RunFor(50 * time.Millisecond)
		nodes := c.GetSiteNodes(east)
		for _, p := range nodes {
			p.Kill()
		}
		c.RunFor(100 * time.Millisecond)
		for _, p := range nodes {
			p.Start()
		}
		c.RunFor(5 * time.Second)
		require.False(t, slices.ContainsFunc(nodes, func(p *Process) bool { return p.GetNode().IsServing() }))
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: ClusterName})
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}

// The third node is paused only so that the fence does not reach it.
func TestKnownIssueOneRunningNodeReadmitsOldPrimary(t *testing.T) {
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		c.Network.CutLink()
		nodes := c.GetSiteNodes(east)
		nodes[0].Kill()
		nodes[1].Kill()
		nodes[2].Pause()
		_, err := c.NewCoordinator(nil).FencePrimary(failover.FenceOptions{ClusterName: ClusterName})
		require.NoError(t, err)
		nodes[2].Resume()
		c.RunFor(time.Second)
		nodes[0].Start()
		nodes[1].Start()
		isServing := c.RunUntil(5*time.Second, func() bool { return nodes[0].GetNode().IsServing() })
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isServing) })
	})
}
