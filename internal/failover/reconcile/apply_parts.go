package reconcile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

const (
	// maxPartsPerTransaction exceeds the number of parts of any transaction. A partSender.divisionID has only higher bits.
	maxPartsPerTransaction = 1<<32 - 1
	// maxRemainingPartCount exceeds the RemainingPartCount of any part.
	maxRemainingPartCount = 1 << 62
)

// makeStartQuery returns a dry run that precedes all parts of a transaction. It is replayed once the shard has processed one.
func makeStartQuery(generation base.Generation, transaction base.Version) command.Reapplication {
	rules := command.ReapplicationRules{Generation: generation}
	return command.Reapplication{Version: transaction, RemainingPartCount: maxRemainingPartCount, IsDryRun: true, ReapplicationRules: rules}
}

// partSender applies a transaction that needs several commands.
type partSender struct {
	*applyWindow
	group       *shardGroup
	transaction *Transaction
	partCount   uint64
	// divisionID identifies how the files divide the transaction. It is added to the RemainingPartCount of every part but
	// the last, so that a rerun with other files cannot skip parts that the shard lacks.
	divisionID uint64
	// isStarted is set once the shard has processed a part. The others then follow even if writes have been resumed.
	isStarted bool
	// isFinished is set if an earlier run has processed the last part.
	isFinished bool
}

// applyParts starts with a dry run of all parts, because a conflict in a later part would leave the earlier ones applied.
// Only held writes keep its result valid.
func (w *applyWindow) applyParts(group *shardGroup, transaction *Transaction, outcome *transactionOutcome) error {
	s := partSender{applyWindow: w, group: group, transaction: transaction}
	if err := s.readProgress(outcome); err != nil {
		return err
	}
	preview := *outcome
	if err := s.sendParts(&preview, true); err != nil {
		return err
	}
	preview.isRefused = preview.isRefused || !s.isStarted && !preview.hasPassed() && !w.reapplier.AreWritesHeld()
	if w.isDryRun {
		group.previewRewindRefusal(&preview)
	}
	transaction.IsRefused = preview.blocksKeys()
	switch {
	case transaction.IsDryRun || s.isFinished:
		*outcome = preview
	case transaction.IsRefused && w.clusterVersion < version.V3:
		return fmt.Errorf("transaction=%d of shard=%d needs several commands and has a conflict, which cluster version %d "+
			"cannot record; upgrade every process, and apply again", transaction.Version, transaction.Shard, version.Negotiated)
	default:
		outcome.Reason, outcome.Key = preview.Reason, preview.Key
		if err := s.sendParts(outcome, false); err != nil {
			return err
		}
	}
	if w.summary.addOutcome(outcome); !outcome.blocksKeys() {
		return nil
	}
	return transaction.visitParts(func(part command.Reapplication) error {
		group.conflictingKeys.addKeys(part.Writes)
		return nil
	})
}

func (s *partSender) countParts() error {
	digest := xxhash.New()
	err := s.transaction.visitParts(func(part command.Reapplication) error {
		s.partCount++
		for _, write := range part.Writes {
			_, _ = digest.Write(write.Key)
		}
		_, err := fmt.Fprintln(digest, len(part.Requests))
		return err
	})
	s.divisionID = digest.Sum64() % maxRemainingPartCount &^ maxPartsPerTransaction
	return err
}

// readProgress sets the fields of s that describe the parts. If a later promotion has retained only the first parts, it
// lets the others follow, unless the export of that promotion has been applied.
func (s *partSender) readProgress(outcome *transactionOutcome) error {
	t, hasPassed := s.transaction, map[uint64]bool{}
	if err := s.countParts(); err != nil {
		return err
	}
	query := makeStartQuery(t.Generation, t.Version)
	for _, query.RemainingPartCount = range []uint64{maxRemainingPartCount, s.divisionID + maxPartsPerTransaction, s.divisionID, maxPartsPerTransaction, 0} {
		handle := func(sent *command.Reapplication, result *command.Result) {
			hasPassed[sent.RemainingPartCount] = result.Replayed
		}
		if err := s.addCommand(s.group, query, handle); err != nil {
			return err
		}
	}
	if err := s.sendCommands(); err != nil {
		return err
	}
	switch s.isStarted, s.isFinished = hasPassed[maxRemainingPartCount], hasPassed[0]; {
	case !s.isStarted || s.isFinished:
		return nil
	case hasPassed[maxPartsPerTransaction]: // A release without a divisionID has started it.
		s.divisionID = 0
	case !hasPassed[s.divisionID+maxPartsPerTransaction] || hasPassed[s.divisionID]:
		return fmt.Errorf("transaction=%d of shard=%d was started from other files; finish it with exactly those", t.Version, t.Shard)
	}
	if outcome.withheldReason != ReasonLaterPromotion {
		return nil
	}
	position, err := s.reapplier.ReadPosition(t.Shard)
	if position == 0 {
		outcome.withheldReason, t.IsDryRun = "", s.isDryRun
	}
	return err
}

