package shardrecovery

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// announceResumedLogs gives the promoted nodes the record that the controllers have just committed, so that an
// export which follows at once does not list the imported writes as dropped. It amends the report if one of logs is
// shorter than the one that the promotion retained.
func announceResumedLogs(c *failover.Coordinator, view *failover.ClusterView, logs []lineage.ReplicaLog) {
	if !slices.ContainsFunc(logs, func(log lineage.ReplicaLog) bool {
		return lineage.PrecedesGeneration(log.GetLastID().Term, view.Generation)
	}) {
		return
	}
	record, _ := c.ReadRecord(view)
	if record.GetReport() == nil {
		return
	}
	verdict.RecordResumedLogs(record, logs)
	plan, _ := c.ReadStoredPlan(view) // Without it, the export amends the report.
	planned, err := lineage.DecodeLogs(plan.GetChoices().GetLogs(), view.ShardCount)
	retainedEnds := map[base.ShardID]raft.EntryID{}
	for _, log := range slices.Backward(planned) { // The plan from the controllers ends with the resumed logs.
		retainedEnds[log.Shard] = log.GetLastID()
	}
	isShorter := func(log lineage.ReplicaLog) bool { return log.GetLastID().IsBehind(retainedEnds[log.Shard]) }
	evidence := c.Operator + " has continued a shard from a shorter log than the promotion had retained"
	amendment := verdict.NewAmendment(record, base.InitialStateID, verdict.GetHighestAssumedStateID(record.Report), evidence, c.GetWallTime())
	if err == nil && amendment != nil && slices.ContainsFunc(logs, isShorter) {
		record.Amendments = append(record.Amendments, amendment)
	}
	// A node that fails here gets the record from the controllers.
	_ = c.StoreRecord(view, record)
}
