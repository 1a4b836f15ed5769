package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

func fetchStatusThrough(p *Process) (status *twinkvv1.Status) {
	p.SubmitAdmin(&twinkvv1.GetStatusRequest{}, func(response proto.Message, _ error) { status, _ = response.(*twinkvv1.Status) })
	p.cluster.WaitUntil("a status", 2*time.Second, func() bool { return status != nil })
	return status
}

const statusWriteCount = 20

// runStatusScenario runs scenario on a healthy cluster whose only shard has statusWriteCount writes.
func runStatusScenario(t *testing.T, scenario func(c *Cluster, layout [topology.SlotCount]*Process)) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		c.RunWithStatusChecks(func(c *Cluster) {
			c.WaitUntilSettled()
			for range statusWriteCount {
				c.RunOperations(time.Minute, c.NewPut(0, 0))
			}
			c.RunFor(time.Second)
			require.Equal(t, controlpb.SeverityOK, fetchStatusThrough(c.GetNodes()[0]).Severity)
			scenario(c, c.GetLayout(0))
		})
	})
}

func TestStatusOfWipedSecondaryPair(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
		leader, voter, learner := layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		voter.WipeDisk()
		learner.WipeDisk()
		c.RunFor(2 * maxStatusStaleness)
		status := fetchStatusThrough(leader)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Equal(t, "No second site is confirmed for 1 shard", status.Headline)

		c.Network.Filter = func(frame *Frame) bool { // Only the refill is prevented.
			return frame.From.Spec.Site == frame.To.Spec.Site || frame.Header.Kind == wire.KindControl || frame.IsLivenessCheck()
		}
		voter.Start()
		learner.Start()
		c.RunFor(2 * maxStatusStaleness)
		require.GreaterOrEqual(t, fetchStatusThrough(leader).GetSingleSiteWriteCount(), uint64(statusWriteCount))
		c.Network.Filter = nil
		c.Converge()
	})
}

// The primary site cannot tell a destroyed secondary site from a cut link, so it knows only which writes never arrived.
func TestStatusOfDestroyedSecondarySite(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
		for _, p := range c.GetSiteNodes(west) {
			p.WipeDisk()
		}
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(2 * maxStatusStaleness)
		status := fetchStatusThrough(layout[topology.SlotLeader])
		require.Equal(t, "async", status.Mode)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Positive(t, status.GetUnreplicatedWriteCount())
		require.Less(t, status.GetUnreplicatedWriteCount(), uint64(statusWriteCount))
		require.Regexp(t, `^No second site is confirmed for 1 shard; up to \d+ acknowledged writes? never reached west$`, status.Headline)
	})
}

// A log-only third voter protects the shard, but is no copy of its data.
func TestStatusOfDeadPrimaryNodesWithThirdVoter(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
		c.preventOptionalCopies()
		observer := layout[topology.SlotLearner]
		layout[topology.SlotPrimaryVoter].Kill()
		c.RunFor(maxStatusStaleness)
		require.EqualValues(t, 1, fetchStatusThrough(observer).UnprotectedShardCount)

		c.RunFor(2 * maxStatusStaleness)
		status := fetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityWarning, status.Severity)
		require.Zero(t, status.UnprotectedShardCount)
		require.EqualValues(t, 1, status.ThirdVoterShardCount)

		layout[topology.SlotLeader].Kill()
		c.RunFor(2 * maxStatusStaleness)
		status = fetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityCritical, status.Severity)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Contains(t, status.DegradedReasons,
			"site west is not ready for a promotion: 1 shards are not current in both sites")
	})
}

func TestStatusOfDeadPrimaryNodes(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
		voter, observer := layout[topology.SlotPrimaryVoter], layout[topology.SlotLearner]
		for _, p := range c.GetSiteNodes(east) { // No node is left for a third voter.
			if p != layout[topology.SlotLeader] {
				p.Kill()
			}
		}
		c.RunFor(2 * maxStatusStaleness)
		status := fetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityWarning, status.Severity)
		require.EqualValues(t, 1, status.UnprotectedShardCount)
		require.EqualValues(t, 1, status.Nodes[voter.Spec.ID-1].ReplicaCount)
		require.True(t, observer.GetNode().CanServeRequests())

		layout[topology.SlotLeader].Kill()
		c.RunFor(2 * maxStatusStaleness)
		status = fetchStatusThrough(observer)
		require.Equal(t, controlpb.SeverityCritical, status.Severity)
		require.EqualValues(t, 1, status.UnavailableShardCount)
		require.Nil(t, status.SingleSiteWriteCount)
		require.False(t, observer.GetNode().CanServeRequests())
	})
}

