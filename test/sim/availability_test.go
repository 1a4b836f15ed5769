package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// The limits in this file are in simulated time, so they do not depend on the machine that runs the tests.

// measureStall runs script while every leader gets a write each 100 ms. It returns the longest time for
// which a shard acknowledged nothing.
func (c *Cluster) measureStall(script func()) (longest time.Duration) {
	acknowledgedAt, isOver := make([]time.Duration, c.Options.ShardCount), false
	var probe func()
	probe = func() {
		for shard := range base.ShardID(c.Options.ShardCount) {
			if acknowledgedAt[shard] == 0 {
				acknowledgedAt[shard] = c.now
			}
			longest = max(longest, c.now-acknowledgedAt[shard])
			if leader := c.FindLeader(shard); leader != nil && leader.GetGroup(shard).GetRole() == raft.RoleLeader {
				c.StartAttempt(leader, c.NewPut(shard, 0), func(attempt *Attempt) {
					if c.CompleteOperation(attempt); attempt.Response.Code == command.CodeOK {
						acknowledgedAt[shard] = c.now
					}
				})
			}
		}
		if !isOver {
			c.Schedule(100*time.Millisecond, probe)
		}
	}
	probe()
	c.RunFor(c.DrawDuration(200*time.Millisecond, 500*time.Millisecond))
	script()
	isOver = true
	return longest
}

// runAvailabilityTest checks the stall during script and the state ID after it, and then convergence.
func runAvailabilityTest(t *testing.T, name string, maxStall time.Duration, stateID base.StateID, script func(*Cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runScenario(t, Options{Seed: *firstSeed, ShardCount: 3}, func(c *Cluster) {
			c.WaitUntilSettled()
			c.RunFor(time.Second)
			stall := c.measureStall(func() { script(c) })
			t.Logf("stall=%s", stall)
			require.LessOrEqual(t, stall, maxStall)
			require.Equal(t, stateID, c.GetStateID())
			c.Converge()
		})
	})
}

func TestNodeFaultKeepsSync(t *testing.T) {
	nodeFaults := map[string]func(*Process) (end func()){
		"power loss": func(p *Process) func() { p.CutPower(); return p.Start },
		"pause":      func(p *Process) func() { p.Pause(); return p.Resume },
		"disk error": func(p *Process) func() { p.FailDisk(false); return p.Start },
		"wipe":       func(p *Process) func() { p.WipeDisk(); p.Start(); return p.Start },
		"slow disk":  func(p *Process) func() { p.DiskLatency = 300 * time.Millisecond; return func() { p.DiskLatency = 0 } },
		"disk hang": func(p *Process) func() {
			for queue := range queueCount {
				p.HungQueues[queue] = true
			}
			return func() { clear(p.HungQueues) }
		},
	}
	for name, startFault := range nodeFaults {
		for role, slot := range map[string]int{"leader": topology.SlotLeader, "secondary voter": topology.SlotSecondaryVoter} {
			runAvailabilityTest(t, name+" of "+role, 1500*time.Millisecond, 1, func(c *Cluster) {
				end := startFault(c.GetLayout(0)[slot])
				c.RunFor(6 * time.Second)
				end()
				c.RunFor(7 * time.Second)
			})
		}
	}
}

// A host that refuses connections lets its peers act before the heartbeat timeout.
func TestProcessCrashIsDetectedEarly(t *testing.T) {
	for role, slot := range map[string]int{"leader": topology.SlotLeader, "secondary voter": topology.SlotSecondaryVoter} {
		runAvailabilityTest(t, role, 550*time.Millisecond, 1, func(c *Cluster) {
			victim := c.GetLayout(0)[slot]
			victim.Kill()
			c.RunFor(3 * time.Second)
			victim.Start()
		})
	}
}

