package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// An unapplied entry overwrites an unreadable value of the snapshot, so the surveyed HistoryStart does not show the loss.
func TestConsistentPromotionRefusesUnappliedOverwriteOfDamagedValue(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		shard := u.currentShard
		u.runOperation(u.NewPut(shard, 0))
		u.startUnevenReplication(west)
		voter := u.GetLayout(shard)[topology.SlotSecondaryVoter]
		group := voter.GetGroup(shard)
		overwriteIndex := group.GetLastID().Index + 1
		overwrite := u.SubmitAttempt(u.FindLeader(shard), u.NewPut(shard, 0))
		u.WaitUntil("the append of the overwrite", time.Minute, func() bool { return group.GetLastID().Index >= overwriteIndex })
		u.Network.CutLink()
		u.fencePrimary()
		require.Less(t, group.GetCommitIndex(), overwriteIndex)
		voter.DamageValue(shard, 0)

		report, err := u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		require.Contains(t, report.Removal.Refusal, "the chosen replica is damaged")
		_, err = u.promoteConsistently(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrInconsistent)

		report, err = u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		require.False(t, report.Consistent)
		require.Equal(t, overwrite.Response.Result.Version, u.getVersion(0))
	})
}
