package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// makeConditionalTransfer moves 30 from home to other, if no recovery has occurred.
func (f *fixture) makeConditionalTransfer() command.Request {
	request := f.makeRequest(command.Command{Writes: []command.Write{f.makeAddition(f.home, -30), f.makeAddition(f.other, 30)}})
	request.Claim = recoverytoken.Claim{Token: recoverytoken.First + recoverytoken.ComputeOffset(f.GetTopology().ClusterID), IsCondition: true}
	return request
}

// The promoted site has only the home's prepare. The retry arrives before the fence that aborts it.
func TestOutdatedTokenDoesNotRepeatInheritedAttempt(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.dropSteps(f.other, transaction.StepPrepare)
		request := f.makeConditionalTransfer()
		f.startCall(request)
		f.waitForIntents(f.home, 1)
		f.fenceLostPrimary()
		f.rules = nil
		decides := f.dropItems(func(i *item) bool {
			return i.kind == itemRaftWithEntries && i.shard == f.home && f.FindLeader(f.home) != nil && f.getCounters(f.home).RunningCount > 0
		})
		f.promoteSecondary(promotion.PromoteOptions{}, verdict.TransactionsWhole)
		f.waitForDrop(decides)
		f.startCall(request)
		f.RunFor(10 * time.Millisecond)
		decides.release()
		require.Equal(t, command.StatusRecoveryTokenChanged, f.retryRequest(request).Result.Status)
		f.requireBalances(100, 100)
		f.rejoinLostSite()
	})
}

// The home has checked the token before the other shard's forced recovery, and repeats the prepare after it.
func TestRecoveredParticipantRefusesOutdatedToken(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.AllowsRebuilds = true
		layout := f.GetLayout(f.other)
		deadNodes := simtest.HoldDownNodes(layout[:topology.SlotSecondaryVoter]...)
		f.RunFor(5 * time.Second)
		request := f.makeConditionalTransfer()
		f.startCall(request)
		f.WaitUntil("the blocked attempt", time.Second, func() bool { return f.getCounters(f.home).BlockedCallCount == 1 })
		_, err := shardrecovery.RecoverShards(f.NewCoordinator(nil), f.MakeRecoverOptions(deadNodes...))
		require.NoError(t, err)
		require.Equal(t, command.StatusRecoveryTokenChanged, f.retryRequest(request).Result.Status)
		f.requireBalances(100, 100)

		for _, p := range layout[:topology.SlotSecondaryVoter] {
			simtest.Release(p)
		}
		request.Claim.Token = f.retryRequest(request).RecoveryToken
		require.Equal(t, command.StatusApplied, f.retryRequest(request).Result.Status)
		f.requireBalances(70, 130)
	})
}