func TestLinkFaults(t *testing.T) {
	runAvailabilityTest(t, "down for 3 s", 3500*time.Millisecond, 1, func(c *Cluster) {
		for range 3 {
			heal := c.Network.CutLink()
			c.RunFor(3 * time.Second)
			heal()
			c.RunFor(c.DrawDuration(5*time.Second, 6*time.Second))
		}
	})
	runAvailabilityTest(t, "gray", 300*time.Millisecond, 1, func(c *Cluster) {
		c.Network.LinkJitter = 40 * time.Millisecond
		c.RunFor(10 * time.Second)
	})
	runAvailabilityTest(t, "cut", 5*time.Second, 2, func(c *Cluster) {
		defer c.Network.CutLink()()
		c.RunFor(7 * time.Second)
	})
	for site := range base.SiteID(base.SiteCount) {
		runAvailabilityTest(t, "cut from "+SiteNames[site], 6*time.Second, 2, func(c *Cluster) {
			defer c.Network.BlockOneWay(c.GetSite(site), c.GetSite(site.GetOther()))()
			c.RunFor(8 * time.Second)
		})
	}
}

func TestControllerFaults(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Second; delay += 800 * time.Millisecond {
		runAvailabilityTest(t, fmt.Sprintf("leader dies %s after a cut", delay), 7*time.Second, 2, func(c *Cluster) {
			defer c.Network.CutLink()()
			c.RunFor(delay)
			leader := c.GetControllerLeader()
			leader.CutPower()
			defer leader.Start()
			c.RunFor(9*time.Second - delay)
		})
	}
	runAvailabilityTest(t, "all down", 200*time.Millisecond, 1, func(c *Cluster) {
		for _, p := range c.GetControllers() {
			p.CutPower()
			defer p.Start()
		}
		c.RunFor(6 * time.Second)
	})
}

func TestPlannedOperationsKeepSync(t *testing.T) {
	runAvailabilityTest(t, "rolling restart", 500*time.Millisecond, 1, func(c *Cluster) {
		for _, p := range c.GetNodes() {
			p.StopGracefully()
			p.Start()
			c.WaitUntilSettled()
		}
	})
	runAvailabilityTest(t, "switchover and back", 2*time.Second, 1, func(c *Cluster) {
		for _, site := range []string{SiteNames[1], SiteNames[0]} {
			c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: site})
			c.PollUntil("the switchover", time.Minute, func() bool { return c.GetSummary().PrimarySite == site && c.IsSettled() })
		}
	})
}

// TestRolledBackNodeIsRebuilt restores an old copy of each replica's disk in turn, alone or together with
// a restart of the whole cluster.
func TestRolledBackNodeIsRebuilt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * topology.SlotCount) {
		runScenario(t, Options{Seed: seed, ShardCount: 2}, func(c *Cluster) {
			c.WaitUntilSettled()
			c.StartClients(3, 100*time.Millisecond)
			victim := c.GetLayout(0)[seed/2]
			backup := victim.CopyDisk()
			c.RunFor(2 * time.Second)
			victim.RestoreDisk(backup)
			for _, p := range c.Processes {
				if seed%2 == 1 {
					p.CutPower()
				}
				p.Start()
			}
			c.RunFor(5 * time.Second)
			c.Converge()
			require.Len(t, victim.Quarantined, 1)
		})
	}
}

// No peer is left to expose the rollback, so the controller has to.
func TestControllerAloneExposesRollback(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 2}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.StartClients(3, 100*time.Millisecond)
		victim := c.GetLayout(0)[0]
		backup := victim.CopyDisk()
		c.RunFor(2 * time.Second)
		victim.RestoreDisk(backup)
		heal := c.Network.Block([]*Process{victim}, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool { return p == victim }))
		victim.Start()
		c.RunFor(5 * time.Second)
		require.Len(t, victim.Quarantined, 1)
		heal()
		c.Converge()
	})
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed}, func(c *Cluster) {
		c.StartClients(6, 20*time.Millisecond)
		for range 4 {
			c.WaitUntilSettled()
			c.RunFor(c.DrawDuration(0, time.Second))
			for _, p := range c.Processes {
				p.CutPower()
				p.Start()
			}
		}
		c.Converge()
	})
}
