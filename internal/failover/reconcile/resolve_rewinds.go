package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// ErrMergedRewind refuses a resolution that would extend to other transactions than those of a restore or a revert.
var ErrMergedRewind = errors.New("a restore or a revert is resolved in all its shards together, and some of its conflicts also have writes of clients")

func isOpenRewind(item *WorkItem) bool { return item.State == reapply.ItemOpen && item.HasRewind }

// joinRewindItems is joinRewinds for the elements of items with isOpenRewind.
func (l *WorkList) joinRewindItems(items []WorkItem) (rewindSequence, error) {
	var members []*rewindMember
	candidates := slices.DeleteFunc(slices.Clone(items), func(item WorkItem) bool { return !isOpenRewind(&item) })
	err := l.VisitTransactions(candidates, func(item *WorkItem, t *Transaction) error {
		member, err := findRewindMember(t)
		if member != nil {
			member.version, member.epoch, members = item.Version, item.Epoch, append(members, member)
		}
		return err
	})
	return joinRewinds(members), err
}

// findItemRewind returns the element of which item is a member, or nil.
func (rewinds rewindSequence) findItemRewind(item *WorkItem) *droppedRewind {
	if !isOpenRewind(item) {
		return nil
	}
	return rewinds.findRewind(item.Shard, item.Version)
}

// ExtendToRewinds returns items with the open conflicts that their restores and reverts have in other shards, in the order in
// which to resolve them.
func (l *WorkList) ExtendToRewinds(items []WorkItem) ([]WorkItem, error) {
	if !slices.ContainsFunc(items, func(item WorkItem) bool { return isOpenRewind(&item) }) {
		return items, nil
	}
	candidates, err := l.ListItems(isOpenRewind)
	if err != nil {
		return nil, err
	}
	rewinds, err := l.joinRewindItems(candidates)
	if err != nil {
		return nil, err
	}
	var ids []ConflictID
	isNamed, isSelected := map[ConflictID]bool{}, map[*droppedRewind]bool{}
	for index := range items {
		ids, isNamed[items[index].GetID()], isSelected[rewinds.findItemRewind(&items[index])] = append(ids, items[index].GetID()), true, true
	}
	for _, item := range candidates {
		if rewind := rewinds.findItemRewind(&item); rewind == nil || !isSelected[rewind] || isNamed[item.GetID()] {
			continue
		} else if item.ID.IsMerged {
			return nil, fmt.Errorf("%w; name each of those, such as ID=%s", ErrMergedRewind, item.GetID())
		}
		ids = append(ids, item.GetID())
	}
	return l.FindItems(ids)
}

// applyItems executes items. The members of a restore or a revert return together, between the other items of their shards.
func (r *resolver) applyItems(l *WorkList, items []WorkItem) error {
	rewinds, err := l.joinRewindItems(items)
	if err == nil {
		rewinds, err = rewinds.readInstallations(l.reapplier, l.shards, l.shardCount)
	}
	if err != nil {
		return err
	}
	members := map[*droppedRewind][]WorkItem{}
	for _, item := range items {
		if rewind := rewinds.findItemRewind(&item); rewind != nil {
			members[rewind] = append(members[rewind], item)
		}
	}
	segments, err := l.divideItems(items, rewinds, members)
	if err == nil {
		err = l.checkMergedCycles(rewinds, members, segments)
	}
	for index := 0; index < len(segments) && err == nil; index++ {
		if err = l.VisitTransactions(segments[index], r.addItem); err == nil && index < len(rewinds) {
			err = r.applyRewind(l, rewinds, index, members[rewinds[index]])
		}
	}
	return err
}

// precedesMembers takes a multi-tag item, and the members of a rewind. After two promotions those can have the generations and the
// epochs of different exports. So it compares with the member of the home, unless only another has the epochs of item.
func precedesMembers(item *WorkItem, members []WorkItem) bool {
	computeDistance := func(member WorkItem) base.Epoch { return max(member.Epoch, item.Epoch) - min(member.Epoch, item.Epoch) }
	home := members[max(slices.IndexFunc(members, func(member WorkItem) bool { return member.Shard == item.Shard }), 0)]
	nearest := slices.MinFunc(members, func(a, b WorkItem) int { return cmp.Compare(computeDistance(a), computeDistance(b)) })
	if computeDistance(home)-computeDistance(nearest) < minGenerationDistance {
		return compareRanks(item, &home) < 0
	}
	return cmp.Or(cmp.Compare(item.Epoch, nearest.Epoch), cmp.Compare(item.Rank, nearest.Rank)) < 0
}

