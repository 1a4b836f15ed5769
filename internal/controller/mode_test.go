package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
)

func TestLeaderFailureDoesNotRestartLeaseWait(t *testing.T) {
	for _, milliseconds := range []int{-300, 0, 400, 900, 2500, 3500, 3750, 3850, 3950, 4030} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("after=%dms,restarts=%t", milliseconds, restarts), func(t *testing.T) {
				runScenario(t, sim.Options{NodeCount: 2, ShardCount: 2}, func(t *testing.T, c *sim.Cluster) {
					c.Schedule(time.Second+time.Duration(milliseconds)*time.Millisecond, func() {
						leader := c.GetControllerLeader()
						if leader.CutPower(); restarts {
							leader.Start()
						}
					})
					c.RunFor(time.Second)
					c.Network.CutLink()
					t.Logf("async after %s", waitForState(c, 2, 4900*time.Millisecond))
				})
			})
		}
	}
}

func TestIdleCycleAndHistory(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		heal := c.Network.CutLink()
		require.Greater(t, waitForState(c, 2, 3450*time.Millisecond), 3150*time.Millisecond)
		c.RunFor(time.Second)
		status := fetchStatus(t, c, c.GetSiteNodes(east)[0])
		require.Equal(t, "async", status.Mode)
		require.True(t, status.Degraded && !status.Stale && !status.Link.Up)
		require.Positive(t, status.StatePropagationMs)

		isolated := c.GetSiteNodes(west)[0]
		status = fetchStatus(t, c, isolated)
		require.True(t, status.Stale)
		require.Equal(t, []any{"sync", isolated.Spec.Name}, []any{status.Mode, status.Source})
		response, err := callAdmin(c, isolated, &twinkvv1.GetHistoryRequest{})
		require.NoError(t, err)
		require.True(t, response.(*twinkvv1.GetHistoryResponse).Stale)
		require.Len(t, response.(*twinkvv1.GetHistoryResponse).Events, 1)

		heal()
		require.GreaterOrEqual(t, waitForState(c, 3, 5*time.Second), c.Options.Settings.RecoverAfter)
		waitForStatus(t, c, east, "sync", 3*time.Second, func(status *twinkvv1.Status) bool { return status.StateId == 4 })
		var modes []string
		for _, change := range fetchStatus(t, c, isolated).History {
			require.NotEmpty(t, change.Cause)
			modes = append(modes, change.Mode)
		}
		require.Equal(t, []string{"sync", "async", "sync-recover", "sync"}, modes)
	})
}

func TestLongFlapsStopCausingExits(t *testing.T) {
	options := sim.Options{NodeCount: 2, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	runScenario(t, options, func(t *testing.T, c *sim.Cluster) {
		for range 7 {
			heal := c.Network.CutLink()
			c.RunFor(8 * time.Second)
			heal()
			c.RunFor(52 * time.Second)
		}
		require.Equal(t, base.StateID(11), c.GetStateID(), "the fourth async state")
		waitForState(c, 13, 40*time.Second)
	})
}

func TestShortFlapsDoNotDelayRecovery(t *testing.T) {
	options := sim.Options{NodeCount: 2, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	runScenario(t, options, func(t *testing.T, c *sim.Cluster) {
		heal := c.Network.CutLink()
		waitForState(c, 2, 5*time.Second)
		for range 4 {
			heal()
			c.RunFor(3 * time.Second)
			heal = c.Network.CutLink()
			c.RunFor(3 * time.Second)
		}
		require.Equal(t, base.StateID(4), c.GetStateID())
	})
}

func TestGrayLinkIsDegradedInSync(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		waitForStatus(t, c, east, "a healthy status", 5*time.Second, isHealthy)
		c.Network.LinkJitter = 20 * time.Millisecond
		waitForStatus(t, c, east, "a degraded status", 10*time.Second, func(status *twinkvv1.Status) bool { return status.Degraded })
		c.Network.LinkJitter = 0
		waitForStatus(t, c, east, "a healthy status", 15*time.Second, isHealthy)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestPausedControllersChangeNoMode(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		c.StartClients(2, 100*time.Millisecond)
		for _, p := range c.GetControllers() {
			p.Pause()
			c.Schedule(10*time.Second, p.Resume)
		}
		c.RunFor(15 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestLeadershipLeavesControllerWithoutRoute(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		leader := c.GetControllerLeader()
		c.Network.Block([]*sim.Process{leader}, c.GetSite(west))
		c.RunFor(8 * time.Second)
		require.NotEqual(t, leader, c.GetControllerLeader())
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestShorterLeaseWaitsForEarlierGrants(t *testing.T) {
	options := sim.Options{Settings: topology.MakeDefaultSettings()}
	options.Settings.AsyncAfter, options.Settings.RecoverAfter = 4*time.Second, 2*time.Second
	runScenario(t, options, func(t *testing.T, c *sim.Cluster) {
		heal := c.Network.CutLink() // The holders cannot learn of the change, so they keep their leases.
		_, err := callAdmin(c, c.GetSiteNodes(east)[0], &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{AsyncAfterMs: 1500}})
		require.NoError(t, err)
		c.GetControllerLeader().Kill()
		require.Greater(t, waitForState(c, 2, 5*time.Second), 3500*time.Millisecond)
		heal()
		c.WaitUntilSettled()
		c.RunFor(10 * time.Second)
		c.Network.CutLink()
		waitForState(c, 5, 1700*time.Millisecond)
	})
}

func TestMaintenanceHoldsAsync(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		waitForState(c, 2, 4200*time.Millisecond)
		c.GetControllerLeader().Kill()
		c.RunFor(20 * time.Second)
		require.Equal(t, base.StateID(2), c.GetStateID())
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		waitForState(c, 4, 5*time.Second)
	})
}

func TestIdleTrafficIsIndependentOfShardCount(t *testing.T) {
	t.Parallel()
	measureTraffic := func(shardCount int) (byteCount int) {
		_, err := sim.Run(sim.Options{Seed: 1, NodeCount: 2, ShardCount: shardCount}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			c.RunFor(2 * time.Second)
			c.Network.Filter = func(frame *sim.Frame) bool {
				if frame.Header.Kind == wire.KindControl {
					byteCount += wire.HeaderSize + len(frame.Payload)
				}
				return true
			}
			c.RunFor(4 * time.Second)
		})
		require.NoError(t, err)
		return byteCount
	}
	require.InEpsilon(t, measureTraffic(2), measureTraffic(100), 0.05)
}
