package reconcile

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// Outcome is the result of a resolution.
type Outcome string

// The values of Outcome. The conflict stays open after all but the first four.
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
	// OutcomeCounterExpiring means that an addition would build on a value that is past its expiry, and that the old site had removed.
	OutcomeCounterExpiring Outcome = "counter_expiring"
	// OutcomeValueUnknown means that the conflict has ReasonValueUnknown, or that the export does not tell whether an addition had its own ttl,
	// or lacks command.ExportedWrite.OriginalPosition.
	OutcomeValueUnknown Outcome = "value_unknown"
	// OutcomeRetried means that a retry has been rejected since the conflict was listed. That now has KindRetried.
	OutcomeRetried Outcome = "retried"
	// OutcomePartsMissing means that the conflict has ReasonPartsMissing, so that only a part of the transaction could be executed.
	// It also stands for a restore or a revert of which some shard has neither the writes nor an open conflict.
	OutcomePartsMissing Outcome = "parts_missing"
	// OutcomeRestored means that the transaction has an addition, which a restored backup from before a promotion may include.
	OutcomeRestored Outcome = "restored"
	// OutcomePossiblyApplied means that the transaction has an addition or several tags, and that its shards cannot tell whether
	// they have executed it.
	OutcomePossiblyApplied Outcome = "possibly_applied"
	// OutcomeEarlierOpen means that the transaction builds on an earlier one that has stayed open in the same call.
	OutcomeEarlierOpen Outcome = "earlier_open"
)

// ResolvedItem is the Outcome for one WorkItem.
type ResolvedItem struct {
	ID      ConflictID
	Outcome Outcome
}

