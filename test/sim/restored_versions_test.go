package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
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

// exportBeforeClientWrite promotes the secondary site without a hold, exports the primary's disks, and writes an unrelated key.
func (s *reconciledShard) exportBeforeClientWrite() []byte {
	s.promoteAfterLoss(east, failover.PromoteOptions{})
	s.RunFor(5 * time.Second)
	file, _ := s.exportDisks(s.GetSiteNodes(east)...)
	s.commitTransaction(s.makePut("unrelated0", 0))
	return file
}

func TestExportedTTLCausesNoConflictAfterVersion3Promotion(t *testing.T) {
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		s.skipVersions()
		restoreLink := s.cutLinkUntilAsync()
		session := s.makePut("session0", 0)
		session.Expiry.TTL = time.Hour.Milliseconds()
		s.commitTransaction(session)
		s.commitTransaction(s.makePut("paid0", 0))
		s.commitTransaction(s.makePut("hold0", 0))
		file := s.exportBeforeClientWrite()
		restoreLink()
		s.rejoinAndFinalize()
		require.Empty(t, s.applyExport(file[:bytes.IndexByte(file, '\n')+1]))
		require.NotEmpty(t, s.readValue("session0"))
		later := s.makePut("hold0", 0)
		later.Expiry.TTL = 1
		s.commitTransaction(later)
		s.RunFor(10 * time.Second)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(file))
		require.NotEmpty(t, s.readValue("paid0"))
		require.Len(t, s.readContents(), 3)
	})
}

func TestVersion3DryRunCausesNoLaterConflict(t *testing.T) {
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		s.skipVersions()
		restoreLink := s.cutLinkUntilAsync()
		session := s.makePut("session0", 0)
		session.Expiry.TTL = time.Hour.Milliseconds()
		s.commitTransaction(session)
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		_, err := s.tryApply(file, true)
		require.NoError(t, err)
		s.ResumeWrites()
		s.commitTransaction(s.makePut("unrelated0", 0))
		restoreLink()
		s.rejoinAndFinalize()
		require.Empty(t, s.applyExport(file))
		require.NotEmpty(t, s.readValue("session0"))
	})
}

func TestVersion3ApplyRefusesEarlierExportDespiteHeldWrites(t *testing.T) {
	for name, isRestored := range map[string]bool{"raised versions": true, "unconditional delete": false} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
				if isRestored {
					s.skipVersions()
				}
				s.commitTransaction(s.makeAddition("paid0", 1), s.makePut("hold0", 0))
				restoreLink := s.cutLinkUntilAsync()
				writes := []command.Write{s.makeAddition("paid0", 1)}
				if !isRestored {
					writes = append(writes, command.Write{Key: s.makePut("hold0", 0).Key, Delete: true})
				}
				s.commitTransaction(writes...)
				expected := s.readValue("paid0")
				file := s.exportBeforeClientWrite()
				restoreLink()
				s.Rejoin(east)
				s.WaitUntilSettled()
				s.RunFor(5 * time.Second)
				s.promoteAfterLoss(west, heldPromotion)
				_, err := s.tryApply(file, false)
				require.ErrorContains(t, err, "nothing is applied")
				s.Rejoin(west)
				s.upgradeAndFinalize()
				require.Empty(t, s.applyExport(file))
				require.Equal(t, expected, s.readValue("paid0"))
			})
		})
	}
}

func (s *reconciledShard) rejoinAndFinalize() {
	s.Rejoin(east)
	s.upgradeAndFinalize()
}

func (s *reconciledShard) upgradeAndFinalize() {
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
