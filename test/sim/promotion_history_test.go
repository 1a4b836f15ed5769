package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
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

func TestRemovalExportUsesOtherReplica(t *testing.T) {
	for _, fault := range []string{"damage", "power loss"} {
		t.Run(fault, func(t *testing.T) {
			runUnevenScenario(t, func(u *unevenCluster) {
				shard, layout := u.currentShard, u.GetLayout(u.currentShard)
				voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
				retained := u.runOperation(u.NewPut(shard, 0))
				u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				u.RunFor(4 * time.Second)
				u.CreateSnapshot(time.Minute)
				removed := u.runOperation(u.NewPut(shard, 0))
				lastID := u.FindLeader(shard).GetGroup(shard).GetLastID()
				u.WaitUntil("equal logs in the secondary site", time.Minute, func() bool {
					return voter.GetGroup(shard).GetLastID() == lastID && learner.GetGroup(shard).GetLastID() == lastID
				})
				u.Network.CutLink()
				u.fencePrimary()
				if fault == "damage" {
					voter.DamageValue(shard, 0)
				}
				coordinator := u.NewCoordinator(func(request *failoverpb.Request) bool {
					if fault == "power loss" && request.GetReadChanges() != nil && !voter.isHeldDown {
						voter.holdDown()
					}
					return false
				})
				report, err := coordinator.PromoteSecondary(
					failover.PromoteOptions{AllowMissingNodes: true, CreateExport: u.removals.createExport})
				require.NoError(t, err)
				require.True(t, report.Consistent)
				require.EqualValues(t, 1, report.Removal.KeyCount)
				require.Equal(t, removed.Command.Writes[0], u.removals[report.Removal.ExportPath][0].Writes[0].Write)
				require.Equal(t, retained.Response.Result.Version, u.getVersion(0))
			})
		})
	}
}
