package availability

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestOnlySiteSurvivesTwoPowerLosses(t *testing.T) {
	for first := range 3 {
		for second := range 3 {
			t.Run(fmt.Sprintf("voter %d then voter %d", first, second), func(t *testing.T) {
				simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, _ simtest.ShardLayout) {
					defer c.Network.CutLink()()
					simtest.WaitForThirdVoter(c)
					for _, voterIndex := range []int{first, second} {
						voters := slices.DeleteFunc(simtest.GetLeaderConfig(c).Clone().Members, func(m raft.Member) bool { return !m.Voter })
						victim := c.GetProcess(voters[voterIndex].ID.GetNode())
						require.True(t, victim.IsRunning())
						defer victim.Start()
						stall := measureStall(c, func() { victim.CutPower(); c.RunFor(3 * time.Second) })
						require.LessOrEqual(t, stall, time.Second)
						c.RunFor(55 * time.Second)
					}
				})
			})
		}
	}
}

func TestLinkCutWhilePrimaryNodeIsDown(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		layout[topology.SlotLeader].CutPower()
		defer layout[topology.SlotLeader].Start()
		simtest.WaitForThirdVoter(c)
		require.EqualValues(t, 1, c.GetStateID())
		stall := measureStall(c, func() {
			defer c.Network.CutLink()()
			c.RunFor(12 * time.Second)
		})
		require.LessOrEqual(t, stall, 5*time.Second)
	})
}

func TestShortFlapChangesNoMembership(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{Settings: topology.MakeDefaultSettings()}, func(c *sim.Cluster, _ simtest.ShardLayout) {
		config := simtest.GetLeaderConfig(c)
		heal := c.Network.CutLink()
		c.RunFor(3 * time.Second)
		heal()
		c.RunFor(10 * time.Second)
		require.Same(t, config, simtest.GetLeaderConfig(c))

		heal = c.Network.CutLink()
		simtest.WaitForThirdVoter(c)
		config = simtest.GetLeaderConfig(c)
		heal()
		c.RunFor(3 * time.Second)
		defer c.Network.CutLink()()
		c.RunFor(10 * time.Second)
		require.Same(t, config, simtest.GetLeaderConfig(c))
	})
}

func TestThirdVoterPassesOnItsEntries(t *testing.T) {
	for name, putCount := range map[string]int{"from memory": 1, "from an archive beyond its limit": 300} {
		t.Run(name, func(t *testing.T) {
			simtest.RunThirdVoterTest(t, sim.Options{MaxArchiveSize: 1 << 10}, func(c *sim.Cluster, layout simtest.ShardLayout) {
				simtest.PreventOptionalCopies(c)
				defer c.Network.CutLink()()
				third := simtest.WaitForThirdVoter(c)
				simtest.DropEntriesTo(c, layout[topology.SlotPrimaryVoter])
				simtest.RunPuts(c, putCount)
				for _, p := range []*sim.Process{third, layout[topology.SlotLeader]} { // Both forget what the other voter holds.
					p.Kill()
					p.Start()
				}
				simtest.RunPuts(c, putCount)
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
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		leader, partner := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		heal := c.Network.CutLink()
		third := simtest.WaitForThirdVoter(c)
		simtest.DropEntriesTo(c, partner)
		simtest.RunPuts(c, 300)
		require.EqualValues(t, 1, simtest.FetchStatusThrough(third).UnprotectedShardCount)
		for _, key := range third.ListStateKeys([]byte{'a'}) {
			third.Storage.State.DamageValue(key)
		}
		leader.CutPower()
		defer leader.Start()
		c.RunFor(100 * time.Millisecond)
		c.Network.Filter = nil
		heal()
		c.RunFor(10 * time.Second)
		require.EqualValues(t, 1, simtest.FetchStatusThrough(third).UnavailableShardCount)
		options := c.MakeRecoverOptions(leader.Spec.Name)
		options.DryRun = true
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
	})
}

func TestThirdVoterLogStaysBounded(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{MaxArchiveSize: 64 << 10}, func(c *sim.Cluster, _ simtest.ShardLayout) {
		simtest.PreventOptionalCopies(c)
		defer c.Network.CutLink()()
		third := simtest.WaitForThirdVoter(c)
		config := simtest.GetLeaderConfig(c)
		c.StartClients(3, 20*time.Millisecond)
		for range 5 {
			heal := c.Network.Block([]*sim.Process{third}, c.Processes)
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
		require.Zero(t, third.ComputeChecksum(0).KeyCount)
		require.Same(t, config, simtest.GetLeaderConfig(c))
	})
}

func TestLinkReturnsDuringSwap(t *testing.T) {
	for step := 1; step <= 3; step++ {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
				c.StartClients(3, 100*time.Millisecond)
				heal := c.Network.CutLink()
				simtest.WaitForConfigChanges(c, step)
				heal()
				c.RunFor(c.DrawDuration(0, 10*time.Millisecond))
				layout[topology.SlotLeader].CutPower()
				defer layout[topology.SlotLeader].Start()
				simtest.RunPuts(c, 1)
			})
		})
	}
}