// Resolve executes each of items as a new transaction without conditions or, with command.ReapplyDiscard, drops it. Each is
// resolved whole and once, in the order of items. A restore or a revert is executed only with all its items; see ExtendToRewinds.
// After an error, the result has those whose outcome has arrived.
func (l *WorkList) Resolve(items []WorkItem, action command.ReapplyAction, resolution command.Resolution) ([]ResolvedItem, error) {
	r := &resolver{window: applyWindow{reapplier: l.reapplier}, action: action, resolution: resolution, shardCount: l.shardCount}
	r.outlines = map[base.ShardID]*exportOutline{}
	var err error
	if action == command.ReapplyForce {
		if err := l.checkEmptyItems(items); err != nil {
			return nil, err
		}
		err = r.applyItems(l, items)
	}
	for index := 0; action == command.ReapplyDiscard && index < len(items) && err == nil; index++ {
		t := &Transaction{Shard: items[index].Shard}
		t.Generation, t.Version = items[index].Generation, items[index].ID.Version
		t.SetID(items[index].ID)
		err = r.addItem(&items[index], t)
	}
	if err == nil {
		err = r.sendCommands()
	}
	if err == nil {
		err = l.reapplier.RunQueues(r.updates)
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
	shardCount int
	outlines   map[base.ShardID]*exportOutline
	// unresolved has the transactions that stay open, and pending those that still may.
	unresolved, pending earlierConflicts
	// previous is the last item in the window. hasMultiTag is set once one has had several tags.
	previous    *WorkItem
	hasMultiTag bool
	// updates tell the work list what the prepare of a multi-tag transaction has found.
	updates []*reapplier.Queue
	// repetitions queue the commands that must replace an answered one of the window.
	repetitions []func() error
}

// sendCommands returns once each item in the window has its outcome.
func (r *resolver) sendCommands() error {
	for {
		if err := r.window.sendCommands(); err != nil || len(r.repetitions) == 0 {
			return err
		}
		for ; len(r.repetitions) > 0; r.repetitions = r.repetitions[1:] {
			if err := r.repetitions[0](); err != nil {
				return err
			}
		}
	}
}

// addItem takes a nil t only for a resolved item.
func (r *resolver) addItem(item *WorkItem, t *Transaction) error {
	if item.State != reapply.ItemOpen {
		r.resolved = append(r.resolved, ResolvedItem{item.GetID(), outcomesByState[item.State]})
		return nil
	}
	if r.hasMultiTag = r.hasMultiTag || t.IsMultiTag(); r.hasMultiTag && r.action == command.ReapplyForce && r.previous != nil && compareRanks(r.previous, item) != 0 {
		if err := r.sendCommands(); err != nil { // An earlier credit may fund item.
			return err
		}
	}
	r.previous = item
	unresolved := &r.unresolved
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
	handle := func(result command.Result) error {
		outcome, err := r.convertToOutcome(item, result)
		if err != nil {
			return err
		}
		if r.resolved = append(r.resolved, ResolvedItem{item.GetID(), outcome}); slices.Contains(failedOutcomes, outcome) {
			return unresolved.addTransaction(t)
		}
		return nil
	}
	if t.IsMultiTag() && r.action == command.ReapplyForce {
		return r.queueMultiTag(item, t, t, handle)
	}
	return r.queueSingleTag(t, handle)
}

// queueSingleTag executes t without the keys that have command.StatusWriteObsolete.
func (r *resolver) queueSingleTag(t *Transaction, handle resultHandler) error {
	return r.window.queueTransaction(r.getGroup(t.Shard), t, func(result command.Result) error {
		if result.Status != command.StatusWriteObsolete {
			return handle(result)
		} else if t.Pieces != nil || result.FailedCondition >= len(t.Writes) { // No command of a client has several parts.
			return handle(command.Result{Status: command.StatusPresenceUnknown})
		}
		r.repetitions = append(r.repetitions, func() error { return r.queueSingleTag(omitKey(t, t.Writes[result.FailedCondition].Key), handle) })
		return nil
	})
}

// omitKey returns a copy of t without the writes of key.
func omitKey(t *Transaction, key []byte) *Transaction {
	remaining := *t
	remaining.Writes = slices.DeleteFunc(slices.Clone(t.Writes), func(write command.ExportedWrite) bool { return bytes.Equal(write.Key, key) })
	return &remaining
}

func (r *resolver) getGroup(shard base.ShardID) *shardGroup {
	if r.outlines[shard] == nil {
		r.outlines[shard] = &exportOutline{shard: shard}
	}
	return r.outlines[shard].getGroup()
}

// queueMultiTag executes t through its home. listed has the writes of all shards, and t those that no shard has called obsolete.
func (r *resolver) queueMultiTag(item *WorkItem, listed, t *Transaction, handle resultHandler) error {
	mayLackParts := item.Status == command.StatusPartsMissing || item.Status == command.StatusPresenceUnknown
	if mayLackParts || t.IsRepair && t.CountWrites() == 0 {
		query := t.Reapplication // The home closes the item if a client's retry has executed the whole transaction since.
		query.Action, query.WithheldStatus, query.Part.PartCount, query.Writes = command.ReapplyListParts, command.StatusPartRecovered, 1, nil
		query.IsTentative = mayLackParts
		return r.window.queueExecution(newCommandQueue(item.Shard, &query), func(result command.Result) error {
			if result.Status == command.StatusPartRecovered {
				if result.Status = item.Status; !mayLackParts {
					result.Status = command.StatusPartsMissing
				}
			}
			return handle(result)
		})
	}
	shards, writesByShard := []base.ShardID{item.Shard}, map[base.ShardID][]command.ExportedWrite{}
	for _, write := range t.Writes {
		if shard := topology.ComputeShard(write.Key, r.shardCount); !write.IsCondition {
			if writesByShard[shard] = append(writesByShard[shard], write); len(writesByShard[shard]) == 1 && shard != item.Shard {
				shards = append(shards, shard)
			}
		}
	}
	for _, write := range listed.Writes { // A retry inspects the receipt of each shard, also if all its writes are obsolete.
		if shard := topology.ComputeShard(write.Key, r.shardCount); !write.IsCondition && !t.IsRepair && len(writesByShard[shard]) == 0 && !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	if !t.IsRepair {
		shards = append(shards, listed.EmptyPartShards...)
	}
	parts := make([]command.ReappliedPart, len(shards))
	for index, shard := range shards {
		header := t.Reapplication
		header.EmptyPartShards = nil
		if header.Epoch = item.Epoch; len(t.Requests) > 0 {
			header.ReceiptEpochs = t.Requests[0].PastEpochs
		}
		if header.Writes, header.Part.PartCount = writesByShard[shard], len(shards); index > 0 {
			header.Requests, header.Resolution, header.Part.PartCount = nil, command.Resolution{}, 0
		}
		if len(header.Writes) > 0 { // It orders the part among the transactions of its shard.
			header.Version = header.Writes[0].Version
		}
		parts[index] = encodePart(shard, header)
	}
	finish := func(result command.Result) error {
		isRelisted := result.Status == command.StatusRequestIDReused || result.Status == command.StatusPresenceUnknown
		if isRelisted || result.Status == command.StatusApplied && result.Replayed {
			update := listed.Reapplication
			update.Action, update.WithheldStatus, update.Part.PartCount = command.ReapplyListParts, command.StatusRequestIDReused, len(shards)
			if isRelisted {
				update.WithheldStatus = result.Status
			}
			update.IsTentative, update.Epoch, update.Rank = item.IsWithheld, item.Epoch, item.Rank
			r.updates = append(r.updates, newCommandQueue(item.Shard, &update))
		}
		return handle(result)
	}
	return r.window.queueExecution(reapplier.NewTransactionQueue(parts), func(result command.Result) error {
		next, handleNext := findNextAttempt(t, result, writesByShard[base.ShardID(result.Version)]), handle
		switch {
		case next == nil && t.IsRepair:
			return handle(result)
		case next == nil:
			return finish(result)
		case next.IsRepair != t.IsRepair:
			handleNext = func(repaired command.Result) error {
				if repaired.Status == command.StatusPartsMissing { // The home knows of no execution.
					if result.Status == command.StatusRetried { // A promotion has dropped it since.
						return handle(command.Result{Status: command.StatusPresenceUnknown})
					}
					return finish(result)
				}
				return handle(repaired)
			}
		}
		r.repetitions = append(r.repetitions, func() error { return r.queueMultiTag(item, listed, next, handleNext) })
		return nil
	})
}

// receiptStatuses are those with which a shard rejects a part that it may have written. That rejection can arrive before the
// command.StatusRetried of the home.
var receiptStatuses = []command.Status{command.StatusPartsMissing, command.StatusPresenceUnknown}

// findNextAttempt returns the transaction to execute after t has had result, or nil. writes are those of the shard with a rejection.
func findNextAttempt(t *Transaction, result command.Result, writes []command.ExportedWrite) *Transaction {
	switch {
	case (result.Status == command.StatusRetried || slices.Contains(receiptStatuses, result.Status)) && !t.IsRepair:
		repair := *t
		repair.IsRepair = true
		return &repair
	case result.Status == command.StatusWriteObsolete && result.FailedCondition < len(writes):
		return omitKey(t, writes[result.FailedCondition].Key)
	default:
		return nil
	}
}

// dependsOnOpenItem first awaits the outcome of any pending transaction on which t depends.
func (r *resolver) dependsOnOpenItem(t *Transaction) (bool, error) {
	isPending, err := r.pending.blocksTransaction(t)
	if isPending && err == nil {
		r.pending, err = earlierConflicts{}, r.sendCommands()
	}
	if err != nil {
		return false, err
	}
	return r.unresolved.blocksTransaction(t)
}

var failedOutcomes = []Outcome{
	OutcomeOutOfBounds, OutcomeNotInteger, OutcomeCounterChanged, OutcomeCounterExpiring, OutcomeValueUnknown, OutcomeRetried,
	OutcomePartsMissing, OutcomeRestored, OutcomePossiblyApplied,
}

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
	case command.StatusCounterExpired:
		return OutcomeCounterExpiring, nil
	case command.StatusValueUnknown:
		return OutcomeValueUnknown, nil
	case command.StatusRequestIDReused:
		return OutcomeRetried, nil
	case command.StatusPartsMissing:
		return OutcomePartsMissing, nil
	case command.StatusPresenceUnknown:
		return OutcomePossiblyApplied, nil
	case command.StatusSuperseded:
		return OutcomeRestored, nil
	case command.StatusConflictUnknown:
		return "", fmt.Errorf("%w: a recovery has dropped ID=%s; apply its export again", ErrConflictUnknown, item.GetID())
	default:
		return "", fmt.Errorf("ID=%s has the unexpected status=%d", item.GetID(), result.Status)
	}
}
