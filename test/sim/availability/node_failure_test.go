package availability

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The limits in this file are in simulated time, so they do not depend on the machine that runs the tests.

// measureStall runs script while every leader gets a write each 100 ms. It returns the longest time for
// which a shard acknowledged nothing.
func measureStall(c *sim.Cluster, script func()) (longest time.Duration) {
	acknowledgedAt, isOver := make([]time.Duration, c.Options.ShardCount), false
	var probe func()
	probe = func() {
		for shard := range base.ShardID(c.Options.ShardCount) {
			if acknowledgedAt[shard] == 0 {
				acknowledgedAt[shard] = c.GetTime()
			}
			longest = max(longest, c.GetTime()-acknowledgedAt[shard])
			if leader := c.FindLeader(shard); leader != nil && leader.GetGroup(shard).GetRole() == raft.RoleLeader {
				c.StartAttempt(leader, c.NewPut(shard, 0), func(attempt *sim.Attempt) {
					if c.CompleteOperation(attempt); attempt.Response.Code == command.CodeOK {
						acknowledgedAt[shard] = c.GetTime()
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
func runAvailabilityTest(t *testing.T, name string, maxStall time.Duration, stateID base.StateID, script func(*sim.Cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 3}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			c.RunFor(time.Second)
			stall := measureStall(c, func() { script(c) })
			t.Logf("stall=%s", stall)
			require.LessOrEqual(t, stall, maxStall)
			require.Equal(t, stateID, c.GetStateID())
			c.Converge()
		})
	})
}

func TestNodeFaultKeepsSync(t *testing.T) {
	nodeFaults := map[string]func(*sim.Process) (end func()){
		"power loss": func(p *sim.Process) func() { p.CutPower(); return p.Start },
		"pause":      func(p *sim.Process) func() { p.Pause(); return p.Resume },
		"disk error": func(p *sim.Process) func() { p.FailDisk(false); return p.Start },
		"wipe":       func(p *sim.Process) func() { p.WipeDisk(); p.Start(); return p.Start },
		"slow disk": func(p *sim.Process) func() {
			p.DiskLatency = 300 * time.Millisecond
			return func() { p.DiskLatency = 0 }
		},
		"disk hang": func(p *sim.Process) func() {
			for queue := range sim.QueueCount {
				p.HungQueues[queue] = true
			}
			return func() { clear(p.HungQueues) }
		},
	}
	for name, startFault := range nodeFaults {
		for role, slot := range map[string]int{"leader": topology.SlotLeader, "secondary voter": topology.SlotSecondaryVoter} {
			runAvailabilityTest(t, name+" of "+role, 1500*time.Millisecond, 1, func(c *sim.Cluster) {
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
		runAvailabilityTest(t, role, 550*time.Millisecond, 1, func(c *sim.Cluster) {
			victim := c.GetLayout(0)[slot]
			victim.Kill()
			c.RunFor(3 * time.Second)
			victim.Start()
		})
	}
}

func TestLinkFaults(t *testing.T) {
	runAvailabilityTest(t, "down for 3 s", 3500*time.Millisecond, 1, func(c *sim.Cluster) {
		for range 3 {
			heal := c.Network.CutLink()
			c.RunFor(3 * time.Second)
			heal()
			c.RunFor(c.DrawDuration(5*time.Second, 6*time.Second))
		}
	})
	runAvailabilityTest(t, "gray", 300*time.Millisecond, 1, func(c *sim.Cluster) {
		c.Network.LinkJitter = 40 * time.Millisecond
		c.RunFor(10 * time.Second)
	})
	runAvailabilityTest(t, "cut", 5*time.Second, 2, func(c *sim.Cluster) {
		defer c.Network.CutLink()()
		c.RunFor(7 * time.Second)
	})
	for site := range base.SiteID(base.SiteCount) {
		runAvailabilityTest(t, "cut from "+sim.SiteNames[site], 6*time.Second, 2, func(c *sim.Cluster) {
			defer c.Network.BlockOneWay(c.GetSite(site), c.GetSite(site.GetOther()))()
			c.RunFor(8 * time.Second)
		})
	}
}

func TestControllerFaults(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Second; delay += 800 * time.Millisecond {
		runAvailabilityTest(t, fmt.Sprintf("leader dies %s after a cut", delay), 7*time.Second, 2, func(c *sim.Cluster) {
			defer c.Network.CutLink()()
			c.RunFor(delay)
			leader := c.GetControllerLeader()
			leader.CutPower()
			defer leader.Start()
			c.RunFor(9*time.Second - delay)
		})
	}
	runAvailabilityTest(t, "all down", 200*time.Millisecond, 1, func(c *sim.Cluster) {
		for _, p := range c.GetControllers() {
			p.CutPower()
			defer p.Start()
		}
		c.RunFor(6 * time.Second)
	})
}

func TestPlannedOperationsKeepSync(t *testing.T) {
	runAvailabilityTest(t, "rolling restart", 500*time.Millisecond, 1, func(c *sim.Cluster) {
		for _, p := range c.GetNodes() {
			p.StopGracefully()
			p.Start()
			c.WaitUntilSettled()
		}
	})
	runAvailabilityTest(t, "switchover and back", 2*time.Second, 1, func(c *sim.Cluster) {
		for _, site := range []string{sim.SiteNames[1], sim.SiteNames[0]} {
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
		simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 2}, func(c *sim.Cluster) {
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
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 2}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(3, 100*time.Millisecond)
		victim := c.GetLayout(0)[0]
		backup := victim.CopyDisk()
		c.RunFor(2 * time.Second)
		victim.RestoreDisk(backup)
		heal := c.Network.Block([]*sim.Process{victim}, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return p == victim }))
		victim.Start()
		c.RunFor(5 * time.Second)
		require.Len(t, victim.Quarantined, 1)
		heal()
		c.Converge()
	})
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed}, func(c *sim.Cluster) {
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

// failPrimaryReplicas cuts the power of both primary replicas of shard 0 in turn, and returns its third voter.
func failPrimaryReplicas(c *sim.Cluster, layout simtest.ShardLayout) *sim.Process {
	layout[topology.SlotPrimaryVoter].CutPower()
	third := simtest.WaitForThirdVoter(c)
	layout[topology.SlotLeader].CutPower()
	put := c.NewPut(0, 0)
	c.RunOperations(2*time.Second, put)
	if put.Response.StateID != base.InitialStateID {
		c.Failf("I19: stateID=%d, expected %d", put.Response.StateID, base.InitialStateID)
	}
	return third
}

func TestThirdVoterRepresentsPrimarySiteWithoutData(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		simtest.PreventOptionalCopies(c)
		third := failPrimaryReplicas(c, layout)
		c.RunFor(20 * time.Second)
		status := simtest.FetchStatusThrough(third)
		require.EqualValues(t, base.InitialStateID, status.StateId)
		require.Equal(t, controlpb.SeverityCritical, status.Severity)
		require.Equal(t, "No second site is confirmed for 1 shard", status.Headline)
		c.PollUntil("a repair that does not wait for repair_after", 30*time.Second, func() bool { return c.GetSummary().UnconfirmedShardCount == 0 })
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.RestoreSite(simtest.East)
	})
}

func TestRepresentativeCopiesDataAtOnce(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		third := failPrimaryReplicas(c, layout)
		c.PollUntil("the copy", 5*time.Second, func() bool { return !third.GetGroup(0).IsLogOnly() })
		c.RestoreSite(simtest.East)
	})
}

// The writes are on the third voter and in the secondary site. The former leader's disk has everything before them.
func TestWritesOfRepresentativeSurviveLossOfSecondarySite(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{MaxArchiveSize: 1 << 10}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		simtest.PreventOptionalCopies(c)
		failPrimaryReplicas(c, layout)
		simtest.RunPuts(c, 300)
		defer c.Network.CutLink()()
		layout[topology.SlotLeader].Start()
		c.RunOperations(20*time.Second, c.NewScan(0)) // The check of the history requires the last puts.
		c.RestoreSite(simtest.East)
	})
}

