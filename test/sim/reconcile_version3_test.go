package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
)

var reconcileVersion3Options = Options{Versions: version.Range{Min: version.Negotiated, Max: version.V3}}

func TestExportOfEarlierReleaseNeedsHeldWrites(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		t.Run(fmt.Sprint(isHeld), func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				s.cutLinkUntilAsync()
				s.commitConditionalPut("paid0", "paid0", 0)
				s.promoteAfterLoss(east, failover.PromoteOptions{HoldWrites: isHeld})
				file, _ := s.exportDisks(s.GetSiteNodes(east)...)
				earlierFile := bytes.ReplaceAll(file, []byte(`"lists_conditions":true,`), nil)
				if _, err := s.tryApply(earlierFile, false); isHeld {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, reconcile.ErrConditionsMissing)
					require.Empty(t, s.readContents())
					require.Empty(t, s.applyExport(append(file, earlierFile...)))
				}
				require.NotEmpty(t, s.readValue("paid0"))
				require.Empty(t, s.applyExport(earlierFile), "a rerun needs no check")
			})
		})
	}
}

func TestMergedTransactionOfVersion3NeedsConfirmation(t *testing.T) {
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		s.createHolds()
		s.cutLinkUntilAsync()
		s.commitConditionalPut("paid0", "canceled0", 0)
		s.discardLogEntries()
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		_, err := s.tryApply(file, false)
		require.ErrorIs(t, err, reconcile.ErrConditionsMissing)
		plan := s.ReadPlan()
		index := exportfile.NewIndex(exportfile.MakeOrigin(plan), 1)
		require.NoError(t, index.AddFile("export", bytes.NewReader(file)))
		options := reconcile.ApplyOptions{IgnoreMissingConditions: true, WaitForRetry: s.waitForLeaders}
		_, err = reconcile.ApplyTransactions(s.NewCoordinator(nil), plan, index.IterateTransactions, options)
		require.NoError(t, err)
		require.NotEmpty(t, s.readValue("paid0"))
	})
}

func TestVersion3SendsConditionalTransactionsTogether(t *testing.T) {
	const transactionCount = 20
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		s.cutLinkUntilAsync()
		for index := range transactionCount {
			s.commitConditionalPut(fmt.Sprintf("paid%d/0", index), "canceled0", 0)
		}
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		requestCount := 0
		s.beforeStep = func(request *failoverpb.Request) bool {
			requestCount += min(len(request.GetReapply().GetCommands()), 1)
			return false
		}
		summary, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, transactionCount, summary.AppliedCount)
		require.Less(t, requestCount, transactionCount/2)
	})
}

// The order is canceled because its hold has expired and it is not paid. A shard of version 3 records no such condition.
func TestVersion3ApplyListsExpiredHold(t *testing.T) {
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		hold := s.makePut("hold0", 0)
		hold.Expiry = command.MakeExpiry(15*time.Second, time.Time{})
		conditions := []command.Condition{{Key: hold.Key, Version: s.commitTransaction(hold).Response.Result.Version}}
		s.cutLinkUntilAsync()
		payment := command.Command{Conditions: conditions, Writes: []command.Write{{Key: hold.Key, Delete: true}, s.makePut("paid0", 0)}}
		s.RunOperations(time.Minute, s.NewWrite(0, payment))
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		s.RunFor(30 * time.Second)
		require.Empty(t, s.readContents())
		s.commitConditionalPut("canceled0", "paid0", 0)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonPossiblyDeleted}, s.applyExport(file))
		require.Empty(t, s.readValue("paid0"))
	})
}

func TestVersion3UpdateWithUnconditionalDeleteNeedsHeldWrites(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		t.Run(fmt.Sprint(isHeld), func(t *testing.T) {
			runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
				s.cutLinkUntilAsync()
				s.commitTransaction(s.makeAddition("balance0", 5))
				s.commitTransaction(s.makeAddition("balance0", 2), command.Write{Key: s.makeKey("absent0"), Delete: true})
				s.promoteAfterLoss(east, failover.PromoteOptions{HoldWrites: isHeld})
				file, _ := s.exportDisks(s.GetSiteNodes(east)...)
				if isHeld {
					require.Empty(t, s.applyExport(file))
					require.Equal(t, "7", s.readValue("balance0"))
					return
				}
				_, err := s.tryApply(file, false)
				require.ErrorContains(t, err, version.UpgradeAdvice)
				require.Empty(t, s.readContents())
			})
		})
	}
}
