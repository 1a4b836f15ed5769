package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// The rebooted follower knows the learner as a voter. The learner has the longest log, but cannot campaign.
func TestRebootedVoterIgnoresUncommittedEntriesOfLearner(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		leader, follower, voter, learner := layout[0], layout[1], layout[2], layout[3]
		voter.Kill()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(time.Second)
		require.True(t, learner.GetGroup(0).CanCampaign())
		heal := c.Network.Block([]*Process{leader}, []*Process{follower})
		voter.Start()
		c.PollUntil("the demotion", time.Minute, func() bool { return !learner.GetGroup(0).CanCampaign() })
		healVoter := c.Network.Block([]*Process{leader}, []*Process{voter})
		c.SubmitAttempt(leader, c.NewPut(0, 0))
		c.RunFor(50 * time.Millisecond)
		require.True(t, voter.GetGroup(0).GetLastID().IsBehind(learner.GetGroup(0).GetLastID()))
		leader.CutPower()
		follower.CutPower()
		follower.Start()
		c.RunFor(2 * maxRetransmissionTime)
		require.False(t, learner.GetGroup(0).CanCampaign())
		heal()
		healVoter()
		c.RunFor(10 * time.Second)
		require.True(t, voter.GetGroup(0).CanCampaign())
		// The request is refused if the follower does not wait for the leader.
		_ = c.TryAdmin(&twinkvv1.TrustDiskRequest{Name: follower.Spec.Name, ClusterName: ClusterName})
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		leader.Start()
		c.Converge()
	})
}
