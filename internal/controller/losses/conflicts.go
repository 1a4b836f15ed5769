package losses

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
)

// The shards store the conflicts (package reapply). The ledger has only their numbers, which each command that changes them
// reads from all shards afterwards. If it fails before that, the numbers stay too high, or the export unapplied.

// SetWorkLists records the conflicts of all shards. A promotion without an element of counts has none there.
func (l Ledger) SetWorkLists(counts []*twinkvv1.WorkListCounts, active *lossespb.ActiveState) (Ledger, error) {
	for _, list := range counts {
		if err := l.checkPromotion(list.Generation); err != nil {
			return l, err
		}
	}
	for _, entry := range l.entries {
		index := slices.IndexFunc(counts, func(list *twinkvv1.WorkListCounts) bool { return list.Generation == entry.Generation })
		if entry.Cause != lossespb.Cause_CAUSE_PROMOTION || index < 0 && entry.WorkList == nil {
			continue
		}
		previousResolvedCount := countResolvedConflicts(entry)
		if entry = proto.CloneOf(entry); index < 0 {
			entry.WorkList = nil
		} else {
			entry.WorkList = counts[index]
		}
		if countResolvedConflicts(entry) > previousResolvedCount {
			entry.LastApply = active
		}
		entry.ListedCount = max(entry.ListedCount, entry.WorkList.GetOpenCount()+countResolvedConflicts(entry))
		l = l.putEntry(entry)
	}
	return l, nil
}

func countResolvedConflicts(entry *lossespb.Entry) uint64 {
	return entry.WorkList.GetAppliedCount() + entry.WorkList.GetDiscardedCount()
}

// countOpenConflicts includes those that a recovery has taken out of the work list.
func countOpenConflicts(entry *lossespb.Entry) uint64 {
	return entry.ListedCount - countResolvedConflicts(entry)
}

func countUnlistedConflicts(entry *lossespb.Entry) uint64 {
	return findBestExport(entry).GetResult().GetUnlistedCount() + entry.Removed.GetResult().GetUnlistedCount()
}

// countWrites returns nil until the dropped writes of entry are exported.
func countWrites(entry *lossespb.Entry) *twinkvv1.WriteCounts {
	export, removed := findBestExport(entry), entry.Removed
	if entry.Cause != lossespb.Cause_CAUSE_PROMOTION || entry.Revision == 0 || entry.MayHaveDroppedWrites && export == nil {
		return nil
	}
	counts := &twinkvv1.WriteCounts{}
	addExport := func(writeCount uint64, result *twinkvv1.AppliedExport) {
		if counts.Dropped += writeCount; result != nil {
			counts.Restored += writeCount - min(writeCount, result.UnlistedWriteCount)
		}
	}
	addExport(export.GetDescription().GetWriteCount(), export.GetResult())
	addExport(cmp.Or(removed.GetResult().GetWriteCount(), removed.GetWriteCount()), removed.GetResult()) // The report omits parts of large shards.
	// The work list can also have conflicts of an export that this one has replaced.
	counts.Restored -= min(counts.Restored, entry.WorkList.GetOpenWriteCount()+entry.WorkList.GetDiscardedWriteCount())
	missingCount := counts.Dropped - counts.Restored
	if counts.Discarded = min(missingCount, entry.WorkList.GetDiscardedWriteCount()); entry.Acceptance != nil {
		counts.Discarded = missingCount
	}
	counts.Open = missingCount - counts.Discarded
	return counts
}

// CountOpenConflicts returns twinkvv1.Status.OpenConflictCount.
func CountOpenConflicts(list []*twinkvv1.MissingWrites) (count uint32) {
	for _, missing := range list {
		count += missing.OpenConflictCount
	}
	return count
}

// FindPromotion returns the element of status.MissingWrites for the promotion that started generation, or nil. status may be nil.
func FindPromotion(status *twinkvv1.Status, generation uint32) *twinkvv1.MissingWrites {
	for _, missing := range status.GetMissingWrites() {
		if missing.Cause == CausePromotion && missing.Generation == generation && !status.Stale {
			return missing
		}
	}
	return nil
}

// IsSettled reports whether no further export of missing, which may be nil, is expected to be applied.
func IsSettled(missing *twinkvv1.MissingWrites) bool {
	return missing != nil && (!missing.Open || State(missing.State) == StateInConflict)
}
