package reconcile

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Each item has the rank of the run that listed it, and ranks depend on the files and the counters of that run. So they only
// approximate the order of a resolution. The positions of the writes decide it for each key. A transaction that a second promotion has
// dropped or removed again has a position in each of the two generations.

func (w *WorkItem) isMultiTag() bool { return w.ID.Sequence != 0 }

// hasOrderByID reports whether compareIDs has the order in which w and other wrote a common key.
func (w *WorkItem) hasOrderByID(other *WorkItem) bool {
	return !w.isMultiTag() && !other.isMultiTag() && w.ID.Generation == other.ID.Generation
}

func (w *WorkItem) getRankGeneration() base.Generation {
	return cmp.Or(w.rankGeneration, w.ID.Generation)
}

func compareRanks(a, b *WorkItem) int {
	return cmp.Or(cmp.Compare(a.getRankGeneration(), b.getRankGeneration()), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Rank, b.Rank))
}

// orderAcrossShards takes items in the order of compareIDs. If they have several tags or generations, it reads their writes,
// raises their ranks until each follows its predecessors, and sorts them by those.
func (l *WorkList) orderAcrossShards(items []WorkItem) ([]WorkItem, error) {
	if len(items) < 2 || !slices.ContainsFunc(items, func(item WorkItem) bool { return !item.hasOrderByID(&items[0]) }) {
		return items, nil
	}
	writes, err := l.listPositionedWrites(items)
	if err != nil {
		return nil, err
	}
	graph := itemGraph{items: items, successors: make([][]int, len(items)), predecessorCounts: make([]int, len(items))}
	graph.addShardEdges()
	graph.addKeyEdges(writes)
	graph.raiseRanks()
	slices.SortStableFunc(items, func(a, b WorkItem) int { return compareRanks(&a, &b) })
	return items, nil
}

// positionedWrite is a write of the item at itemIndex. position orders it among those of the same key and generation.
type positionedWrite struct {
	keyHash       uint64
	position      base.Version
	itemIndex     int
	generation    base.Generation
	isCommutative bool
}

// listPositionedWrites returns those of each key and generation in their order. It omits the writes that a shard has lost.
func (l *WorkList) listPositionedWrites(items []WorkItem) (writes []positionedWrite, _ error) {
	itemIndex := -1
	err := l.visitTransactionsOrLosses(items, func(item *WorkItem, t *Transaction, _ error) error {
		if itemIndex++; t == nil {
			return nil
		}
		for piece, err := range t.IteratePieces {
			if errors.Is(err, ErrWritesLost) {
				break
			} else if err != nil {
				return err
			}
			for _, write := range piece.Writes {
				if write.IsCondition {
					continue
				}
				next := positionedWrite{xxhash.Sum64(write.Key), t.Version, itemIndex, t.Generation, write.Delta != nil && !write.Expiry.IsSet()}
				if item.isMultiTag() {
					next.position = write.Version
				}
				writes = append(writes, next)
				if next.generation, next.position = t.findEarlierPosition(&write); next.position != 0 {
					writes = append(writes, next)
				}
			}
		}
		return nil
	})
	slices.SortFunc(writes, func(a, b positionedWrite) int {
		if order := cmp.Or(cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(a.generation, b.generation), cmp.Compare(a.position, b.position)); order != 0 {
			return order
		}
		return cmp.Or(compareRanks(&items[a.itemIndex], &items[b.itemIndex]), cmp.Compare(a.itemIndex, b.itemIndex))
	})
	return writes, err
}

// findEarlierPosition returns the position of write in the export of an earlier promotion, or zero. A removed reapplication has
// lost its ID, and only the versions of its writes tell.
func (t *Transaction) findEarlierPosition(write *command.ExportedWrite) (base.Generation, base.Version) {
	if id := t.GetID(); id.Generation < t.Generation {
		return id.Generation, t.FindOriginalPosition(write)
	}
	if position := cmp.Or(write.OriginalPosition, write.Version); t.Generation > 1 && position < base.Version(t.Generation-1)*base.VersionsPerGeneration {
		return t.Generation - 1, position
	}
	return 0, 0
}

// itemGraph has an edge from each item to those that must follow it. Its slices are parallel.
type itemGraph struct {
	items             []WorkItem
	successors        [][]int
	predecessorCounts []int
}

func (g *itemGraph) addEdge(from, to int) {
	g.successors[from] = append(g.successors[from], to)
	g.predecessorCounts[to]++
}

// addShardEdges keeps the transactions of one shard and generation in their order. An edge to a later generation could close a cycle
// through a transaction with two positions.
func (g *itemGraph) addShardEdges() {
	previous := -1
	for index := range g.items {
		if g.items[index].isMultiTag() {
			continue
		}
		if previous >= 0 && g.items[previous].Shard == g.items[index].Shard && g.items[previous].ID.Generation == g.items[index].ID.Generation {
			g.addEdge(previous, index)
		}
		previous = index
	}
}

// addKeyEdges takes a result of listPositionedWrites. Consecutive additions have no order.
func (g *itemGraph) addKeyEdges(writes []positionedWrite) {
	start := 0 // The last write of the key that is not commutative, or else its first.
	for index, write := range writes {
		if write.keyHash != writes[start].keyHash || write.generation != writes[start].generation {
			start = index
		}
		for _, earlier := range writes[start:index] {
			if write.isCommutative && earlier.isCommutative {
				break
			}
			if earlier.itemIndex != write.itemIndex && !g.items[earlier.itemIndex].hasOrderByID(&g.items[write.itemIndex]) {
				g.addEdge(earlier.itemIndex, write.itemIndex)
			}
		}
		if !write.isCommutative {
			start = index
		}
	}
}

// raiseRanks visits the items in topological order. A cycle, which merged transactions can form, starts at its lowest rank.
func (g *itemGraph) raiseRanks() {
	var ready []int
	byRank := make([]int, len(g.items))
	for index := range byRank {
		if byRank[index] = index; g.predecessorCounts[index] == 0 {
			ready = append(ready, index)
		}
	}
	slices.SortStableFunc(byRank, func(a, b int) int { return compareRanks(&g.items[a], &g.items[b]) })
	for _, lowest := range byRank {
		for len(ready) > 0 || g.predecessorCounts[lowest] > 0 {
			if len(ready) == 0 {
				ready, g.predecessorCounts[lowest] = append(ready, lowest), 0
			}
			index := ready[len(ready)-1]
			ready = ready[:len(ready)-1]
			for _, successor := range g.successors[index] {
				if g.predecessorCounts[successor] == 0 {
					continue
				}
				g.items[successor].followItem(&g.items[index])
				if g.predecessorCounts[successor]--; g.predecessorCounts[successor] == 0 {
					ready = append(ready, successor)
				}
			}
		}
	}
}

// followItem raises the rank of w above that of earlier. A shard receives its own transactions in order, so those can share one.
func (w *WorkItem) followItem(earlier *WorkItem) {
	lowest := *earlier
	if !w.hasOrderByID(earlier) {
		lowest.Rank++
	}
	if compareRanks(w, &lowest) < 0 {
		w.rankGeneration, w.Epoch, w.Rank = lowest.getRankGeneration(), lowest.Epoch, lowest.Rank
	}
}
