package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// ConflictID names a transaction in the work list of its shard.
type ConflictID struct {
	Shard base.ShardID
	command.TransactionID
}

const mergedSuffix = "-merged"

// String returns the input of ParseConflictID.
func (id ConflictID) String() string {
	text := fmt.Sprintf("%d-%d-%d", id.Generation, id.Shard, id.Version)
	if id.IsMerged {
		return text + mergedSuffix
	} else if id.Sequence != 0 {
		return fmt.Sprintf("%s.%d", text, id.Sequence)
	}
	return text
}

// ParseConflictID is the inverse of ConflictID.String.
func ParseConflictID(text string) (id ConflictID, _ error) {
	id.IsMerged = strings.HasSuffix(text, mergedSuffix)
	_, sequence, _ := strings.Cut(text, ".")
	id.Sequence, _ = strconv.ParseUint(sequence, 10, 64) // The comparison below refuses a malformed one.
	if _, err := fmt.Sscanf(text, "%d-%d-%d", &id.Generation, &id.Shard, &id.Version); err != nil || id.String() != text {
		return id, fmt.Errorf("conflict ID=%.64q, expected GENERATION-SHARD-VERSION as in 'twinkv dr conflicts list'", text)
	}
	return id, nil
}

// compareIDs orders the transactions of a shard as they were executed.
func compareIDs(a, b ConflictID) int {
	if order := cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Version, b.Version), cmp.Compare(a.Sequence, b.Sequence)); order != 0 {
		return order
	}
	return strings.Compare(a.String(), b.String())
}

// WorkItem is a reapply.WorkItem with its shard.
type WorkItem struct {
	Shard base.ShardID
	reapply.WorkItem
	// rankGeneration, unless it is zero, replaces ID.Generation in compareRanks.
	rankGeneration base.Generation
}

// GetID returns the name of the conflict.
func (w *WorkItem) GetID() ConflictID { return ConflictID{w.Shard, w.ID} }

// GetReason returns the reason at the time of the conflict.
func (w *WorkItem) GetReason() Reason {
	if w.Status != command.StatusProgressLost && w.Status != command.StatusUnproven && (w.HasRewind || w.Status == command.StatusRefused) {
		return ReasonRestoreDropped
	}
	return reasonsByStatus[w.Status]
}

// HasKey reports whether WriteIndex is that of the write or condition with the conflict.
func (w *WorkItem) HasKey() bool { return slices.Contains(statusesWithKey, w.Status) }

// ErrConflictUnknown reports an ID that no work list has.
var ErrConflictUnknown = errors.New("no such conflict")

// WorkList reads and resolves the conflicts that the shards store.
type WorkList struct {
	reapplier *reapplier.Reapplier
	// shards are those that the last promotion has resumed.
	shards         []base.ShardID
	shardCount     int
	lastGeneration base.Generation
	// PartSize is ApplyOptions.PartSize.
	PartSize int
}

// OpenWorkList takes the plan of the last promotion, and the waitForRetry of reapplier.New.
func OpenWorkList(coordinator *failover.Coordinator, plan *failoverpb.Plan, waitForRetry func(failureCount int) bool) (*WorkList, error) {
	leaders, err := reapplier.New(coordinator, plan.Report.Generation, waitForRetry)
	list := &WorkList{reapplier: leaders, shardCount: plan.GetShardCount(), lastGeneration: base.Generation(plan.Report.Generation - 1)}
	list.shards = listAvailableShards(indexAffectedShards(plan))
	return list, err
}

// GetHighestStateID is that method of reapplier.Reapplier.
func (l *WorkList) GetHighestStateID() base.StateID { return l.reapplier.GetHighestStateID() }

const (
	// firstPageItemCount is small, because the first request to a node has a page for each of its shards.
	firstPageItemCount = 8
	// maxItemSize exceeds the record of a reapply.WorkItem.
	maxItemSize = 2*command.MaxResolutionTextSize + 128
)

func makeWorkRead(shard base.ShardID, prefix, after []byte, limit, maxValueSize int) reapplier.Read {
	query := command.Query{Kind: command.QueryWorkList, Key: prefix, After: after, Limit: limit}
	return reapplier.Read{Shard: shard, Query: query, MaxValueSize: maxValueSize, ExpectedSize: min(limit*maxValueSize, maxValueSize+command.MaxPageSize)}
}

