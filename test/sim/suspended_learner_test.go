package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// suspendLearner stops the learner of shard 0 until its suspension has committed.
func (c *Cluster) suspendLearner(t *testing.T) {
	learner := c.GetLayout(0)[topology.SlotLearner]
	learner.Kill()
	c.RunFor(5 * time.Second)
	require.True(t, c.FindLeader(0).GetGroup(0).GetCommittedConfig().FindNode(learner.Spec.ID).Suspended)
}

func (c *Cluster) requireSyncWrite(t *testing.T) {
	c.RunOperations(30*time.Second, c.NewPut(0, 0))
	require.Equal(t, base.InitialStateID, c.GetStateID())
}

func TestSuspendedLearnerReplacesLostVoter(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		c.suspendLearner(t)
		c.GetLayout(0)[topology.SlotSecondaryVoter].WipeDisk()
		c.startAllExcept()
		c.requireSyncWrite(t)
		c.Converge()
	})
}

// The next leader inherits the suspension above its commit index, so it cannot tell whether that has committed.
func TestLearnerWithInheritedSuspensionReplacesLostVoter(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		layout := c.GetLayout(0)
		leader, learner := layout[topology.SlotLeader], layout[topology.SlotLearner]
		learner.Kill()
		c.WaitUntil("the suspension", 5*time.Second, leader.GetGroup(0).HasPendingConfig)
		layout[topology.SlotSecondaryVoter].WipeDisk()
		c.restartLeaderOfBlockedShard(t)
		require.True(t, c.getLeaderConfig().FindNode(learner.Spec.ID).Suspended)
		require.False(t, c.FindLeader(0).GetGroup(0).GetCommittedConfig().FindNode(learner.Spec.ID).Suspended)
		c.startAllExcept()
		c.requireSyncWrite(t)
		c.Converge()
	})
}

// The voter's earlier disk and the third secondary node are a majority. While neither knows of the retirement, their
// promotion would report no data loss without the writes of the learner.
func TestSuspendedLearnerWaitsUntilSiteKnowsOfRetirement(t *testing.T) {
	for name, isThirdDiskLost := range map[string]bool{"third node down": false, "third disk replaced": true} {
		t.Run(name, func(t *testing.T) {
			runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
				layout := c.GetLayout(0)
				others := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(west)), func(p *Process) bool { return slices.Contains(layout[:], p) })
				require.Len(t, others, 1)
				c.suspendLearner(t)
				voter := layout[topology.SlotSecondaryVoter]
				voter.WipeDisk()
				if isThirdDiskLost {
					others[0].WipeDisk()
					c.startAllExcept()
				} else {
					others[0].Kill()
					c.startAllExcept(others...)
				}
				c.RunFor(15 * time.Second)
				require.EqualValues(t, 2, c.GetTopology().FindNode(voter.Spec.ID).StoreSerial)
				require.False(t, c.isServedByAnyNode(func() *Operation { return c.NewPut(0, 0) }))
				if isThirdDiskLost {
					c.submitForce(c.FindLeader(0))
				} else {
					others[0].Start()
					c.requireSyncWrite(t)
				}
				c.Converge()
			})
		})
	}
}