func TestPrimaryIsDestroyedDuringSwapBack(t *testing.T) {
	for step := range 4 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, _ simtest.ShardLayout) {
				c.StartClients(3, 100*time.Millisecond)
				heal := c.Network.CutLink()
				simtest.WaitForThirdVoter(c)
				heal()
				simtest.WaitForConfigChanges(c, step)
				report, _ := c.Promote(c.DestroySite(simtest.East))
				require.Equal(t, verdict.PossibleDataLoss, report.Verdict) // Promote checks each lost write against it.
				require.NotContains(t, report.PossiblyMissingStateIds, uint64(1))
				simtest.WaitForThirdVoter(c)
				c.Rejoin(simtest.East)
			})
		})
	}
}

// Each stop follows the previous start at once, and the first precedes the third voter.
func TestRollingRestartOfPromotedSite(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{NodeCount: 3}, func(c *sim.Cluster, _ simtest.ShardLayout) {
		c.Promote(c.DestroySite(simtest.East))
		simtest.RunPuts(c, 1)
		stall := measureStall(c, func() {
			for _, p := range c.GetSiteNodes(simtest.West) {
				p.StopGracefully()
				c.RunFor(2 * time.Second)
				p.Start()
			}
			simtest.WaitForThirdVoter(c)
			c.RunFor(3 * time.Second)
			victim := c.FindLeader(0)
			victim.WipeDisk()
			victim.Start()
			c.RunFor(10 * time.Second)
		})
		require.LessOrEqual(t, stall, time.Second)
		c.Rejoin(simtest.East)
	})
}

func TestThirdVoterCopiesTheData(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 20 * time.Second
	for name, startFault := range map[string]func(*sim.Cluster) func(){
		"during a long link outage": func(c *sim.Cluster) func() { return c.Network.CutLink() },
		"to replace a dead node": func(c *sim.Cluster) func() {
			victim := c.FindLeader(0)
			victim.CutPower()
			return victim.Start
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunThirdVoterTest(t, sim.Options{NodeCount: 3, Settings: settings}, func(c *sim.Cluster, _ simtest.ShardLayout) {
				defer startFault(c)()
				third := simtest.WaitForThirdVoter(c)
				id := third.GetGroup(0).GetID()
				c.PollUntil("the copy", time.Minute, func() bool { return !simtest.GetLeaderConfig(c).FindMember(id).LogOnly })
				c.RunFor(time.Second)
				require.Equal(t, c.FindLeader(0).ComputeChecksum(0), third.ComputeChecksum(0))
				require.Zero(t, third.GetNode().CollectMeasurements().Storage.RepairedReplicaCount)
			})
		})
	}
}

// TestRandomFaultsWithThirdVoters starts the random faults during one that lasts. It takes the flags of TestRandomFaults.
func TestRandomFaultsWithThirdVoters(t *testing.T) {
	scenario := func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(2+c.Random.IntN(5), c.DrawDuration(100*time.Millisecond, 400*time.Millisecond))
		c.StartBank()
		var endFault func()
		if c.DrawChance(0.6) {
			endFault = c.Network.CutLink()
		} else {
			endFault = c.Network.Block([]*sim.Process{c.FindLeader(0)}, c.Processes)
		}
		c.RunFor(c.DrawDuration(5*time.Second, 8*time.Second))
		c.Schedule(c.DrawDuration(10*time.Second, 30*time.Second), endFault)
		c.InjectFaults(c.ListFaults(), 30*time.Second)
		c.ConfirmNoPromotion()
		for shard := range base.ShardID(c.Options.ShardCount) {
			c.RunOperations(sim.AvailabilityTimeout, c.NewPut(shard, 0))
		}
		c.ConvergeWithSalvage()
	}
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) { c.RunWithStatusChecks(scenario) }, func(seed uint64) sim.Options {
		options := sim.DrawOptions(seed)
		options.NodeCount = max(options.NodeCount, 3)
		return options
	})
}

