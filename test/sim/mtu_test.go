package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// maxPacketSize is the largest payload that passes a path with a wrong MTU.
const maxPacketSize = 1400

func (c *Cluster) dropLargePacketsAcrossLink(victim *Process) {
	c.Network.Filter = func(frame *Frame) bool {
		isAffected := (frame.From == victim || frame.To == victim) && frame.From.Spec.Site != frame.To.Spec.Site
		// Under load, each frame of the other lanes waits behind a large one.
		return !isAffected || frame.Lane == env.LaneControl && len(frame.Payload) <= maxPacketSize
	}
}

func TestNodeWithWrongMTUAcrossLinkLosesItsRoles(t *testing.T) {
	runWithVictim(t, "route", func(t *testing.T, c *Cluster, victim *Process) {
		c.dropLargePacketsAcrossLink(victim)
		require.Less(t, c.measureWriteLatency(), 1500*time.Millisecond)
		c.RunFor(10 * time.Second)
		roles := c.describeRoles()
		for range 50 {
			require.Less(t, c.measureWriteLatency(), 100*time.Millisecond)
			c.RunFor(time.Second)
		}
		require.Equal(t, roles, c.describeRoles())
		c.Network.Filter = nil
	})
}

func TestWrongMTUOfWholeLinkMovesNoLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 16}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		leader := c.FindLeader(0)
		term := leader.GetGroup(0).GetTerm()
		c.Network.Filter = func(frame *Frame) bool {
			// Only leader has load, so the small frames of the other nodes wait behind no large one.
			isBlocked := frame.From == leader && frame.Lane != env.LaneControl
			return frame.From.Spec.Site == frame.To.Spec.Site || !isBlocked && len(frame.Payload) <= maxPacketSize
		}
		for range 30 {
			c.RunFor(100 * time.Millisecond)
			require.Equal(t, term, leader.GetGroup(0).GetTerm())
		}
		c.Network.Filter = nil
		c.Converge()
	})
}

// smallPacketSize replaces maxPacketSize for controllers, because the status of a simulated cluster is short.
const smallPacketSize = 400

func TestControllerLeaderWithWrongMTUIsReplaced(t *testing.T) {
	for name, site := range map[string]base.SiteID{"port": east, "route across the link": west} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, ShardCount: 4}, func(c *Cluster) {
				c.WaitUntilSettled()
				victim, node := c.GetControllerLeader(), c.GetSiteNodes(site)[0]
				c.Network.Filter = func(frame *Frame) bool {
					isAffected := (frame.From == victim || frame.To == victim) && (site == east || frame.From.Spec.Site != frame.To.Spec.Site)
					return !isAffected || len(frame.Payload) <= smallPacketSize
				}
				require.True(t, fetchStatusThrough(node).Stale)
				c.RunFor(4 * time.Second)
				successor := c.GetControllerLeader()
				for range 20 {
					require.False(t, fetchStatusThrough(node).Stale)
					require.Equal(t, successor.Spec.Name, c.GetControllerLeader().Spec.Name)
					c.RunFor(time.Second)
				}
				require.Equal(t, base.InitialStateID, c.GetStateID())
				c.Network.Filter = nil
				c.Converge()
			})
		})
	}
}

func TestWrongMTUOfAllControllersChangesNoLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 4}, func(c *Cluster) {
		c.WaitUntilSettled()
		leader := c.GetControllerLeader()
		c.Network.Filter = func(frame *Frame) bool { return frame.From.GetNode() != nil || len(frame.Payload) <= smallPacketSize }
		for range 20 {
			require.True(t, fetchStatusThrough(c.GetNodes()[0]).Stale)
			require.Equal(t, leader.Spec.Name, c.GetControllerLeader().Spec.Name)
		}
		c.Network.Filter = nil
	})
}

func TestSwitchoverRefusesNodeWithWrongMTU(t *testing.T) {
	for site, name := range SiteNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, NodeCount: 3, ShardCount: 16}, func(c *Cluster) {
				c.WaitUntilSettled()
				victim := c.GetSiteNodes(base.SiteID(site))[0]
				c.dropLargePacketsAcrossLink(victim)
				for range 4 {
					c.RunFor(10 * time.Second)
					_, err := c.GetSiteNodes(east)[0].CallAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
					require.ErrorContains(t, err, victim.Spec.Name+" reaches only 0 of its")
					require.False(t, c.GetSummary().SwitchoverRunning)
				}
				c.Network.Filter = nil
				c.startSwitchoverToWest()
				c.waitForSwitchoverEnd(west)
				c.Converge()
			})
		})
	}
}

func TestKnownIssueIdleSwitchoverAcceptsNodeWithWrongMTU(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 16}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.dropLargePacketsAcrossLink(c.GetSiteNodes(west)[0])
		passesUnderLoad := c.Network.Filter
		c.Network.Filter = func(frame *Frame) bool { return len(frame.Payload) <= maxPacketSize || passesUnderLoad(frame) }
		c.RunFor(20 * time.Second)
		_, err := c.GetSiteNodes(east)[0].CallAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
		c.Network.Filter = passesUnderLoad // On real processes, the switchover sends the first large frames.
		c.RunFor(30 * time.Second)
		isRunning := c.GetSummary().SwitchoverRunning
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, err == nil && isRunning, "an accepted switchover must end") })
		c.Network.Filter = nil
		c.Converge()
	})
}

func TestKnownIssueWrongMTUOfOneNodePerSiteStartsAsync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 16}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		stateID := c.GetSummary().StateId
		c.dropLargePacketsAcrossLink(c.GetSiteNodes(east)[0])
		eastFilter := c.Network.Filter
		c.dropLargePacketsAcrossLink(c.GetSiteNodes(west)[0])
		westFilter := c.Network.Filter
		c.Network.Filter = func(frame *Frame) bool { return eastFilter(frame) && westFilter(frame) }
		latency := c.measureWriteLatency()
		c.RunFor(10 * time.Second)
		laterStateID := c.GetSummary().StateId
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateID, laterStateID, "latency=%s", latency) })
		c.Network.Filter = nil
		c.Converge()
	})
}
