package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func TestExpiredWriteIsConflictInRestoredCluster(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.skipVersions()
		retained, later := s.makePut("retained0", 0), s.makePut("later0", 0)
		retained.Expiry.TTL, later.Expiry.TTL = time.Minute.Milliseconds(), 1
		s.commitTransaction(retained)
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("retained0", 0))
		s.commitTransaction(s.makePut("later0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		s.ResumeWrites()
		s.commitTransaction(later)
		s.RunFor(70 * time.Second)
		require.Empty(t, s.readContents())
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(file))
	})
}

// exportBeforeClientWrite promotes the secondary site without a hold, exports the primary's disks, and writes an unrelated key.
func (s *reconciledShard) exportBeforeClientWrite() []byte {
	s.promoteAfterLoss(east, failover.PromoteOptions{})
	s.RunFor(5 * time.Second)
	file, _ := s.exportDisks(s.GetSiteNodes(east)...)
	s.commitTransaction(s.makePut("unrelated0", 0))
	return file
}
