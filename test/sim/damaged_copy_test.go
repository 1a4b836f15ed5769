package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
)

// No repair can finish, so the replicas in the slots stay damaged.
func TestDamagedReplicaIsNoCopy(t *testing.T) {
	for name, test := range map[string]struct {
		slots      []int
		missingIDs []uint64
	}{
		"voter":             {slots: []int{topology.SlotSecondaryVoter}},
		"learner":           {slots: []int{topology.SlotLearner}},
		"voter and learner": {slots: []int{topology.SlotSecondaryVoter, topology.SlotLearner}, missingIDs: []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				c.CheckReplicas()
				c.Network.Filter = func(frame *Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
				for _, slot := range test.slots {
					c.GetLayout(0)[slot].DamageValue(0, 0)
					c.GetLayout(0)[slot].Storage.State.StartScrub()
				}
				c.RunFor(5 * time.Second)
				status, isSafe := c.GetSummary(), test.missingIDs == nil

				_, err := c.NewCoordinator(nil).FencePrimary(c.DestroySite(east))
				require.NoError(t, err)
				report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
				require.NoError(t, err)
				requireVerdict(t, report, test.missingIDs...)
				require.Equal(t, !isSafe, findAffectedShard(report.Shards, 0).GetDamaged())
				require.Equal(t, isSafe, status.Headline == controlpb.HeadlineSafe, status.Headline)
				require.Equal(t, isSafe, status.PromotionReady)
				require.Equal(t, isSafe, status.SingleSiteWriteCount != nil)
			})
		})
	}
}

// The write precedes a recovery marker, and a restarted node reads none of its damaged data before the promotion.
func TestVerdictNamesEveryStateOfDamagedShard(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				heal := c.Network.CutLink()
				c.RunFor(6 * time.Second)
				heal()
				c.WaitUntilSettled()
				c.CheckReplicas()
				c.Network.Filter = func(frame *Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
				for _, p := range c.GetSiteNodes(west) {
					p.DamageValue(0, 0)
					p.Storage.State.StartScrub()
				}
				c.RunFor(5 * time.Second)
				evidence := c.DestroySite(east)
				if isRestarted {
					for _, p := range c.GetSiteNodes(west) {
						p.Kill()
						p.Start()
					}
				}

				_, err := c.NewCoordinator(nil).FencePrimary(evidence)
				require.NoError(t, err)
				report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
				require.NoError(t, err)
				requireVerdict(t, report, 1, 2, 3, 4)
			})
		})
	}
}
