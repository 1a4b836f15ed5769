package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// Only the stopped former leader has the first attempt of an insert, so a `dr recover` from its log would commit it.
func (c *Cluster) rejectRetryWithoutFormerLeader(t *testing.T) (mayBeRevived bool) {
	formerLeader, key := c.FindLeader(0), c.GetKey(0, 1)
	c.Network.Filter = func(frame *Frame) bool {
		return frame.Header.Kind != wire.KindShardMessages || frame.From != formerLeader
	}
	insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
	first := c.SubmitAttempt(formerLeader, insert)
	c.RunFor(100 * time.Millisecond)
	require.NotZero(t, first.Entry.Index)
	formerLeader.holdDown()
	c.RunOperations(time.Minute, c.NewPut(0, 1))
	rejection := c.runSingleAttempt(insert).Response
	require.Equal(t, command.StatusConditionFailed, rejection.Result.Status)
	return rejection.MayBeRevived
}

func TestRejectionInOneSiteIsNotFinalWithoutFormerLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(east))
		c.RunFor(10 * time.Second)
		c.waitForThirdVoter()
		require.True(t, c.rejectRetryWithoutFormerLeader(t))
	})
}

func TestKnownIssueRecoveryCanReviveFinalRejection(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		mayBeRevived := c.rejectRetryWithoutFormerLeader(t)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, mayBeRevived) })
	})
}

// The site has no fourth node for a replacement, so the removed node stays a member of the shard.
func TestRejectionIsFinalAfterRemovalOfFormerLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(east))
		c.RunFor(10 * time.Second)
		c.waitForThirdVoter()
		removed := c.FindLeader(0)
		removed.holdDown()
		c.RunFor(5 * time.Second)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name})
		c.RunFor(5 * time.Minute)
		require.False(t, runRejectedWrite(t, c).MayBeRevived)
	})
}

func TestImportOfRemovedDiskDoesNotReviveRejectedWrite(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		require.False(t, c.rejectRetryWithoutFormerLeader(t))
		c.Network.Filter = nil
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: layout[0].Spec.Name})
		c.RunFor(30 * time.Second)
		holders := slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool { return p.GetGroup(0) == nil })
		options := selectStores(c.makeImportOptionsWithout(holders...), layout[0])
		options.ConfirmDataLoss = ClusterName
		report, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		require.Len(t, report.Unproven, 1)
		require.Equal(t, c.GetKey(0, 1), report.Unproven[0].Transaction.Writes[0].Value)
		require.Contains(t, report.Summary, "1 unproven transactions")
		kept, rejected := c.NewGet(0, 0), c.NewGet(0, 1)
		c.RunOperations(time.Minute, kept, rejected)
		require.Len(t, kept.Response.Page.Items, 1)
		require.Empty(t, rejected.Response.Page.Items)
	})
}

// The disks of a majority prove that no later leader has overwritten their last entry.
func TestImportOfRemovedMajorityKeepsLastAcknowledgedWrite(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		put := c.NewPut(0, 1)
		c.runSingleAttempt(put)
		options := c.makeImportOptionsWithout(layout[:]...)
		for _, p := range layout {
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name, ConfirmDataLoss: ClusterName})
		}
		options.ConfirmDataLoss = ClusterName
		report, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		require.Empty(t, report.Unproven)
		require.Less(t, report.Shards[0].GetLastCommittedVersion(), uint64(put.Response.Result.Version))
		get := c.NewGet(0, 1)
		c.RunOperations(time.Minute, get)
		require.Equal(t, put.Response.Result.Version, get.Response.Page.Items[0].Version)
	})
}

func TestRecoveryFromFormerLeaderReportsUnprovenWrite(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		c.rejectRetryWithoutFormerLeader(t)
		deadNodes := holdDownNodes(slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool { return p.GetGroup(0) == nil })...)
		c.RunFor(2 * maxRetransmissionTime)
		c.Network.Filter, layout[0].isHeldDown = nil, false
		layout[0].Start()
		c.RunFor(3 * time.Second)
		options := c.MakeRecoverOptions(deadNodes...)
		options.DryRun = true
		report, err := c.NewCoordinator(nil).RecoverShards(options)
		require.NoError(t, err)
		require.Contains(t, report.Summary, "1 shards keep writes above their last_committed_version")
		require.Contains(t, report.Summary, "without if_recovery_token")
	})
}