// sendParts waits for the result of each part that can change the shard, so that none is applied after a conflict.
func (s *partSender) sendParts(outcome *transactionOutcome, isDryRun bool) error {
	remainingCount := s.partCount
	err := s.transaction.visitParts(func(part command.Reapplication) error {
		if remainingCount--; remainingCount > 0 {
			part.RemainingPartCount = s.divisionID + remainingCount
		}
		part.IsDryRun = isDryRun
		part.IsRefused = part.IsRefused || s.reverts[s.transaction.Shard].hasIncompleteRewind(&part) || !isDryRun && outcome.blocksKeys()
		if part.IsPart = !s.isStarted || s.clusterVersion < version.V3; s.isStarted {
			part.ComparedAt = 0
		}
		err := s.addCommand(s.group, part, func(sent *command.Reapplication, result *command.Result) {
			outcome.addResult(sent, result, s.group.conflictingKeys)
		})
		if err != nil || isDryRun {
			return err
		}
		s.isStarted = true
		return s.sendCommands()
	})
	return cmp.Or(err, s.sendCommands())
}

// replaceConditions returns the writes of part with the conditions last, and in the same order what a shard below version.V4
// gets. A dry run checks each condition as a put. A command that can be applied deletes the absent keys, and omits the others.
func replaceConditions(part *command.Reapplication) (ordered, replaced []command.ExportedWrite) {
	replaced = slices.DeleteFunc(slices.Clone(part.Writes), func(write command.ExportedWrite) bool { return write.IsCondition })
	ordered = slices.Clone(replaced)
	for _, write := range part.Writes {
		if !write.IsCondition {
			continue
		}
		if ordered = append(ordered, write); part.IsDryRun || write.IsAbsent && !part.IsRefused {
			write.IsCondition, write.IsAbsent, write.Delete = false, false, !part.IsDryRun
			replaced = append(replaced, write)
		}
	}
	return ordered, replaced
}

func listAvailableShards(plan *failoverpb.Plan) (shards []base.ShardID) {
	for shard, affected := range indexAffectedShards(plan) {
		if !affected.GetUnavailable() {
			shards = append(shards, base.ShardID(shard))
		}
	}
	return shards
}

// RunHoldAction sends action to every available shard, and returns those that still refuse clients within a transaction.
func RunHoldAction(reapplier *failover.Reapplier, plan *failoverpb.Plan, action command.HoldAction) (held []base.ShardID, _ error) {
	return sendHoldAction(reapplier, listAvailableShards(plan), base.Generation(plan.Report.Generation-1), action)
}

func makeHoldCommand(generation base.Generation, action command.HoldAction) command.Reapplication {
	rules := command.ReapplicationRules{Generation: generation, HasVersion4: true}
	return command.Reapplication{HoldAction: action, IsDryRun: true, ReapplicationRules: rules}
}

// sendHoldAction returns the shards that answer with command.StatusRefused.
func sendHoldAction(
	reapplier *failover.Reapplier, shards []base.ShardID, generation base.Generation, action command.HoldAction,
) (held []base.ShardID, _ error) {
	if reapplier.GetClusterVersion() < version.V4 {
		return nil, nil
	}
	commands := []command.Reapplication{makeHoldCommand(generation, action)}
	var queues []*failover.ReapplicationQueue
	for _, shard := range shards {
		queues = append(queues, &failover.ReapplicationQueue{Shard: shard, Commands: commands})
	}
	if err := reapplier.RunQueues(queues); err != nil {
		return nil, err
	}
	for _, queue := range queues {
		if queue.Results[0].Status == command.StatusRefused {
			held = append(held, queue.Shard)
		}
	}
	return held, nil
}

// ListPartlyAppliedShards returns the shards that have processed only the first parts of a transaction or a revert.
func ListPartlyAppliedShards(reapplier *failover.Reapplier, plan *failoverpb.Plan) ([]base.ShardID, error) {
	if reapplier.GetClusterVersion() < version.V3 { // Its shards do not report their position.
		return nil, nil
	}
	var shards []base.ShardID
	unread := listAvailableShards(plan)
	// An export of the last promotion starts with any parts that it has dropped, so only the latest position counts.
	last := base.Generation(plan.Report.Generation - 1)
	for generation := last; generation >= max(last-1, 1); generation-- {
		held, err := sendHoldAction(reapplier, unread, generation, command.HoldQuery) // No position shows a revert in part.
		if err != nil {
			return nil, err
		}
		shards = append(shards, held...)
		var positions, starts []*failover.ReapplicationQueue
		for _, shard := range unread {
			positions = append(positions, failover.NewPositionQueue(shard, generation))
		}
		if err := reapplier.RunQueues(positions); err != nil {
			return nil, err
		}
		unread = nil
		for _, queue := range positions {
			if position := queue.Results[0].Version; position == 0 {
				unread = append(unread, queue.Shard)
			} else { // The position of a transaction in part is just before that transaction.
				query := makeStartQuery(generation, position+1)
				starts = append(starts, &failover.ReapplicationQueue{Shard: queue.Shard, Commands: []command.Reapplication{query}})
			}
		}
		if err := reapplier.RunQueues(starts); err != nil {
			return nil, err
		}
		for _, queue := range starts {
			if queue.Results[0].Replayed {
				shards = append(shards, queue.Shard)
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), nil
}
