package simtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
)

// RestartLeaderOfBlockedShard leaves shard 0 with a leader that the two-site rule keeps from committing in its term.
func RestartLeaderOfBlockedShard(c *sim.Cluster, t *testing.T) {
	c.RunFor(2 * time.Second)
	leader := c.FindLeader(0)
	leader.Kill()
	leader.Start()
	if c.GetSummary().ArbiterHealth == controlpb.HealthDown { // Nothing else rules out a promotion.
		c.RunFor(time.Second)
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
	}
	c.RunFor(10 * time.Second)
	require.Equal(t, base.InitialStateID, c.GetStateID())
	require.False(t, c.FindLeader(0).GetGroup(0).HasCommittedInTerm())
}

// RequireOnlyReadsBlocked requires that reads time out, and delay no get of key 0.
func RequireOnlyReadsBlocked(c *sim.Cluster, t *testing.T, reads ...*sim.Operation) {
	var blocked []*sim.Attempt
	for _, read := range reads {
		blocked = append(blocked, c.SubmitAttempt(c.FindLeader(0), read))
	}
	for range 2 {
		c.RunOperations(time.Second, c.NewGet(0, 0))
	}
	c.RunFor(c.Options.Settings.MaxWriteStall)
	for _, attempt := range blocked {
		require.NotNil(t, attempt.Response, "I10")
		require.Equal(t, command.CodeTimeout, attempt.Response.Code)
	}
}

// BlockSpareNodes keeps the storage nodes outside layout from joining the shard.
func BlockSpareNodes(c *sim.Cluster, layout ShardLayout) (heal func()) {
	spareNodes := slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
	return c.Network.Block(layout[:], spareNodes)
}

func FetchStatusThrough(p *sim.Process) (status *twinkvv1.Status) {
	p.SubmitAdmin(&twinkvv1.GetStatusRequest{}, func(response proto.Message, _ error) { status, _ = response.(*twinkvv1.Status) })
	p.Cluster.WaitUntil("a status", 2*time.Second, func() bool { return status != nil })
	return status
}

// RunSchedule runs script on a settled cluster with one shard, for several seeds, and then checks convergence.
// a is the leader, b the other primary voter, s the secondary voter and l the learner. Comments call them A, B, S and L.
func RunSchedule(t *testing.T, script func(c *sim.Cluster, a, b, s, l *sim.Process)) {
	t.Parallel()
	for seed := range uint64(3) {
		RunScenario(t, sim.Options{Seed: seed, ShardCount: 1}, func(c *sim.Cluster) {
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

// EndRelay makes leader send its next entries to each learner itself, as it does while the secondary voter is degraded.
// The two can then get an entry independently. The leader's next visit restores the route.
func EndRelay(leader *sim.Process) {
	for shard := range base.ShardID(leader.Cluster.Options.ShardCount) {
		if group := leader.GetGroup(shard); group != nil {
			group.SetRelay(0)
		}
	}
}

func WaitForState(c *sim.Cluster, stateID base.StateID) {
	c.WaitUntil(stateID.GetMode().String(), time.Minute, func() bool { return c.GetStateID() == stateID })
}

func WaitForResponse(c *sim.Cluster, attempt *sim.Attempt) {
	c.WaitUntil("a response", c.Options.Settings.MaxWriteStall, func() bool { return attempt.Response != nil })
}

// FindSpareNode returns the third storage node in the site of first and second.
func FindSpareNode(c *sim.Cluster, first, second *sim.Process) *sim.Process {
	nodes := c.GetSiteNodes(first.Spec.Site)
	return nodes[slices.IndexFunc(nodes, func(p *sim.Process) bool { return p != first && p != second })]
}

func IsVoterIn(group *raft.Group, p *sim.Process) bool {
	member := group.GetConfig().FindNode(p.Spec.ID)
	return member != nil && member.Voter
}

func RequireSyncWrite(c *sim.Cluster, t *testing.T) {
	c.RunOperations(30*time.Second, c.NewPut(0, 0))
	require.Equal(t, base.InitialStateID, c.GetStateID())
}

func ListSiteControllers(c *sim.Cluster, site base.SiteID) []*sim.Process {
	return c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Site == site && p.Spec.Role == topology.RoleController })
}

type ShardLayout = [topology.SlotCount]*sim.Process

func CutLinkUntilAsync(c *sim.Cluster) (heal func()) {
	heal = c.Network.CutLink()
	c.WaitUntil("async", time.Minute, func() bool { return c.GetStateID().GetMode() == base.ModeAsync })
	return heal
}

// ReplaceSecondaryMembers isolates the secondary voter and learner in async, until a new member has taken the vote.
func ReplaceSecondaryMembers(c *sim.Cluster) (newVoter *sim.Process, heal func()) {
	layout := c.GetLayout(0)
	newVoter = FindSpareSecondary(c, layout[2], layout[3])
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	WaitForState(c, 2)
	heal = c.Network.Block(layout[2:], c.GetNodes())
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[3].Spec.Name})
	c.WaitUntil("the swap", time.Minute, func() bool { return IsVoterIn(layout[0].GetGroup(0), newVoter) })
	return newVoter, heal
}

const East, West base.SiteID = 0, 1

func FindSpareSecondary(c *sim.Cluster, s, l *sim.Process) *sim.Process {
	return c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Site == West && p.GetNode() != nil && p != s && p != l })[0]
}
