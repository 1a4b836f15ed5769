package reconcile

import (
	"cmp"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// applyCoverage describes the transactions of a run, to tell whether they include all that their promotion removed.
type applyCoverage struct {
	// generation was started by that promotion. It is zero without a transaction.
	generation base.Generation
	// removalChecksum is twinkvv1.Removal.Checksum for the removed transactions.
	removalChecksum   uint64
	removedWriteCount int
	// droppedWriteCounts has the writes that the promotion has not retained, by Transaction.IsRemoved.
	droppedWriteCounts struct{ fromDisks, removed uint64 }
}

// addTransaction takes the elements of a TransactionSequence. previous is the version of the last removed one of its shard, or zero.
func (c *applyCoverage) addTransaction(t *Transaction, previous base.Version) {
	if !t.Part.IsSet() && !t.isRetained {
		c.addDroppedWrites(t)
	}
	if c.generation = t.Generation + 1; !t.IsRemoved {
		return
	}
	if previous != 0 {
		c.removalChecksum -= verdict.HashRemovedShard(uint32(t.Shard), uint64(previous))
	}
	c.removalChecksum, c.removedWriteCount = c.removalChecksum+verdict.HashRemovedShard(uint32(t.Shard), uint64(t.Version)), c.removedWriteCount+t.WriteCount
}

// addMultiTagTransaction follows the outcome of m, because only its shards know which parts a retained intent has written.
func (c *applyCoverage) addMultiTagTransaction(m *multiTagTransaction) {
	// The home cannot tell a retained attempt of the same request from a retry. The receipts of the other shards can.
	if m.checks != nil && m.canAskHome() && (m.isWhollyPresent() || m.isListedAsDependent()) && m.countPresentParts() > 0 {
		return
	}
	for index, part := range m.parts {
		if m.checks == nil || !m.isPresent(index) {
			c.addDroppedWrites(part)
		}
	}
}

func (c *applyCoverage) addDroppedWrites(t *Transaction) {
	if t.IsRemoved {
		c.droppedWriteCounts.removed += uint64(t.WriteCount)
	} else {
		c.droppedWriteCounts.fromDisks += uint64(t.WriteCount)
	}
}

// CountDroppedWrites returns the writes of a finished run that the promotion has not retained, whether or not they are back.
func (s *ApplySummary) CountDroppedWrites() uint64 {
	return s.coverage.droppedWriteCounts.fromDisks + s.coverage.droppedWriteCounts.removed
}

// DescribeRun returns the record of a finished run, without its checksums and work lists. It returns nil if the run must be
// repeated after the exports of a later promotion. report is that of the last promotion, and previous describes the one before or is nil.
func (s *ApplySummary) DescribeRun(report *twinkvv1.PromotionReport, previous *twinkvv1.MissingWrites) *twinkvv1.RecordApplyRequest {
	if slices.ContainsFunc(s.Conflicts, func(conflict Conflict) bool { return conflict.Reason == ReasonLaterPromotion }) {
		return nil
	}
	request := &twinkvv1.RecordApplyRequest{Generation: cmp.Or(uint32(s.coverage.generation), report.Generation)}
	request.Dropped = &twinkvv1.AppliedExport{DroppedWriteCount: new(s.coverage.droppedWriteCounts.fromDisks)}
	expectedChecksum := previous.GetRemovalChecksum()
	if request.Generation == report.Generation {
		expectedChecksum = cmp.Or(report.Removal.GetChecksum(), verdict.ComputeRemovalChecksum(report))
	}
	if expectedChecksum != 0 && s.coverage.removalChecksum == expectedChecksum {
		request.Removed = &twinkvv1.AppliedExport{WriteCount: uint64(s.coverage.removedWriteCount), DroppedWriteCount: new(s.coverage.droppedWriteCounts.removed)}
	}
	for _, conflict := range s.Conflicts {
		result := request.Dropped
		if conflict.IsRemoved && request.Removed != nil {
			result = request.Removed
		}
		if conflict.ID == (ConflictID{}) {
			result.UnlistedCount, result.UnlistedWriteCount = result.UnlistedCount+1, result.UnlistedWriteCount+uint64(conflict.WriteCount)
		}
	}
	return request
}
