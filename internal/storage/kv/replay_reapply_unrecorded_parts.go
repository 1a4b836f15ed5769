package kv

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A part ended once it reached minLegacyPartSize. Each write and request ID counted as at least minLegacyItemSize.
const (
	minLegacyPartSize = 1 << 20
	minLegacyItemSize = minLegacyPartSize / 1000
)

// visitUnrecordedPartialEpochs visits the ranges of snapshot epochs, including all from first on, that may have only some parts
// of a transaction. It replaces recordPart if the first Reapplication after the promotion was below version.V4.
func (s *Image) visitUnrecordedPartialEpochs(promotionCount uint32, first base.Epoch, visit func(start, end base.Epoch)) error {
	position, err := s.readPosition(promotionCount)
	if err != nil || position.result.Version == 0 {
		return err
	}
	if first, err := s.readReapplicationRecord(promotionCount, recordedPartsSuffix); first.result.Version != 0 || err != nil {
		return err
	}
	if position.fingerprint > 0 && s.IsWithinReapplication() {
		visit(position.epoch+1, base.MaxEpoch)
	}
	if first > position.epoch && position.fingerprint == 0 || s.record.HistoryStart > position.epoch {
		return nil
	}
	return s.visitLargeReapplications(position, visit)
}

// visitLargeReapplications visits the snapshots within consecutive reapplied writes, once those have the size of a part. The
// history has no transactions, so many small ones count too.
func (s *Image) visitLargeReapplications(position requestRecord, visit func(start, end base.Epoch)) (readErr error) {
	size, start := 0, max(s.record.HistoryStart, 1)
	if start > s.record.RecoveredEpoch+1 { // The history of the first parts may have expired.
		size = minLegacyPartSize
	}
	end := position.epoch + 1
	if position.fingerprint > 0 { // The next change ends the partial snapshots of an abandoned transaction.
		end = base.MaxEpoch
	}
	err := pastReader{s.view, &s.record, end}.scanChanges(start, end, func(c change) {
		if size >= minLegacyPartSize && (c.isReapplied || c.epoch > position.epoch) {
			visit(start, c.epoch)
		}
		if start = c.epoch + 1; !c.isReapplied {
			size = 0
		} else if size < minLegacyPartSize && readErr == nil {
			var value schema.Value
			value, readErr = pastReader{s.view, &s.record, start}.getValue(c.key)
			size += max(len(c.key)+len(value.Body), minLegacyItemSize)
		}
	})
	return cmp.Or(err, readErr)
}
