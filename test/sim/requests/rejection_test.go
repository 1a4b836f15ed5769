package requests

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runRejectedWrite returns the response to a write of shard 0 whose condition fails.
func runRejectedWrite(t *testing.T, c *sim.Cluster) *command.Response {
	key := c.GetKey(0, 2)
	write := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key, Version: 1}}, Writes: []command.Write{{Key: key}}})
	c.RunOperations(time.Minute, write)
	require.Equal(t, command.StatusConditionFailed, write.Response.Result.Status)
	require.False(t, write.Response.BothSites)
	return write.Response
}

func TestRejectionIsFinalUnderLeaderFromBeforeOutage(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		defer simtest.CutLinkUntilAsync(c)()
		c.RunFor(2 * time.Minute)
		require.False(t, runRejectedWrite(t, c).MayBeRevived)
	})
}

// Only L gets the first attempt of an insert. B then rejects its retry, and the promotion keeps the first attempt.
func TestRevivableRejectionSaysSo(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		simtest.EndRelay(a)
		healVoters := c.Network.Block([]*sim.Process{a}, []*sim.Process{b, s})
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || (frame.From == a) == (frame.To == l)
		}
		key := c.GetKey(0, 1)
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
		first := c.SubmitAttempt(a, insert)
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		healLink := c.Network.CutLink()
		healVoters()
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From.Spec.Site == frame.To.Spec.Site }
		simtest.WaitForResponse(c, first)
		simtest.WaitForState(c, 2)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		retry := c.SubmitAttempt(c.FindLeader(0), insert)
		simtest.WaitForResponse(c, retry)
		require.Equal(t, command.StatusConditionFailed, retry.Response.Result.Status)
		require.True(t, retry.Response.MayBeRevived)

		evidence := c.DestroySite(simtest.East)
		s.HoldDown()
		c.Promote(evidence)
		healLink()
		result := simtest.RunSingleAttempt(c, insert).Response.Result
		require.Equal(t, base.ComputeVersion(first.Entry.Term, first.Entry.Index), result.Version)
		require.Equal(t, command.StatusApplied, result.Status)
	})
}

func TestPromotedSiteRefusesCallOfEarlierGeneration(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		disasterAt := c.GetTime()
		c.Promote(c.DestroySite(simtest.East))
		require.False(t, runRejectedWrite(t, c).MayBeRevived)
		write := c.NewPut(0, 1)
		write.Request.Claim.Token = recoverytoken.First
		refusal := simtest.RunSingleAttempt(c, write).Response
		require.Equal(t, command.CodeNotServing, refusal.Code)
		require.Positive(t, refusal.ClaimRefusal.Age)
		require.Less(t, refusal.ClaimRefusal.Age, c.GetTime()-disasterAt)
		write.Request.Claim = refusal.ClaimRefusal.RenewClaim(refusal.Generation)
		c.RunOperations(time.Minute, write)
	})
}

// The drained nodes do not learn of their removal, so a promotion would use their logs.
func TestRejectionStaysRevivableWithoutSecondaryMembers(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), simtest.CutLinkUntilAsync(c)
		restartLeader(c)
		require.True(t, runRejectedWrite(t, c).MayBeRevived)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}, ConfirmDataLoss: sim.ClusterName})
		}
		c.PollUntil("the removals", time.Minute, func() bool {
			return !slices.ContainsFunc(c.FindLeader(0).GetGroup(0).GetConfig().Members, func(member raft.Member) bool { return member.Site == simtest.West })
		})
		require.True(t, runRejectedWrite(t, c).MayBeRevived)
		restartLeader(c)
		require.True(t, runRejectedWrite(t, c).MayBeRevived)
		c.AllowsRebuilds = true
		heal()
	})
}

// Only the stopped former leader has the first attempt of an insert, so a `dr recover` from its log would commit it.
func rejectRetryWithoutFormerLeader(c *sim.Cluster, t *testing.T) (mayBeRevived bool) {
	formerLeader, key := c.FindLeader(0), c.GetKey(0, 1)
	c.Network.Filter = func(frame *sim.Frame) bool {
		return frame.Header.Kind != wire.KindShardMessages || frame.From != formerLeader
	}
	insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
	first := c.SubmitAttempt(formerLeader, insert)
	c.RunFor(100 * time.Millisecond)
	require.NotZero(t, first.Entry.Index)
	formerLeader.HoldDown()
	c.RunOperations(time.Minute, c.NewPut(0, 1))
	rejection := simtest.RunSingleAttempt(c, insert).Response
	require.Equal(t, command.StatusConditionFailed, rejection.Result.Status)
	return rejection.MayBeRevived
}