// Every commit needs the third voter, which the repair turns into a full replica. The flush of its snapshot is slow.
func TestThirdVoterAcknowledgesDuringInstall(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		t.Run(fmt.Sprintf("losesPower=%t", losesPower), func(t *testing.T) {
			simtest.RunThirdVoterTest(t, sim.Options{NodeCount: 3}, func(c *sim.Cluster, layout simtest.ShardLayout) {
				layout[topology.SlotPrimaryVoter].CutPower()
				defer layout[topology.SlotPrimaryVoter].Start()
				third := simtest.WaitForThirdVoter(c)
				defer c.Network.CutLink()()
				c.RunFor(10 * time.Second)
				stall := measureStall(c, func() {
					c.WaitUntil("the snapshot to replace the log-only state", time.Minute, func() bool {
						state, _ := third.GetNode().GetStore().GetShardState(0)
						return !state.Applied.IsLogOnly
					})
					third.HungQueues[env.QueueFlush] = true
					c.RunFor(3 * time.Second)
				})
				require.True(t, third.GetGroup(0).IsLogOnly(), "the install finished before its flush")
				t.Logf("stall=%s", stall)
				require.LessOrEqual(t, stall, 300*time.Millisecond)

				commitIndex := c.FindLeader(0).GetGroup(0).GetCommitIndex()
				third.HungQueues[env.QueueFlush] = false
				if losesPower {
					third.CutPower()
					third.Start()
				}
				require.GreaterOrEqual(t, third.GetGroup(0).GetLastID().Index, commitIndex)
				c.PollUntil("the install to finish", time.Minute, func() bool { return !third.GetGroup(0).IsLogOnly() })
				simtest.RunPuts(c, 1)
			})
		})
	}
}

const slowDiskLatency = 60 * time.Millisecond

func TestHandoverDoesNotDelayThirdVoter(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		leader, cutAt := layout[topology.SlotLeader], c.GetTime()
		heal := c.Network.CutLink()
		simtest.WaitForThirdVoter(c)
		usualDuration := c.GetTime() - cutAt
		heal()
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)

		cutAt = c.GetTime()
		defer c.Network.CutLink()()
		c.RunFor(timing.BareMajorityTimeout)
		leader.Call(leader.GetNode().BeginHandover) // The node is degraded, and keeps running.
		defer leader.Start()
		defer leader.Kill()
		simtest.WaitForThirdVoter(c)
		require.NotSame(t, leader, c.FindLeader(0))
		t.Logf("duration=%s usualDuration=%s", c.GetTime()-cutAt, usualDuration)
		require.Less(t, c.GetTime()-cutAt, usualDuration+timing.BareMajorityTimeout/2)
	})
}

func TestDegradedNodeHostsThirdVoterIfNoOtherCan(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 6}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		host := simtest.FindSpareNode(c, layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter])
		endDelay := delayFrames(c, host, 1, 40*time.Millisecond)
		c.RunFor(timing.StableAfter)
		heal := c.Network.CutLink()
		require.Same(t, host, simtest.WaitForThirdVoter(c))
		for shard := range base.ShardID(c.Options.ShardCount) {
			require.NotSame(t, host, c.FindLeader(shard), "a degraded node must have handed over shard=%d", shard)
		}
		heal()
		endDelay()
		c.Converge()
	})
}

// The partner of a slow leader restarts. It is current at once in all shards but one, whose backlog is delayed.
func TestSlowLeaderWaitsForRestartedPartner(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 8}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		slow, restarted := c.GetLayout(0)[topology.SlotLeader], c.GetLayout(0)[topology.SlotPrimaryVoter]
		countLeaders := func() (count int) {
			for shard := range base.ShardID(c.Options.ShardCount) {
				if c.FindLeader(shard) == restarted {
					count++
				}
			}
			return count
		}
		restarted.CutPower()
		simtest.RunPuts(c, 1)
		for range 4 {
			c.RunOperations(5*time.Second, simtest.NewLargePut(c, 4<<10))
		}
		slow.DiskLatency = slowDiskLatency
		c.RunFor(2 * timing.SlownessWindow)
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.Header.Kind == wire.KindCatchUp {
				return 400 * time.Millisecond
			}
			return 0
		}
		restarted.Start()
		c.RunFor(timing.StableAfter - time.Second)
		require.Zero(t, countLeaders())
		c.PollUntil("the handover", 10*time.Second, func() bool { return countLeaders() == c.Options.ShardCount })
		slow.DiskLatency, c.Network.GetExtraDelay = 0, nil
		c.Converge()
	})
}

// The log of the new third voter starts after writes that only the leader and the old third voter hold.
func TestReplacedThirdVoterKeepsSecondCopy(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		leader := layout[topology.SlotLeader]
		defer c.Network.CutLink()()
		replaced := simtest.WaitForThirdVoter(c)
		simtest.DropEntriesTo(c, layout[topology.SlotPrimaryVoter])
		simtest.RunPuts(c, 300)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: replaced.Spec.Name})
		defer c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: replaced.Spec.Name, Cancel: true})
		id := replaced.GetGroup(0).GetID()
		c.RunFor(8 * time.Second)
		member := simtest.GetLeaderConfig(c).FindMember(id)
		require.True(t, member == nil || member.IsLearner(), "the drained node still votes")
		leader.WipeDisk()
		defer leader.Start()
		c.RunFor(100 * time.Millisecond)
		c.Network.Filter = nil
		c.RunOperations(10*time.Second, c.NewScan(0))
	})
}
