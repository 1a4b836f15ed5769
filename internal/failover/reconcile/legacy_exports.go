package reconcile

import (
	"cmp"
	"maps"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// This file adapts a run to what the cluster versions below 5 have left: reverts of several transactions, shards with only the
// first parts of a transaction, and exports whose relation no shard has recorded.

func getPromotedVersion(plan *failoverpb.Plan) version.Version {
	if plan.Choices == nil { // Only the plans from below version.V4 can be lost.
		return version.V3
	}
	return version.DecodeStored(plan.Membership.GetTopology().GetClusterVersion())
}

// mayRepeatEarlierExport reports whether the export of plan can have transactions that a shard has put back below version.V4,
// from the export of the promotion before. The shard would execute them again.
func mayRepeatEarlierExport(plan *failoverpb.Plan) bool {
	return plan.Report.Generation > 2 && plan.Choices != nil && getPromotedVersion(plan) < version.V4
}

// reviseWithheldReason lets t complete an interrupted transaction or revert despite a later promotion. It withholds t if the
// earlier export may have it: only uncommitted entries are then left out.
func (o *exportOutline) reviseWithheldReason(t *Transaction) {
	next := o.progress.Position + 1
	if t.withheldReason == ReasonLaterPromotion && o.progress.IsInterrupted && t.Version >= next && t.Version <= max(next, o.reverts.findRange(next).end) {
		t.withheldReason = ""
	} else if t.withheldReason == "" && o.isOnlyUncommitted && o.otherProgress.Position != 0 {
		t.withheldReason = ReasonEarlierExport
	} else if t.withheldReason == "" && o.progress.IsUndone && o.otherProgress.Position < o.laterRemovedVersion {
		t.withheldReason, t.After = ReasonLaterPromotion, 0 // It may build on the transactions in the export of that removal.
	}
}

// findRange returns the zero value if no range includes transaction.
func (x *revertIndex) findRange(transaction base.Version) revertRange {
	for _, candidate := range x.ranges {
		if candidate.first <= transaction && transaction <= candidate.end {
			return candidate
		}
	}
	return revertRange{}
}

// findRevertEnd returns the end of the revertRange with which the shard must decide t, or zero.
func (o *exportOutline) findRevertEnd(t *Transaction) base.Version {
	if t.withheldReason != "" || t.Version <= o.progress.Position {
		return 0
	}
	return o.reverts.findRange(t.Version).end
}

// addRevertMember collects the transactions of a revertRange, which include those of clients, and then sends them as one
// with IsTentative. Each also follows by itself, with the writes of the revert refused. The shard has passed those unless
// the combination had a conflict.
func (w *applyWindow) addRevertMember(group *shardGroup, t *Transaction, end base.Version) error {
	if group.revertMembers = append(group.revertMembers, t); t.Version < end {
		return nil
	}
	members, keysBefore := group.revertMembers, maps.Clone(group.previewedKeys)
	combined := combineTransactions(members)
	var combinedResult *command.Result
	err := w.queueTransaction(group, combined, func(result command.Result) error {
		conflict, err := group.conflicts.describeConflict(combined, result)
		if conflict == nil && !result.Replayed {
			combinedResult = &result
		}
		return err
	})
	group.revertMembers, group.previewedKeys = nil, keysBefore
	for _, member := range members {
		if err != nil {
			return err
		}
		_, member.IsRefused = group.outline.reverts.unfinishedCounts[member.Version]
		err = w.queueTransaction(group, member, func(result command.Result) error {
			return w.summary.addResult(member, *cmp.Or(combinedResult, &result), &group.conflicts)
		})
	}
	return err
}

// combineTransactions returns one with the contents of all members, in order, and the strictest of their rules.
func combineTransactions(members []*Transaction) *Transaction {
	combined := &Transaction{Shard: members[0].Shard, Reapplication: members[0].makeHeader(), Pieces: concatenatePieces(members...)}
	combined.Version, combined.IsTentative, combined.IsMerged, combined.IsUnconditional = members[len(members)-1].Version, true, false, false
	for _, member := range members {
		combined.RewindRequests = append(combined.RewindRequests, member.listRewindRequests()...)
		combined.IsRefused, combined.ComparedAt = combined.IsRefused || member.IsRefused, max(combined.ComparedAt, member.ComparedAt)
		combined.FirstDiverged, combined.LastDiverged = cmp.Or(combined.FirstDiverged, member.FirstDiverged), max(combined.LastDiverged, member.LastDiverged)
	}
	combined.NeedsUnchangedShard, combined.IsCommand, combined.IsRejection = true, false, false
	combined.OriginalGeneration, combined.OriginalVersion, combined.Reverted = 0, 0, members[len(members)-1].Reverted
	return combined
}

// ListInterruptedShards returns the shards in which a run below cluster version 5 has left only the first parts of a
// transaction or a revert. It asks no shard if the last two promotions were under a later version.
// previous describes the promotion before that of plan, or is nil.
func ListInterruptedShards(reapplier *reapplier.Reapplier, plan *failoverpb.Plan, previous *twinkvv1.MissingWrites) (interrupted []base.ShardID, _ error) {
	shards, generations := listInterruptionCandidates(plan, previous)
	for _, generation := range generations {
		results, err := reapplier.ReadProgress(shards, generation)
		if err != nil {
			return nil, err
		}
		for index, progress := range results {
			if progress.IsInterrupted {
				interrupted = append(interrupted, shards[index])
			}
		}
	}
	slices.Sort(interrupted)
	return slices.Compact(interrupted), nil
}

// ReleaseInterruptedShards lets clients write to the results of ListInterruptedShards.
func ReleaseInterruptedShards(reapplier *reapplier.Reapplier, plan *failoverpb.Plan, previous *twinkvv1.MissingWrites) error {
	shards, generations := listInterruptionCandidates(plan, previous)
	for _, generation := range generations {
		if err := reapplier.ReleaseShards(shards, generation); err != nil {
			return err
		}
	}
	return nil
}

func listInterruptionCandidates(plan *failoverpb.Plan, previous *twinkvv1.MissingWrites) (shards []base.ShardID, generations []base.Generation) {
	last, isLastLegacy := base.Generation(plan.Report.Generation-1), getPromotedVersion(plan) < version.V5
	if isLastLegacy {
		generations = append(generations, last)
	}
	if last > 1 && (isLastLegacy || previous == nil || previous.MayPrecedeVersion_5) {
		generations = append(generations, last-1)
	}
	return listAvailableShards(indexAffectedShards(plan)), generations
}
