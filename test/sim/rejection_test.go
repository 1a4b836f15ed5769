package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// runRejectedWrite returns the response to a write of shard 0 whose condition fails.
func runRejectedWrite(t *testing.T, c *Cluster) *command.Response {
	key := c.GetKey(0, 2)
	write := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key, Version: 1}}, Writes: []command.Write{{Key: key}}})
	c.RunOperations(time.Minute, write)
	require.Equal(t, command.StatusConditionFailed, write.Response.Result.Status)
	require.False(t, write.Response.BothSites)
	return write.Response
}

func TestRejectionIsFinalUnderLeaderFromBeforeOutage(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		defer c.cutLinkUntilAsync()()
		c.RunFor(2 * time.Minute)
		require.False(t, runRejectedWrite(t, c).MayBeRevived)
	})
}

// Only L gets the first attempt of an insert. B then rejects its retry, and the promotion keeps the first attempt.
func TestRevivableRejectionSaysSo(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		healVoters := c.Network.Block([]*Process{a}, []*Process{b, s})
		c.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || (frame.From == a) == (frame.To == l)
		}
		key := c.GetKey(0, 1)
		insert := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key}}, Writes: []command.Write{{Key: key, Value: key}}})
		first := c.SubmitAttempt(a, insert)
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		healLink := c.Network.CutLink()
		healVoters()
		c.Network.Filter = func(frame *Frame) bool { return frame.From.Spec.Site == frame.To.Spec.Site }
		c.waitForResponse(first)
		c.waitForState(2)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		retry := c.SubmitAttempt(c.FindLeader(0), insert)
		c.waitForResponse(retry)
		require.Equal(t, command.StatusConditionFailed, retry.Response.Result.Status)
		require.True(t, retry.Response.MayBeRevived)

		evidence := c.DestroySite(east)
		s.holdDown()
		c.Promote(evidence)
		healLink()
		result := c.runSingleAttempt(insert).Response.Result
		require.Equal(t, base.ComputeVersion(first.Entry.Term, first.Entry.Index), result.Version)
		require.Equal(t, command.StatusApplied, result.Status)
	})
}

func TestPromotedSiteRefusesCallOfEarlierGeneration(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		disasterAt := c.now
		c.Promote(c.DestroySite(east))
		require.False(t, runRejectedWrite(t, c).MayBeRevived)
		write := c.NewPut(0, 1)
		write.request.Claim.Token = recoverytoken.First
		refusal := c.runSingleAttempt(write).Response
		require.Equal(t, command.CodeNotServing, refusal.Code)
		require.Positive(t, refusal.ClaimRefusal.Age)
		require.Less(t, refusal.ClaimRefusal.Age, c.now-disasterAt)
		write.request.Claim = refusal.ClaimRefusal.RenewClaim(refusal.Generation)
		c.RunOperations(time.Minute, write)
	})
}

// The drained nodes do not learn of their removal, so a promotion would use their logs.
func TestRejectionStaysRevivableWithoutSecondaryMembers(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.cutLinkUntilAsync()
		replaceLeader := func() {
			leader := c.FindLeader(0)
			leader.Kill()
			c.RunFor(time.Second)
			leader.Start()
			c.RunFor(10 * time.Second)
		}
		replaceLeader()
		require.True(t, runRejectedWrite(t, c).MayBeRevived)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}, ConfirmDataLoss: ClusterName})
		}
		c.PollUntil("the removals", time.Minute, func() bool {
			return !slices.ContainsFunc(c.FindLeader(0).GetGroup(0).GetConfig().Members, func(member raft.Member) bool { return member.Site == west })
		})
		require.True(t, runRejectedWrite(t, c).MayBeRevived)
		replaceLeader()
		require.True(t, runRejectedWrite(t, c).MayBeRevived)
		c.AllowsRebuilds = true
		heal()
	})
}
