package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// confirmRestart permits the restart of a primary site that has stopped behind a cut link.
func confirmRestart(c *sim.Cluster) {
	c.RunFor(timing.ReportTimeout)
	c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
}

// runWithStoppedPrimary cuts the link, stops enough of the primary site that it acknowledges nothing, and runs script.
func runWithStoppedPrimary(t *testing.T, script func(t *testing.T, c *sim.Cluster, restart func() (isAnyServing bool))) {
	for name, stopped := range map[string]struct{ controllerCount, nodeCount int }{
		"one controller survives":             {2, 3},
		"one controller and one node survive": {2, 2},
		"two controllers survive":             {1, 3},
		"all controllers survive":             {0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunFor(time.Second)
				c.Network.CutLink()
				controllers := simtest.ListSiteControllers(c, simtest.East)
				nodes := c.GetSiteNodes(simtest.East)[:stopped.nodeCount]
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
						return slices.ContainsFunc(nodes, func(p *sim.Process) bool { return p.GetNode().IsServing() })
					})
				})
			})
		})
	}
}

// The primary site cannot tell this schedule from one with a promotion.
func TestRestartedPrimaryWaitsForConfirmation(t *testing.T) {
	runWithStoppedPrimary(t, func(t *testing.T, c *sim.Cluster, restart func() bool) {
		require.False(t, restart())
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}

// The last reports of the killed processes, and those of the secondary site, have not expired when the new processes report.
func TestImmediatelyRestartedPrimaryWaitsForConfirmation(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		c.Network.CutLink()
		c.RunFor(50 * time.Millisecond)
		nodes := c.GetSiteNodes(simtest.East)
		for _, p := range nodes {
			p.Kill()
		}
		c.RunFor(100 * time.Millisecond)
		for _, p := range nodes {
			p.Start()
		}
		c.RunFor(5 * time.Second)
		require.False(t, slices.ContainsFunc(nodes, func(p *sim.Process) bool { return p.GetNode().IsServing() }))
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}

// restartAfterFence kills the primary nodes that selectKilled returns, behind a cut link, and starts them after a fence. The
// others are paused only so that the fence does not reach them.
func restartAfterFence(t *testing.T, options sim.Options, selectKilled func(layout []*sim.Process) []*sim.Process) (isAnyServing bool) {
	options.Seed, options.ShardCount = 1, 1
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		c.Network.CutLink()
		layout := c.GetLayout(0)
		killed := selectKilled(layout[:])
		paused := slices.DeleteFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool { return slices.Contains(killed, p) })
		for _, p := range killed {
			p.Kill()
		}
		for _, p := range paused {
			p.Pause()
		}
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName})
		require.NoError(t, err)
		for _, p := range paused {
			p.Resume()
		}
		c.RunFor(time.Second)
		for _, p := range killed {
			p.Start()
		}
		isAnyServing = c.RunUntil(5*time.Second, func() bool {
			return slices.ContainsFunc(killed, func(p *sim.Process) bool { return p.GetNode().IsServing() })
		})
	})
	return isAnyServing
}

func selectLeader(layout []*sim.Process) []*sim.Process { return layout[:1] }

func TestFencedArbiterReadmitsNoOldPrimary(t *testing.T) {
	require.False(t, restartAfterFence(t, sim.Options{NodeCount: 2, Settings: topology.Settings{ArbiterAddress: sim.ArbiterAddress}}, selectLeader))
}

func TestLimitOneRunningNodeReadmitsOldPrimary(t *testing.T) {
	isServing := restartAfterFence(t, sim.Options{NodeCount: 3}, func(layout []*sim.Process) []*sim.Process { return layout[:2] })
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isServing) })
}

func TestConfirmationCoversNoLaterStop(t *testing.T) {
	for _, stopsAgain := range []bool{false, true} {
		simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			c.Network.CutLink()
			nodes := c.GetSiteNodes(simtest.East)
			for _, p := range nodes {
				p.Kill()
			}
			nodes[0].Start()
			confirmRestart(c)
			c.RunFor(5 * time.Second)
			require.True(t, nodes[0].GetNode().IsServing())
			if stopsAgain {
				nodes[0].Kill()
			}
			simtest.StartAllExcept(c, nodes[0])
			c.RunFor(5 * time.Second)
			for _, p := range nodes[1:] {
				require.Equal(t, !stopsAgain, p.GetNode().IsServing())
			}
		})
	}
}

