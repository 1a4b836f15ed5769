package txparticipant

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// The lookup of a scan starts at once. Its page covers the keys up to its last item, or all remaining keys if it has no more. It is
// valid unless one of those keys, present or not, had an intent with a sent vote at some time during the lookup. Such a key
// becomes a placeholder if the query allows that. Otherwise the lookup is repeated under a hold of the covered range.
// If the first keys of its page have then moved beyond that hold, the next ones withhold the votes in the query's whole range. Each
// still waits only for the intents of the latest page.

// maxHeldItemCount bounds a lookup under a hold, for which votes wait. A page with that many items before its first such key
// ends there instead.
const maxHeldItemCount = command.MaxPageItemCount

// scanWriters has the intents with a sent vote at any time since the start of one lookup.
type scanWriters struct {
	initial []*transaction.Intent
	later   *voteLink
}

// voteLink is an element of the list of a shard's votes. The Shard refers only to its end, so that a vote is kept only while a
// lookup that preceded it runs.
type voteLink struct {
	intent *transaction.Intent
	next   *voteLink
}

func (s *Shard) appendVote(intent *transaction.Intent) {
	if link := s.nextVote; link != nil {
		link.intent, link.next = intent, &voteLink{}
		s.nextVote = link.next
	}
}

// recordScanWriters must precede each lookup of a scan.
func (s *Shard) recordScanWriters(read Read) {
	if s.nextVote == nil {
		s.nextVote = &voteLink{}
	}
	writers := &scanWriters{later: s.nextVote}
	if s.table != nil && s.table.CountIntents() > 0 {
		writers.initial = slices.DeleteFunc(s.table.ListIntents(), func(intent *transaction.Intent) bool { return s.withheldIntents[intent] })
	}
	read.GetTicket().scanWriters = writers
}

// listIntents may be called once.
func (w *scanWriters) listIntents() []*transaction.Intent {
	for link := w.later; link.next != nil; link = link.next {
		w.initial = append(w.initial, link.intent)
	}
	return w.initial
}

// listWrittenKeys returns the distinct keys of c that intents write, in order.
func (c *scope) listWrittenKeys(intents []*transaction.Intent) (keys [][]byte) {
	for _, intent := range intents {
		for _, lock := range intent.Locks {
			if lock.IsWritten && c.containsKey(lock.Key) {
				keys = append(keys, lock.Key)
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// makeRangeScope returns the range that any page of query may cover.
func makeRangeScope(query *command.Query) scope {
	first, last := query.GetKeyBounds()
	return scope{key: string(query.Key), first: string(first), last: string(last), isPrefix: true}
}

// makePageScope returns the range that page covers.
func makePageScope(query *command.Query, page *command.Page) scope {
	covered := makeRangeScope(query)
	if page.HasMore {
		covered.last = string(page.Items[len(page.Items)-1].Key)
	}
	return covered
}

func (s *Shard) finishScanLookup(read Read) (isValid bool) {
	ticket, query, page := read.GetTicket(), read.GetQuery(), read.GetPage()
	intents, h := ticket.scanWriters.listIntents(), ticket.hold
	if *ticket = (Ticket{}); h != nil {
		s.markChanged()
	}
	if len(intents) == 0 {
		return true
	}
	covered := makePageScope(query, page)
	keys := covered.listWrittenKeys(intents)
	if len(keys) == 0 {
		return true
	}
	if query.GetScope().AllowsPlaceholders {
		page.Items = insertPlaceholders(page.Items, keys)
		page.Truncate(query.GetPageLimits())
		return true
	}
	// After deletions, a page covers more than its hold. Another hold of only the page could end in the same way.
	exceedsHold := h != nil && !h.containsKey(keys[0])
	if count := countItemsBelow(page.Items, keys[0]); count >= maxHeldItemCount || exceedsHold && count > 0 {
		page.Items, page.HasMore = page.Items[:count], true
		return true
	}
	if query.Limit > maxHeldItemCount {
		query.Limit = maxHeldItemCount
		page.Truncate(query.GetPageLimits())
		covered = makePageScope(query, page)
	}
	if exceedsHold {
		covered.isExtended, covered.extendedLast = true, makeRangeScope(query).last
	} else if h != nil { // The same hold keeps its increased timeout.
		covered = h.scope
	}
	s.delayRead(read, covered, h)
	return false
}

func countItemsBelow(items []command.Item, key []byte) int {
	count, _ := slices.BinarySearchFunc(items, key, func(item command.Item, key []byte) int { return bytes.Compare(item.Key, key) })
	return count
}

// insertPlaceholders takes sorted items and keys. A placeholder replaces the item with its key.
func insertPlaceholders(items []command.Item, keys [][]byte) []command.Item {
	merged := make([]command.Item, 0, len(items)+len(keys))
	for _, key := range keys {
		count, valueSize := countItemsBelow(items, key), 0
		merged, items = append(merged, items[:count]...), items[count:]
		if len(items) > 0 && bytes.Equal(items[0].Key, key) {
			valueSize, items = len(items[0].Value), items[1:]
		}
		merged = append(merged, command.MakePlaceholder(key, valueSize))
	}
	return append(merged, items...)
}
