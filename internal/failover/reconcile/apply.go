package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// maxWindowSize bounds the commands in memory, except for the last one. Each key and request ID counts for
// itemOverhead more than its bytes.
const (
	maxWindowSize = 32 << 20
	itemOverhead  = 256
)

// ErrRemovalFirst refuses dropped writes, which build on the writes that a consistent promotion removed.
var ErrRemovalFirst = errors.New("the export of the consistent promotion must be applied first, or in the same run")

// ApplyOptions configure ApplyTransactions.
type ApplyOptions struct {
	DryRun bool
	// IgnoreMissingConditions applies the transactions that would fail with ErrConditionsMissing.
	IgnoreMissingConditions bool
	// WaitForRetry is the argument of failover.Coordinator.NewReapplier.
	WaitForRetry func(failureCount int) bool
}

// ApplySummary is the result of ApplyTransactions.
type ApplySummary struct {
	// AppliedCount counts transactions. SkippedCount counts those that an earlier attempt or an import had passed.
	AppliedCount, SkippedCount int
	Conflicts                  []Conflict
	// HighestStateID is the result of failover.Reapplier.GetHighestStateID.
	HighestStateID base.StateID
}

// ApplyTransactions puts the exported transactions of the promotion of plan, or of the one before, back. It is safe to
// repeat, and then lists the same conflicts. After an error, the summary covers the transactions that were processed.
func ApplyTransactions(
	coordinator *failover.Coordinator, plan *failoverpb.Plan, transactions TransactionSequence, options ApplyOptions,
) (*ApplySummary, error) {
	reapplier, err := coordinator.NewReapplier(plan.Report.Generation, options.WaitForRetry)
	w := applyWindow{
		reapplier: reapplier, summary: &ApplySummary{}, isDryRun: options.DryRun,
		lastGeneration: base.Generation(plan.Report.Generation - 1), affectedShards: indexAffectedShards(plan),
		removalPath: plan.Report.Removal.GetExportPath(), lacksShards: plan.Choices == nil, unchangedShards: map[base.ShardID]bool{},
	}
	if err == nil {
		w.firstVersions, err = failover.ListFirstVersions(plan)
	}
	if err == nil {
		w.resumptions, err = failover.ListResumptions(plan)
		transactions = w.markOutdated(transactions)
	}
	if err == nil {
		if w.clusterVersion = reapplier.GetClusterVersion(); w.clusterVersion < version.V4 {
			err = visitWholeTransactions(transactions, w.checkLegacyTransaction)
		}
	}
	if err == nil && w.clusterVersion == version.V3 {
		err = w.checkExpiredWrites(transactions)
	}
	if err == nil && w.clusterVersion >= version.V3 && !options.IgnoreMissingConditions {
		err = w.checkMissingConditions(transactions)
	}
	if err == nil && w.clusterVersion >= version.V4 {
		w.reverts, err = indexReverts(transactions)
	}
	isLegacyPromotion := !w.lacksShards && version.DecodeStored(plan.Membership.GetTopology().GetClusterVersion()) < version.V4
	if err == nil && w.clusterVersion >= version.V3 && w.lastGeneration > 1 && isLegacyPromotion {
		err = w.findOverlaps(transactions)
	}
	if err == nil {
		err = w.findInterruptedReverts()
	}
	if err == nil {
		err = visitWholeTransactions(transactions, w.addTransaction)
	}
	if err == nil {
		err = w.sendCommands()
	}
	w.summary.HighestStateID = reapplier.GetHighestStateID()
	return w.summary, err
}

// indexAffectedShards returns the report's entry for each shard, or nil.
func indexAffectedShards(plan *failoverpb.Plan) []*twinkvv1.AffectedShard {
	shards := make([]*twinkvv1.AffectedShard, plan.GetShardCount())
	for _, affected := range plan.Report.GetShards() {
		shards[affected.Shard] = affected
	}
	return shards
}

