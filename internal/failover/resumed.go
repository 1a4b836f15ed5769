package failover

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// RecordResumedLogs notes in record, which may be nil, that shards continue from logs. The report and the export then tell
// their retained writes from their dropped ones. A log of the new generation concerns neither. The record keeps only the
// last log of each shard.
func RecordResumedLogs(record *controlpb.PromotionRecord, logs []ReplicaLog) {
	if record == nil {
		return
	}
	recorded, _ := decodeLogs(record.ResumedLogs, math.MaxInt32) // This function has encoded them.
	encodedLogs := map[base.ShardID][]byte{}
	for _, log := range recorded {
		encodedLogs[log.Shard] = EncodeLogs(log)
	}
	for _, log := range logs {
		encoded := EncodeLogs(log)
		if PrecedesGeneration(log.GetLastID().Term, base.Generation(record.Report.Generation)) && !bytes.Equal(encodedLogs[log.Shard], encoded) {
			encodedLogs[log.Shard] = encoded
			record.ResumedShardCount++
		}
	}
	record.ResumedLogs = nil
	for _, shard := range slices.Sorted(maps.Keys(encodedLogs)) {
		record.ResumedLogs = append(record.ResumedLogs, encodedLogs[shard]...)
	}
}

// announceResumedLogs gives the promoted nodes the record that the controllers have just committed, so that an
// export which follows at once does not list the imported writes as dropped.
func (c *Coordinator) announceResumedLogs(view *clusterView, logs []ReplicaLog) {
	record := proto.CloneOf(view.mergeRecords())
	RecordResumedLogs(record, logs)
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
