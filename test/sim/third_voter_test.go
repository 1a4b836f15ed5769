package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const protectionTimeout = 15 * time.Second

// runThirdVoterTest runs script on one shard with four nodes in each site, and then checks convergence.
func runThirdVoterTest(t *testing.T, options Options, script func(c *Cluster, layout shardLayout)) {
	t.Parallel()
	options.Seed, options.ShardCount = *firstSeed, 1
	if options.NodeCount == 0 {
		options.NodeCount = 4
	}
	runScenario(t, options, func(c *Cluster) {
		c.RunWithStatusChecks(func(c *Cluster) {
			c.WaitUntilSettled()
			c.runPuts(1)
			script(c, c.GetLayout(0))
			c.Converge()
		})
	})
}

func (c *Cluster) runPuts(count int) {
	for index := range count {
		c.RunOperations(5*time.Second, c.NewPut(0, index%3))
	}
}

func (c *Cluster) getLeaderConfig() *raft.Config { return c.FindLeader(0).GetGroup(0).GetConfig() }

// waitForThirdVoter returns the running node that has the shard's log-only voter.
func (c *Cluster) waitForThirdVoter() (host *Process) {
	c.PollUntil("a third voter", protectionTimeout, func() bool {
		if c.FindLeader(0) == nil || c.FindLeader(0).GetGroup(0).HasPendingConfig() {
			return false
		}
		for _, member := range c.getLeaderConfig().Members {
			if host = c.GetProcess(member.ID.GetNode()); member.Voter && member.LogOnly && host.IsRunning() {
				return c.GetSummary().UnprotectedShardCount == 0
			}
		}
		return false
	})
	return host
}

// dropEntriesTo lets only heartbeats, probes and control frames reach receivers, until Network.Filter is reset.
func (c *Cluster) dropEntriesTo(receivers ...*Process) {
	c.Network.Filter = func(frame *Frame) bool {
		return !slices.Contains(receivers, frame.To) || frame.IsLivenessCheck() || frame.Header.Kind == wire.KindControl
	}
}

func TestOnlySiteSurvivesTwoPowerLosses(t *testing.T) {
	for first := range 3 {
		for second := range 3 {
			t.Run(fmt.Sprintf("voter %d then voter %d", first, second), func(t *testing.T) {
				runThirdVoterTest(t, Options{}, func(c *Cluster, _ shardLayout) {
					defer c.Network.CutLink()()
					c.waitForThirdVoter()
					for _, voterIndex := range []int{first, second} {
						voters := slices.DeleteFunc(c.getLeaderConfig().Clone().Members, func(m raft.Member) bool { return !m.Voter })
						victim := c.GetProcess(voters[voterIndex].ID.GetNode())
						require.True(t, victim.IsRunning())
						defer victim.Start()
						stall := c.measureStall(func() { victim.CutPower(); c.RunFor(3 * time.Second) })
						require.LessOrEqual(t, stall, time.Second)
						c.RunFor(55 * time.Second)
					}
				})
			})
		}
	}
}

func TestLinkCutWhilePrimaryNodeIsDown(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		layout[topology.SlotLeader].CutPower()
		defer layout[topology.SlotLeader].Start()
		c.waitForThirdVoter()
		require.EqualValues(t, 1, c.GetStateID())
		stall := c.measureStall(func() {
			defer c.Network.CutLink()()
			c.RunFor(12 * time.Second)
		})
		require.LessOrEqual(t, stall, 5*time.Second)
	})
}

func TestShortFlapChangesNoMembership(t *testing.T) {
	runThirdVoterTest(t, Options{Settings: topology.MakeDefaultSettings()}, func(c *Cluster, _ shardLayout) {
		config := c.getLeaderConfig()
		heal := c.Network.CutLink()
		c.RunFor(3 * time.Second)
		heal()
		c.RunFor(10 * time.Second)
		require.Same(t, config, c.getLeaderConfig())

		heal = c.Network.CutLink()
		c.waitForThirdVoter()
		config = c.getLeaderConfig()
		heal()
		c.RunFor(3 * time.Second)
		defer c.Network.CutLink()()
		c.RunFor(10 * time.Second)
		require.Same(t, config, c.getLeaderConfig())
	})
}

