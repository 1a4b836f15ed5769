package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// detachSecondaryReplicas imports shard 0 from damaged stores, which no running replica can follow. It blocks the transfer of
// new copies, and returns the index of the last sync write.
func (c *Cluster) detachSecondaryReplicas(t *testing.T, layout shardLayout) base.LogIndex {
	c.RunOperations(5*time.Second, c.NewPut(0, 0), c.NewPut(0, 1))
	c.RunFor(time.Second)
	index := c.blockImageTransfers()
	for _, p := range layout[:topology.SlotSecondaryVoter] {
		p.DamageValue(0, 0)
	}
	_, err := c.NewCoordinator(nil).ImportShards(c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...))
	require.NoError(t, err)
	c.RunFor(30 * time.Second)
	for _, p := range layout[topology.SlotSecondaryVoter:] {
		require.NotNil(t, p.GetGroup(0))
		require.Nil(t, c.FindLeader(0).GetGroup(0).GetConfig().FindMember(p.GetGroup(0).GetID()), "%s is still a member", p)
	}
	return index
}

func TestSalvagingImportKeepsSecondaryCopies(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		require.True(t, c.hasSecondaryCopy(c.detachSecondaryReplicas(t, layout)))
		c.Network.Filter = nil
		c.RestoreSite(east)
		c.Converge()
		require.Positive(t, c.counts["replacement of a detached replica"])
	})
}

func TestPromotionContinuesFromDetachedReplicas(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("restarted=%t", isRestarted), func(t *testing.T) {
			runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
				c.detachSecondaryReplicas(t, layout)
				c.runPuts(1)
				for _, p := range layout[topology.SlotSecondaryVoter:] {
					if isRestarted {
						p.Kill()
						p.Start()
					}
				}
				c.RunFor(10 * time.Second)
				evidence := c.DestroySite(east)
				c.Network.Filter = nil
				report, lost := c.Promote(evidence)
				require.Equal(t, failover.VerdictPossibleDataLoss, report.Verdict)
				require.Zero(t, report.UnavailableShardCount)
				require.Len(t, lost, 1, "only the async write")
			})
		})
	}
}

// The new members are on other nodes, so only a verdict can delete the detached replicas.
func TestDetachedReplicasDelayDrain(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index := c.detachSecondaryReplicas(t, layout)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
		}
		c.RunFor(30 * time.Second)
		require.True(t, c.hasSecondaryCopy(index))
		holder := layout[topology.SlotSecondaryVoter]
		holder.Kill()
		c.RunFor(5 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: holder.Spec.Name}), "--confirm-data-loss")
		holder.Start()
		c.Network.Filter = nil
		c.WaitUntil("the release of both replicas", time.Minute, func() bool {
			return holder.GetGroup(0) == nil && layout[topology.SlotLearner].GetGroup(0) == nil
		})
	})
}

// cutPowerAfterImageFlush stops p as soon as its disk has an applied state of shard 0 from index on, while its log still names
// the replica id. It reports whether that has happened.
func (p *Process) cutPowerAfterImageFlush(id base.ReplicaID, index base.LogIndex) bool {
	image := p.InspectDisk()
	state, _ := image.state.store.GetShardState(0)
	if state.Applied.Index < index || image.Log.Replicas[0].ID != id {
		return false
	}
	p.CutPower()
	return true
}

func TestPowerLossDuringReplacementKeepsCopy(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index, p := c.detachSecondaryReplicas(t, layout), layout[topology.SlotSecondaryVoter]
		id := p.GetGroup(0).GetID()
		c.Network.Filter = nil
		require.True(t, c.RunUntil(time.Minute, func() bool { return p.cutPowerAfterImageFlush(id, index+1) }))
		p.Start()
		require.Equal(t, id, p.GetGroup(0).GetID())
		require.Greater(t, p.getShardState(0).Applied.Index, index)
		c.RestoreSite(east)
		c.Converge()
	})
}