// applyWindow collects consecutive commands, and sends them together.
type applyWindow struct {
	reapplier *failover.Reapplier
	summary   *ApplySummary
	// clusterVersion is that at the start of the run.
	clusterVersion version.Version
	isDryRun       bool
	// lacksShards is set for a plan from failover.Coordinator.ReadPlanOrOutline that describes no shard.
	lacksShards bool
	// lacksExpiredWrites is set by checkExpiredWrites. Every transaction then needs held writes.
	lacksExpiredWrites bool
	// The last promotion ended lastGeneration, and stored the writes that it removed at removalPath.
	lastGeneration base.Generation
	affectedShards []*twinkvv1.AffectedShard
	removalPath    string
	firstVersions  []base.Version
	resumptions    []failover.Resumption
	reverts        map[base.ShardID]shardReverts
	overlaps       map[base.ShardID]*shardOverlap
	// unchangedShards caches the results of isHeldSincePromotion for the export of the promotion before the last.
	unchangedShards map[base.ShardID]bool

	groups []*shardGroup
	size   int
}

// shardGroup is the part of one shard in an applyWindow.
type shardGroup struct {
	queue failover.ReapplicationQueue
	// handlers is parallel to queue.Commands.
	handlers []func(*command.Result)
	// lastVersion is that of the latest transaction, and removalVersion that of the last removed one if this run has it.
	lastVersion, removalVersion base.Version
	// conflictingKeys includes the conflicts of earlier windows.
	conflictingKeys keySet
	// previewedKeys, previewedVersions and hasRewindConflict are used only by a dry run.
	previewedKeys     previewedKeys
	previewedVersions previewedVersions
	hasRewindConflict bool
	// mayConflictWhileHeld is set once a transaction can have a conflict without a client's write.
	mayConflictWhileHeld bool
	// isWithheld is set if the latest transaction has a withheldReason.
	isWithheld bool
	// checksUpdates is set if the latest transaction needs requireUpdatedKeys.
	checksUpdates bool
}

type resultHandler func(sent *command.Reapplication, result *command.Result)

// markOutdated adapts the transactions of each shard that continues from another log than the promotion chose.
func (w *applyWindow) markOutdated(transactions TransactionSequence) TransactionSequence {
	return func(yield func(*Transaction, error) bool) {
		transactions(func(next *Transaction, err error) bool {
			if err != nil || w.resumptions[next.Shard].End == 0 || cmp.Or(next.Generation, w.lastGeneration) != w.lastGeneration {
				return yield(next, err)
			}
			marked, resumption := *next, w.resumptions[next.Shard]
			marked.isOutdated = cmp.Or(marked.ResumedAt, resumption.PlannedEnd) > resumption.End
			if marked.IsUnproven = marked.IsUnproven || marked.isOutdated; marked.After <= resumption.End {
				marked.After = 0 // That log has the removed writes.
			}
			return yield(&marked, nil)
		})
	}
}

// upgradePrerequisite follows version.UpgradeAdvice in a refusal.
const upgradePrerequisite = "That needs both sites, so first " + controlpb.RejoinAdvice + ". After the upgrade, apply again"

// checkLegacyTransaction fails unless the checks of a cluster version below 4 find every conflict of transaction.
func (w *applyWindow) checkLegacyTransaction(transaction *Transaction) error {
	hasExpiry := func(write command.ExportedWrite) bool { return write.Expiry.IsSet() }
	for piece, err := range transaction.iteratePieces {
		if err == nil && w.clusterVersion < version.V3 && slices.ContainsFunc(piece.Writes, hasExpiry) {
			feature := fmt.Sprintf("the ttl in transaction=%d of shard=%d", transaction.Version, transaction.Shard)
			err = fmt.Errorf("nothing is applied: %w. %s",
				version.MakeFeatureError(feature, w.clusterVersion, version.V3), upgradePrerequisite)
		}
		if err != nil {
			return err
		}
	}
	mayBeRejected := len(transaction.Requests) > 0 && !transaction.IsUnconditional
	needsHeldWrites := mayBeRejected || !transaction.fitsOneCommand()
	isEarlier := cmp.Or(transaction.Generation, w.lastGeneration) != w.lastGeneration
	mayDiverge := transaction.LastDiverged != 0 && !transaction.IsUnconditional
	needsVersion3 := isEarlier || mayDiverge || needsHeldWrites && !w.reapplier.AreWritesHeld()
	needsVersion4 := transaction.hasCondition() || transaction.hasUncheckedUpdate() && transaction.hasUnconditionalDelete()
	canCheck := !needsVersion3 || w.clusterVersion >= version.V3
	if canCheck && needsVersion4 {
		var err error
		if canCheck, err = w.isHeldSincePromotion(transaction); err != nil {
			return err
		}
	}
	if !canCheck {
		return fmt.Errorf("cluster version %d cannot check transaction=%d of shard=%d for conflicts; nothing is applied: %s. %s",
			w.reapplier.GetClusterVersion(), transaction.Version, transaction.Shard, version.UpgradeAdvice, upgradePrerequisite)
	}
	return nil
}

