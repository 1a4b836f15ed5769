package availability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// Only S prepares state 3. No write may commit under it, since a surviving majority would never have seen it.
func TestPreparedStateDoesNotSpread(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, s, _ *sim.Process) {
		heal := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		c.Network.Filter = func(frame *sim.Frame) bool {
			var envelope controlpb.Envelope
			if frame.Header.Kind == wire.KindControl && frame.To != s {
				require.NoError(t, proto.Unmarshal(frame.Payload, &envelope))
			}
			return envelope.Directive.GetPreparedId() == 0
		}
		heal()
		c.StartClients(2, 100*time.Millisecond)
		c.PollUntil("S to prepare", time.Minute, func() bool { return s.InspectDisk().GetAgentRecord().PreparedId == 3 })
		c.RunFor(5 * time.Second)
		write := c.NewPut(0, 0)
		c.RunOperations(time.Second, write)
		require.EqualValues(t, 2, write.Response.StateID)
		require.EqualValues(t, 2, c.GetStateID())
	})
}

// A adds a learner that S and L never hear of, and then both die. The learner must not vote in sync mode.
func TestUnknownLearnerIsNotSwappedIn(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, s, l *sim.Process) {
		spare := simtest.FindSpareNode(c, s, l)
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.To != s && frame.To != l
		}
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: l.Spec.Name})
		c.WaitUntil("the new learner", 10*time.Second, func() bool { return a.GetGroup(0).GetConfig().FindNode(spare.Spec.ID) != nil })
		s.CutPower()
		l.CutPower()
		write := c.SubmitAttempt(a, c.NewPut(0, 0))
		c.WaitUntil("the swap", 20*time.Second, func() bool { return simtest.IsVoterIn(a.GetGroup(0), spare) })
		require.EqualValues(t, 2, c.GetStateID())
		simtest.WaitForResponse(c, write)
		require.EqualValues(t, 2, write.Response.StateID)
	})
}

// An entry reaches only L, and B overwrites it. A promotion of L would revive it, so A must not refuse it.
func TestOverwrittenEntryHasUnknownOutcome(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		simtest.EndRelay(a)
		healVoters := c.Network.Block([]*sim.Process{a}, []*sim.Process{b, s})
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || (frame.From == a) == (frame.To == l)
		}
		write := c.SubmitAttempt(a, c.NewPut(0, 0))
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		term, _ := b.GetGroup(0).GetEntryTerm(write.Entry.Index)
		require.Greater(t, term, write.Entry.Term)
		require.True(t, l.InspectDisk().HoldsEntry(0, write.Entry))
		healVoters()
		simtest.WaitForResponse(c, write)
		require.True(t, write.Response.Code.IsOutcomeUnknown())
	})
}

// A write is proposed under state 1 and commits under 2. Neither its response nor its replay may claim sync.
func TestReplayCarriesCommitTimeState(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, _, _ *sim.Process) {
		defer c.Network.CutLink()()
		write := c.NewPut(0, 0)
		lost := c.StartAttempt(a, write, nil)
		simtest.WaitForResponse(c, lost)
		require.EqualValues(t, 2, lost.Response.StateID)
		c.RunOperations(time.Second, write)
		require.True(t, write.Response.Result.Replayed)
		require.Equal(t, lost.Response.Result.Version, write.Response.Result.Version)
		require.EqualValues(t, 2, write.Response.StateID)
		require.False(t, write.Response.BothSites)
	})
}

// S dies while leadership moves from A to B, so B can commit nothing before it swaps L in.
func TestSwapDoesNotWaitForDeadVoter(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		a.Call(a.GetNode().BeginHandover)
		c.WaitUntil("B to campaign", 5*time.Second, func() bool { return b.GetGroup(0).GetRole() == raft.RoleCandidate })
		s.CutPower()
		write := c.NewPut(0, 0)
		c.RunOperations(2*time.Second, write)
		require.EqualValues(t, 1, write.Response.StateID)
		require.True(t, simtest.IsVoterIn(b.GetGroup(0), l))
		a.Kill()
	})
}