func TestThirdVoterPassesOnItsEntries(t *testing.T) {
	for name, putCount := range map[string]int{"from memory": 1, "from an archive beyond its limit": 300} {
		t.Run(name, func(t *testing.T) {
			runThirdVoterTest(t, Options{MaxArchiveSize: 1 << 10}, func(c *Cluster, layout shardLayout) {
				c.preventOptionalCopies()
				defer c.Network.CutLink()()
				third := c.waitForThirdVoter()
				c.dropEntriesTo(layout[topology.SlotPrimaryVoter])
				c.runPuts(putCount)
				for _, p := range []*Process{third, layout[topology.SlotLeader]} { // Both forget what the other voter holds.
					p.Kill()
					p.Start()
				}
				c.runPuts(putCount)
				layout[topology.SlotLeader].WipeDisk()
				defer layout[topology.SlotLeader].Start()
				c.RunFor(100 * time.Millisecond)
				c.Network.Filter = nil
				c.RunOperations(2*time.Second, c.NewScan(0))
				require.Same(t, layout[topology.SlotPrimaryVoter], c.FindLeader(0))
			})
		})
	}
}

// The third voter cannot read entries that the other voter lacks, so the leader's disk is their last copy.
func TestVoterBehindThirdVotersLog(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		leader, partner := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		heal := c.Network.CutLink()
		third := c.waitForThirdVoter()
		c.dropEntriesTo(partner)
		c.runPuts(300)
		require.EqualValues(t, 1, fetchStatusThrough(third).UnprotectedShardCount)
		for _, key := range third.listStateKeys([]byte{'a'}) {
			third.Storage.State.DamageValue(key)
		}
		leader.CutPower()
		defer leader.Start()
		c.RunFor(100 * time.Millisecond)
		c.Network.Filter = nil
		heal()
		c.RunFor(10 * time.Second)
		require.EqualValues(t, 1, fetchStatusThrough(third).UnavailableShardCount)
		options := c.MakeRecoverOptions(leader.Spec.Name)
		options.DryRun = true
		report, err := c.NewCoordinator(nil).RecoverShards(options)
		require.NoError(t, err)
		require.Equal(t, failover.VerdictPossibleDataLoss, report.Verdict)
	})
}

func TestThirdVoterLogStaysBounded(t *testing.T) {
	runThirdVoterTest(t, Options{MaxArchiveSize: 64 << 10}, func(c *Cluster, _ shardLayout) {
		c.preventOptionalCopies()
		defer c.Network.CutLink()()
		third := c.waitForThirdVoter()
		config := c.getLeaderConfig()
		c.StartClients(3, 20*time.Millisecond)
		for range 5 {
			heal := c.Network.Block([]*Process{third}, c.Processes)
			c.RunFor(2 * time.Second)
			heal()
			c.RunFor(3 * time.Second)
		}
		c.StopClients()
		c.PollUntil("the third voter to free its log", time.Minute, func() bool {
			state, _ := third.GetNode().GetStore().GetShardState(0)
			isCurrent := third.GetGroup(0).GetLastID() == c.FindLeader(0).GetGroup(0).GetLastID()
			return isCurrent && state.ArchiveSize == 0 && third.GetGroup(0).GetLogSize() == 0
		})
		require.Zero(t, third.computeChecksum(0).KeyCount)
		require.Same(t, config, c.getLeaderConfig())
	})
}

// waitForConfigChanges returns at the instant at which the leader appends its count-th configuration from now.
func (c *Cluster) waitForConfigChanges(count int) {
	for range count {
		config := c.getLeaderConfig()
		c.WaitUntil("a configuration change", time.Minute, func() bool { return c.getLeaderConfig() != config })
	}
}

func TestLinkReturnsDuringSwap(t *testing.T) {
	for step := 1; step <= 3; step++ {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
				c.StartClients(3, 100*time.Millisecond)
				heal := c.Network.CutLink()
				c.waitForConfigChanges(step)
				heal()
				c.RunFor(c.DrawDuration(0, 10*time.Millisecond))
				layout[topology.SlotLeader].CutPower()
				defer layout[topology.SlotLeader].Start()
				c.runPuts(1)
			})
		})
	}
}

