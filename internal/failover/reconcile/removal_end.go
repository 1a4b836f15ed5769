package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// The removal of a shard ends with an empty transaction, which advances the position to the last removed version. A removal of
// version.V5 can have it after another transaction with that version, and so with the same ConflictID. An apply of that release
// then replaced the writes of the conflict.

// ErrConflictEmpty refuses the execution of an open item that has neither a key nor a request ID.
var ErrConflictEmpty = errors.New("the conflict has no writes, which an apply of cluster version 5 may have erased, so nothing is resolved; " +
	"run 'twinkv dr reconcile apply' with the same exports again, and if the conflict then still has none, look its version up in the export and --discard it")

func (t *Transaction) isEmpty() bool { return t.Pieces == nil && len(t.Writes)+len(t.Requests) == 0 }

// omitRepeatedEnds omits the end of a removal if an earlier transaction has advanced the position of its shard to that version.
func omitRepeatedEnds(transactions TransactionSequence) TransactionSequence {
	return func(yield func(*Transaction, error) bool) {
		positions := map[base.ShardID]base.Version{}
		transactions(func(t *Transaction, err error) bool {
			if err != nil || !t.IsRemoved || t.Part.IsSet() {
				return yield(t, err)
			}
			isRepeated := t.isEmpty() && positions[t.Shard] == t.Version
			positions[t.Shard] = t.Version
			return isRepeated || yield(t, nil)
		})
	}
}

// findErasedItem reports whether the work list has the decided transaction t without its writes. A job then stores them again.
func (w *applyWindow) findErasedItem(t *Transaction) (bool, error) {
	if !t.IsDecision() || t.IsTentative {
		return false, nil
	}
	pages, err := w.reapplier.ReadPages([]reapplier.Read{makeWorkRead(t.Shard, reapply.MakeItemKey(t.GetID()), nil, 1, maxItemSize)})
	if err != nil || len(pages[0].Items) == 0 {
		return false, err
	}
	item, err := reapply.DecodeWorkItem(pages[0].Items[0].Key, pages[0].Items[0].Value)
	return item.IsErased(), err
}

// checkEmptyItems precedes any execution, because the later items of a shard may build on the erased writes. No release has
// replaced an item with command.StatusProgressLost, which the end of a removal can have itself.
func (l *WorkList) checkEmptyItems(items []WorkItem) error {
	candidates := slices.DeleteFunc(slices.Clone(items), func(item WorkItem) bool {
		return item.State != reapply.ItemOpen || item.Size > 0 || item.PartCount != 1 || item.Status == command.StatusProgressLost
	})
	return l.VisitTransactions(candidates, func(item *WorkItem, t *Transaction) error {
		if t.isEmpty() {
			return fmt.Errorf("ID=%s: %w", item.GetID(), ErrConflictEmpty)
		}
		return nil
	})
}
