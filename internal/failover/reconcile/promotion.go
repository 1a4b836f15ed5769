package reconcile

import (
	"cmp"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// promotion is what the plan of the last promotion says about exported transactions. Its slices are indexed by shard.
type promotion struct {
	// endedGeneration is the one that it ended.
	endedGeneration base.Generation
	affectedShards  []*twinkvv1.AffectedShard
	firstVersions   []base.Version
	resumptions     []failover.Resumption
	// lacksShards is set for a plan from failover.Coordinator.ReadPlanOrMembership that describes no shard.
	lacksShards bool
	// mayRepeatEarlierExport is the result of that function.
	mayRepeatEarlierExport bool
	// isSettled is ApplyOptions.IsLastPromotionSettled.
	isSettled bool
}

func describePromotion(plan *failoverpb.Plan) (*promotion, error) {
	firstVersions, err := failover.ListFirstVersions(plan)
	if err != nil {
		return nil, err
	}
	resumptions, err := failover.ListResumptions(plan)
	return &promotion{
		endedGeneration: base.Generation(plan.Report.Generation - 1), affectedShards: indexAffectedShards(plan),
		firstVersions: firstVersions, resumptions: resumptions, lacksShards: plan.Choices == nil, mayRepeatEarlierExport: mayRepeatEarlierExport(plan),
	}, err
}

// indexAffectedShards returns the report's entry for each shard, or nil.
func indexAffectedShards(plan *failoverpb.Plan) []*twinkvv1.AffectedShard {
	shards := make([]*twinkvv1.AffectedShard, plan.GetShardCount())
	for _, affected := range plan.Report.GetShards() {
		shards[affected.Shard] = affected
	}
	return shards
}

// listAvailableShards returns those that the promotion has resumed. It takes a result of indexAffectedShards.
func listAvailableShards(affectedShards []*twinkvv1.AffectedShard) (shards []base.ShardID) {
	for shard, affected := range affectedShards {
		if !affected.GetUnavailable() {
			shards = append(shards, base.ShardID(shard))
		}
	}
	return shards
}

// OmitUnavailableShards removes from shards those that the promotion of plan has not resumed. No run sends them a command.
func OmitUnavailableShards(plan *failoverpb.Plan, shards []int) []int {
	affectedShards := indexAffectedShards(plan)
	return slices.DeleteFunc(shards, func(shard int) bool { return affectedShards[shard].GetUnavailable() })
}

// classifyTransactions yields a copy of each element of transactions after classifyTransaction.
func (p *promotion) classifyTransactions(transactions TransactionSequence) TransactionSequence {
	return func(yield func(*Transaction, error) bool) {
		transactions(func(next *Transaction, err error) bool {
			if err == nil && next.CompleteEpoch == 0 {
				next = new(*next)
				if p.classifyTransaction(next); !next.Part.IsSet() { // Only all parts together tell their epoch.
					next.addPastEpoch(next.getRequestEpoch())
				}
			}
			return yield(next, err)
		})
	}
}

// classifyTransaction sets Generation, After, isRetained and withheldReason.
func (p *promotion) classifyTransaction(t *Transaction) {
	t.Generation = cmp.Or(t.Generation, p.endedGeneration)
	affected, firstVersion, isLastExport := p.affectedShards[t.Shard], p.firstVersions[t.Shard], t.Generation == p.endedGeneration
	resumption := p.resumptions[t.Shard]
	hasOtherLog := isLastExport && resumption.End != 0
	if hasOtherLog && t.After <= resumption.End {
		t.After = 0 // That log has the removed writes.
	}
	switch removedVersion := base.Version(affected.GetRemovedVersions().GetLast()); {
	case affected.GetUnavailable():
		t.withheldReason = ReasonShardUnavailable
	case isLastExport && t.Part.IsWritten() && isVersionRetained(affected, t.Version):
		t.isRetained = true
	case hasOtherLog && cmp.Or(t.ResumedAt, resumption.PlannedEnd) > resumption.End:
		t.withheldReason = ReasonExportOutdated
	case t.IsUnproven:
		t.withheldReason = ReasonUnproven
	case t.FollowsRestore || firstVersion != 0 && t.Version >= firstVersion:
		t.withheldReason = ReasonRestoreDropped
	case !isLastExport && (affected != nil && !p.isSettled || p.lacksShards):
		t.withheldReason = ReasonLaterPromotion
	case isLastExport && t.Version > removedVersion:
		t.After = max(t.After, removedVersion)
	}
	if t.withheldReason != "" {
		t.After, t.WithheldStatus = 0, withheldStatuses[t.withheldReason]
	}
}

// withheldStatuses has the reasons that put a withheld transaction on the work list. A later run can apply the others.
var withheldStatuses = map[Reason]command.Status{
	ReasonUnproven: command.StatusUnproven, ReasonRestoreDropped: command.StatusRefused, ReasonPartsMissing: command.StatusPartsMissing,
}

// isVersionRetained reports whether the shard has resumed, after the export, from a log that holds version.
func isVersionRetained(affected *twinkvv1.AffectedShard, version base.Version) bool {
	return affected.GetRemovedVersions() == nil && slices.ContainsFunc(affected.GetRetainedVersions(), func(retained *twinkvv1.VersionRange) bool {
		return retained.First <= uint64(version) && uint64(version) <= retained.Last
	})
}