// addTransaction modifies transaction.
func (w *applyWindow) addTransaction(transaction *Transaction) error {
	if affected := w.affectedShards[transaction.Shard]; affected.GetUnavailable() {
		return w.addUnavailable(transaction)
	} else if isVersionRetained(affected, transaction) && cmp.Or(transaction.Generation, w.lastGeneration) == w.lastGeneration {
		w.summary.SkippedCount++
		return nil
	} else if w.overlaps[transaction.Shard].isSkipped(transaction.Version) {
		w.summary.SkippedCount++
		return nil
	}
	group, followsRemoval := w.selectGroup(transaction.Shard), transaction.After != 0
	outcome := w.prepareTransaction(group, transaction)
	w.prepareRevert(transaction, outcome)
	isLarge, isRewind := !transaction.fitsOneCommand(), hasRewindRequest(&transaction.Reapplication)
	group.mayConflictWhileHeld = group.mayConflictWhileHeld || isLarge || isRewind || followsRemoval ||
		transaction.LastDiverged != 0 || transaction.ComparedAt != 0
	hasLegacyCondition := w.clusterVersion < version.V4 && transaction.hasCondition()
	mayRelyOnExpiredKey := w.clusterVersion == version.V3 && transaction.hasUncheckedUpdate()
	needsHeldWrites := isLarge || hasLegacyCondition || mayRelyOnExpiredKey && transaction.hasUnconditionalDelete()
	group.checksUpdates = mayRelyOnExpiredKey && !needsHeldWrites
	if isLarge || hasLegacyCondition && group.mayConflictWhileHeld {
		return w.applyParts(group, transaction, outcome)
	}
	// IsPart makes any client's write a conflict, which replaces the check of the conditions.
	// The commands of a revert are whole only together.
	transaction.IsPart = needsHeldWrites || w.lacksExpiredWrites || isRewind && !transaction.IsMerged && w.clusterVersion >= version.V4
	transaction.IsRefused = transaction.IsRefused || w.reverts[transaction.Shard].hasIncompleteRewind(&transaction.Reapplication)
	return w.addCommand(group, transaction.Reapplication, func(sent *command.Reapplication, result *command.Result) {
		if outcome.addResult(sent, result, group.conflictingKeys); w.isDryRun {
			group.previewRewindRefusal(outcome)
		}
		if outcome.blocksKeys() {
			group.conflictingKeys.addKeys(sent.Writes)
		}
		w.summary.addOutcome(outcome)
	})
}

// selectGroup returns the last group, which it first adds unless that is of shard.
func (w *applyWindow) selectGroup(shard base.ShardID) *shardGroup {
	if len(w.groups) == 0 || w.groups[len(w.groups)-1].queue.Shard != shard {
		w.groups = append(w.groups, &shardGroup{
			queue: failover.ReapplicationQueue{Shard: shard}, conflictingKeys: keySet{}, previewedKeys: previewedKeys{},
			previewedVersions: previewedVersions{},
		})
	}
	return w.groups[len(w.groups)-1]
}

// isVersionRetained reports whether the shard has resumed, after the export, from a log that holds transaction.
func isVersionRetained(affected *twinkvv1.AffectedShard, transaction *Transaction) bool {
	return affected.GetRemovedVersions() == nil && slices.ContainsFunc(affected.GetRetainedVersions(), func(retained *twinkvv1.VersionRange) bool {
		return retained.First <= uint64(transaction.Version) && uint64(transaction.Version) <= retained.Last
	})
}

// addUnavailable lists a transaction whose shard has no leader to ask, so that the other shards are still restored.
func (w *applyWindow) addUnavailable(transaction *Transaction) error {
	conflict := Conflict{Shard: transaction.Shard, Version: transaction.Version, Reason: ReasonShardUnavailable}
	for piece, err := range transaction.iteratePieces {
		if err != nil {
			return err
		}
		conflict.WriteCount += piece.CountWrites()
	}
	w.summary.Conflicts = append(w.summary.Conflicts, conflict)
	return nil
}