func TestRejectionInOneSiteIsNotFinalWithoutFormerLeader(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(simtest.East))
		c.RunFor(10 * time.Second)
		simtest.WaitForThirdVoter(c)
		require.True(t, rejectRetryWithoutFormerLeader(c, t))
	})
}

func TestKnownIssueRecoveryCanReviveFinalRejection(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		mayBeRevived := rejectRetryWithoutFormerLeader(c, t)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, mayBeRevived) })
	})
}

// The site has no fourth node for a replacement, so the removed node stays a member of the shard.
func TestRejectionIsFinalAfterRemovalOfFormerLeader(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(simtest.East))
		c.RunFor(10 * time.Second)
		simtest.WaitForThirdVoter(c)
		removed := c.FindLeader(0)
		removed.HoldDown()
		c.RunFor(5 * time.Second)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name})
		c.RunFor(5 * time.Minute)
		require.False(t, runRejectedWrite(t, c).MayBeRevived)
	})
}

func TestImportOfRemovedDiskDoesNotReviveRejectedWrite(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		require.False(t, rejectRetryWithoutFormerLeader(c, t))
		c.Network.Filter = nil
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: layout[0].Spec.Name})
		c.RunFor(30 * time.Second)
		holders := slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return p.GetGroup(0) == nil })
		options := simtest.SelectStores(simtest.MakeImportOptionsWithout(c, holders...), layout[0])
		options.ConfirmDataLoss = sim.ClusterName
		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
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
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		put := c.NewPut(0, 1)
		simtest.RunSingleAttempt(c, put)
		options := simtest.MakeImportOptionsWithout(c, layout[:]...)
		for _, p := range layout {
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name, ConfirmDataLoss: sim.ClusterName})
		}
		options.ConfirmDataLoss = sim.ClusterName
		report, err := shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.Empty(t, report.Unproven)
		require.Less(t, report.Shards[0].GetLastCommittedVersion(), uint64(put.Response.Result.Version))
		get := c.NewGet(0, 1)
		c.RunOperations(time.Minute, get)
		require.Equal(t, put.Response.Result.Version, get.Response.Page.Items[0].Version)
	})
}

func TestRecoveryFromFormerLeaderReportsUnprovenWrite(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		rejectRetryWithoutFormerLeader(c, t)
		deadNodes := simtest.HoldDownNodes(slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *sim.Process) bool { return p.GetGroup(0) == nil })...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter, layout[0].IsHeldDown = nil, false
		layout[0].Start()
		c.RunFor(3 * time.Second)
		options := c.MakeRecoverOptions(deadNodes...)
		options.DryRun = true
		report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
		require.NoError(t, err)
		require.Contains(t, report.Summary, "1 shards keep writes above their last_committed_version")
		require.Contains(t, report.Summary, "without if_recovery_token")
	})
}

// removeUnconfirmedLearner gives only the learner the first attempt of an insert. It and two idle nodes, which are the
// result together, then miss the next term and its removal.
func removeUnconfirmedLearner(c *sim.Cluster) (insert *sim.Operation, first *sim.Attempt, stopped []*sim.Process) {
	c.WaitUntilSettled()
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	simtest.WaitForState(c, 2)
	c.RunFor(time.Second)
	layout, key := c.GetLayout(0), c.GetKey(0, 1)
	leader, learner := layout[0], layout[3]
	idle := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.West)), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
	stopped = []*sim.Process{learner, idle[0], idle[1]}
	simtest.EndRelay(leader)
	c.Network.Filter = func(frame *sim.Frame) bool {
		return frame.Header.Kind != wire.KindShardMessages || frame.From != leader || frame.To == learner
	}
	insert = c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
	first = c.SubmitAttempt(leader, insert)
	c.RunFor(100 * time.Millisecond)
	simtest.HoldDownNodes(append(stopped, leader)...)
	c.RunOperations(time.Minute, c.NewPut(0, 1))
	c.RunFor(5 * time.Second)
	c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: learner.Spec.Name})
	c.RunFor(20 * time.Second)
	return insert, first, stopped
}

