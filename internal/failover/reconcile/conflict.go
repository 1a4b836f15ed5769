package reconcile

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Reason says why a transaction is not applied.
type Reason string

// The values of Conflict.Reason.
const (
	// ReasonKeyChanged means that the key has been written or deleted since the promotion.
	ReasonKeyChanged Reason = "key_changed"
	// ReasonKeyInCondition means that a transaction since the promotion had a condition on the key.
	ReasonKeyInCondition Reason = "key_in_condition"
	// ReasonKeyRestored means that a restore since the promotion already includes the write, or that a revert since the
	// promotion has returned its key to an earlier time.
	ReasonKeyRestored Reason = "key_restored"
	// ReasonPossiblyDeleted means that the key is absent, and that its shard no longer knows which keys have been
	// deleted since the promotion.
	ReasonPossiblyDeleted Reason = "possibly_deleted"
	// ReasonEarlierConflict means that an earlier transaction with the key, or a merged one that includes this one, was not applied.
	// It also stands for a transaction that was deleted from a file which has been applied.
	ReasonEarlierConflict Reason = "earlier_conflict"
	// ReasonRequestRepeated means that a client has used a request ID of the transaction since the promotion.
	ReasonRequestRepeated Reason = "request_repeated"
	// ReasonPossiblyRejected means that the shard no longer knows which requests it has rejected since the promotion,
	// or has rejected a write to a key of a merged transaction.
	ReasonPossiblyRejected Reason = "possibly_rejected"
	// ReasonKeyDiverged means that the promotion retained an uncommitted write of the key, which the old site discarded.
	ReasonKeyDiverged Reason = "key_diverged"
	// ReasonWritesNotHeld means that the transaction has ComparedAt, and that its shard has changed since.
	ReasonWritesNotHeld Reason = "writes_not_held"
	// ReasonRestoreDropped means that a restore or a revert made the write, or ended with the transaction, and cannot be
	// reapplied whole. It also stands for Write.FollowsRestore.
	ReasonRestoreDropped Reason = "restore_dropped"
	// ReasonUnproven means Write.IsUnproven.
	ReasonUnproven Reason = "unproven"
	// ReasonExportOutdated means that the export builds on entries which a forced recovery has dropped since.
	ReasonExportOutdated Reason = "export_outdated"
	// ReasonShardUnavailable means that the shard has not resumed since the promotion, or has an intent that waits for such a shard.
	ReasonShardUnavailable Reason = "shard_unavailable"
	// ReasonLaterPromotion means that a later promotion may have dropped a write or a rejection that conflicts with
	// the transaction.
	ReasonLaterPromotion Reason = "later_promotion"
	// ReasonEarlierExport means that only the export of the promotion before may change the shard. It has the transaction,
	// unless that was never acknowledged.
	ReasonEarlierExport Reason = "earlier_export"
	// ReasonProgressLost means that a salvage may have dropped the shard's record of an earlier run, which may have applied
	// the transaction. It also stands for one of which a cluster version below 5 has left the first parts.
	ReasonProgressLost Reason = "progress_lost"
	// ReasonPossiblyApplied means that a retained entry or a client's retry may have executed the transaction, and that its shard
	// lacks the request IDs to tell, or has had a restore, a revert or a salvage since that execution.
	ReasonPossiblyApplied Reason = "possibly_applied"
	// ReasonPartsMissing means that the exports of the run have only some parts of a multi-tag transaction. The promotion has
	// retained the others, or they are in another export.
	ReasonPartsMissing Reason = "parts_missing"
	// ReasonValueUnknown means that a history or an export from below cluster version 6 does not determine the value or the expiry that the
	// transaction has left in the key.
	ReasonValueUnknown Reason = "value_unknown"
	// ReasonOutOfBounds means that an addition would now take its counter beyond its bounds.
	ReasonOutOfBounds Reason = "out_of_bounds"
)

// Kind groups the Reasons that call for the same action.
type Kind string

// The kinds.
const (
	// KindChanged: compare the dropped and the current values.
	KindChanged Kind = "changed"
	// KindOutOfBounds: fund the counter, or discard the transaction.
	KindOutOfBounds Kind = "out_of_bounds"
	// KindRetried: the client has got another result, which normally stands.
	KindRetried Kind = "retried"
	// KindDependent: decide as for the earlier conflict of the key.
	KindDependent Kind = "dependent"
	// KindUncertain: look the transaction up in the application's records.
	KindUncertain Kind = "uncertain"
	// KindPostponed is not on the work list: export or apply again.
	KindPostponed Kind = "postponed"
)

