package availability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// restartAndWait reports whether p serves within 10 s of a restart of its process.
func restartAndWait(c *sim.Cluster, p *sim.Process) (isServing bool) {
	p.Kill()
	p.Start()
	return c.RunUntil(10*time.Second, func() bool { return p.GetNode() != nil && p.GetNode().IsServing() })
}

func TestEveryNodeRestartsWithoutControllers(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, _ []*sim.Process) {
		c.StartClients(4, 50*time.Millisecond)
		simtest.HoldDownNodes(c.GetControllers()...)
		c.RunFor(2 * time.Second)
		for _, p := range c.GetNodes() {
			require.True(t, restartAndWait(c, p), p)
			c.RunFor(2 * time.Second)
			putOnEveryLeader(t, c)
		}
		for _, p := range c.GetControllers() {
			simtest.Release(p)
		}
		c.Converge()
	})
}

func TestNodeRestartsBehindCutLinkAfterControllersRestart(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
		simtest.CutLinkUntilAsync(c)
		for _, p := range east {
			p.Kill()
			p.Start()
		}
		c.RunFor(3 * time.Second)
		require.True(t, restartAndWait(c, c.GetSiteNodes(simtest.East)[0]))
	})
}

func TestPeersAdmitNoNode(t *testing.T) {
	for name, prepare := range map[string]func(c *sim.Cluster, restarted *sim.Process){
		"behind a cut link": func(c *sim.Cluster, _ *sim.Process) { c.Network.CutLink() },
		"after a reboot":    func(_ *sim.Cluster, restarted *sim.Process) { restarted.CutPower() },
		"after a fence of the other site": func(c *sim.Cluster, _ *sim.Process) {
			for _, p := range c.GetSiteNodes(simtest.East) {
				p.Pause()
			}
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName})
			require.NoError(t, err)
			for _, p := range c.GetSiteNodes(simtest.East) {
				p.Resume()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runControllerTest(t, func(c *sim.Cluster, east []*sim.Process) {
				restarted := c.GetSiteNodes(simtest.East)[0]
				simtest.HoldDownNodes(east...)
				c.RunFor(2 * time.Second)
				prepare(c, restarted)
				require.False(t, restartAndWait(c, restarted))
			})
		})
	}
}

func TestPeersAdmitNoRetiredStore(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, _ []*sim.Process) {
		retired := c.GetSiteNodes(simtest.East)[0]
		retired.Kill()
		c.RunFor(2 * time.Second)
		c.HasChangedNodes = true
		c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{retired.Spec.Name}})
		c.RunFor(time.Second)
		simtest.HoldDownNodes(c.GetControllers()...)
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != retired || !frame.IsLivenessCheck() } // A heartbeat tells it too.
		require.False(t, restartAndWait(c, retired))
	})
}

func TestPausedClusterResumesWithoutControllers(t *testing.T) {
	runControllerTest(t, func(c *sim.Cluster, _ []*sim.Process) {
		simtest.HoldDownNodes(c.GetControllers()...)
		for _, p := range c.GetNodes() {
			p.Pause()
		}
		c.RunFor(time.Minute)
		for _, p := range slices.Backward(c.GetNodes()) {
			p.Resume()
		}
		c.RunFor(time.Second)
		putOnEveryLeader(t, c)
	})
}
