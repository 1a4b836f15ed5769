package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
)

func TestKnownIssuePromotionForgetsNodeRemoval(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		restoreLink := s.cutLinkUntilAsync()
		removed := s.waitForThirdVoter()
		removed.holdDown()
		s.RunFor(5 * time.Second)
		s.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name})
		require.Equal(t, topology.NodeRemoved, s.GetTopology().FindNode(removed.Spec.ID).State)
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		restoreLink()
		s.Rejoin(east)
		s.RunFor(time.Minute)
		state := s.GetTopology().FindNode(removed.Spec.ID).State
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, topology.NodeRemoved, state) })
	})
}
