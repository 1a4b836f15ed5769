package availability

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const statusWriteCount = 20

// runStatusScenario runs scenario on a healthy cluster whose only shard has statusWriteCount writes.
func runStatusScenario(t *testing.T, scenario func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.RunWithStatusChecks(func(c *sim.Cluster) {
			c.WaitUntilSettled()
			for range statusWriteCount {
				c.RunOperations(time.Minute, c.NewPut(0, 0))
			}
			c.RunFor(time.Second)
			require.Equal(t, controlpb.SeverityOK, simtest.FetchStatusThrough(c.GetNodes()[0]).Severity)
			scenario(c, c.GetLayout(0))
		})
	})
}

func TestStatusOfWipedSecondaryPair(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		leader, voter, learner := layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		voter.WipeDisk()
		learner.WipeDisk()
		c.RunFor(2 * sim.MaxStatusStaleness)
		status := simtest.FetchStatusThrough(leader)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Equal(t, "No second site is confirmed for 1 shard", status.Headline)

		c.Network.Filter = func(frame *sim.Frame) bool { // Only the refill is prevented.
			return frame.From.Spec.Site == frame.To.Spec.Site || frame.Header.Kind == wire.KindControl || frame.IsLivenessCheck()
		}
		voter.Start()
		learner.Start()
		c.RunFor(2 * sim.MaxStatusStaleness)
		require.GreaterOrEqual(t, simtest.FetchStatusThrough(leader).GetSingleSiteWriteCount(), uint64(statusWriteCount))
		c.Network.Filter = nil
		c.Converge()
	})
}

// The primary site cannot tell a destroyed secondary site from a cut link, so it knows only which writes never arrived.
func TestStatusOfDestroyedSecondarySite(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		for _, p := range c.GetSiteNodes(simtest.West) {
			p.WipeDisk()
		}
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(2 * sim.MaxStatusStaleness)
		status := simtest.FetchStatusThrough(layout[topology.SlotLeader])
		require.Equal(t, "async", status.Mode)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Positive(t, status.GetUnreplicatedWriteCount())
		require.Less(t, status.GetUnreplicatedWriteCount(), uint64(statusWriteCount))
		require.Regexp(t, `^No second site is confirmed for 1 shard; up to \d+ acknowledged writes? never reached west$`, status.Headline)
	})
}

// A log-only third voter protects the shard, but is no copy of its data.
func TestStatusOfDeadPrimaryNodesWithThirdVoter(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		simtest.PreventOptionalCopies(c)
		observer := layout[topology.SlotLearner]
		layout[topology.SlotPrimaryVoter].Kill()
		c.RunFor(sim.MaxStatusStaleness)
		require.EqualValues(t, 1, simtest.FetchStatusThrough(observer).UnprotectedShardCount)

		c.RunFor(2 * sim.MaxStatusStaleness)
		status := simtest.FetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityWarning, status.Severity)
		require.Zero(t, status.UnprotectedShardCount)
		require.EqualValues(t, 1, status.ThirdVoterShardCount)

		layout[topology.SlotLeader].Kill()
		c.RunFor(2 * sim.MaxStatusStaleness)
		status = simtest.FetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityCritical, status.Severity)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Contains(t, status.DegradedReasons,
			"site west is not ready for a promotion: 1 shards are not current in both sites")
	})
}

func TestStatusOfDeadPrimaryNodes(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		voter, observer := layout[topology.SlotPrimaryVoter], layout[topology.SlotLearner]
		for _, p := range c.GetSiteNodes(simtest.East) { // No node is left for a third voter.
			if p != layout[topology.SlotLeader] {
				p.Kill()
			}
		}
		c.RunFor(2 * sim.MaxStatusStaleness)
		status := simtest.FetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityWarning, status.Severity)
		require.EqualValues(t, 1, status.UnprotectedShardCount)
		require.EqualValues(t, 1, status.Nodes[voter.Spec.ID-1].ReplicaCount)
		require.True(t, observer.GetNode().CanServeRequests())

		layout[topology.SlotLeader].Kill()
		c.RunFor(2 * sim.MaxStatusStaleness)
		status = simtest.FetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityCritical, status.Severity)
		require.EqualValues(t, 1, status.UnavailableShardCount)
		require.Nil(t, status.SingleSiteWriteCount)
		require.False(t, observer.GetNode().CanServeRequests())
	})
}