// GetKind returns the Kind of r.
func (r Reason) GetKind() Kind {
	switch r {
	case ReasonKeyChanged, ReasonKeyInCondition, ReasonKeyRestored, ReasonKeyDiverged, ReasonRestoreDropped:
		return KindChanged
	case ReasonOutOfBounds:
		return KindOutOfBounds
	case ReasonRequestRepeated:
		return KindRetried
	case ReasonEarlierConflict:
		return KindDependent
	case ReasonExportOutdated, ReasonShardUnavailable, ReasonLaterPromotion, ReasonEarlierExport:
		return KindPostponed
	default:
		return KindUncertain
	}
}

var reasonsByStatus = map[command.Status]Reason{
	command.StatusConditionFailed:   ReasonKeyChanged,
	command.StatusDeletesUnknown:    ReasonPossiblyDeleted,
	command.StatusKeyInCondition:    ReasonKeyInCondition,
	command.StatusSuperseded:        ReasonKeyRestored,
	command.StatusMergedConflict:    ReasonEarlierConflict,
	command.StatusRefused:           ReasonEarlierConflict,
	command.StatusDiverged:          ReasonKeyDiverged,
	command.StatusRequestIDReused:   ReasonRequestRepeated,
	command.StatusRejectionsUnknown: ReasonPossiblyRejected,
	command.StatusShardChanged:      ReasonWritesNotHeld,
	command.StatusProgressLost:      ReasonProgressLost,
	command.StatusPresenceUnknown:   ReasonPossiblyApplied,
	command.StatusDependent:         ReasonEarlierConflict,
	command.StatusUnproven:          ReasonUnproven,
	command.StatusPartsMissing:      ReasonPartsMissing,
	command.StatusOutOfBounds:       ReasonOutOfBounds,
	command.StatusOverflow:          ReasonOutOfBounds,
	command.StatusNotInteger:        ReasonKeyChanged,
	command.StatusValueUnknown:      ReasonValueUnknown,
}

// Conflict describes a Transaction that is not applied.
type Conflict struct {
	Shard      base.ShardID
	Version    base.Version
	WriteCount int
	// IsMultiTag is set if the transaction has several tags. It can then share Shard and Version with another one.
	IsMultiTag bool
	Reason     Reason
	// Key is the first one with that reason, or nil.
	Key []byte
	// ID is zero unless the work list has the transaction.
	ID ConflictID
	// IsRemoved is that field of the Transaction.
	IsRemoved bool
}

// statusesWithKey are those whose command.Result has the index of a write.
var statusesWithKey = []command.Status{
	command.StatusConditionFailed, command.StatusSuperseded, command.StatusKeyInCondition, command.StatusDeletesUnknown, command.StatusDiverged,
	command.StatusDependent, command.StatusOutOfBounds, command.StatusOverflow, command.StatusNotInteger, command.StatusValueUnknown,
}

func isConflict(status command.Status) bool {
	return status != command.StatusApplied && status != command.StatusApplicable
}

// earlierConflicts describes the conflicts of one shard in this run. The shard does not know those of a dry run.
type earlierConflicts struct {
	// hasOnlyDeltas has an element for the hash of each of their written keys.
	hasOnlyDeltas map[uint64]bool
	// counters is used only by a dry run.
	counters previewedCounters
	// hasRewindWrite is set if one had a write of a restore or a revert.
	hasRewindWrite bool
}

// addResult counts t, or lists its conflict and adds that to earlier.
func (s *ApplySummary) addResult(t *Transaction, result command.Result, earlier *earlierConflicts) error {
	if t.IsRejection {
		return nil
	}
	if result.Status == command.StatusDiscarded {
		s.SkippedCount++
		return earlier.addTransaction(t)
	}
	conflict, err := earlier.describeConflict(t, result)
	if conflict == nil && err == nil && result.Status == command.StatusApplicable && !result.Replayed {
		var written previewedCounters
		if written, result = earlier.counters.computeWrites(t, result); isConflict(result.Status) {
			conflict, err = earlier.describeConflict(t, result)
		}
		maps.Copy(earlier.getCounters(), written)
	}
	switch {
	case err != nil:
		return err
	case conflict == nil:
		s.countTransaction(result)
	default:
		if conflict.IsRemoved = t.IsRemoved; isConflict(result.Status) && result.Version != 0 {
			conflict.ID = ConflictID{t.Shard, t.GetID()}
		}
		if s.Conflicts = append(s.Conflicts, *conflict); t.withheldReason == "" || result.Replayed {
			return earlier.addTransaction(t)
		}
	}
	return nil
}

// countTransaction takes the result of one that is present.
func (s *ApplySummary) countTransaction(result command.Result) {
	if result.Replayed {
		s.SkippedCount++
	} else {
		s.AppliedCount++
	}
}

