package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

// A leader is paused, deposed and removed. It resumes after the barrier, and still believes that it reaches its voters.
func TestRemovedLeaderAppendsNothingAfterBarrier(t *testing.T) {
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 6}, func(c *Cluster) {
		s := newPointCluster(t, c, exposeByWrite)
		c.Network.Block([]*Process{s.leaderB}, c.Processes)
		s.leaderB.Pause()
		s.removeLeaderBAndCutLink()
		s.exposeA()
		c.RunFor(timing.BarrierReportTimeout)
		require.Equal(t, base.StateID(2), c.getPointRecord(c.generation).completeBarrierID)
		last := s.leaderB.GetGroup(s.shardB).GetLastID()
		s.leaderB.Resume()
		for range 20 { // It refuses every request for the first heartbeat intervals after a pause.
			c.waitForResponse(c.StartAttempt(s.leaderB, c.NewPut(s.shardB, 0), nil))
			c.RunFor(timing.HeartbeatInterval / 2)
		}
		require.Equal(t, last, s.leaderB.GetGroup(s.shardB).GetLastID())
	})
}

// The removed node hears no controller. The nodes that do must stop confirming its leadership.
func TestRemovedLeaderLosesItsVoters(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		c.HasChangedNodes = true
		defer c.blockSpareNodes(layout)()
		defer c.Network.Block(layout[:1], c.GetControllers())()
		c.RunFor(2 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: layout[0].Spec.Name, ConfirmDataLoss: ClusterName})
		c.RunFor(timing.AppendEchoTimeout)
		require.False(t, layout[0].GetGroup(0).HasReachableQuorum())
		c.runPuts(1)
	})
}
