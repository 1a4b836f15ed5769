package failover

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A log-only voter can hold acknowledged entries that no surviving replica with data has. If its entries connect to such a
// replica, a forced recovery makes it the leader. It then sends them to that replica, and hands over as after any election.

// ErrLogDisconnected refuses a recovery that would delete such entries from a running node without a confirmation (I11).
var ErrLogDisconnected = errors.New("a third voter's log does not connect to any surviving replica with data")

// listLongerLogs returns the log-only ones of the ranked logs that would rank above the first if they had data, best first.
func listLongerLogs(ranked []ReplicaLog) []ReplicaLog {
	logs := ranked[:1:1]
	for _, log := range ranked[1:] {
		if log.Committed.IsLogOnly && !log.IsUnusedSecondVoter() &&
			log.GetRecoveryNumber() >= ranked[0].GetRecoveryNumber() && log.GetLastID() != ranked[0].GetLastID() {
			logs = append(logs, log)
		}
	}
	rankLogsWithData(logs)
	return logs[:slices.IndexFunc(logs, func(log ReplicaLog) bool { return !log.Committed.IsLogOnly })]
}

// canExtend reports whether the log-only log l has every entry that other lacks. A binary that reports no
// previousTerm cannot force a log-only replica.
func (l *ReplicaLog) canExtend(other *ReplicaLog) bool {
	previous := raft.EntryID{Index: l.FirstIndex - 1, Term: l.previousTerm}
	return previous.Term != 0 && (previous.Index <= other.Committed.Index || other.HoldsEntry(previous))
}

// makeRecoveryChoice is makeChoice within a generation, where a log-only replica can be chosen.
func makeRecoveryChoice(ranked []ReplicaLog) Choice {
	choice := makeChoice(ranked)
	for _, log := range listLongerLogs(ranked) {
		if log.canExtend(&ranked[0]) && log.GetRecoveryNumber() == ranked[0].GetRecoveryNumber() {
			return Choice{Log: log, Partner: ranked[0].ID}
		}
	}
	return choice
}

// listDisconnectedVoters returns the nodes of the log-only ones of the ranked logs that end after the chosen log.
func (c *Choice) listDisconnectedVoters(ranked []ReplicaLog) (nodes []base.NodeID) {
	for _, longer := range listLongerLogs(ranked) {
		if c.Log.GetLastID().IsBehind(longer.GetLastID()) {
			nodes = append(nodes, longer.ID.GetNode())
		}
	}
	return nodes
}

// describeDisconnectedLogs returns a clause about the entries that choices delete from running nodes, or "" if there are none.
func (v *clusterView) describeDisconnectedLogs(choices []Choice, logsByShard [][]ReplicaLog) string {
	var names []string
	shardCount := 0
	for _, choice := range choices {
		nodes := choice.listDisconnectedVoters(logsByShard[choice.Log.Shard])
		for _, id := range nodes {
			names = append(names, v.getNodeName(id))
		}
		shardCount += min(len(nodes), 1)
	}
	if shardCount == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf("the recovery also deletes any later writes of %d shards from the third voters on %s, which lack the entries before them",
		shardCount, strings.Join(slices.Compact(names), ", "))
}

// readLogStarts sets the previousTerm of the log-only logs.
func (c *Coordinator) readLogStarts(view *clusterView, logsByShard [][]ReplicaLog) error {
	nodes, err := c.runStep(view, view.listIntact(0, 1),
		&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{LogStarts: true}}})
	for _, node := range nodes {
		for _, start := range node.LogStarts {
			for index := 0; int(start.Shard) < len(logsByShard) && index < len(logsByShard[start.Shard]); index++ {
				if log := &logsByShard[start.Shard][index]; log.ID.GetStore() == node.getStore() && log.Committed.IsLogOnly {
					log.FirstIndex, log.previousTerm = base.LogIndex(start.Index)+1, base.Term(start.Term)
				}
			}
		}
	}
	return err
}
