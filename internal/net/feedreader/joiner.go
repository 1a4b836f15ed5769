package feedreader

import (
	"cmp"
	"container/list"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// joiner turns the records of one window into changes. It holds a transaction until it has all its parts, and until each
// earlier write of its keys is delivered. It cannot keep the whole order of each log, because two shards can write two
// transactions in opposite orders. The order of the keys has no cycle: a write waits for the intents on its key.
type joiner struct {
	deliverChange func(*Change)
	// held has each *heldChange, in the order of its first record. incomplete has those that lack a part.
	held       list.List
	incomplete map[transaction.AttemptID]*heldChange
	// lastGroups has an entry for each key that a held transaction writes.
	lastGroups map[string]*writeGroup
	// heldSize is the sum of heldSizes, which is indexed by shard.
	heldSize  int
	heldSizes []int
}

type heldChange struct {
	Change
	element *list.Element
	attempt transaction.AttemptID
	parts   []heldPart
	// partCount is zero until the record of the home has arrived.
	partCount int
	groups    []*writeGroup
	// blockerCount counts the groups that follow an undelivered one, and one more while a part is missing.
	blockerCount int
}

type heldPart struct {
	shard  base.ShardID
	writes []feed.Write
}

// writeGroup is one transaction that writes key, or consecutive ones whose deltas commute.
type writeGroup struct {
	key     string
	isDelta bool
	// heldCount counts the members that are not delivered. The last one to join was lastMember.
	heldCount  int
	lastMember *heldChange
	// blocked has all members until the previous group is delivered, and is nil from then on.
	blocked []*heldChange
	next    *writeGroup
}

func newJoiner(shardCount int, deliverChange func(*Change)) *joiner {
	return &joiner{
		deliverChange: deliverChange, heldSizes: make([]int, shardCount),
		incomplete: map[transaction.AttemptID]*heldChange{}, lastGroups: map[string]*writeGroup{},
	}
}

// addRecord takes the records of each shard in log order, except those of feed.KindReset.
func (j *joiner) addRecord(shard base.ShardID, record *feed.Record) {
	change := Change{Cause: causesByKind[record.Kind], RequestID: record.RequestID, StateID: record.StateID}
	if record.IsPart() {
		j.addPart(shard, record, change)
		return
	}
	if len(record.Writes) == 0 {
		return
	}
	change.ID = makeEntryID(shard, &record.Header)
	if len(j.lastGroups) == 0 || !slices.ContainsFunc(record.Writes, j.isKeyHeld) {
		change.Writes, change.isInPage = record.Writes, true
		j.deliverChange(&change)
		return
	}
	held := j.holdChange(change)
	held.RequestID = slices.Clone(record.RequestID)
	j.holdWrites(held, shard, record.Writes)
	j.removeBlocker(held)
}

func (j *joiner) isKeyHeld(write feed.Write) bool { return j.lastGroups[string(write.Key)] != nil }

func (j *joiner) addPart(shard base.ShardID, record *feed.Record, change Change) {
	held := j.incomplete[record.Attempt]
	if held == nil {
		change.ID, change.RequestID = makeAttemptID(record.Attempt), nil
		held = j.holdChange(change)
		held.attempt, j.incomplete[record.Attempt] = record.Attempt, held
	}
	if record.PartCount > 0 {
		held.partCount, held.Cause, held.RequestID = record.PartCount, change.Cause, slices.Clone(record.RequestID)
	}
	held.StateID = max(held.StateID, record.StateID)
	j.holdWrites(held, shard, record.Writes)
	if len(held.parts) == held.partCount {
		delete(j.incomplete, record.Attempt)
		j.removeBlocker(held)
	}
}

// countMissingParts returns the part count of attempt, which is zero until its home has arrived, minus the parts that have.
func (j *joiner) countMissingParts(attempt transaction.AttemptID) int {
	if held := j.incomplete[attempt]; held != nil {
		return held.partCount - len(held.parts)
	}
	return 0
}

func (j *joiner) holdChange(change Change) *heldChange {
	held := &heldChange{Change: change, blockerCount: 1}
	held.element = j.held.PushBack(held)
	return held
}

// estimateMemory adds the indexes of j to heldSize.
func (j *joiner) estimateMemory() int {
	return j.heldSize + j.held.Len()*heldChangeOverhead + len(j.lastGroups)*writeGroupOverhead
}

func (j *joiner) holdWrites(held *heldChange, shard base.ShardID, writes []feed.Write) {
	size := computeSize(writes)
	j.heldSize, j.heldSizes[shard] = j.heldSize+size, j.heldSizes[shard]+size
	held.parts = append(held.parts, heldPart{shard, writes})
	detachWrites(writes)
	for index := range writes {
		if write := &writes[index]; write.Operation != feed.OperationDelta {
			j.joinGroup(held, write.Key, false)
		}
	}
	for index := range writes { // A delta counts only if the transaction has no other write of its key.
		if writes[index].Operation == feed.OperationDelta {
			j.joinGroup(held, writes[index].Key, true)
		}
	}
}

func (j *joiner) joinGroup(held *heldChange, key []byte, isDelta bool) {
	group := j.lastGroups[string(key)]
	if group != nil && group.lastMember == held {
		return
	}
	isBlocked := group != nil && group.blocked != nil
	if previous := group; previous == nil || !previous.isDelta || !isDelta {
		group, isBlocked = &writeGroup{key: string(key), isDelta: isDelta}, previous != nil
		j.lastGroups[group.key] = group
		if isBlocked {
			previous.next = group
		}
	}
	group.heldCount, group.lastMember = group.heldCount+1, held
	held.groups = append(held.groups, group)
	if isBlocked {
		group.blocked = append(group.blocked, held)
		held.blockerCount++
	}
}

// removeBlocker delivers held if that was its last blocker, and then each change that has waited only for a delivered one.
func (j *joiner) removeBlocker(held *heldChange) {
	for queue := []*heldChange{held}; len(queue) > 0; queue = queue[1:] {
		next := queue[0]
		if next.blockerCount--; next.blockerCount != 0 {
			continue
		}
		j.deliverHeldChange(next)
		for _, group := range next.groups {
			if group.heldCount--; group.heldCount == 0 && group.next == nil {
				delete(j.lastGroups, group.key)
			} else if group.heldCount == 0 {
				queue, group.next.blocked = append(queue, group.next.blocked...), nil
			}
		}
	}
}

func (j *joiner) deliverHeldChange(held *heldChange) {
	j.held.Remove(held.element)
	getRank := func(part heldPart) int { // The home has the first write of the request.
		if part.shard == held.attempt.Home {
			return -1
		}
		return int(part.shard)
	}
	slices.SortStableFunc(held.parts, func(a, b heldPart) int { return cmp.Compare(getRank(a), getRank(b)) })
	change := held.Change
	for _, part := range held.parts {
		size := computeSize(part.writes)
		j.heldSize, j.heldSizes[part.shard] = j.heldSize-size, j.heldSizes[part.shard]-size
		change.Writes = append(change.Writes, part.writes...)
	}
	if len(change.Writes) > 0 {
		j.deliverChange(&change)
	}
}

// finishWindow follows the last record, and reports whether all changes are delivered.
func (j *joiner) finishWindow() bool {
	var partial []*heldChange
	for element := j.held.Front(); element != nil; element = element.Next() {
		if held := element.Value.(*heldChange); j.incomplete[held.attempt] == held {
			partial = append(partial, held)
		}
	}
	for _, held := range partial {
		held.IsPartial = true
		j.removeBlocker(held)
	}
	return j.held.Len() == 0
}
