package reconcile

import (
	"cmp"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Shards commit a rewind at different times, and write outside its prefix meanwhile. A multi-tag transaction that one shard has
// prepared after its member can therefore precede the member of another. This file finds what must follow a rewind for that reason
// (journal/design/rewind-boundaries.md).

const maxVersion base.Version = math.MaxUint64

// rewindBoundary divides the log of one shard at a droppedRewind.
type rewindBoundary struct {
	// firstSingle is the lowest version of a transaction of one shard that follows the rewind, and firstVote that of a prepare.
	firstSingle, firstVote base.Version
}

// partVersions are the positions of one part. write is maxVersion if the shard has only prepared it.
type partVersions struct {
	shard       base.ShardID
	vote, write base.Version
}

// getBoundary returns, unless findBoundaries has changed it, the member of shard. A shard without one has retained the rewind at
// index, so its transactions follow that, except for those through an earlier member.
func (rewinds rewindSequence) getBoundary(index int, shard base.ShardID) rewindBoundary {
	if boundary, isFound := rewinds[index].boundaries[shard]; isFound {
		return boundary
	} else if member := rewinds[index].membersByShard[shard]; member != nil {
		return rewindBoundary{member.version, member.version}
	}
	for _, earlier := range slices.Backward(rewinds[:index]) {
		if member := earlier.membersByShard[shard]; member != nil {
			return rewindBoundary{member.version + 1, maxVersion}
		}
	}
	return rewindBoundary{0, maxVersion}
}

// findSegment takes a transaction of one shard.
func (rewinds rewindSequence) findSegment(shard base.ShardID, version base.Version) int {
	segment := len(rewinds)
	for segment > 0 && version < rewinds.getBoundary(segment-1, shard).firstSingle {
		segment--
	}
	return segment
}

// findMultiTagSegment puts m after a rewind if any shard has prepared it after its boundary.
func (rewinds rewindSequence) findMultiTagSegment(m *multiTagTransaction) int {
	segment := len(rewinds)
	isAfterBoundary := func(part *Transaction) bool {
		return part.getVoteVersion() >= rewinds.getBoundary(segment-1, part.Shard).firstVote
	}
	for segment > 0 && !slices.ContainsFunc(m.parts, isAfterBoundary) {
		segment--
	}
	return segment
}

// findBoundaries reads transactions once. Afterwards, none of them depends on one of a later segment.
func (rewinds rewindSequence) findBoundaries(transactions TransactionSequence) error {
	for _, r := range rewinds {
		r.boundaries = map[base.ShardID]rewindBoundary{}
	}
	var multiTags [][]partVersions
	indexesByAttempt, lastPartWrites := map[command.Attempt]int{}, map[base.ShardID]base.Version{}
	mayOverlapRewind := rewinds.makeEpochFilter()
	for t, err := range transactions {
		switch {
		case err != nil:
			return err
		case t.CompleteEpoch != 0:
		case t.Part.IsSet():
			part := partVersions{t.Shard, t.getVoteVersion(), maxVersion}
			if t.Part.IsWritten() {
				part.write, lastPartWrites[t.Shard] = t.Version, t.Version
			}
			if !mayOverlapRewind(cmp.Or(t.Part.CommitEpoch, t.Epoch)) {
				continue
			}
			if index, isFound := indexesByAttempt[t.Part.Attempt]; isFound {
				multiTags[index] = append(multiTags[index], part)
			} else {
				indexesByAttempt[t.Part.Attempt], multiTags = len(multiTags), append(multiTags, []partVersions{part})
			}
		case t.isRetained:
		case rewinds.mayHaveSeveralCommands(t): // It can have commands from both sides of each prepare since the last write of a part.
			rewinds.addSingle(t, lastPartWrites[t.Shard]+1)
		default:
			rewinds.addSingle(t, t.Version)
		}
	}
	for index := range rewinds {
		for rewinds.lowerBoundaries(index, multiTags) {
		}
	}
	return nil
}

// mayHaveSeveralCommands takes a transaction of one shard.
func (rewinds rewindSequence) mayHaveSeveralCommands(t *Transaction) bool {
	if r := rewinds.findRewind(t.Shard, t.Version); r != nil {
		return r.membersByShard[t.Shard].isMerged
	}
	return !t.IsCommand && !t.IsRejection
}

// makeEpochFilter returns a function that is false if a transaction with that commit epoch cannot change any boundary.
func (rewinds rewindSequence) makeEpochFilter() func(base.Epoch) bool {
	firstEpochs, lastEpochs := make([]base.Epoch, len(rewinds)), make([]base.Epoch, len(rewinds))
	for index, r := range rewinds {
		firstEpochs[index], lastEpochs[index] = r.id.compared, r.getEpoch()
		if len(r.members) < r.shardCount || slices.ContainsFunc(r.members, func(m *rewindMember) bool { return m.isMerged || m.epoch == 0 }) {
			return func(base.Epoch) bool { return true } // The time of its decision is unknown in some shard.
		}
	}
	return func(epoch base.Epoch) bool {
		for index := range rewinds {
			if epoch == 0 || firstEpochs[index] <= epoch && epoch <= lastEpochs[index] {
				return true
			}
		}
		return false
	}
}

// addSingle takes a transaction of one shard, and the lowest version of a prepare that may depend on it.
func (rewinds rewindSequence) addSingle(t *Transaction, firstVote base.Version) {
	for index, r := range rewinds {
		if boundary := rewinds.getBoundary(index, t.Shard); t.Version >= boundary.firstSingle && firstVote < boundary.firstVote {
			r.boundaries[t.Shard] = rewindBoundary{boundary.firstSingle, firstVote}
		}
	}
}

// lowerBoundaries moves those of the rewind at index before the writes of each transaction that follows it. It reports a change.
func (rewinds rewindSequence) lowerBoundaries(index int, multiTags [][]partVersions) (isChanged bool) {
	isAfterBoundary := func(part partVersions) bool { return part.vote >= rewinds.getBoundary(index, part.shard).firstVote }
	for _, parts := range multiTags {
		if !slices.ContainsFunc(parts, isAfterBoundary) {
			continue
		}
		for _, part := range parts {
			current := rewinds.getBoundary(index, part.shard)
			if next := (rewindBoundary{min(current.firstSingle, part.write), min(current.firstVote, part.write)}); next != current {
				rewinds[index].boundaries[part.shard], isChanged = next, true
			}
		}
	}
	return isChanged
}

// deferredTransactions are those that precede a member in the log of its shard, and return after it.
type deferredTransactions struct {
	// keys has the hashes of their writes and conditions.
	keys map[uint64]bool
	// firstSingle is the outline of the first one of one shard that is undecided, or nil.
	firstSingle *Transaction
}

// addDeferred takes a transaction or a part from a segment after r.segment.
func (r *applyRun) addDeferred(t *Transaction) error {
	member := r.rewinds[r.segment].membersByShard[t.Shard]
	if member == nil || t.Version >= member.version || t.isRetained {
		return nil
	}
	deferred := &member.deferred
	if deferred.keys == nil {
		deferred.keys = map[uint64]bool{}
	}
	if deferred.firstSingle == nil && !t.Part.IsSet() && t.Version > r.outlines[t.Shard].progress.Position {
		deferred.firstSingle = t.MakeOutline()
	}
	return visitAccesses(t, func(hash uint64, _ []byte, _ *command.Addition) { deferred.keys[hash] = true })
}

// canPrecedeDeferred reports whether m, which is t, commutes with m.deferred, and has a position between lastVersion and those.
// The commands of clients must keep their versions.
func (m *rewindMember) canPrecedeDeferred(t *Transaction, lastVersion base.Version) (bool, error) {
	d := &m.deferred
	if d.keys == nil {
		return true, nil
	}
	canPrecede := d.firstSingle == nil || !m.isMerged && d.firstSingle.Version-1 > lastVersion
	err := visitAccesses(t, func(hash uint64, _ []byte, _ *command.Addition) { canPrecede = canPrecede && !d.keys[hash] })
	return canPrecede, err
}