func TestRejectionIsNotFinalAfterRemovalOfUnconfirmedLearner(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		insert, first, stopped := removeUnconfirmedLearner(c)
		require.Nil(t, c.FindLeader(0).GetGroup(0).GetConfig().FindNode(stopped[0].Spec.ID))
		rejection := simtest.RunSingleAttempt(c, insert).Response
		require.Equal(t, command.StatusConditionFailed, rejection.Result.Status)
		require.True(t, rejection.MayBeRevived)
		restartLeader(c)
		require.True(t, runRejectedWrite(t, c).MayBeRevived, "a later leader")

		c.DestroySite(simtest.East)
		simtest.HoldDownNodes(c.GetSite(simtest.West)...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter = nil
		for _, p := range stopped {
			simtest.Release(p)
		}
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		firstVersion := uint64(base.ComputeVersion(first.Entry.Term, first.Entry.Index))
		require.GreaterOrEqual(t, sim.FindAffectedShard(report.Shards, 0).GetLastRetainedVersion(), firstVersion)
	})
}

func TestRejectionsAreFinalOnceRemovalOfUnconfirmedLearnerHasExpired(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		_, _, stopped := removeUnconfirmedLearner(c)
		c.RunFor(21 * time.Minute) // The repair of the first leader changes the leader again.
		require.False(t, runRejectedWrite(t, c).MayBeRevived)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: stopped[1].Spec.Name}) // Any change of the topology makes the leader plan again.
		c.RunFor(5 * time.Second)
		restartLeader(c)
		require.False(t, runRejectedWrite(t, c).MayBeRevived, "a later leader")
		c.Network.Filter, c.AllowsRebuilds = nil, true
	})
}

// Only the learner gets the first attempt of an insert, and then misses the next term. The mode stays sync.
func TestRejectionInSyncIsNotFinalWithoutLearner(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.AllowsRebuilds = true
		layout, key := c.GetLayout(0), c.GetKey(0, 1)
		leader, learner := layout[0], layout[3]
		simtest.EndRelay(leader)
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.From != leader || frame.To == learner
		}
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
		first := c.SubmitAttempt(leader, insert)
		c.WaitUntil("the learner's entry", time.Second, func() bool { return learner.HoldsEntry(0, first.Entry) })
		simtest.HoldDownNodes(leader, learner)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter = nil
		simtest.Release(leader)
		retryInsert := func() (mayBeRevived bool) {
			rejection := simtest.RunSingleAttempt(c, insert).Response
			require.Equal(t, []any{command.StatusConditionFailed, base.ModeSync}, []any{rejection.Result.Status, rejection.StateID.GetMode()})
			return rejection.MayBeRevived
		}
		c.RunFor(10 * time.Second)
		require.True(t, retryInsert())
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: learner.Spec.Name})
		c.RunFor(time.Minute)
		require.Nil(t, c.FindLeader(0).GetGroup(0).GetConfig().FindNode(learner.Spec.ID))
		require.True(t, retryInsert(), "a promotion can use the log of the replaced learner")
	})
}

// The learner acknowledges the new term later than the secondary voter.
func TestRejectionInSyncIsFinalRightAfterElection(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, _, l *sim.Process) {
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.Kind != wire.KindShardMessages || frame.To != l }
		a.HoldDown()
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		c.Schedule(100*time.Millisecond, func() { c.Network.Filter = nil })
		key := c.GetKey(0, 2)
		write := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key, Version: 1}}, Writes: []command.Write{{Key: key}}})
		c.RunOperations(time.Minute, write)
		require.Equal(t, command.StatusConditionFailed, write.Response.Result.Status)
		require.False(t, write.Response.MayBeRevived)
		simtest.Release(a)
	})
}

func restartLeader(c *sim.Cluster) {
	leader := c.FindLeader(0)
	leader.Kill()
	c.RunFor(time.Second)
	leader.Start()
	c.RunFor(10 * time.Second)
}
