package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// largeKeyCount keys of the largest size are a transaction of three parts.
const largeKeyCount = 6

// runLargeTransactionTest promotes with held writes, and passes script the export of one transaction with largeKeyCount keys.
func runLargeTransactionTest(t *testing.T, script func(s *reconciledShard, file []byte)) {
	runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
		s.CreateSnapshot(time.Minute)
		last := s.commitTransaction(command.Write{Key: s.makeKey("absent0"), Delete: true}).Response.Result.Version
		s.promoteAfterLoss(east, heldPromotion)
		var large []command.Write
		for index := range largeKeyCount {
			large = append(large, s.makePut(fmt.Sprintf("large%d/0", index), command.MaxValueSize-16))
		}
		script(s, s.encodeExport(last, command.ReapplicationRules{}, large))
	})
}

func (s *reconciledShard) applyFirstParts(file []byte) {
	sentCount := 0
	s.beforeStep = func(request *failoverpb.Request) bool {
		if proto.Size(request) > command.MaxValueSize {
			sentCount++
		}
		return sentCount > 1
	}
	_, err := s.tryApply(file, false)
	require.Error(s.t, err)
	require.Contains(s.t, []int{2, 4}, len(s.readContents()), "the request of the killed step arrives or is lost")
	s.beforeStep = nil
}

func (s *reconciledShard) listPartlyAppliedShards() []base.ShardID {
	plan, err := s.NewCoordinator(nil).ReadPlanOrOutline()
	require.NoError(s.t, err)
	shards, err := reconcile.ListPartlyAppliedShards(s.newReapplier(plan), plan)
	require.NoError(s.t, err)
	return shards
}

func (s *reconciledShard) runHoldAction(action command.HoldAction) []base.ShardID {
	plan := s.ReadPlan()
	shards, err := reconcile.RunHoldAction(s.newReapplier(plan), plan, action)
	require.NoError(s.t, err)
	return shards
}

func (s *reconciledShard) requireLargeTransaction(file []byte) {
	require.Empty(s.t, s.applyExport(file))
	require.Len(s.t, s.readContents(), largeKeyCount)
	require.Empty(s.t, s.listPartlyAppliedShards())
}

func (s *reconciledShard) rejoinAndCutLink() (heal func()) {
	s.Rejoin(east)
	s.WaitUntilSettled()
	return s.cutLinkUntilAsync()
}

func TestInterruptedTransactionIsListedUntilCompleted(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		require.Empty(t, s.listPartlyAppliedShards())
		s.applyFirstParts(file)
		require.Equal(t, []base.ShardID{0}, s.listPartlyAppliedShards())
		s.promoteAgain(true)
		require.Equal(t, []base.ShardID{0}, s.listPartlyAppliedShards())
		s.requireLargeTransaction(file)
	})
}

func TestInterruptedTransactionIsCompletedOrNamedAfterClientWrite(t *testing.T) {
	for name, expected := range map[string][]reconcile.Reason{"unrelated0": nil, "large5/0": {reconcile.ReasonPartlyApplied}} {
		t.Run(name, func(t *testing.T) {
			runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
				s.applyFirstParts(file)
				s.ResumeWrites()
				s.runHoldAction(command.HoldRelease)
				s.commitTransaction(s.makePut(name, 0))
				require.Equal(t, expected, s.applyExport(file))
				require.Equal(t, expected == nil, len(s.readContents()) == largeKeyCount+1)
			})
		})
	}
}

// The check of `dr resume-writes` precedes the first part, and its new setting follows that.
func TestRacingResumptionLeavesNoPartOfTransaction(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		require.Empty(t, s.listPartlyAppliedShards())
		s.applyFirstParts(file)
		s.ResumeWrites()
		put, isWritten := s.NewWrite(0, command.Command{Writes: []command.Write{s.makePut("large5/0", 0)}}), false
		s.newClient().retryOperation(put, func() bool { return true }, func() { isWritten = true })
		s.RunFor(40 * time.Second)
		require.Empty(t, s.applyExport(file))
		s.WaitUntil("the client's put", 5*time.Second, func() bool { return isWritten })
		require.Equal(t, command.StatusApplied, put.Response.Result.Status)
		require.Len(t, s.readContents(), largeKeyCount)
	})
}

func TestSecondPromotionExportsPartsAsOneTransaction(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		s.rejoinAndCutLink()
		s.requireLargeTransaction(file)
		s.promoteAfterLoss(west, failover.PromoteOptions{})
		file, _ = s.exportDisks(s.GetSiteNodes(west)...)
		summary, err := s.tryApply(file, true)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		s.requireLargeTransaction(file)
	})
}

// The keys on the disks are from between two parts, and their logs have only the later ones.
func TestMergedExportEndsWithLastPart(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, _ []byte) {
		sendPart := func(name string, remainingPartCount uint64) {
			part := command.Reapplication{Version: 1 << 30, RemainingPartCount: remainingPartCount}
			part.Writes = []command.ExportedWrite{{Write: s.makePut(name, 0), Version: part.Version}}
			reapplier, err := s.NewCoordinator(nil).NewReapplier(2, s.waitForLeaders)
			require.NoError(t, err)
			require.NoError(t, reapplier.RunQueues([]*failover.ReapplicationQueue{{Commands: []command.Reapplication{part}}}))
		}
		s.rejoinAndCutLink()
		sendPart("credit0", 1)
		s.discardLogEntries()
		sendPart("debit0", 0)
		s.promoteAfterLoss(west, failover.PromoteOptions{})
		file, _ := s.exportDisks(s.GetSiteNodes(west)...)
		summary, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		require.Len(t, s.readContents(), 2)
	})
}

// Two unequal copies of the transaction have twice the parts, so the stored number of remaining parts does not apply to them.
func TestInterruptedTransactionNeedsSameFiles(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		s.applyFirstParts(file)
		overlapping := slices.Concat(file, bytes.ReplaceAll(file, []byte(`"delete"`), []byte(`"unconditional":true,"delete"`)))
		_, err := s.tryApply(overlapping, false)
		require.ErrorContains(t, err, "was started from other files")
		s.requireLargeTransaction(file)
		s.requireLargeTransaction(overlapping)
	})
}

func TestDroppedFirstPartsAreUnproven(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", isMerged), func(t *testing.T) {
			runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
				s.rejoinAndCutLink()
				if s.applyFirstParts(file); isMerged {
					s.discardLogEntries()
				}
				s.promoteAfterLoss(west, failover.PromoteOptions{})
				file, summary := s.exportDisks(s.GetSiteNodes(west)...)
				require.Len(t, summary.Unreadable, 1)
				require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, s.applyExport(file))
				require.Empty(t, s.readContents())
			})
		})
	}
}
