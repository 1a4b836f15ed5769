package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// The link fails just after a leader in sync has started a step of a restore from another cluster's backup.
func TestVersionsIncreaseAfterLinkCutDuringRaise(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		leader := s.FindLeader(0)
		leader.Call(func() {
			leader.GetNode().SubmitInTerm(leader.GetNode().ComputeTermHeadroom(0).MaxReplicatedTerm,
				command.Request{Command: command.AppendRestoration(nil, nil), Responder: ignoringResponder{}})
		})
		s.cutLinkUntilAsync()
		droppedVersion := s.commitTransaction(s.makePut("lease0", 0)).Response.Result.Version
		require.Greater(t, droppedVersion, base.VersionsPerGeneration/4)
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Empty(t, s.applyExport(file))
		s.ResumeWrites()
		require.Greater(t, s.commitTransaction(s.makePut("lease0", 0)).Response.Result.Version, droppedVersion)
	})
}
