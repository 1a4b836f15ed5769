package failover

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// addResumedShards gives each shard of plan the last log of the fenced generation from which it has been continued. Such
// a log replaces a choice that did not reach a second replica, and its removal.
func addResumedShards(plan *failoverpb.Plan, record *controlpb.PromotionRecord) error {
	logs, err := lineage.DecodeLogs(record.ResumedLogs, plan.GetShardCount())
	if err != nil || len(logs) == 0 {
		return err
	}
	promoted, err := failoverpb.DecodeTopology(plan.Membership)
	if err != nil {
		return err
	}
	latest := make([]*lineage.ReplicaLog, plan.GetShardCount())
	for i := range logs {
		latest[logs[i].Shard] = &logs[i]
	}
	report := plan.Report
	var choices []lineage.Choice
	for i, affected := range report.Shards {
		if log := latest[affected.Shard]; log != nil && affected.Unavailable {
			choices = append(choices, lineage.Choice{Log: *log})
			report.Shards[i] = lineage.DescribeShard(int(affected.Shard), []lineage.ReplicaLog{*log})
			report.Shards[i].PossiblyMissingStateIds = affected.PossiblyMissingStateIds
			report.Shards[i].MissingMembers = listOtherMemberNames(promoted, log, report.MissingNodes)
		}
	}
	if err := replaceLostChoices(plan, latest); err != nil {
		return err
	}
	if len(choices) > 0 {
		failoverpb.AddChoices(plan.Choices, choices)
		report.UnavailableShardCount -= uint32(len(choices))
		report.Summary = verdict.SummarizeReport(report) + fmt.Sprintf(" %d shards were unavailable, and have been continued.", len(choices))
	}
	return nil
}

// replaceLostChoices takes the resumed log of each shard, or nil.
func replaceLostChoices(plan *failoverpb.Plan, resumed []*lineage.ReplicaLog) error {
	planned, err := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount())
	if err != nil {
		return err
	}
	report := plan.Report
	for shard, log := range resumed {
		if log == nil || planned[shard] == nil {
			continue
		}
		failoverpb.AddChoices(plan.Choices, []lineage.Choice{{Log: *log}})
		if log.GetLastID() != planned[shard].Log.GetLastID() || planned[shard].Undo.Target != 0 {
			withdrawConsistency(report, "A shard has been continued from another log than the promotion chose.")
		}
	}
	for index, affected := range report.Shards {
		if log := resumed[affected.Shard]; log != nil && planned[affected.Shard] != nil {
			report.Shards[index] = lineage.DescribeShard(int(affected.Shard), []lineage.ReplicaLog{*log})
			report.Shards[index].PossiblyMissingStateIds, report.Shards[index].MissingMembers = affected.PossiblyMissingStateIds, affected.MissingMembers
		}
	}
	return nil
}

// Resumption says that a shard continues from another log than the promotion chose. It is zero for any other shard.
type Resumption struct {
	// PlannedEnd is the last version that the promotion retained, and End that of the other log.
	PlannedEnd, End base.Version
}

// ListResumptions returns an element for each shard of an amended plan.
func ListResumptions(plan *failoverpb.Plan) ([]Resumption, error) {
	logs, err := lineage.DecodeLogs(plan.Choices.GetLogs(), plan.GetShardCount())
	planned, resumptions := make([]base.Version, plan.GetShardCount()), make([]Resumption, plan.GetShardCount())
	for _, log := range logs {
		if end := base.Version(lineage.ComputeEntryVersion(log.GetLastID())); planned[log.Shard] == 0 {
			planned[log.Shard] = end
		} else {
			resumptions[log.Shard] = Resumption{planned[log.Shard], end}
		}
	}
	for _, undo := range plan.Choices.GetUndos() {
		if resumption := &resumptions[undo.Shard]; resumption.End != 0 && undo.FirstVersion != 0 {
			resumption.PlannedEnd = base.Version(undo.FirstVersion - 1)
		}
	}
	return resumptions, err
}

// listOtherMemberNames returns the nodes of the other members of log in the promoted site. Nothing proves that a resumed
// log is the latest one, so each of them may hold writes that it lacks. So may missingNodes, which can have joined later.
func listOtherMemberNames(promoted *topology.Topology, log *lineage.ReplicaLog, missingNodes []string) (names []string) {
	members := log.ListMemberNodes(promoted.PrimarySite)
	for _, node := range promoted.Nodes {
		if node.ID != log.ID.GetNode() && (slices.Contains(members, node.ID) || slices.Contains(missingNodes, node.Name)) {
			names = append(names, node.Name)
		}
	}
	return names
}
