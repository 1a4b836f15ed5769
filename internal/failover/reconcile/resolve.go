package reconcile

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// Outcome is the result of a resolution.
type Outcome string

// The values of Outcome. The conflict stays open after the last five.
const (
	OutcomeApplied   Outcome = "applied"
	OutcomeDiscarded Outcome = "discarded"
	// OutcomeAlreadyApplied means that an earlier resolution, a client's retry or another export has executed the transaction.
	OutcomeAlreadyApplied   Outcome = "already_applied"
	OutcomeAlreadyDiscarded Outcome = "already_discarded"
	OutcomeOutOfBounds      Outcome = "out_of_bounds"
	// OutcomeNotInteger means that the key of an addition is no longer a counter.
	OutcomeNotInteger Outcome = "not_integer"
	// OutcomeCounterChanged means that a merged or removed transaction would replace a counter that may have been added to since.
	OutcomeCounterChanged Outcome = "counter_changed"
	// OutcomeRetried means that a retry has been rejected since the conflict was listed. That now has KindRetried.
	OutcomeRetried Outcome = "retried"
	// OutcomeEarlierOpen means that the transaction builds on an earlier one that has stayed open in the same call.
	OutcomeEarlierOpen Outcome = "earlier_open"
)

// ResolvedItem is the Outcome for one WorkItem.
type ResolvedItem struct {
	ID      ConflictID
	Outcome Outcome
}

// Resolve executes each of items as a new transaction without conditions or, with command.ReapplyDiscard, drops it. Each is
// resolved whole and once, in the order of items. After an error, the result has those whose outcome has arrived.
func (l *WorkList) Resolve(items []WorkItem, action command.ReapplyAction, resolution command.Resolution) ([]ResolvedItem, error) {
	r := &resolver{window: applyWindow{reapplier: l.reapplier}, action: action, resolution: resolution}
	var err error
	if action == command.ReapplyForce {
		err = l.VisitTransactions(items, r.addItem)
	}
	for index := 0; action == command.ReapplyDiscard && index < len(items) && err == nil; index++ {
		t := &Transaction{Shard: items[index].Shard}
		t.Generation, t.Version, t.IsMerged = items[index].ID.Generation, items[index].ID.Version, items[index].ID.IsMerged
		err = r.addItem(&items[index], t)
	}
	if err == nil {
		err = r.window.sendCommands()
	}
	slices.SortFunc(r.resolved, func(a, b ResolvedItem) int { return compareIDs(a.ID, b.ID) })
	return r.resolved, err
}

// resolver is one call of WorkList.Resolve.
type resolver struct {
	window     applyWindow
	action     command.ReapplyAction
	resolution command.Resolution
	resolved   []ResolvedItem
	// outline is that of the current shard. unresolved has its transactions that stay open, and pending those that still may.
	outline             *exportOutline
	unresolved, pending *earlierConflicts
}

// addItem takes a nil t only for a resolved item.
func (r *resolver) addItem(item *WorkItem, t *Transaction) error {
	if item.State != reapply.ItemOpen {
		r.resolved = append(r.resolved, ResolvedItem{item.GetID(), outcomesByState[item.State]})
		return nil
	}
	if r.outline == nil || r.outline.shard != item.Shard {
		r.outline, r.unresolved, r.pending = &exportOutline{shard: item.Shard}, &earlierConflicts{}, &earlierConflicts{}
	}
	unresolved := r.unresolved
	if isDependent, err := r.dependsOnOpenItem(t); err != nil {
		return err
	} else if isDependent {
		r.resolved = append(r.resolved, ResolvedItem{item.GetID(), OutcomeEarlierOpen})
		return unresolved.addTransaction(t)
	}
	if err := r.pending.addTransaction(t); err != nil {
		return err
	}
	t.Action, t.Resolution, t.OverridesRejection = r.action, r.resolution, item.Status == command.StatusRequestIDReused
	return r.window.queueTransaction(r.window.selectGroup(r.outline), t, func(result command.Result) error {
		outcome, err := r.convertToOutcome(item, result)
		if err != nil {
			return err
		}
		if r.resolved = append(r.resolved, ResolvedItem{item.GetID(), outcome}); slices.Contains(failedOutcomes, outcome) {
			return unresolved.addTransaction(t)
		}
		return nil
	})
}

// dependsOnOpenItem first awaits the outcome of any pending transaction on which t depends.
func (r *resolver) dependsOnOpenItem(t *Transaction) (bool, error) {
	isPending, err := r.pending.blocksTransaction(t)
	if isPending && err == nil {
		r.pending, err = &earlierConflicts{}, r.window.sendCommands()
	}
	if err != nil {
		return false, err
	}
	return r.unresolved.blocksTransaction(t)
}

var failedOutcomes = []Outcome{OutcomeOutOfBounds, OutcomeNotInteger, OutcomeCounterChanged, OutcomeRetried}

var outcomesByState = map[reapply.ItemState]Outcome{reapply.ItemApplied: OutcomeAlreadyApplied, reapply.ItemDiscarded: OutcomeAlreadyDiscarded}

func (r *resolver) convertToOutcome(item *WorkItem, result command.Result) (Outcome, error) {
	switch result.Status {
	case command.StatusApplied:
		if result.Replayed {
			return OutcomeAlreadyApplied, nil
		} else if r.action == command.ReapplyDiscard {
			return OutcomeDiscarded, nil
		}
		return OutcomeApplied, nil
	case command.StatusDiscarded:
		return OutcomeAlreadyDiscarded, nil
	case command.StatusOutOfBounds, command.StatusOverflow:
		return OutcomeOutOfBounds, nil
	case command.StatusNotInteger:
		return OutcomeNotInteger, nil
	case command.StatusCounterChanged:
		return OutcomeCounterChanged, nil
	case command.StatusRequestIDReused:
		return OutcomeRetried, nil
	case command.StatusConflictUnknown:
		return "", fmt.Errorf("%w: a recovery has dropped ID=%s; apply its export again", ErrConflictUnknown, item.GetID())
	default:
		return "", fmt.Errorf("ID=%s has the unexpected status=%d", item.GetID(), result.Status)
	}
}
