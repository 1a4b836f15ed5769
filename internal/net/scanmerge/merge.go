// Package scanmerge computes one ordered page from the ordered pages of many sources. A node merges its shards with
// it, and a client merges the nodes. It keeps no state between pages, so a cursor is only the last key.
package scanmerge

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
)

// limitGrowth multiplies the limits of a source each time that its page ends before the merged one.
const limitGrowth = 8

// emptyResultGrowth lets the window of a sparse scan reach its maximum after two round trips.
const emptyResultGrowth = 8

// Read asks for up to Limit keys of Source that sort after After. MaxSize, unless zero, limits their bytes.
type Read[Source any] struct {
	Source         Source
	After          []byte
	Limit, MaxSize int
}

// Result ends a Read.
type Result[Source any] struct {
	Read[Source]
	// Items are in key order. There is at least one if HasMore is set.
	Items   []command.Item
	HasMore bool
	// Retries cover the part of the source that Items do not. They may return some of the same keys.
	Retries []Read[Source]
	// Parts, unless empty, divide Source for the keys after Items.
	Parts []Source
	// Err ends the merge.
	Err error
}

// Options describe one merged page.
type Options[Source any] struct {
	// The page ends with the item that reaches Limit items or MaxSize bytes.
	Limit, MaxSize int
	// The number of unfinished reads starts at InitialWindow, and grows up to MaxWindow: by one with each Result, or by
	// emptyResultGrowth if that has no items and the page is not full. With large values, the page is then full while
	// few reads have started, and the others skip most keys.
	InitialWindow, MaxWindow int
	// Items have been read earlier. They are in key order.
	Items []command.Item
	// From SoftDeadline on, unless that is zero, the page ends as soon as it can have an item: before the lowest key that
	// an unfinished read may return.
	SoftDeadline time.Time
	// StartReads causes one send to results for each of reads, which never blocks. A read may omit the keys above
	// lastKey, unless that is nil.
	StartReads func(reads []Read[Source], lastKey []byte, results chan<- Result[Source])
}

// ReadPage returns the lowest keys of all sources. Only a page with items has HasMore. Apart from unconsumed results, it
// holds at most twice the items and bytes of a page.
func ReadPage[Source any](ctx context.Context, reads []Read[Source], options Options[Source]) (command.Page, error) {
	m := merger[Source]{
		Options: options, lowest: lowestItems{limit: options.Limit, maxSize: options.MaxSize},
		window: options.InitialWindow, results: make(chan Result[Source], options.MaxWindow), queued: reads,
	}
	if !options.SoftDeadline.IsZero() {
		m.softTimeout, m.startedCounts = time.After(time.Until(options.SoftDeadline)), map[string]int{}
	}
	m.lowest.addItems(options.Items)
	for len(m.queued) > 0 {
		if err := m.runRound(ctx); err != nil {
			return command.Page{}, err
		}
		if len(m.partialItems) > 0 {
			return command.Page{Items: m.partialItems, HasMore: true}, nil
		}
		m.lowest.truncateItems()
		// The lowest sources come first, because their keys may make the reads of the others unnecessary.
		slices.SortFunc(m.continuations, func(a, b Read[Source]) int { return bytes.Compare(a.After, b.After) })
		m.queued, m.continuations = m.continuations, nil
	}
	return command.Page{Items: m.lowest.items, HasMore: m.lowest.mayHaveMore}, nil
}

type merger[Source any] struct {
	Options[Source]
	lowest  lowestItems
	results chan Result[Source]
	// queued belong to the current round, and continuations to the next one.
	queued, continuations []Read[Source]
	// unfinishedCount is at most window, which is at most the capacity of results.
	unfinishedCount, window int

	// The remaining fields are zero without a SoftDeadline. startedCounts has the number of unfinished reads for each After.
	startedCounts map[string]int
	softTimeout   <-chan time.Time
	isLate        bool
	partialItems  []command.Item
}

func (m *merger[Source]) runRound(ctx context.Context) error {
	for ctx.Err() == nil {
		// Refilling a quarter of the window at once lets reads share frames, and keeps the sources busy.
		if m.unfinishedCount <= m.window*3/4 {
			m.fillWindow()
		}
		if m.unfinishedCount == 0 {
			return nil
		}
		if m.isLate {
			if m.partialItems = m.listFinalItems(); len(m.partialItems) > 0 {
				return nil
			}
		}
		select {
		case <-ctx.Done():
		case <-m.softTimeout:
			m.isLate = true
		case result := <-m.results:
			if result.Err != nil {
				return result.Err
			}
			m.addResult(&result)
		}
	}
	return ctx.Err()
}

func (m *merger[Source]) fillWindow() {
	reads := m.queued[:0]
	for ; len(m.queued) > 0 && m.unfinishedCount < m.window; m.queued = m.queued[1:] {
		// With a lastKey, the read is either skipped or bounded.
		m.lowest.mayHaveMore = m.lowest.mayHaveMore || m.lowest.lastKey != nil
		if m.lowest.needsKeysAfter(m.queued[0].After) {
			reads = append(reads, m.queued[0])
			m.countStartedRead(&m.queued[0], 1)
		}
	}
	if len(reads) > 0 {
		m.StartReads(reads, m.lowest.lastKey, m.results)
	}
}

func (m *merger[Source]) addResult(result *Result[Source]) {
	m.countStartedRead(&result.Read, -1)
	growth := 1
	if len(result.Items) == 0 && m.lowest.lastKey == nil {
		growth = emptyResultGrowth
	}
	m.window = min(m.window+growth, m.MaxWindow)
	m.lowest.addItems(result.Items)
	m.queued = append(m.queued, result.Retries...)
	if !result.HasMore {
		return
	}
	next := Read[Source]{
		Source: result.Source, Limit: min(limitGrowth*result.Limit, m.Limit), MaxSize: min(limitGrowth*result.MaxSize, m.MaxSize),
		After: bytes.Clone(result.Items[len(result.Items)-1].Key), // The key shares its array with the value.
	}
	if len(result.Parts) == 0 {
		m.continuations = append(m.continuations, next)
	}
	for _, next.Source = range result.Parts {
		m.continuations = append(m.continuations, next)
	}
}

func (m *merger[Source]) countStartedRead(read *Read[Source], change int) {
	if m.unfinishedCount += change; m.startedCounts == nil {
		return
	}
	if m.startedCounts[string(read.After)] += change; m.startedCounts[string(read.After)] == 0 {
		delete(m.startedCounts, string(read.After))
	}
}

// listFinalItems returns the items that no unfinished or future read can precede. At least one read is unfinished.
func (m *merger[Source]) listFinalItems() []command.Item {
	lowestAfter := []byte(slices.Min(slices.Collect(maps.Keys(m.startedCounts))))
	for _, reads := range [...][]Read[Source]{m.queued, m.continuations} {
		for index := range reads {
			if bytes.Compare(reads[index].After, lowestAfter) < 0 {
				lowestAfter = reads[index].After
			}
		}
	}
	if !m.lowest.hasKeyUpTo(lowestAfter) {
		return nil
	}
	m.lowest.truncateItems()
	return slices.DeleteFunc(m.lowest.items, func(item command.Item) bool { return bytes.Compare(item.Key, lowestAfter) > 0 })
}
