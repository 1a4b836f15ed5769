package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// electWithoutAppend waits until candidate leads shard above term. voter then receives none of its entries.
func (c *Cluster) electWithoutAppend(shard base.ShardID, term base.Term, candidate, voter *Process) {
	c.WaitUntil("the election", time.Minute, func() bool {
		return c.FindLeader(shard) == candidate && candidate.GetGroup(shard).GetLastID().Term > term
	})
	voter.Kill()
	c.Network.Block([]*Process{candidate}, []*Process{voter})
	voter.Start()
}

// commitBelowSurvivingTerm commits write in the primary site, in a lower term than the last one of the learner's log.
func (c *Cluster) commitBelowSurvivingTerm(write *Operation) {
	shard, layout := write.Shard, c.GetLayout(write.Shard)
	c.Network.Block(layout[:1], layout[3:])
	healFollower, healVoter := c.Network.Block(layout[:1], layout[1:2]), c.Network.Block(layout[:1], layout[2:3])
	c.SubmitAttempt(layout[0], write)
	c.electWithoutAppend(shard, 0, layout[1], layout[2])
	c.RunFor(200 * time.Millisecond)
	healVoter()
	c.electWithoutAppend(shard, layout[1].GetGroup(shard).GetLastID().Term, layout[0], layout[2])
	c.Network.CutLink()
	healFollower()
	c.RunOperations(time.Minute, write)
}

func TestDroppedWriteOfLowerTermFollowsRemovedWrites(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		layout := u.GetLayout(u.currentShard)
		isMember := func(p *Process) bool { return slices.Contains(layout[:], p) }
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.RunFor(4 * time.Second)
		u.Network.Block(u.GetSite(east), slices.DeleteFunc(u.GetSiteNodes(west), isMember))
		u.RunFor(2 * time.Second)
		removed := u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(time.Second)
		dropped := u.NewPut(u.currentShard, 0)
		u.commitBelowSurvivingTerm(dropped)
		successor := u.runOperation(u.NewPut(u.currentShard, 1))
		u.fencePrimary()
		report, err := u.promoteConsistently(heldPromotion)
		require.NoError(t, err)
		require.True(t, containsVersion(dropped.Response, findAffectedShard(report.Shards, u.currentShard).RemovedVersions))

		s := &reconciledShard{Cluster: u.Cluster, t: t}
		file, _ := s.exportDisks(u.GetSiteNodes(east)...)
		_, orderError := s.tryApply(file, true)
		_, err = u.applyTransactions(u.removals[report.Removal.ExportPath], false)
		require.NoError(t, err)
		require.Empty(t, s.applyExport(file))
		require.Equal(t, dropped.Response.Result.Version, u.getVersion(0))
		require.Equal(t, successor.Response.Result.Version, u.getVersion(1))
		require.ErrorIs(t, orderError, reconcile.ErrRemovalFirst)

		require.True(t, isRemoved(report, u.currentShard, removed.Response))
		u.removals.checkExport(u.Cluster, report)
		u.ResumeWrites()
		retry := u.runOperation(&Operation{Shard: dropped.Shard, Command: dropped.Command, request: dropped.request})
		require.Equal(t, dropped.Response.Result.Version, retry.Response.Result.Version)
	})
}