// prepareTransaction sets the fields of transaction that depend on this run, and returns its empty outcome.
func (w *applyWindow) prepareTransaction(group *shardGroup, transaction *Transaction) *transactionOutcome {
	outcome := &transactionOutcome{Conflict: Conflict{Shard: transaction.Shard, Version: transaction.Version}}
	transaction.Generation = cmp.Or(transaction.Generation, w.lastGeneration)
	affected, firstVersion := w.affectedShards[transaction.Shard], w.firstVersions[transaction.Shard]
	switch removedVersion := base.Version(affected.GetRemovedVersions().GetLast()); {
	case transaction.isOutdated:
		outcome.withheldReason, transaction.After = ReasonExportOutdated, 0
	case transaction.IsUnproven:
		outcome.withheldReason, transaction.After = ReasonUnproven, 0
	case transaction.FollowsRestore || firstVersion != 0 && transaction.Version >= firstVersion:
		outcome.withheldReason, transaction.After = ReasonRestoreDropped, 0
	case w.reverts[transaction.Shard].isFragment:
		outcome.withheldReason, transaction.After = ReasonRestoreDropped, 0
	case transaction.Generation != w.lastGeneration && (affected != nil || w.lacksShards) &&
		transaction.Version > w.reverts[transaction.Shard].interruptedEnd:
		outcome.withheldReason, transaction.After = ReasonLaterPromotion, 0
	case w.overlaps[transaction.Shard].isWithheld(transaction.Version):
		outcome.withheldReason, transaction.After = ReasonEarlierExport, 0
	case transaction.Version > removedVersion:
		transaction.After = max(transaction.After, removedVersion)
	}
	if transaction.After == group.lastVersion {
		group.removalVersion = group.lastVersion
	}
	if w.isDryRun && transaction.After == group.removalVersion { // A dry run passes no position.
		transaction.After = 0
	}
	group.isWithheld = outcome.withheldReason != ""
	group.lastVersion, transaction.IsDryRun = transaction.Version, w.isDryRun || group.isWithheld
	if transaction.HasVersion4 = w.clusterVersion >= version.V4; w.clusterVersion < version.V3 {
		transaction.ReapplicationRules = command.ReapplicationRules{}
	}
	return outcome
}

// addCommand takes the last group. It calls handle once the result is known, at the latest in sendCommands.
func (w *applyWindow) addCommand(group *shardGroup, next command.Reapplication, handle resultHandler) error {
	if next.IsDryRun { // No check reads a value, so the log need not store them. A ttl would start the shard's expiry clock.
		next.Writes = slices.Clone(next.Writes)
		for index := range next.Writes {
			next.Writes[index].Value, next.Writes[index].Expiry = nil, command.Expiry{}
		}
	}
	if w.isDryRun && !group.isWithheld {
		group.previewedKeys.markWrites(&next)
		handle = group.previewedVersions.discardOverlapConflicts(handle)
	}
	sent := next
	if w.clusterVersion < version.V4 {
		next.Writes, sent.Writes = replaceConditions(&next)
		if !next.IsDryRun && len(sent.Writes) > next.CountWrites() { // The dry run has checked this range, without the added deletes.
			sent.FirstDiverged, sent.LastDiverged = 0, 0
		}
	}
	if group.checksUpdates {
		handle = requireUpdatedKeys(&sent, handle)
	}
	group.queue.Commands = append(group.queue.Commands, sent)
	group.handlers = append(group.handlers, func(result *command.Result) { handle(&next, result) })
	w.size += itemOverhead * (1 + len(next.Writes) + len(next.Requests))
	for _, write := range next.Writes {
		w.size += len(write.Key) + len(write.Value)
	}
	if w.size < maxWindowSize {
		return nil
	}
	return w.sendCommands()
}

// sendCommands empties the window. The last shard keeps its group, because it may have more transactions.
func (w *applyWindow) sendCommands() error {
	var queues []*failover.ReapplicationQueue
	for _, group := range w.groups {
		queues = append(queues, &group.queue)
	}
	err := w.reapplier.RunQueues(queues)
	for _, group := range w.groups {
		for index, result := range group.queue.Results {
			if result.Status == command.StatusOutOfOrder {
				err = cmp.Or(err, fmt.Errorf("shard=%d: %w: %s", group.queue.Shard, ErrRemovalFirst, w.removalPath))
				break
			}
			group.handlers[index](&result)
		}
		group.handlers, group.queue.Commands, group.queue.Results = nil, nil, nil
	}
	w.groups, w.size = slices.Delete(w.groups, 0, max(len(w.groups)-1, 0)), 0
	return err
}
