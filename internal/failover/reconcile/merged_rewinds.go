package reconcile

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// A merged transaction can have several restores or reverts, which its shard can install only at once. So the other shards
// merge their transactions from the first of those to the last too (journal/design/dropped-rewinds.md).

// maxMergedSize bounds the memory of the transactions that wait for the end of their revertRange.
const maxMergedSize = 512 << 20

// mergedRanges has the transactions that each shard must merge.
type mergedRanges map[base.ShardID][]revertRange

// mergeLinkedRewinds returns transactions and their outlines after the merges. Without any, it does not read transactions.
func (outlines exportOutlines) mergeLinkedRewinds(
	transactions TransactionSequence, leaders *reapplier.Reapplier, promoted *promotion,
) (TransactionSequence, exportOutlines, error) {
	ranges := outlines.findMergedRanges()
	if len(ranges) == 0 {
		return transactions, outlines, nil
	}
	if canMerge, err := ranges.canMerge(transactions); !canMerge {
		return transactions, outlines, err
	}
	transactions = ranges.mergeTransactions(transactions)
	outlines, err := outlineExports(transactions, leaders, promoted)
	return transactions, outlines, err
}

// findMergedRanges omits a range of which the shard has decided only a part.
func (outlines exportOutlines) findMergedRanges() mergedRanges {
	outlines = slices.DeleteFunc(slices.Clone(outlines), func(outline *exportOutline) bool { return outline == nil })
	isMergedWithNext := map[rewindID]bool{}
	for _, outline := range outlines {
		for _, member := range outline.rewindMembers {
			for _, id := range member.ids[:len(member.ids)-1] {
				isMergedWithNext[id] = id != rewindID{}
			}
		}
	}
	ranges := mergedRanges{}
	for _, outline := range outlines {
		for members := outline.rewindMembers; len(members) > 0; {
			last := 0
			for last < len(members)-1 && isMergedWithNext[members[last].ids[len(members[last].ids)-1]] {
				last++
			}
			merged, position := revertRange{members[0].version, members[last].version}, outline.progress.Position
			if members = members[last+1:]; last > 0 && (position < merged.first || position >= merged.end) {
				ranges[outline.shard] = append(ranges[outline.shard], merged)
			}
		}
	}
	return ranges
}

// findRange returns the zero value if t is in no range.
func (r mergedRanges) findRange(t *Transaction) revertRange {
	if t.CompleteEpoch != 0 {
		return revertRange{}
	}
	return (&revertIndex{ranges: r[t.Shard]}).findRange(t.Version)
}

// canMerge reads transactions once. A part cannot be merged, and returns before its range, so it must use no key of an earlier element,
// nor wait for a removed one.
func (r mergedRanges) canMerge(transactions TransactionSequence) (bool, error) {
	size, isUsed, hasRemoved, isMergeable := 0, map[uint64]bool{}, map[base.ShardID]bool{}, true
	lastVersions := map[base.ShardID]base.Version{}
	for t, err := range transactions {
		if err != nil {
			return false, err
		} else if r.findRange(t).end == 0 {
			continue
		}
		if !t.Part.IsSet() { // A merged transaction would hide one that was deleted from the file.
			isMergeable = isMergeable && (t.Version == r.findRange(t).first || t.Previous <= lastVersions[t.Shard])
			lastVersions[t.Shard] = t.Version
		}
		err := visitAccesses(t, func(hash uint64, _ []byte, _ *command.Addition) {
			if t.Part.IsSet() {
				isMergeable = isMergeable && !isUsed[hash] && (!hasRemoved[t.Shard] || t.After == 0)
			} else {
				size, isUsed[hash], hasRemoved[t.Shard] = size+itemOverhead, true, hasRemoved[t.Shard] || t.IsRemoved
			}
		})
		if size += t.EstimateResidentSize(); err != nil || !isMergeable || size > maxMergedSize || t.isRetained || t.withheldReason != "" {
			return false, err
		}
	}
	return true, nil
}

// mergeTransactions yields one transaction for those of each range, except for the parts.
func (r mergedRanges) mergeTransactions(transactions TransactionSequence) TransactionSequence {
	return func(yield func(*Transaction, error) bool) {
		pending := map[base.ShardID][]*Transaction{}
		transactions(func(t *Transaction, err error) bool {
			if err != nil || t.Part.IsSet() || r.findRange(t).end == 0 {
				return yield(t, err)
			}
			if t.IsRejection { // Its request IDs would count as successes.
				t = t.MakeOutline()
			}
			t.modifyPieces(func(piece *command.Reapplication) { piece.Writes = removeDeltas(piece.Writes) })
			if pending[t.Shard] = append(pending[t.Shard], t); t.Version < r.findRange(t).end {
				return true
			}
			merged := mergeMembers(pending[t.Shard])
			delete(pending, t.Shard)
			return yield(merged, nil)
		})
	}
}

// mergeMembers returns what an export without the entries and the history of members would have.
func mergeMembers(members []*Transaction) *Transaction {
	merged, last := combineTransactions(members), members[len(members)-1]
	merged.IsTentative, merged.IsMerged, merged.LacksRejections = false, true, false
	merged.Epoch, merged.IsRemoved, merged.partSize, merged.members = last.Epoch, last.IsRemoved, last.partSize, members
	for _, member := range members {
		merged.WriteCount, merged.LacksConditions = merged.WriteCount+member.WriteCount, merged.LacksConditions || member.LacksConditions
	}
	return merged
}

// joinMergedRewinds replaces consecutive elements by one if a member has the ends of both, and no shard has a member in both.
func (rewinds rewindSequence) joinMergedRewinds() (joined rewindSequence) {
	for _, next := range rewinds {
		previous := &droppedRewind{}
		if len(joined) > 0 {
			previous = joined[len(joined)-1]
		}
		hasBothEnds := slices.ContainsFunc(previous.members, func(member *rewindMember) bool { return slices.Contains(member.ids, next.id) })
		if !hasBothEnds || slices.ContainsFunc(next.members, func(member *rewindMember) bool { return previous.membersByShard[member.shard] != nil }) {
			joined = append(joined, next)
			continue
		}
		previous.id, previous.members = next.id, append(previous.members, next.members...)
		maps.Copy(previous.membersByShard, next.membersByShard)
	}
	return joined
}
