package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func (s *reconciledShard) commitExpiringHold(ttl time.Duration) {
	hold := s.makePut("hold0", 0)
	hold.Expiry = command.MakeExpiry(ttl, time.Time{})
	s.commitTransaction(hold)
}

func (s *reconciledShard) releaseExpiredHold(ttl time.Duration) {
	s.RunFor(ttl + 5*time.Second)
	s.commitConditionalPut("released0", "hold0", 0)
}

func (s *reconciledShard) requireReleaseWithoutHold() {
	file, _ := s.exportDisks(s.GetSiteNodes(east)...)
	require.Empty(s.t, s.applyExport(file))
	require.NotEmpty(s.t, s.readValue("released0"))
	require.Empty(s.t, s.readValue("hold0"))
}

func TestApplyRemovesExpiredKeyOfCondition(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.cutLinkUntilAsync()
		s.commitExpiringHold(time.Minute)
		s.releaseExpiredHold(time.Minute)
		s.promoteAfterLoss(east, heldPromotion)
		s.requireReleaseWithoutHold()
	})
}

func TestMergedTransactionRemovesExpiredKeyOfCondition(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.CreateSnapshot(time.Minute)
		s.commitExpiringHold(time.Minute)
		s.cutLinkUntilAsync()
		s.releaseExpiredHold(time.Minute)
		s.discardLogEntries()
		s.promoteAfterLoss(east, heldPromotion)
		s.requireReleaseWithoutHold()
	})
}
