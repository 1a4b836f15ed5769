package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
)

func TestKnownIssueExportNeedsPromotedDisk(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2}, func(s *reconciledShard) {
		s.dropTransactions(failover.PromoteOptions{})
		s.Rejoin(east)
		for _, p := range s.GetSiteNodes(west) {
			s.WaitUntilSettled()
			require.NotNil(t, s.ReadPlan())
			s.rebuildNode(p)
		}
		s.RunFor(10 * time.Second)
		_, err := s.NewCoordinator(nil).ReadPlan() // This is the first step of `dr reconcile`.
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}
