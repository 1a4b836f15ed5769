package failover

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// RecordResumedLog notes in record, which may be nil, that a shard continues from log. The report and the export
// then tell its retained writes from its dropped ones. A log of the new generation concerns neither.
func RecordResumedLog(record *controlpb.PromotionRecord, log ReplicaLog) {
	if record == nil || log.GetLastID().Term.GetRecoveryNumber() >= computeFirstRecoveryNumber(base.Generation(record.Report.Generation)) {
		return
	}
	record.ResumedLogs = appendLogs(record.ResumedLogs, []ReplicaLog{log})
	record.ResumedShardCount++
}

// announceResumedLogs gives the promoted nodes the record that the controllers have just committed, so that an
// export which follows at once does not list the imported writes as dropped.
func (c *Coordinator) announceResumedLogs(view *clusterView, logs []ReplicaLog) {
	record := proto.CloneOf(view.mergeRecords())
	for _, log := range logs {
		RecordResumedLog(record, log)
	}
	// A node that fails here gets the record from the controllers.
	_, _ = c.runStep(view, view.listPromoted(), &failoverpb.Request{Step: &failoverpb.Request_Amend{Amend: record}})
}

// addResumedShards gives each unavailable shard of plan the last log from which it has been continued.
func addResumedShards(plan *failoverpb.Plan, record *controlpb.PromotionRecord) error {
	logs, err := decodeLogs(record.ResumedLogs, plan.GetShardCount())
	if err != nil || len(logs) == 0 {
		return err
	}
	promoted, err := failoverpb.DecodeTopology(plan.Membership)
	if err != nil {
		return err
	}
	latest := make([]*ReplicaLog, plan.GetShardCount())
	for i := range logs {
		latest[logs[i].Shard] = &logs[i]
	}
	report := plan.Report
	var choices []Choice
	for i, affected := range report.Shards {
		if log := latest[affected.Shard]; log != nil && affected.Unavailable {
			choices = append(choices, Choice{Log: *log})
			report.Shards[i] = describeShard(int(affected.Shard), []ReplicaLog{*log})
			report.Shards[i].PossiblyMissingStateIds = affected.PossiblyMissingStateIds
			report.Shards[i].MissingMembers = listOtherMemberNames(promoted, log, report.MissingNodes)
		}
	}
	if len(choices) > 0 {
		addChoices(plan.Choices, choices)
		report.UnavailableShardCount -= uint32(len(choices))
		report.Summary = summarizeVerdict(report) + fmt.Sprintf(" %d shards were unavailable, and have been continued.", len(choices))
	}
	return nil
}

// listOtherMemberNames returns the nodes of the other members of log in the promoted site. Nothing proves that a resumed
// log is the latest one, so each of them may hold writes that it lacks. So may missingNodes, which can have joined later.
func listOtherMemberNames(promoted *topology.Topology, log *ReplicaLog, missingNodes []string) (names []string) {
	members := log.ListMemberNodes(promoted.PrimarySite)
	for _, node := range promoted.Nodes {
		if node.ID != log.ID.GetNode() && (slices.Contains(members, node.ID) || slices.Contains(missingNodes, node.Name)) {
			names = append(names, node.Name)
		}
	}
	return names
}
