package failover

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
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

// SelectResumedLogs returns the encoded logs that RecordResumedLogs has noted for shards. record may be nil.
func SelectResumedLogs(record *controlpb.PromotionRecord, shards []uint32) []byte {
	if len(shards) == 0 {
		return nil
	}
	recorded, _ := decodeLogs(record.GetResumedLogs(), math.MaxInt32) // RecordResumedLogs has encoded them.
	return EncodeLogs(slices.DeleteFunc(recorded, func(log ReplicaLog) bool { return !slices.Contains(shards, uint32(log.Shard)) })...)
}

// announceResumedLogs gives the promoted nodes the record that the controllers have just committed, so that an
// export which follows at once does not list the imported writes as dropped. It amends the report if one of logs is
// shorter than the one that the promotion retained.
func (c *Coordinator) announceResumedLogs(view *clusterView, logs []ReplicaLog) {
	if !slices.ContainsFunc(logs, func(log ReplicaLog) bool { return PrecedesGeneration(log.GetLastID().Term, view.Generation) }) {
		return
	}
	record, _ := c.readRecord(view)
	if record.GetReport() == nil {
		return
	}
	RecordResumedLogs(record, logs)
	plan, _ := c.readStoredPlan(view) // Without it, the export amends the report.
	planned, err := decodeLogs(plan.GetChoices().GetLogs(), view.shardCount)
	retainedEnds := map[base.ShardID]raft.EntryID{}
	for _, log := range slices.Backward(planned) { // The plan from the controllers ends with the resumed logs.
		retainedEnds[log.Shard] = log.GetLastID()
	}
	isShorter := func(log ReplicaLog) bool { return log.GetLastID().IsBehind(retainedEnds[log.Shard]) }
	evidence := c.Operator + " has continued a shard from a shorter log than the promotion had retained"
	amendment := NewAmendment(record, base.InitialStateID, getHighestAssumedStateID(record.Report), evidence, c.GetWallTime())
	if err == nil && amendment != nil && slices.ContainsFunc(logs, isShorter) {
		record.Amendments = append(record.Amendments, amendment)
	}
	// A node that fails here gets the record from the controllers.
	_ = c.storeRecord(view, record)
}

// addResumedShards gives each shard of plan the last log of the fenced generation from which it has been continued. Such
// a log replaces a choice that did not reach a second replica, and its removal.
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
	if err := replaceLostChoices(plan, latest); err != nil {
		return err
	}
	if len(choices) > 0 {
		addChoices(plan.Choices, choices)
		report.UnavailableShardCount -= uint32(len(choices))
		report.Summary = summarizeVerdict(report) + fmt.Sprintf(" %d shards were unavailable, and have been continued.", len(choices))
	}
	return nil
}

// replaceLostChoices takes the resumed log of each shard, or nil.
func replaceLostChoices(plan *failoverpb.Plan, resumed []*ReplicaLog) error {
	planned, err := DecodeChoices(plan.Choices, plan.GetShardCount())
	if err != nil {
		return err
	}
	report := plan.Report
	for shard, log := range resumed {
		if log == nil || planned[shard] == nil {
			continue
		}
		addChoices(plan.Choices, []Choice{{Log: *log}})
		if log.GetLastID() != planned[shard].Log.GetLastID() || planned[shard].Undo.Target != 0 {
			report.Consistent, report.Snapshot, report.ConsistentBeforeStateId = false, "", 0
			report.Consistency = "A shard has been continued from another log than the promotion chose."
		}
	}
	for index, affected := range report.Shards {
		if log := resumed[affected.Shard]; log != nil && planned[affected.Shard] != nil {
			report.Shards[index] = describeShard(int(affected.Shard), []ReplicaLog{*log})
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
	logs, err := decodeLogs(plan.Choices.GetLogs(), plan.GetShardCount())
	planned, resumptions := make([]base.Version, plan.GetShardCount()), make([]Resumption, plan.GetShardCount())
	for _, log := range logs {
		if end := base.Version(computeEntryVersion(log.GetLastID())); planned[log.Shard] == 0 {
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
func listOtherMemberNames(promoted *topology.Topology, log *ReplicaLog, missingNodes []string) (names []string) {
	members := log.ListMemberNodes(promoted.PrimarySite)
	for _, node := range promoted.Nodes {
		if node.ID != log.ID.GetNode() && (slices.Contains(members, node.ID) || slices.Contains(missingNodes, node.Name)) {
			names = append(names, node.Name)
		}
	}
	return names
}
