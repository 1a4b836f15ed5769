package legacyreapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// mergedRange has the positions that one merged transaction has passed. An export from other disks can have a
// transaction at each of them.
type mergedRange struct {
	after, last base.Version
	hasConflict bool
}

// mergedRanges are those of one generation, in ascending order.
type mergedRanges []mergedRange

// isWithinConflict is false for the version of the merged transaction itself, which has its own conflict record.
func (m mergedRanges) isWithinConflict(version base.Version) bool {
	return slices.ContainsFunc(m, func(merged mergedRange) bool {
		return merged.hasConflict && merged.after < version && version < merged.last
	})
}

func (r reapplier) makeMergedRangeKey(index int) []byte {
	return codec.AppendUvarint(append(r.makeRecordKey(nil), MergedRangeSuffix), index)
}

// loadMergedRanges reads nothing unless r is merged or its position has passed.
func (r reapplier) loadMergedRanges(hasPassed bool) (ranges mergedRanges, _ error) {
	if !r.TracksCommandConflicts || !r.IsMerged && !hasPassed {
		return nil, nil
	}
	for {
		record, isFound, err := r.shard.LoadRecord(r.makeMergedRangeKey(len(ranges)))
		if !isFound {
			return ranges, err
		}
		ranges = append(ranges, mergedRange{base.Version(record.Payload >> 1), record.Transaction, record.Payload&1 != 0})
	}
}

// recordMergedRange takes the result of loadMergedRanges, and the version of the last Reapplication.
func (r reapplier) recordMergedRange(ranges mergedRanges, position base.Version, hasConflict bool) {
	if !r.TracksCommandConflicts || !r.IsMerged {
		return
	}
	index := len(ranges)
	if index > 0 && ranges[index-1].last == r.Version { // An earlier part has started the range.
		index--
		position, hasConflict = ranges[index].after, hasConflict || ranges[index].hasConflict
	}
	payload := uint64(position) << 1
	if hasConflict {
		payload |= 1
	}
	r.saveRecord(r.makeMergedRangeKey(index), payload)
}
