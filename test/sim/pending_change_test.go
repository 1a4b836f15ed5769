package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// S leads behind a cut link, so its round cannot finish. The next generation lacks a write that precedes the request.
func TestSnapshotRequestEndsAtFence(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, a, b, s, _ *Process) {
		b.Kill()
		c.RunFor(time.Second)
		a.StopGracefully()
		c.WaitUntil("S to lead", 5*time.Second, s.GetGroup(0).HasCommittedInTerm)
		heal := c.dropCrossSiteFrames()
		c.RunFor(time.Second)
		c.startAllExcept()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		evidence := c.DestroySite(east)
		c.RunFor(time.Second)
		heal()

		var response *command.Response
		s.submitQuery(command.CoordinatorShard, command.Query{Kind: command.QueryCreateSnapshot}, func(r *command.Response) {
			response = new(*r)
		})
		require.Nil(t, response)
		report, _ := c.Promote(evidence)
		require.Equal(t, failover.VerdictPossibleDataLoss, report.Verdict)
		c.WaitUntil("the response", time.Second, func() bool { return response != nil })
		require.Equal(t, command.CodeNotServing, response.Code)
	})
}

// The third voter has copied the data by the time that B gets a new disk. The shard must survive a second loss of B.
func TestNewDiskJoinsThirdVoterWithData(t *testing.T) {
	options := Options{NodeCount: 3, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = 3 * time.Second
	runThirdVoterTest(t, options, func(c *Cluster, layout shardLayout) {
		defer c.Network.CutLink()()
		b, host := layout[1], c.waitForThirdVoter()
		c.PollUntil("the copy", time.Minute, func() bool { return !c.getLeaderConfig().FindNode(host.Spec.ID).LogOnly })
		b.WipeDisk()
		b.Start()
		c.RunFor(3 * time.Second)
		// A new leader does not know for how long the shard has had a bare majority.
		leader := c.FindLeader(0)
		leader.Call(func() { require.NoError(t, leader.GetGroup(0).TransferLeadership(host.GetGroup(0).GetID())) })
		c.PollUntil("the new disk to vote", time.Minute, func() bool {
			group := b.GetGroup(0)
			return group != nil && group.CanCampaign() && !group.HasPendingConfig()
		})
		b.WipeDisk()
		b.Start()
		c.runPuts(1)
	})
}

// S fails before it receives the joint configuration that replaces B, which therefore cannot commit in both sites.
func TestSwapDoesNotWaitForJointConfig(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		layout := c.GetLayout(0)
		a, b, s := layout[0], layout[1], layout[topology.SlotSecondaryVoter]
		b.Kill()
		c.WaitUntil("a joint configuration", time.Minute, func() bool { return a.GetGroup(0).GetConfig().IsJoint() })
		s.Kill()
		b.Start()
		c.RunOperations(3*time.Second, c.NewPut(0, 0))
		require.EqualValues(t, 1, c.GetStateID())
		c.startAllExcept()
		c.Converge()
	})
}

// A and B are a majority, but without the disks of S and L they could commit nothing until an operator forces async.
func TestEmptyDirectoriesDoNotDisplaceLastSecondaryVoter(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		layout := c.GetLayout(0)
		s, l := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		mountS, mountL := s.UnmountDisk(), l.UnmountDisk()
		c.startAllExcept()
		c.RunFor(10 * time.Second)
		mountS()
		mountL()
		c.startAllExcept()
		c.RunOperations(availabilityTimeout, c.NewPut(0, 0))
		require.EqualValues(t, 1, c.GetStateID())
		c.Converge()
	})
}

func TestWipedSecondaryPairRefillsAfterForcedAsync(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		layout := c.GetLayout(0)
		layout[topology.SlotSecondaryVoter].WipeDisk()
		layout[topology.SlotLearner].WipeDisk()
		c.startAllExcept()
		c.requireAsyncBlocked(t, "async_policy=manual")
		c.waitForDegradedReason("empty data directory", "blocked switch to async")
		c.scheduleRequiredAsync()
		c.Converge()
	})
}

func TestRefusedRemovalOfLastSecondaryVoterKeepsSync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 5, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		voter := layout[topology.SlotSecondaryVoter]
		voter.Kill()
		layout[topology.SlotLearner].Kill()
		c.RunFor(30 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name}), "only voter")
		c.RunFor(30 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}
