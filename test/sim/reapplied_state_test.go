package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
)

// Only `dr reconcile apply` writes in the async state, so only its summary can tell the operator of that state.
func TestApplyBehindCutLinkReturnsItsStateID(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.createHolds()
		heal := s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("payment0", 0))
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		heal()
		s.Rejoin(east)
		s.WaitUntilSettled()
		clientID := s.commitTransaction(s.makePut("account0", 0)).Response.StateID

		s.cutLinkUntilAsync()
		summary, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		s.DestroySite(west)
		coordinator := s.NewCoordinator(nil)
		_, err = coordinator.FencePrimary(failover.FenceOptions{ClusterName: ClusterName, HighestAckedStateID: max(clientID, summary.HighestStateID)})
		require.NoError(t, err)
		report, err := coordinator.PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		requireVerdict(t, report, uint64(clientID+1))
	})
}