func TestPrimaryIsDestroyedDuringSwapBack(t *testing.T) {
	for step := range 4 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			runThirdVoterTest(t, Options{}, func(c *Cluster, _ shardLayout) {
				c.StartClients(3, 100*time.Millisecond)
				heal := c.Network.CutLink()
				c.waitForThirdVoter()
				heal()
				c.waitForConfigChanges(step)
				report, _ := c.Promote(c.DestroySite(east))
				require.Equal(t, failover.VerdictPossibleDataLoss, report.Verdict) // Promote checks each lost write against it.
				require.NotContains(t, report.PossiblyMissingStateIds, uint64(1))
				c.waitForThirdVoter()
				c.Rejoin(east)
			})
		})
	}
}

// Each stop follows the previous start at once, and the first precedes the third voter.
func TestRollingRestartOfPromotedSite(t *testing.T) {
	runThirdVoterTest(t, Options{NodeCount: 3}, func(c *Cluster, _ shardLayout) {
		c.Promote(c.DestroySite(east))
		c.runPuts(1)
		stall := c.measureStall(func() {
			for _, p := range c.GetSiteNodes(west) {
				p.StopGracefully()
				c.RunFor(2 * time.Second)
				p.Start()
			}
			c.waitForThirdVoter()
			c.RunFor(3 * time.Second)
			victim := c.FindLeader(0)
			victim.WipeDisk()
			victim.Start()
			c.RunFor(10 * time.Second)
		})
		require.LessOrEqual(t, stall, time.Second)
		c.Rejoin(east)
	})
}

func TestThirdVoterCopiesTheData(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 20 * time.Second
	for name, startFault := range map[string]func(*Cluster) func(){
		"during a long link outage": func(c *Cluster) func() { return c.Network.CutLink() },
		"to replace a dead node": func(c *Cluster) func() {
			victim := c.FindLeader(0)
			victim.CutPower()
			return victim.Start
		},
	} {
		t.Run(name, func(t *testing.T) {
			runThirdVoterTest(t, Options{NodeCount: 3, Settings: settings}, func(c *Cluster, _ shardLayout) {
				defer startFault(c)()
				third := c.waitForThirdVoter()
				id := third.GetGroup(0).GetID()
				c.PollUntil("the copy", time.Minute, func() bool { return !c.getLeaderConfig().FindMember(id).LogOnly })
				c.RunFor(time.Second)
				require.Equal(t, c.FindLeader(0).computeChecksum(0), third.computeChecksum(0))
				require.Zero(t, third.GetNode().CollectMeasurements().Storage.RepairedReplicaCount)
			})
		})
	}
}

// TestRandomFaultsWithThirdVoters starts the random faults during one that lasts. It takes the flags of TestRandomFaults.
func TestRandomFaultsWithThirdVoters(t *testing.T) {
	scenario := func(c *Cluster) {
		c.WaitUntilSettled()
		c.StartClients(2+c.Random.IntN(5), c.DrawDuration(100*time.Millisecond, 400*time.Millisecond))
		var endFault func()
		if c.DrawChance(0.6) {
			endFault = c.Network.CutLink()
		} else {
			endFault = c.Network.Block([]*Process{c.FindLeader(0)}, c.Processes)
		}
		c.RunFor(c.DrawDuration(5*time.Second, 8*time.Second))
		c.Schedule(c.DrawDuration(10*time.Second, 30*time.Second), endFault)
		c.injectFaults(c.listFaults(), 30*time.Second)
		c.confirmNoPromotion()
		for shard := range base.ShardID(c.Options.ShardCount) {
			c.RunOperations(availabilityTimeout, c.NewPut(shard, 0))
		}
		c.convergeWithSalvage()
	}
	runSeedsWithOptions(t, func(c *Cluster) { c.RunWithStatusChecks(scenario) }, func(seed uint64) Options {
		options := DrawOptions(seed)
		options.NodeCount = max(options.NodeCount, 3)
		return options
	})
}
