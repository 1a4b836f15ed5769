package lineage

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// RankAcrossRecoveries is RankLogs without the logs that predate a forced recovery of the shard. Their committed
// entries may have been dropped.
func RankAcrossRecoveries(logs []ReplicaLog) []ReplicaLog {
	ranked := RankLogs(logs)
	if len(ranked) == 0 {
		return nil
	}
	latest := ranked[0].GetRecoveryNumber()
	return slices.DeleteFunc(ranked, func(log ReplicaLog) bool { return log.GetRecoveryNumber() < latest })
}

// HasEveryCommittedEntry reports whether the first of the ranked logs is proven to have every entry that has committed. It
// must be at least as good as the undamaged logs of a majority of its voters.
func HasEveryCommittedEntry(ranked []ReplicaLog, servedNumber uint32, isDamaged func(ReplicaLog) bool) bool {
	best, witnesses := &ranked[0], slices.DeleteFunc(slices.Clone(ranked), isDamaged)
	for _, longer := range ListLongerLogs(ranked) {
		if longer.Committed.Index > best.Committed.Index && !best.HoldsEntry(longer.Committed.EntryID) {
			return false
		}
		witnesses = slices.DeleteFunc(witnesses, func(log ReplicaLog) bool { return log.ID == longer.ID })
	}
	_, hasMajority := findAbsentVoters(best.ComputeLatest().Config, witnesses)
	return hasMajority && best.GetRecoveryNumber() >= servedNumber
}

// CanElectLeader reports whether the replicas of the ranked logs continue without being forced.
func CanElectLeader(ranked []ReplicaLog) bool {
	// A log-only voter could be elected, but it could never hand over to a replica that ends before its first entry.
	nextIndex := ranked[0].GetLastID().Index + 1
	ranked = slices.DeleteFunc(slices.Clone(ranked), func(log ReplicaLog) bool { return log.FirstIndex > nextIndex })
	_, hasMajority := FindDeadVoters(ranked)
	return hasMajority || canRecoverWithoutBest(ranked)
}

// FindDeadVoters returns the voters in the longest log's latest configuration that reported no log, and
// whether the others are a majority of both of its voter sets.
func FindDeadVoters(ranked []ReplicaLog) (dead []base.NodeID, hasMajority bool) {
	longest := ranked[0]
	for _, log := range ranked {
		if log.Committed.IsLogOnly && longest.GetLastID().IsBehind(log.GetLastID()) {
			longest = log
		}
	}
	return findAbsentVoters(longest.ComputeLatest().Config, ranked)
}

// HasMajority reports whether the replicas of logs are a majority of config.
func HasMajority(config *raft.Config, logs []ReplicaLog) bool {
	_, hasMajority := findAbsentVoters(config, logs)
	return hasMajority
}

func findAbsentVoters(config *raft.Config, logs []ReplicaLog) (dead []base.NodeID, hasMajority bool) {
	// Each margin is the number of live voters less the number of dead ones.
	var incomingMargin, outgoingMargin int
	for _, member := range config.Members {
		weight := 1
		if !member.IsLearner() && !slices.ContainsFunc(logs, func(log ReplicaLog) bool { return log.ID == member.ID }) {
			weight, dead = -1, append(dead, member.ID.GetNode())
		}
		if member.Voter {
			incomingMargin += weight
		}
		if member.OutgoingVoter {
			outgoingMargin += weight
		}
	}
	return dead, incomingMargin > 0 && (outgoingMargin > 0 || !config.IsJoint())
}

// canRecoverWithoutBest reports whether the other survivors are a majority of an earlier configuration.
// They then elect a leader by themselves, which a forced configuration would conflict with.
func canRecoverWithoutBest(ranked []ReplicaLog) bool {
	if len(ranked) < 2 || ranked[1].GetLastID().Term.GetRecoveryNumber() != ranked[0].GetLastID().Term.GetRecoveryNumber() {
		return false
	}
	_, hasMajority := FindDeadVoters(ranked[1:])
	return hasMajority
}