// Only A loses its route to the secondary site: first in sync, and then during a recovery.
func TestLeadershipLeavesIsolatedLeader(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, _, _ *sim.Process) {
		healRoute := c.Network.Block([]*sim.Process{a}, c.GetSite(1))
		write := c.NewPut(0, 0)
		c.RunOperations(4*time.Second, write)
		require.EqualValues(t, 1, write.Response.StateID)
		healRoute()
		c.WaitUntilSettled()

		healLink := c.Network.CutLink()
		defer c.Network.Block([]*sim.Process{a}, c.GetSite(1))()
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
		require.Equal(t, a, c.FindLeader(0))
		healLink()
		simtest.WaitForState(c, 4)
	})
}

// The link fails again after the marker is committed. Until async starts, the shard must commit nothing.
func TestMarkerRestoresTwoSiteRule(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, _, _ *sim.Process) {
		heal := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		heal()
		c.WaitUntil("the marker", time.Minute, func() bool { return a.GetGroup(0).GetAppliedMeta().Marker == 3 })
		defer c.Network.CutLink()()
		write := c.SubmitAttempt(a, c.NewPut(0, 0))
		simtest.WaitForResponse(c, write)
		require.EqualValues(t, 5, write.Response.StateID)
	})
}

// suspendLearner stops the learner of shard 0 until its suspension has committed.
func suspendLearner(c *sim.Cluster, t *testing.T) {
	learner := c.GetLayout(0)[topology.SlotLearner]
	learner.Kill()
	c.RunFor(5 * time.Second)
	require.True(t, c.FindLeader(0).GetGroup(0).GetCommittedConfig().FindNode(learner.Spec.ID).Suspended)
}

func TestSuspendedLearnerReplacesLostVoter(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		suspendLearner(c, t)
		c.GetLayout(0)[topology.SlotSecondaryVoter].WipeDisk()
		simtest.StartAllExcept(c)
		simtest.RequireSyncWrite(c, t)
		c.Converge()
	})
}

// The next leader inherits the suspension above its commit index, so it cannot tell whether that has committed.
func TestLearnerWithInheritedSuspensionReplacesLostVoter(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		layout := c.GetLayout(0)
		leader, learner := layout[topology.SlotLeader], layout[topology.SlotLearner]
		learner.Kill()
		c.WaitUntil("the suspension", 5*time.Second, leader.GetGroup(0).HasPendingConfig)
		layout[topology.SlotSecondaryVoter].WipeDisk()
		simtest.RestartLeaderOfBlockedShard(c, t)
		require.True(t, simtest.GetLeaderConfig(c).FindNode(learner.Spec.ID).Suspended)
		require.False(t, c.FindLeader(0).GetGroup(0).GetCommittedConfig().FindNode(learner.Spec.ID).Suspended)
		simtest.StartAllExcept(c)
		simtest.RequireSyncWrite(c, t)
		c.Converge()
	})
}

// The voter's earlier disk and the third secondary node are a majority. While neither knows of the retirement, their
// promotion would report no data loss without the writes of the learner.
func TestSuspendedLearnerWaitsUntilSiteKnowsOfRetirement(t *testing.T) {
	for name, isThirdDiskLost := range map[string]bool{"third node down": false, "third disk replaced": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
				layout := c.GetLayout(0)
				others := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.West)), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
				require.Len(t, others, 1)
				suspendLearner(c, t)
				voter := layout[topology.SlotSecondaryVoter]
				voter.WipeDisk()
				if isThirdDiskLost {
					others[0].WipeDisk()
					simtest.StartAllExcept(c)
				} else {
					others[0].Kill()
					simtest.StartAllExcept(c, others...)
				}
				c.RunFor(15 * time.Second)
				require.EqualValues(t, 2, c.GetTopology().FindNode(voter.Spec.ID).StoreSerial)
				require.False(t, isServedByAnyNode(c, func() *sim.Operation { return c.NewPut(0, 0) }))
				if isThirdDiskLost {
					c.SubmitForce(c.FindLeader(0))
				} else {
					others[0].Start()
					simtest.RequireSyncWrite(c, t)
				}
				c.Converge()
			})
		})
	}
}