func (e *earlierConflicts) getCounters() previewedCounters {
	if e.counters == nil {
		e.counters = previewedCounters{}
	}
	return e.counters
}

// describeConflict returns nil if t, which has result, is present or would be applied.
func (e *earlierConflicts) describeConflict(t *Transaction, result command.Result) (*Conflict, error) {
	isWithheld, hasEarlier := t.withheldReason != "" && !result.Replayed, len(e.hasOnlyDeltas) > 0 || e.hasRewindWrite
	if result.Status == command.StatusApplied || result.Status == command.StatusApplicable && !isWithheld && !hasEarlier {
		return nil, nil
	}
	if result.Status == command.StatusDiscarded { // Only a member of a rewind gets here, whose other members must not return either.
		return &Conflict{Shard: t.Shard, Version: t.Version, Reason: ReasonRestoreDropped}, nil
	}
	conflict, err := e.describeKeys(t, result)
	rewinds := command.Reapplication{Requests: t.listRewindRequests()}
	// The shard checks the request ID of the end of a revert like a client's, although no client can retry it.
	isEndRefused := result.Status == command.StatusRefused || result.Status == command.StatusRejectionsUnknown && conflict.WriteCount == 0 ||
		e.hasRewindWrite && !result.Replayed
	switch {
	case result.Status == command.StatusProgressLost, result.Status == command.StatusPresenceUnknown:
		conflict.Reason, conflict.Key = reasonsByStatus[result.Status], nil // Any other reason would state that the transaction is absent.
	case isWithheld:
		conflict.Reason, conflict.Key = t.withheldReason, nil
	case (rewinds.HasRewindRequest() || t.isRefusedMember) && (isEndRefused || conflict.Reason != "" && (t.IsRefused || rewinds.HasRewindWrite())):
		conflict.Reason, conflict.Key = ReasonRestoreDropped, nil
	case conflict.Reason == "" && isConflict(result.Status):
		return nil, fmt.Errorf("transaction=%d has the unexpected status=%d", t.Version, result.Status)
	case conflict.Reason == "":
		return nil, err
	}
	return conflict, err
}

// describeKeys returns the Conflict that the keys of t have, which lacks a Reason if there is none.
func (e *earlierConflicts) describeKeys(t *Transaction, result command.Result) (*Conflict, error) {
	conflict, writeIndex := &Conflict{Shard: t.Shard, Version: t.Version, Reason: reasonsByStatus[result.Status]}, 0
	// The shard previews no counter if it rebases no addition of t, for example because a restore has imported its result.
	hasEarlierKey, refusesRebase := false, result.Status == command.StatusApplicable && result.Counters == ""
	for piece, err := range t.IteratePieces {
		if err != nil {
			return conflict, err
		}
		conflict.WriteCount += piece.CountWrites()
		for index := 0; index < len(piece.Writes) && !hasEarlierKey; index, writeIndex = index+1, writeIndex+1 {
			write := &piece.Writes[index]
			hasOnlyDeltas, isBlocked := e.hasOnlyDeltas[xxhash.Sum64(write.Key)]
			if isBlocked && (!hasOnlyDeltas || !t.isCommutative(write) || refusesRebase) {
				conflict.Reason, conflict.Key, hasEarlierKey = ReasonEarlierConflict, bytes.Clone(write.Key), true
			} else if writeIndex == result.FailedCondition && slices.Contains(statusesWithKey, result.Status) {
				conflict.Key = bytes.Clone(write.Key)
			}
		}
	}
	return conflict, nil
}

// blocksTransaction reports whether t depends on a write of one of e.
func (e *earlierConflicts) blocksTransaction(t *Transaction) (bool, error) {
	if len(e.hasOnlyDeltas) == 0 {
		return false, nil
	}
	conflict, err := e.describeKeys(t, command.Result{})
	return conflict.Reason != "", err
}

func (e *earlierConflicts) addTransaction(t *Transaction) error {
	if e.hasOnlyDeltas == nil {
		e.hasOnlyDeltas = map[uint64]bool{}
	}
	e.hasRewindWrite = e.hasRewindWrite || (&command.Reapplication{Requests: t.listRewindRequests()}).HasRewindWrite()
	for piece, err := range t.IteratePieces {
		if err != nil {
			return err
		}
		for index := range piece.Writes {
			if write := &piece.Writes[index]; !write.IsCondition {
				hash := xxhash.Sum64(write.Key)
				hadOnlyDeltas, isKnown := e.hasOnlyDeltas[hash]
				e.hasOnlyDeltas[hash] = write.Delta != nil && (hadOnlyDeltas || !isKnown)
			}
		}
	}
	return nil
}
