package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
)

// A learner swap starts while B and L lack a committed entry, which then becomes unreadable on A and S. The joint
// configuration needs B or L, and both need a snapshot of the salvaged state. Frequent checkpoints remove the entry from
// the memory of A and S, from where they could still send it.
func TestSalvageDuringBlockedJointConfig(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 4 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1))
		c.RunFor(repairRoundDuration)
		layout := c.GetLayout(0)
		a, b, s, l := layout[0], layout[1], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		heal := c.Network.BlockOneWay([]*Process{a, s}, []*Process{b, l})
		c.runAttempt(c.NewPut(0, 1))
		s.Kill()
		c.WaitUntil("a joint configuration", time.Minute, func() bool { return a.GetGroup(0).GetConfig().IsJoint() })
		b.Kill()
		l.Kill()
		s.Start()
		c.RunFor(repairRoundDuration)
		for _, p := range []*Process{a, s} {
			for _, key := range p.listStateKeys([]byte{'a'}) {
				p.Storage.State.DamageValue(key)
			}
			p.DamageValue(0, 1)
			p.Storage.State.StartScrub()
		}
		c.RunFor(repairRoundDuration)
		heal()
		c.startAllExcept()
		c.RunFor(3 * repairRoundDuration)
		require.True(t, a.GetGroup(0).GetConfig().IsJoint())
		leader := c.FindLeader(0)
		loss := leader.FindLosses()[0]
		require.NoError(t, loss.Refusal)
		leader.SalvageShard(loss)()
		requireOnlyFirstKey(t, c)
	})
}