// minGenerationDistance is below the difference between the epochs of two generations.
const minGenerationDistance base.Epoch = 1 << 31

// divideItems returns, by segment, the elements of items that are not in members. None precedes an earlier one of its keys.
func (l *WorkList) divideItems(items []WorkItem, rewinds rewindSequence, members map[*droppedRewind][]WorkItem) ([][]WorkItem, error) {
	if len(rewinds) == 0 {
		return [][]WorkItem{items}, nil
	}
	segments, segmentsByKey := make([][]WorkItem, len(rewinds)+1), map[uint64]int{}
	others := slices.DeleteFunc(slices.Clone(items), func(item WorkItem) bool { return rewinds.findItemRewind(&item) != nil })
	err := l.VisitTransactions(others, func(item *WorkItem, t *Transaction) error {
		if t == nil { // It is resolved.
			segments[0] = append(segments[0], *item)
			return nil
		}
		segment := rewinds.findSegment(item.Shard, item.Version)
		if item.ID.Sequence != 0 { // Only its rank relates it to all shards.
			isLater := func(rewind *droppedRewind) bool { return precedesMembers(item, members[rewind]) }
			segment = (slices.IndexFunc(rewinds, isLater) + len(segments)) % len(segments)
		}
		var hashes []uint64
		err := visitAccesses(t, func(hash uint64, _ []byte, _ *command.Addition) {
			segment, hashes = max(segment, segmentsByKey[hash]), append(hashes, hash)
		})
		for _, hash := range hashes {
			segmentsByKey[hash] = segment
		}
		segments[segment] = append(segments[segment], *item)
		return err
	})
	return segments, err
}

// findEarlierRewinds returns the states of the restores and reverts that precede members in their shards. A revert has only the
// keys that differed from its target after those, so it depends on them even without a common key.
func (l *WorkList) findEarlierRewinds(members []WorkItem) (map[reapply.ItemState]bool, error) {
	membersByShard, states := map[base.ShardID]*WorkItem{}, map[reapply.ItemState]bool{}
	for index := range members {
		membersByShard[members[index].Shard] = &members[index]
	}
	return states, l.VisitItems(func(item WorkItem) {
		if member := membersByShard[item.Shard]; member != nil && item.HasRewind && item.Generation == member.Generation && item.Version < member.Version {
			states[item.State] = true
		}
	})
}

// applyRewind executes all members of the rewind at index, or gives each the outcome that prevents one.
func (r *resolver) applyRewind(l *WorkList, rewinds rewindSequence, index int, members []WorkItem) error {
	if err := r.sendCommands(); err != nil {
		return err
	}
	if err := rewinds.refreshInstallations(index, l.reapplier, l.shards); err != nil {
		return err
	}
	rewind, commit, failure := rewinds[index], newRewindCommit(l.reapplier), OutcomePartsMissing
	commit.isRefused = !rewind.isComplete()
	earlierStates, err := l.findEarlierRewinds(members)
	if err != nil {
		return err
	}
	err = l.VisitTransactions(members, func(item *WorkItem, t *Transaction) error {
		if isDependent, err := r.unresolved.blocksTransaction(t); isDependent || earlierStates[reapply.ItemOpen] || err != nil {
			commit.isRefused, failure = true, OutcomeEarlierOpen
			return err
		} else if commit.isRefused {
			return nil
		}
		rewind.completeMarkers(t)
		t.Action, t.Resolution, t.FollowsDiscardedRewind = r.action, r.resolution, earlierStates[reapply.ItemDiscarded]
		return commit.stageMember(&r.window, r.getGroup(item.Shard), t, func(result command.Result) error {
			outcome, err := r.convertToOutcome(item, result)
			if failure = outcome; err == nil && !commit.isRefused {
				r.resolved = append(r.resolved, ResolvedItem{item.GetID(), outcome})
			} else if outcome == OutcomeAlreadyDiscarded { // Another command has just done that.
				failure = OutcomePartsMissing
			}
			return err
		})
	})
	if err == nil {
		err = commit.finishCommit(&r.window)
	}
	if err != nil || !commit.isRefused {
		return err
	}
	return l.VisitTransactions(members, func(item *WorkItem, t *Transaction) error {
		r.resolved = append(r.resolved, ResolvedItem{item.GetID(), failure})
		return r.unresolved.addTransaction(t)
	})
}
