package lineage

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A log-only voter can hold acknowledged entries that no surviving replica with data has. If its entries connect to such a
// replica, a forced recovery makes it the leader. It then sends them to that replica, and hands over as after any election.

// ListLongerLogs returns the log-only ones of the ranked logs that would rank above the first if they had data, best first.
func ListLongerLogs(ranked []ReplicaLog) []ReplicaLog {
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
// PreviousTerm cannot force a log-only replica.
func (l *ReplicaLog) canExtend(other *ReplicaLog) bool {
	previous := raft.EntryID{Index: l.FirstIndex - 1, Term: l.PreviousTerm}
	return previous.Term != 0 && (previous.Index <= other.Committed.Index || other.HoldsEntry(previous))
}

// MakeRecoveryChoice is MakeChoice within a generation, where a log-only replica can be chosen.
func MakeRecoveryChoice(ranked []ReplicaLog) Choice {
	choice := MakeChoice(ranked)
	for _, log := range ListLongerLogs(ranked) {
		if log.canExtend(&ranked[0]) && log.GetRecoveryNumber() == ranked[0].GetRecoveryNumber() {
			return Choice{Log: log, Partner: ranked[0].ID}
		}
	}
	return choice
}

// ListDisconnectedVoters returns the nodes of the log-only ones of the ranked logs that end after the chosen log.
func (c *Choice) ListDisconnectedVoters(ranked []ReplicaLog) (nodes []base.NodeID) {
	for _, longer := range ListLongerLogs(ranked) {
		if c.Log.GetLastID().IsBehind(longer.GetLastID()) {
			nodes = append(nodes, longer.ID.GetNode())
		}
	}
	return nodes
}
