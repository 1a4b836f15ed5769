package reconcile

import (
	"cmp"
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
	ReasonEarlierConflict Reason = "earlier_conflict"
	// ReasonRequestRepeated means that a client has used a request ID of the transaction since the promotion.
	ReasonRequestRepeated Reason = "request_repeated"
	// ReasonPossiblyRejected means that the shard no longer knows which requests it has rejected since the promotion,
	// or has rejected a write to a key of a merged transaction.
	ReasonPossiblyRejected Reason = "possibly_rejected"
	// ReasonKeyDiverged means that the promotion retained an uncommitted write of the key, which the old site discarded.
	ReasonKeyDiverged Reason = "key_diverged"
	// ReasonWritesNotHeld means that the transaction is atomic and free of conflicts only while writes are held.
	ReasonWritesNotHeld Reason = "writes_not_held"
	// ReasonRestoreDropped means that a restore or a revert made the write, or ended with the transaction, and cannot be
	// reapplied whole. It also stands for Write.FollowsRestore.
	ReasonRestoreDropped Reason = "restore_dropped"
	// ReasonPartlyApplied means that writes were resumed between two parts of the transaction, and that a later part then
	// had a conflict. Unlike with every other reason, the shard has the earlier parts.
	ReasonPartlyApplied Reason = "partly_applied"
	// ReasonUnproven means Write.IsUnproven.
	ReasonUnproven Reason = "unproven"
	// ReasonExportOutdated means that the export builds on entries which a forced recovery has dropped since.
	ReasonExportOutdated Reason = "export_outdated"
	// ReasonShardUnavailable means that the shard has not resumed since the promotion.
	ReasonShardUnavailable Reason = "shard_unavailable"
	// ReasonLaterPromotion means that a later promotion may have dropped a write or a rejection that conflicts with
	// the transaction.
	ReasonLaterPromotion Reason = "later_promotion"
	// ReasonEarlierExport means that only the export of the promotion before may change the shard. It has the transaction,
	// unless that was never acknowledged.
	ReasonEarlierExport Reason = "earlier_export"
	// ReasonProgressLost means that a salvage may have dropped the shard's record of an earlier run, which may have applied
	// the transaction.
	ReasonProgressLost Reason = "progress_lost"
)

var reasonsByStatus = map[command.Status]Reason{
	command.StatusConditionFailed:   ReasonKeyChanged,
	command.StatusDeletesUnknown:    ReasonPossiblyDeleted,
	command.StatusKeyInCondition:    ReasonKeyInCondition,
	command.StatusSuperseded:        ReasonKeyRestored,
	command.StatusMergedConflict:    ReasonEarlierConflict,
	command.StatusDiverged:          ReasonKeyDiverged,
	command.StatusRequestIDReused:   ReasonRequestRepeated,
	command.StatusRejectionsUnknown: ReasonPossiblyRejected,
	command.StatusShardChanged:      ReasonWritesNotHeld,
	command.StatusProgressLost:      ReasonProgressLost,
}

// Conflict describes a Transaction that is not applied.
type Conflict struct {
	Shard      base.ShardID
	Version    base.Version
	WriteCount int
	Reason     Reason
	// Key is the first one with that reason, or nil.
	Key []byte
}

// keySet holds the hashes of keys.
type keySet map[uint64]bool

func (s keySet) addKeys(writes []command.ExportedWrite) {
	for _, write := range writes {
		if !write.IsCondition {
			s[xxhash.Sum64(write.Key)] = true
		}
	}
}

// hasRewindRequest ignores the end of a revert, unless exported is refused.
func hasRewindRequest(exported *command.Reapplication) bool {
	return slices.ContainsFunc(exported.Requests, func(request command.RequestRecord) bool {
		return command.IsRewindRequestID(request.RequestID) && (exported.IsRefused || !request.IsRevertEnd())
	})
}

// transactionOutcome combines the results of the commands of one transaction.
type transactionOutcome struct {
	Conflict
	// withheldReason, unless it is empty, says why the transaction was sent only as a dry run.
	withheldReason Reason
	// isRefused is set by command.StatusRefused. Without isRewind, the cause is that writes are not held.
	isRefused, isRewind bool
	hasAppliedWrite     bool
	// Unlike isRewind, hasRewindRequest includes every end of a revert. startsRevert is set for the first of a revertRange.
	hasRewindRequest, hasRewindWrite, startsRevert bool
	// passedCount counts the commands whose position an earlier attempt had passed.
	commandCount, passedCount int
}