// VisitItems visits the open and the resolved items of all shards, those of each shard in the order of compareIDs.
func (l *WorkList) VisitItems(visit func(WorkItem)) error {
	var reads []reapplier.Read
	for _, shard := range l.shards {
		reads = append(reads, makeWorkRead(shard, []byte(reapply.ItemPrefix), nil, firstPageItemCount, maxItemSize))
	}
	for len(reads) > 0 {
		pages, err := l.reapplier.ReadPages(reads)
		if err != nil {
			return fmt.Errorf("read the conflicts: %w", err)
		}
		var nextReads []reapplier.Read
		for index, page := range pages {
			shard := reads[index].Shard
			for _, record := range page.Items {
				item, err := reapply.DecodeWorkItem(record.Key, record.Value)
				if err != nil {
					return fmt.Errorf("shard=%d: %w", shard, err)
				}
				visit(WorkItem{Shard: shard, WorkItem: item})
			}
			if page.HasMore {
				limit := min(4*reads[index].Query.Limit, command.MaxPageItemCount)
				nextReads = append(nextReads, makeWorkRead(shard, []byte(reapply.ItemPrefix), page.Items[len(page.Items)-1].Key, limit, maxItemSize))
			}
		}
		reads = nextReads
	}
	return nil
}

// ListItems returns the items for which isSelected holds, in the order in which to resolve them.
func (l *WorkList) ListItems(isSelected func(*WorkItem) bool) (items []WorkItem, _ error) {
	err := l.VisitItems(func(item WorkItem) {
		if isSelected(&item) {
			items = append(items, item)
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(items, func(a, b WorkItem) int { return cmp.Compare(a.Shard, b.Shard) })
	return l.orderAcrossShards(items)
}

// FindItems returns the item of each distinct element of ids, in the order in which to resolve them.
func (l *WorkList) FindItems(ids []ConflictID) ([]WorkItem, error) {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), compareIDs))
	reads, items := make([]reapplier.Read, len(ids)), make([]WorkItem, len(ids))
	for index, id := range ids {
		if _, isFound := slices.BinarySearch(l.shards, id.Shard); !isFound {
			return nil, fmt.Errorf("%w: ID=%s has no available shard", ErrConflictUnknown, id)
		}
		reads[index] = makeWorkRead(id.Shard, reapply.MakeItemKey(id.TransactionID), nil, 1, maxItemSize)
	}
	pages, err := l.reapplier.ReadPages(reads)
	for index := 0; index < len(ids) && err == nil; index++ {
		if len(pages[index].Items) == 0 {
			return nil, fmt.Errorf("%w: ID=%s", ErrConflictUnknown, ids[index])
		}
		items[index].Shard = ids[index].Shard
		items[index].WorkItem, err = reapply.DecodeWorkItem(pages[index].Items[0].Key, pages[index].Items[0].Value)
	}
	if err != nil {
		return nil, err
	}
	return l.orderAcrossShards(items)
}

// CountConflicts returns one element for each promotion with an item.
func (l *WorkList) CountConflicts() (list []*twinkvv1.WorkListCounts, _ error) {
	countsByGeneration := map[base.Generation]*twinkvv1.WorkListCounts{}
	err := l.VisitItems(func(item WorkItem) {
		counts := cmp.Or(countsByGeneration[item.Generation], &twinkvv1.WorkListCounts{Generation: uint32(item.Generation + 1)})
		switch countsByGeneration[item.Generation] = counts; item.State {
		case reapply.ItemOpen:
			counts.OpenCount, counts.OpenWriteCount = counts.OpenCount+1, counts.OpenWriteCount+uint64(item.WriteCount)
		case reapply.ItemApplied:
			counts.AppliedCount++
		case reapply.ItemDiscarded:
			counts.DiscardedCount, counts.DiscardedWriteCount = counts.DiscardedCount+1, counts.DiscardedWriteCount+uint64(item.WriteCount)
		}
	})
	for _, generation := range slices.Sorted(maps.Keys(countsByGeneration)) {
		list = append(list, countsByGeneration[generation])
	}
	return list, err
}

// ReadFirstWriteTime returns the earliest reapply.Progress.FirstWriteTime of the last promotion, or the zero value.
func (l *WorkList) ReadFirstWriteTime() (first time.Time, _ error) {
	reads := make([]reapplier.Read, len(l.shards))
	for index, shard := range l.shards {
		reads[index] = makeWorkRead(shard, []byte(reapply.StateKey), nil, 1, maxItemSize)
	}
	pages, err := l.reapplier.ReadPages(reads)
	if err != nil {
		return first, err
	}
	for _, page := range pages {
		reader := codec.MakeReader(page.Items[0].Value)
		state := reapply.ReadState(&reader)
		if err := reader.Finish(); err != nil {
			return time.Time{}, err
		}
		if progress := state.FindProgress(l.lastGeneration); progress != nil && progress.FirstWriteTime != 0 {
			if at := time.Unix(int64(progress.FirstWriteTime), 0); first.IsZero() || at.Before(first) {
				first = at
			}
		}
	}
	return first, nil
}

