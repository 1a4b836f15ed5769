package reconcile

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// Outcome is the result of a resolution.
type Outcome string

// The values of Outcome. The conflict stays open after the last two.
const (
	OutcomeApplied   Outcome = "applied"
	OutcomeDiscarded Outcome = "discarded"
	// OutcomeAlreadyApplied means that an earlier resolution, a client's retry or another export has executed the transaction.
	OutcomeAlreadyApplied   Outcome = "already_applied"
	OutcomeAlreadyDiscarded Outcome = "already_discarded"
	OutcomeOutOfBounds      Outcome = "out_of_bounds"
	// OutcomeNotInteger means that the key of an addition is no longer a counter.
	OutcomeNotInteger Outcome = "not_integer"
)

// ResolvedItem is the Outcome for one WorkItem.
type ResolvedItem struct {
	ID      ConflictID
	Outcome Outcome
}

// Resolve executes each of items as a new transaction without conditions or, with command.ReapplyDiscard, drops it. Each is
// resolved whole and once, in the order of items. After an error, the result has those whose outcome has arrived.
func (l *WorkList) Resolve(items []WorkItem, action command.ReapplyAction, resolution command.Resolution) (resolved []ResolvedItem, _ error) {
	window := applyWindow{reapplier: l.reapplier}
	var outline *exportOutline
	queueResolution := func(item *WorkItem, t *Transaction) error {
		if item.State != reapply.ItemOpen {
			resolved = append(resolved, ResolvedItem{item.GetID(), outcomesByState[item.State]})
			return nil
		}
		if outline == nil || outline.shard != item.Shard {
			outline = &exportOutline{shard: item.Shard}
		}
		if action == command.ReapplyDiscard {
			t = &Transaction{Shard: item.Shard}
			t.Generation, t.Version, t.IsMerged = item.ID.Generation, item.ID.Version, item.ID.IsMerged
		}
		t.Action, t.Resolution = action, resolution
		return window.queueTransaction(window.selectGroup(outline), t, func(result command.Result) error {
			outcome, err := convertToOutcome(item, result)
			if err == nil {
				resolved = append(resolved, ResolvedItem{item.GetID(), outcome})
			}
			return err
		})
	}
	var err error
	if action == command.ReapplyForce {
		err = l.VisitTransactions(items, queueResolution)
	}
	for index := 0; action == command.ReapplyDiscard && index < len(items) && err == nil; index++ {
		err = queueResolution(&items[index], nil)
	}
	if err == nil {
		err = window.sendCommands()
	}
	slices.SortFunc(resolved, func(a, b ResolvedItem) int { return compareIDs(a.ID, b.ID) })
	return resolved, err
}

var outcomesByState = map[reapply.ItemState]Outcome{reapply.ItemApplied: OutcomeAlreadyApplied, reapply.ItemDiscarded: OutcomeAlreadyDiscarded}

func convertToOutcome(item *WorkItem, result command.Result) (Outcome, error) {
	switch result.Status {
	case command.StatusApplied:
		if result.Replayed {
			return OutcomeAlreadyApplied, nil
		}
		return OutcomeApplied, nil
	case command.StatusDiscarded:
		if result.Replayed {
			return OutcomeAlreadyDiscarded, nil
		}
		return OutcomeDiscarded, nil
	case command.StatusOutOfBounds, command.StatusOverflow:
		return OutcomeOutOfBounds, nil
	case command.StatusNotInteger:
		return OutcomeNotInteger, nil
	case command.StatusConflictUnknown:
		return "", fmt.Errorf("%w: a recovery has dropped ID=%s; apply its export again", ErrConflictUnknown, item.GetID())
	default:
		return "", fmt.Errorf("ID=%s has the unexpected status=%d", item.GetID(), result.Status)
	}
}