// A promotion of the old primary site during that switchover would drop the entries of its third voter.
func TestSwitchoverWaitsForRepresentedReplicas(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		simtest.PreventOptionalCopies(c)
		failPrimaryReplicas(c, layout)
		simtest.DropEntriesTo(c, layout[:topology.SlotSecondaryVoter]...)
		c.RestoreSite(simtest.East)
		simtest.RunPuts(c, 3)
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]}), "1 shard not current in both sites")
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.Network.Filter = nil
	})
}

// The storage nodes of the primary site fail one by one, and some return, until the rest of the site is destroyed (I19).
func TestRandomPrimaryNodeFailuresKeepSync(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		c.RunWithStatusChecks(func(c *sim.Cluster) {
			c.WaitUntilSettled()
			if c.DrawChance(0.5) {
				simtest.PreventOptionalCopies(c)
			}
			c.StartClients(2+c.Random.IntN(5), c.DrawDuration(100*time.Millisecond, 400*time.Millisecond))
			nodes := c.GetSiteNodes(simtest.East)
			for _, index := range c.Random.Perm(len(nodes))[:2+c.Random.IntN(len(nodes)-1)] {
				nodes[index].CutPower()
				c.RunFor(c.DrawDuration(time.Second, 15*time.Second))
				if p := nodes[c.Random.IntN(len(nodes))]; !p.IsRunning() && c.DrawChance(0.5) {
					p.Start()
					c.RunFor(c.DrawDuration(time.Second, 10*time.Second))
				}
			}
			if _, lost := c.Promote(c.DestroySite(simtest.East)); len(lost) > 0 || c.GetGenerationRecord(1).StateID != base.InitialStateID {
				c.Failf("I19: stateID=%d and %d lost writes, expected %d and none", c.GetGenerationRecord(1).StateID, len(lost), base.InitialStateID)
			}
			c.Rejoin(simtest.East)
			c.Converge()
		})
	}, func(seed uint64) sim.Options {
		return sim.Options{Seed: seed, NodeCount: 3 + int(seed%3), ShardCount: 6}
	})
}

func TestIdleFollowerRecoversLostCommitMessage(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		for _, follower := range []*sim.Process{b, s, l} {
			group, index := follower.GetGroup(0), a.GetGroup(0).GetLastID().Index+1
			c.Network.Filter = func(frame *sim.Frame) bool {
				return frame.Header.Kind != wire.KindShardMessages || frame.To != follower || group.GetLastID().Index < index
			}
			c.RunOperations(time.Second, c.NewPut(0, 0))
			c.RunFor(300 * time.Millisecond)
			c.Network.Filter = nil
			require.Less(t, group.GetCommitIndex(), group.GetLastID().Index)
			c.CheckReplicas()
		}
	})
}
