package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The follower's disk loses a learner swap and a write. The old voter has neither, and the leader is down.
func TestRolledBackFollowerWaitsForPromotedLearner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runScenario(t, Options{Seed: seed + 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
			c.WaitUntilSettled()
			layout := c.GetLayout(0)
			leader, follower, voter, learner := layout[0], layout[1], layout[2], layout[3]
			healLearner := c.Network.Block([]*Process{follower}, append([]*Process{voter, learner}, c.GetControllers()...))
			healVoter := c.Network.Block([]*Process{leader}, []*Process{voter})
			backup := follower.CopyDisk()
			c.RunOperations(time.Minute, c.NewPut(0, 0))
			c.RunOperations(time.Minute, c.NewPut(0, 1))
			require.True(t, learner.GetGroup(0).CanCampaign())
			leader.CutPower()
			follower.RestoreDisk(backup)
			c.RunFor(2 * maxRetransmissionTime)
			healLearner()
			healVoter()
			follower.Start()
			c.RunFor(10 * time.Second)
			leader.Start()
			c.Converge()
		})
	}
}