func TestStatusOfFaultyLink(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		c.Network.LinkJitter = 60 * time.Millisecond
		c.RunFor(sim.MaxStatusStaleness)
		require.Equal(t, controlpb.LinkDegraded, simtest.FetchStatusThrough(layout[topology.SlotLeader]).Link.State)
		defer c.Network.BlockOneWay(c.GetSite(0), c.GetSite(1))()
		c.RunFor(2 * sim.MaxStatusStaleness)
		require.Equal(t, controlpb.LinkOneWay, simtest.FetchStatusThrough(layout[topology.SlotLeader]).Link.State)
		require.False(t, layout[topology.SlotLearner].GetNode().CanServeRequests())
	})
}

func TestStatusAdvisesFenceOnlyIfPrimaryNodesAreUnreachable(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, _ [topology.SlotCount]*sim.Process) {
		observer := c.GetLayout(0)[topology.SlotSecondaryVoter]
		for _, stage := range []struct {
			victims      []*sim.Process
			advisesFence bool
		}{{c.GetControllers(), false}, {c.GetSiteNodes(0), true}} {
			for _, p := range stage.victims {
				p.Kill()
			}
			c.RunFor(sim.MaxStatusStaleness)
			status := simtest.FetchStatusThrough(observer)
			require.True(t, status.Stale)
			require.Equal(t, stage.advisesFence, strings.Contains(status.Advice, "fence"), status.Advice)
			require.Equal(t, !stage.advisesFence, observer.GetNode().CanServeRequests())
		}
	})
}

// A process that resumes finds old heartbeats and reports in its queues.
func TestStatusAfterPause(t *testing.T) {
	for name, findVictims := range map[string]func(*sim.Cluster) []*sim.Process{
		"controllers":  (*sim.Cluster).GetControllers,
		"shard leader": func(c *sim.Cluster) []*sim.Process { return []*sim.Process{c.FindLeader(0)} },
	} {
		t.Run(name, func(t *testing.T) {
			runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
				victims := findVictims(c)
				for _, p := range victims {
					p.Pause()
				}
				c.RunFor(300 * time.Millisecond)
				for _, p := range layout {
					if !slices.Contains(victims, p) {
						p.CutPower()
					}
				}
				c.RunFor(2 * sim.MaxStatusStaleness)
				for _, p := range victims {
					p.Resume()
				}
				observer := c.SelectProcesses(func(p *sim.Process) bool { return p.GetNode() != nil })[1]
				for range 20 {
					c.RunFor(50 * time.Millisecond)
					require.Zero(t, simtest.FetchStatusThrough(observer).ServingShardCount)
				}
			})
		})
	}
}

// The secondary voter loses its disk as the first leader after an outage commits. The status may count that disk
// within MaxStatusStaleness, although no sample has both the leader and the disk, and must not count it later.
func TestStatusOfDiskLostAfterElection(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		leader, follower := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		simtest.DropEntriesTo(c, layout[topology.SlotLearner])
		for range statusWriteCount {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
		}
		leader.Kill()
		follower.Kill()
		c.RunFor(2 * sim.MaxStatusStaleness)
		leader.Start()
		follower.Start()
		c.WaitUntil("a commit in the new term", time.Minute, func() bool {
			return c.FindLeader(0) != nil && c.FindLeader(0).GetGroup(0).HasCommittedInTerm()
		})
		voter := layout[topology.SlotSecondaryVoter]
		mountDisk := voter.UnmountDisk()
		voter.Start() // A refused connection would reveal the failure before the next report.
		c.RunFor(sim.MaxStatusStaleness)
		if bound := simtest.FetchStatusThrough(leader).SingleSiteWriteCount; bound != nil { // Nil claims no bound.
			require.GreaterOrEqual(t, *bound, uint64(statusWriteCount))
		}

		mountDisk()
		voter.Start()
		c.Network.Filter = nil
		c.Converge()
	})
}

// The first leader is elected about 50 ms after its admission, so its pause can precede its first load report.
func TestStatusAfterPauseBeforeFirstLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		simtest.RunScenario(t, sim.Options{Seed: seed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
			c.WaitUntil("the first commit", time.Minute, func() bool {
				return c.FindLeader(0) != nil && c.FindLeader(0).GetGroup(0).HasCommittedInTerm()
			})
			leader := c.FindLeader(0)
			leader.Pause()
			for _, p := range c.GetLayout(0) {
				if p != leader {
					p.CutPower()
				}
			}
			c.RunFor(2 * sim.MaxStatusStaleness)
			leader.Resume()
			for range 20 {
				c.RunFor(50 * time.Millisecond)
				require.Zero(t, simtest.FetchStatusThrough(leader).ServingShardCount, "seed %d", seed)
			}
		})
	}
}

