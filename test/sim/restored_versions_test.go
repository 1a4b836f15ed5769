package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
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

func TestExpiredWriteIsConflictAfterVersion3Promotion(t *testing.T) {
	for name, test := range map[string]struct {
		isRestoredBefore, isRestoredAfter bool
		expected                          reconcile.Reason
	}{
		"restore before the promotion": {true, false, reconcile.ReasonPossiblyDeleted},
		"restore after the promotion":  {false, true, reconcile.ReasonPossiblyDeleted},
		"no restore":                   {false, false, reconcile.ReasonKeyChanged},
	} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
				if test.isRestoredBefore {
					s.skipVersions()
				}
				restoreLink := s.cutLinkUntilAsync()
				s.commitTransaction(s.makePut("hold0", 0))
				s.promoteAfterLoss(east, failover.PromoteOptions{})
				if s.RunFor(5 * time.Second); test.isRestoredAfter {
					s.skipVersions()
				}
				file, _ := s.exportDisks(s.GetSiteNodes(east)...)
				later := s.makePut("hold0", 0)
				later.Expiry.TTL = 1
				s.commitTransaction(later)
				s.RunFor(10 * time.Second)
				require.Empty(t, s.readContents())
				if test.isRestoredBefore || test.isRestoredAfter {
					_, err := s.tryApply(file, false)
					require.ErrorIs(t, err, reconcile.ErrExpiredWritesUnknown)
				}
				restoreLink()
				s.rejoinAndFinalize()
				require.Equal(t, []reconcile.Reason{test.expected}, s.applyExport(file))
				require.Empty(t, s.readContents())
			})
		})
	}
}

func TestRestoredVersion3ClusterAppliesWithHeldWrites(t *testing.T) {
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		s.skipVersions()
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("paid0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Empty(t, s.applyExport(file))
		require.NotEmpty(t, s.readValue("paid0"))
	})
}

func TestExpiredWriteDuringVersion3ApplyIsConflict(t *testing.T) {
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		s.skipVersions()
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("hold0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		isResumed := false
		s.beforeStep = func(request *failoverpb.Request) bool {
			if !isResumed && len(request.GetReapply().GetCommands()) > 0 {
				isResumed = true
				s.ResumeWrites()
				later := s.makePut("hold0", 0)
				later.Expiry.TTL = 1
				s.commitTransaction(later)
				s.RunFor(10 * time.Second)
			}
			return false
		}
		summary, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Len(t, summary.Conflicts, 1)
		require.Empty(t, s.readContents())
	})
}

func (s *reconciledShard) rejoinAndFinalize() {
	s.Rejoin(east)
	for _, p := range s.Processes {
		s.WaitUntilSettled()
		p.Kill()
		p.Versions = version.GetSupported()
		p.Start()
		s.RunFor(2 * time.Second)
	}
	s.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
	s.RunFor(2 * time.Second)
}