func TestStatusOfFaultyLink(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
		c.Network.LinkJitter = 60 * time.Millisecond
		c.RunFor(maxStatusStaleness)
		require.Equal(t, controlpb.LinkDegraded, fetchStatusThrough(layout[topology.SlotLeader]).Link.State)
		defer c.Network.BlockOneWay(c.GetSite(0), c.GetSite(1))()
		c.RunFor(2 * maxStatusStaleness)
		require.Equal(t, controlpb.LinkOneWay, fetchStatusThrough(layout[topology.SlotLeader]).Link.State)
		require.False(t, layout[topology.SlotLearner].GetNode().CanServeRequests())
	})
}

func TestStatusAdvisesFenceOnlyIfPrimaryNodesAreUnreachable(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, _ [topology.SlotCount]*Process) {
		observer := c.GetLayout(0)[topology.SlotSecondaryVoter]
		for _, stage := range []struct {
			victims      []*Process
			advisesFence bool
		}{{c.GetControllers(), false}, {c.GetSiteNodes(0), true}} {
			for _, p := range stage.victims {
				p.Kill()
			}
			c.RunFor(maxStatusStaleness)
			status := fetchStatusThrough(observer)
			require.True(t, status.Stale)
			require.Equal(t, stage.advisesFence, strings.Contains(status.Advice, "fence"), status.Advice)
			require.Equal(t, !stage.advisesFence, observer.GetNode().CanServeRequests())
		}
	})
}

// A process that resumes finds old heartbeats and reports in its queues.
func TestStatusAfterPause(t *testing.T) {
	for name, findVictims := range map[string]func(*Cluster) []*Process{
		"controllers":  (*Cluster).GetControllers,
		"shard leader": func(c *Cluster) []*Process { return []*Process{c.FindLeader(0)} },
	} {
		t.Run(name, func(t *testing.T) {
			runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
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
				c.RunFor(2 * maxStatusStaleness)
				for _, p := range victims {
					p.Resume()
				}
				observer := c.SelectProcesses(func(p *Process) bool { return p.GetNode() != nil })[1]
				for range 20 {
					c.RunFor(50 * time.Millisecond)
					require.Zero(t, fetchStatusThrough(observer).ServingShardCount)
				}
			})
		})
	}
}

// The secondary voter loses its disk as the first leader after an outage commits. The status may count that disk
// within maxStatusStaleness, although no sample has both the leader and the disk, and must not count it later.
func TestStatusOfDiskLostAfterElection(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
		leader, follower := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		c.dropEntriesTo(layout[topology.SlotLearner])
		for range statusWriteCount {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
		}
		leader.Kill()
		follower.Kill()
		c.RunFor(2 * maxStatusStaleness)
		leader.Start()
		follower.Start()
		c.WaitUntil("a commit in the new term", time.Minute, func() bool {
			return c.FindLeader(0) != nil && c.FindLeader(0).GetGroup(0).HasCommittedInTerm()
		})
		voter := layout[topology.SlotSecondaryVoter]
		mountDisk := voter.UnmountDisk()
		voter.Start() // A refused connection would reveal the failure before the next report.
		c.RunFor(maxStatusStaleness)
		if bound := fetchStatusThrough(leader).SingleSiteWriteCount; bound != nil { // Nil claims no bound.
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
		runScenario(t, Options{Seed: seed, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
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
			c.RunFor(2 * maxStatusStaleness)
			leader.Resume()
			for range 20 {
				c.RunFor(50 * time.Millisecond)
				require.Zero(t, fetchStatusThrough(leader).ServingShardCount, "seed %d", seed)
			}
		})
	}
}

// An entry that commits after the loss of the disk that acknowledged it has reached the other site.
func TestStatusOfDiskLostBeforeCommit(t *testing.T) {
	runStatusScenario(t, func(c *Cluster, layout [topology.SlotCount]*Process) {
		leader, voter := layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter]
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: manualSettings})
		layout[topology.SlotLearner].CutPower()
		index := leader.GetGroup(0).GetLastID().Index + 1
		c.SubmitAttempt(leader, c.NewPut(0, 0))
		c.WaitUntil("the entry on the voter", time.Second, func() bool { return voter.GetGroup(0).GetLastID().Index >= index })
		leader.Pause()
		c.RunFor(50 * time.Millisecond)
		mountDisk := voter.UnmountDisk()
		require.Less(t, leader.GetGroup(0).GetCommitIndex(), index)
		leader.Resume()
		c.RunFor(2 * maxStatusStaleness)
		require.Equal(t, index, leader.GetGroup(0).GetCommitIndex())
		status := fetchStatusThrough(leader)
		require.Nil(t, status.SingleSiteWriteCount)
		require.Equal(t, new(uint64), status.UnreplicatedWriteCount)

		mountDisk()
		voter.Start()
		layout[topology.SlotLearner].Start()
		c.Converge()
	})
}
