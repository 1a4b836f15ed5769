package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// The link fails just after a leader in sync has accepted the raised term of a restore from another cluster's backup.
func TestKnownIssueLinkCutDuringRaiseLowersVersions(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		leader := s.FindLeader(0)
		leader.Call(func() {
			term, isAtRisk := leader.GetNode().FindTermAtRisk(0)
			require.False(t, isAtRisk)
			leader.GetNode().SubmitInTerm(uint32(term)+uint32(4*base.VersionsPerGeneration/base.VersionsPerTerm),
				command.Request{Command: command.AppendRestoration(nil, nil), Responder: ignoringResponder{}})
		})
		s.cutLinkUntilAsync()
		dropped := s.commitTransaction(s.makePut("lease0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		s.ResumeWrites()
		later := s.commitTransaction(s.makePut("lease0", 0))
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.Greater(t, later.Response.Result.Version, dropped.Response.Result.Version)
		})
	})
}
