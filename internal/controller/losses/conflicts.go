package losses

import (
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