// The reports from before the restart are still fresh, and show a running site.
func TestConfirmationRightAfterRestartAdmitsNodes(t *testing.T) {
	for delay := 20 * time.Millisecond; delay < timing.ReportTimeout; delay *= 3 {
		simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 6}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			simtest.CutLinkUntilAsync(c)
			c.RunFor(5 * time.Second)
			nodes := c.GetSiteNodes(simtest.East)
			for _, p := range nodes {
				p.Kill()
				p.Start()
			}
			c.RunFor(delay)
			c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
			c.RunFor(5 * time.Second)
			for _, p := range nodes {
				require.True(t, p.GetNode().IsServing(), "delay=%s", delay)
			}
		})
	}
}

func isAnyNodeServing(nodes []*sim.Process) bool {
	return slices.ContainsFunc(nodes, func(p *sim.Process) bool { return p.GetNode().IsServing() })
}

func TestRestartedSiteMarksItsStatusStale(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		defer c.Network.CutLink()()
		for _, p := range c.GetSite(simtest.East) {
			p.Kill()
		}
		c.Promote(simtest.NoEvidence)
		sim.MakeGroupStart(c.GetSite(simtest.East))()
		c.RunFor(10 * time.Second)
		var status *twinkvv1.Status
		c.GetSiteNodes(simtest.East)[0].SubmitAdmin(&twinkvv1.GetStatusRequest{}, func(response proto.Message, _ error) { status, _ = response.(*twinkvv1.Status) })
		c.RunFor(2 * time.Second)
		require.True(t, status.GetStale(), "status=%v", status)
		require.Zero(t, status.StateId)
		require.Contains(t, status.DegradedReasons[0], "dr confirm-no-promotion")
		require.Contains(t, status.Advice, "nobody has run `twinkv dr fence`, run `twinkv dr confirm-no-promotion")
		for _, request := range []proto.Message{&twinkvv1.GetHistoryRequest{}, &twinkvv1.ListShardsRequest{}} {
			response, err := c.GetSiteNodes(simtest.East)[0].CallAdmin(request)
			require.NoError(t, err)
			require.True(t, response.(interface{ GetStale() bool }).GetStale(), "request=%T", request)
		}
	})
}

func TestConfirmationCoversNoMuchLaterStart(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		nodes, secondaryMajority := c.GetSiteNodes(simtest.East), c.GetSiteNodes(simtest.West)[1:]
		for _, p := range slices.Concat(nodes, secondaryMajority) {
			p.Kill()
		}
		confirmRestart(c)
		c.Network.CutLink()
		sim.MakeGroupStart(secondaryMajority)()
		c.RunFor(15 * time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		sim.MakeGroupStart(nodes)()
		c.RunFor(5 * time.Second)
		require.False(t, isAnyNodeServing(nodes))
		require.Contains(t, c.GetSummary().String(), "dr confirm-no-promotion")
	})
}

func TestRepeatedConfirmationCoversNextStart(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		nodes := c.GetSiteNodes(simtest.East)
		for _, p := range slices.Concat(nodes, c.GetSiteNodes(simtest.West)[1:]) {
			p.Kill()
		}
		confirmRestart(c)
		c.RunFor(2 * timing.ConfirmationTimeout)
		confirmRestart(c)
		sim.MakeGroupStart(nodes)()
		c.RunFor(5 * time.Second)
		require.True(t, isAnyNodeServing(nodes))
	})
}

// The link delivers the reports from before a fence after the restart of the primary nodes, and none of the later ones.
func TestDelayedReportsReadmitNoOldPrimary(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.From.Spec.Site == frame.To.Spec.Site {
				return 0
			}
			return 8 * time.Second
		}
		c.RunFor(2 * time.Second)
		c.DropCrossSiteFrames()
		nodes := c.GetSiteNodes(simtest.East)
		for _, p := range nodes {
			p.Kill()
		}
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		sim.MakeGroupStart(nodes)()
		require.False(t, c.RunUntil(15*time.Second, func() bool { return isAnyNodeServing(nodes) }))
	})
}

// A promotion of two nodes needs both, so the one with its disk rules it out. The other must answer too.
func TestColdStartWithOneOfTwoSecondaryDisks(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		nodes, wiped := c.GetSiteNodes(simtest.East), c.GetLayout(0)[topology.SlotLearner]
		for _, p := range nodes {
			p.Kill()
		}
		wiped.WipeDisk()
		c.RunFor(time.Second)
		sim.MakeGroupStart(nodes)()
		c.RunFor(5 * time.Second)
		require.False(t, isAnyNodeServing(nodes))
		wiped.Start()
		c.WaitUntilSettled()
	})
}