// An entry that commits after the loss of the disk that acknowledged it has reached the other site.
func TestStatusOfDiskLostBeforeCommit(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		leader, voter := layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter]
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.ManualSettings})
		layout[topology.SlotLearner].CutPower()
		index := leader.GetGroup(0).GetLastID().Index + 1
		c.SubmitAttempt(leader, c.NewPut(0, 0))
		c.WaitUntil("the entry on the voter", time.Second, func() bool { return voter.GetGroup(0).GetLastID().Index >= index })
		leader.Pause()
		c.RunFor(50 * time.Millisecond)
		mountDisk := voter.UnmountDisk()
		require.Less(t, leader.GetGroup(0).GetCommitIndex(), index)
		leader.Resume()
		c.RunFor(2 * sim.MaxStatusStaleness)
		require.Equal(t, index, leader.GetGroup(0).GetCommitIndex())
		status := simtest.FetchStatusThrough(leader)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Equal(t, new(uint64), status.UnreplicatedWriteCount)

		mountDisk()
		voter.Start()
		layout[topology.SlotLearner].Start()
		c.Converge()
	})
}

// S reboots before it receives the entry that returns its vote. A needs that vote, and S withholds it without B (I9).
func TestAlarmNamesLearnerThatWithholdsVote(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		a, b, s := layout[0], layout[1], layout[2]
		heal := c.Network.CutLink()
		simtest.WaitForThirdVoter(c)
		layout[3].Kill()
		heal()
		c.WaitUntil("the return of the vote", time.Minute, func() bool { return simtest.IsVoterIn(a.GetGroup(0), s) })
		s.CutPower()
		b.CutPower()
		c.RunFor(10 * time.Second)
		simtest.StartAllExcept(c, b)
		c.PollUntil("the alarm of S", 20*time.Second, func() bool {
			return slices.ContainsFunc(c.GetSummary().GetAlarms(), func(raised *twinkvv1.Alarm) bool {
				return raised.Kind == "disk-unverified" && raised.Node == s.Spec.Name && strings.Contains(raised.Detail, b.Spec.Name)
			})
		})
		require.False(t, s.GetGroup(0).CanCampaign())
		require.Nil(t, c.FindLeader(0))
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: s.Spec.Name, ClusterName: sim.ClusterName})
		c.RunOperations(sim.AvailabilityTimeout, c.NewPut(0, 0))
		b.Start()
	})
}

func TestFenceNamesNodesWithEmptyDirectories(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		evidence := c.DestroySite(simtest.East)
		for _, p := range c.GetSiteNodes(simtest.West) {
			p.UnmountDisk()
			p.Start()
		}
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.ErrorIs(t, err, failover.ErrUnreachable)
		require.ErrorContains(t, err, "the data directories of n3, n4 are empty")
	})
}

// Slow round trips within the site make its nodes plan membership steps less often.
func TestStatusCountsThirdVoterAsSoonAsItProtects(t *testing.T) {
	const shardCount = 300
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: shardCount}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Network.GetExtraDelay = func(*sim.Frame) time.Duration { return 5 * time.Millisecond }
		defer c.Network.CutLink()()
		c.WaitUntil("every shard is unprotected", time.Minute, func() bool { return c.GetSummary().UnprotectedShardCount == shardCount })
		c.WaitUntil("every shard has a third voter", time.Minute, func() bool {
			status := c.GetSummary()
			require.GreaterOrEqual(t, int(status.UnprotectedShardCount+status.ThirdVoterShardCount), shardCount)
			return status.ThirdVoterShardCount == shardCount
		})
	})
}

func TestStatusOfDisconnectedFollowersInOneSite(t *testing.T) {
	runStatusScenario(t, func(c *sim.Cluster, layout [topology.SlotCount]*sim.Process) {
		leader := layout[topology.SlotLeader]
		defer simtest.CutLinkUntilAsync(c)()
		c.PollUntil("the protection", time.Minute, func() bool {
			return c.GetSummary().ThirdVoterShardCount == 1 && c.GetSummary().UnprotectedShardCount == 0
		})
		followers := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.East)), func(p *sim.Process) bool {
			return p == leader || !simtest.IsVoterIn(leader.GetGroup(0), p)
		})
		require.Len(t, followers, 2)
		heal := c.Network.Block(followers[:1], followers[1:])
		c.RunFor(2 * sim.MaxStatusStaleness)
		require.EqualValues(t, 1, simtest.FetchStatusThrough(leader).UnprotectedShardCount)
		heal()
		c.RunFor(sim.MaxStatusStaleness)
		require.Zero(t, simtest.FetchStatusThrough(leader).UnprotectedShardCount)
	})
}