// addResult takes the keys of the shard's earlier conflicts, which the shard does not know in a dry run.
func (o *transactionOutcome) addResult(sent *command.Reapplication, result *command.Result, conflictingKeys keySet) {
	o.WriteCount += sent.CountWrites()
	o.hasAppliedWrite = o.hasAppliedWrite || result.Status == command.StatusApplied && sent.CountWrites() > 0
	o.commandCount++
	o.hasRewindRequest, o.hasRewindWrite = o.hasRewindRequest || sent.HasRewindRequest(), o.hasRewindWrite || sent.HasRewindWrite()
	// The shard checks the request ID of the end of a revert like a client's, although no client can retry it.
	isEndRefused := result.Status == command.StatusRejectionsUnknown && len(sent.Requests) == 1 && len(sent.Writes) == 0
	o.isRewind = o.isRewind || hasRewindRequest(sent) || (result.Status == command.StatusRefused || isEndRefused) && sent.HasRewindRequest()
	// The shard records a conflict under each key, so it does not remember that it refused a transaction without one.
	o.isRefused = o.isRefused || sent.IsRefused && sent.CountWrites() == 0
	if result.Replayed {
		o.passedCount++
	}
	if result.Status == command.StatusProgressLost { // Any other reason would state that the transaction is absent.
		o.Reason, o.Key = ReasonProgressLost, nil
	}
	if result.Status == command.StatusApplied || o.Reason == ReasonEarlierConflict || o.Reason == ReasonProgressLost {
		return
	}
	for _, write := range sent.Writes {
		if conflictingKeys[xxhash.Sum64(write.Key)] {
			o.Reason, o.Key = ReasonEarlierConflict, write.Key
			return
		}
	}
	o.isRefused = o.isRefused || result.Status == command.StatusRefused
	if o.Reason != "" {
		return
	}
	o.Reason = reasonsByStatus[result.Status]
	hasKey := slices.Contains([]Reason{ReasonKeyChanged, ReasonKeyRestored, ReasonKeyInCondition, ReasonPossiblyDeleted, ReasonKeyDiverged}, o.Reason)
	if hasKey && result.FailedCondition < len(sent.Writes) { // A stored conflict may be of a longer export of the transaction.
		o.Key = sent.Writes[result.FailedCondition].Key
	}
}

func (o *transactionOutcome) hasPassed() bool { return o.passedCount == o.commandCount }

// isWithheld reports whether the shard has not processed the transaction, and will not in this run.
func (o *transactionOutcome) isWithheld() bool { return o.withheldReason != "" && !o.hasPassed() }

// blocksKeys reports whether the transaction has a conflict that makes the later writes of its keys conflicts too.
func (o *transactionOutcome) blocksKeys() bool {
	return (o.Reason != "" || o.isRefused) && !o.isWithheld()
}

func (s *ApplySummary) addOutcome(outcome *transactionOutcome) {
	conflict := outcome.Conflict
	switch {
	case outcome.Reason == ReasonProgressLost && !outcome.hasAppliedWrite:
		s.Conflicts = append(s.Conflicts, conflict)
	case outcome.isWithheld():
		conflict.Reason, conflict.Key = outcome.withheldReason, nil
		s.Conflicts = append(s.Conflicts, conflict)
	case outcome.blocksKeys() && outcome.isRewind:
		conflict.Reason, conflict.Key = ReasonRestoreDropped, nil
		s.Conflicts = append(s.Conflicts, conflict)
	case outcome.blocksKeys() && outcome.hasAppliedWrite:
		conflict.Reason = ReasonPartlyApplied
		s.Conflicts = append(s.Conflicts, conflict)
	case outcome.blocksKeys():
		conflict.Reason = cmp.Or(conflict.Reason, ReasonWritesNotHeld)
		s.Conflicts = append(s.Conflicts, conflict)
	case outcome.hasPassed():
		s.SkippedCount++
	default:
		s.AppliedCount++
	}
}
