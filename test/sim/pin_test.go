package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

func TestRequestAnsweredInSyncPinsNoLaterWrite(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		syncWrite := u.runOperation(u.NewPut(u.currentShard, 0).RequireBothSites())
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.fencePrimary()
		report, err := u.promoteConsistently(failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Equal(t, syncWrite.Response.Result.Version, u.getVersion(0))
	})
}

// L has a write, but not the pin of a later read that required both sites. S, which has both, is down.
func TestConsistentPromotionKeepsWriteWhosePinIsMissing(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		layout := u.GetLayout(u.currentShard)
		u.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		u.RunFor(4 * time.Second)
		u.WaitBetweenSnapshotRounds()
		write := u.runOperation(u.NewPut(u.currentShard, 0))
		u.RunFor(100 * time.Millisecond)
		u.dropEntriesTo(layout[topology.SlotLearner])
		u.runOperation(u.NewGet(u.currentShard, 0).RequireBothSites())
		layout[topology.SlotSecondaryVoter].holdDown()
		u.DestroySite(east)
		u.fencePrimary()
		u.Network.Filter = nil

		_, err := u.promoteConsistently(failover.PromoteOptions{})
		require.ErrorContains(t, err, "may have been acknowledged as in both sites")
		_, err = u.promoteConsistently(failover.PromoteOptions{HoldWrites: true})
		require.NoError(t, err)
		require.Equal(t, write.Response.Result.Version, u.getVersion(0))
	})
}