// ErrWritesLost reports an open item whose writes its shard lacks.
var ErrWritesLost = errors.New("another command has just resolved the conflict, or a salvage has dropped its writes, which 'twinkv dr reconcile apply' stores again")

// maxPartSize exceeds the record of any part.
const maxPartSize = 2 * maxCommandSize

func (w *WorkItem) makePartRead(partIndex int) reapplier.Read {
	read := makeWorkRead(w.Shard, reapply.MakePartKey(w.ID, partIndex), nil, 1, maxPartSize)
	read.ExpectedSize = w.estimateSize() / w.PartCount
	return read
}

func (w *WorkItem) estimateSize() int { return w.Size + itemOverhead*(w.WriteCount+1) }

func (w *WorkItem) decodePart(page command.Page) (*command.Reapplication, error) {
	if len(page.Items) == 0 {
		return nil, fmt.Errorf("ID=%s: %w", w.GetID(), ErrWritesLost)
	}
	return command.DecodeStoredReapplication(page.Items[0].Value)
}

// VisitTransactions visits the transaction of each element of items, in order, or nil for a resolved one. It has about
// maxWindowSize bytes in memory.
func (l *WorkList) VisitTransactions(items []WorkItem, visit func(*WorkItem, *Transaction) error) error {
	return l.visitTransactionsOrLosses(items, func(item *WorkItem, t *Transaction, loss error) error {
		if loss != nil {
			return loss
		}
		return visit(item, t)
	})
}

// visitTransactionsOrLosses passes an ErrWritesLost to visit, with a nil transaction.
func (l *WorkList) visitTransactionsOrLosses(items []WorkItem, visit func(*WorkItem, *Transaction, error) error) error {
	for len(items) > 0 {
		var reads []reapplier.Read
		count := 0
		for size := 0; count < len(items) && size < maxWindowSize; count++ {
			if item := &items[count]; item.State == reapply.ItemOpen {
				reads = append(reads, item.makePartRead(0))
				size += reads[len(reads)-1].ExpectedSize
			}
		}
		pages, err := l.reapplier.ReadPages(reads)
		for index := 0; index < count && err == nil; index++ {
			var transaction *Transaction
			if items[index].State == reapply.ItemOpen {
				transaction, err = l.makeTransaction(&items[index], pages[0])
				pages = pages[1:]
			}
			if err == nil || errors.Is(err, ErrWritesLost) {
				err = visit(&items[index], transaction, err)
			}
		}
		if items = items[count:]; err != nil {
			return err
		}
	}
	return nil
}

// makeTransaction takes the page with the first part of item. The result reads the others on demand.
func (l *WorkList) makeTransaction(item *WorkItem, firstPage command.Page) (*Transaction, error) {
	first, err := item.decodePart(firstPage)
	if err != nil {
		return nil, err
	}
	t := &Transaction{Shard: item.Shard, Reapplication: *first, WriteCount: item.WriteCount, partSize: l.PartSize}
	t.SetID(item.ID)
	t.WasResolution = false // It would hide the closed item from a repeated command.
	if item.PartCount == 1 {
		return t, nil
	}
	t.Writes, t.Requests, t.Pieces = nil, nil, func(yield func(*command.Reapplication, error) bool) {
		for index, part, err := 1, first, error(nil); yield(part, err) && err == nil && index < item.PartCount; index++ {
			var pages []command.Page
			if pages, err = l.reapplier.ReadPages([]reapplier.Read{item.makePartRead(index)}); err == nil {
				part, err = item.decodePart(pages[0])
			}
		}
	}
	return t, nil
}

// ReadValues returns the current state of each of keys, with at most maxValueSize bytes of its value. An absent one has version zero.
func (l *WorkList) ReadValues(keys [][]byte, maxValueSize int) ([]command.Item, error) {
	reads, items := make([]reapplier.Read, len(keys)), make([]command.Item, len(keys))
	for index, key := range keys { // A leader truncates each value as soon as it has read it.
		query := command.Query{Kind: command.QueryGet, Key: key}
		reads[index] = reapplier.Read{Shard: topology.ComputeShard(key, l.shardCount), Query: query, MaxValueSize: maxValueSize, ExpectedSize: max(maxValueSize, command.MaxValueSize/8)}
	}
	pages, err := l.reapplier.ReadPages(reads)
	for index, page := range pages {
		if len(page.Items) > 0 {
			items[index] = page.Items[0]
		}
	}
	return items, err
}
