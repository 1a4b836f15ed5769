package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
)

// Two removed voters hear no controller, and echo each other. The former leader therefore appends after the barrier, and
// its entry reaches the former learner. A consistent promotion must not retain it.
func TestAppendOfRemovedLeaderAfterBarrierIsNotRetained(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.HasChangedNodes = true
		u, layout := &unevenCluster{Cluster: c, t: t, removals: removalRecorder{}}, c.GetLayout(0)
		leader, voter, learner := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter], layout[topology.SlotLearner]
		isolated := []*Process{leader, learner}
		c.Network.Filter = func(frame *Frame) bool {
			revealsTerm := frame.From == voter && slices.Contains(isolated, frame.To) && frame.Header.Kind != wire.KindHeartbeat
			return slices.Contains(isolated, frame.From) == slices.Contains(isolated, frame.To) && !revealsTerm
		}
		for _, p := range isolated {
			p.Pause()
		}
		for _, p := range []*Process{leader, learner, voter} {
			if p == voter {
				isolated = append(isolated, voter)
				voter.Pause()
			}
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
			c.RunFor(20 * time.Second)
		}
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: leader.Spec.Name})
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name})
		c.RunFor(10 * time.Second)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.WaitUntil("the barrier", time.Minute, func() bool { return c.getPointRecord(c.generation).completeBarrierID == 2 })
		for _, p := range isolated {
			p.Resume()
		}
		c.RunFor(300 * time.Millisecond)
		late := c.StartAttempt(leader, c.NewPut(0, 0), nil)
		c.RunFor(time.Second)
		require.NotZero(t, late.Entry)
		require.True(t, learner.holdsEntry(0, late.Entry))

		u.fencePrimary()
		c.Network.Filter = nil
		report, err := u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Zero(t, u.getVersion(0))
	})
}
