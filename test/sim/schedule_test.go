package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// The tests in this file replay schedules that break simpler designs. In their comments, A is the leader of
// the only shard, B the other primary voter, S the secondary voter and L the learner.

// runSchedule runs script on a settled cluster with one shard, for several seeds, and then checks convergence.
func runSchedule(t *testing.T, script func(c *Cluster, a, b, s, l *Process)) {
	t.Parallel()
	for seed := range uint64(3) {
		runScenario(t, Options{Seed: seed, ShardCount: 1}, func(c *Cluster) {
			c.WaitUntilSettled()
			c.RunOperations(time.Second, c.NewPut(0, 0))
			c.RunFor(time.Second)
			layout := c.GetLayout(0)
			script(c, layout[0], layout[1], layout[2], layout[3])
			c.Network.Filter = nil
			for _, p := range c.Processes {
				p.Start()
			}
			c.Converge()
		})
	}
}

func (c *Cluster) waitForState(stateID base.StateID) {
	c.WaitUntil(stateID.GetMode().String(), time.Minute, func() bool { return c.GetStateID() == stateID })
}

func (c *Cluster) waitForResponse(attempt *Attempt) {
	c.WaitUntil("a response", c.Options.Settings.MaxWriteStall, func() bool { return attempt.Response != nil })
}

// findSpareNode returns the third storage node in the site of first and second.
func (c *Cluster) findSpareNode(first, second *Process) *Process {
	nodes := c.GetSiteNodes(first.Spec.Site)
	return nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p != first && p != second })]
}

func isVoterIn(group *raft.Group, p *Process) bool {
	member := group.GetConfig().FindNode(p.Spec.ID)
	return member != nil && member.Voter
}

// Only S prepares state 3. No write may commit under it, since a surviving majority would never have seen it.
func TestPreparedStateDoesNotSpread(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, _, s, _ *Process) {
		heal := c.Network.CutLink()
		c.waitForState(2)
		c.Network.Filter = func(frame *Frame) bool {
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
	runSchedule(t, func(c *Cluster, a, _, s, l *Process) {
		spare := c.findSpareNode(s, l)
		c.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.To != s && frame.To != l
		}
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: l.Spec.Name})
		c.WaitUntil("the new learner", 10*time.Second, func() bool { return a.GetGroup(0).GetConfig().FindNode(spare.Spec.ID) != nil })
		s.CutPower()
		l.CutPower()
		write := c.SubmitAttempt(a, c.NewPut(0, 0))
		c.WaitUntil("the swap", 20*time.Second, func() bool { return isVoterIn(a.GetGroup(0), spare) })
		require.EqualValues(t, 2, c.GetStateID())
		c.waitForResponse(write)
		require.EqualValues(t, 2, write.Response.StateID)
	})
}

// An entry reaches only L, and B overwrites it. A promotion of L would revive it, so A must not refuse it.
func TestOverwrittenEntryHasUnknownOutcome(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		healVoters := c.Network.Block([]*Process{a}, []*Process{b, s})
		c.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || (frame.From == a) == (frame.To == l)
		}
		write := c.SubmitAttempt(a, c.NewPut(0, 0))
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		term, _ := b.GetGroup(0).GetEntryTerm(write.Entry.Index)
		require.Greater(t, term, write.Entry.Term)
		require.True(t, l.InspectDisk().HoldsEntry(0, write.Entry))
		healVoters()
		c.waitForResponse(write)
		require.True(t, write.Response.Code.IsOutcomeUnknown())
	})
}

// A write is proposed under state 1 and commits under 2. Neither its response nor its replay may claim sync.
func TestReplayCarriesCommitTimeState(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, _, _, _ *Process) {
		defer c.Network.CutLink()()
		write := c.NewPut(0, 0)
		lost := c.StartAttempt(a, write, nil)
		c.waitForResponse(lost)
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
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		a.Call(a.GetNode().BeginShutdown)
		c.WaitUntil("B to campaign", 5*time.Second, func() bool { return b.GetGroup(0).GetRole() == raft.RoleCandidate })
		s.CutPower()
		write := c.NewPut(0, 0)
		c.RunOperations(2*time.Second, write)
		require.EqualValues(t, 1, write.Response.StateID)
		require.True(t, isVoterIn(b.GetGroup(0), l))
		a.Kill()
	})
}

// Only A loses its route to the secondary site: first in sync, and then during a recovery.
func TestLeadershipLeavesIsolatedLeader(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, _, _, _ *Process) {
		healRoute := c.Network.Block([]*Process{a}, c.GetSite(1))
		write := c.NewPut(0, 0)
		c.RunOperations(4*time.Second, write)
		require.EqualValues(t, 1, write.Response.StateID)
		healRoute()
		c.WaitUntilSettled()

		healLink := c.Network.CutLink()
		defer c.Network.Block([]*Process{a}, c.GetSite(1))()
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
		require.Equal(t, a, c.FindLeader(0))
		healLink()
		c.waitForState(4)
	})
}

// The link fails again after the marker is committed. Until async starts, the shard must commit nothing.
func TestMarkerRestoresTwoSiteRule(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, _, _, _ *Process) {
		heal := c.Network.CutLink()
		c.waitForState(2)
		heal()
		c.WaitUntil("the marker", time.Minute, func() bool { return a.GetGroup(0).GetAppliedMeta().Marker == 3 })
		defer c.Network.CutLink()()
		write := c.SubmitAttempt(a, c.NewPut(0, 0))
		c.waitForResponse(write)
		require.EqualValues(t, 5, write.Response.StateID)
	})
}
