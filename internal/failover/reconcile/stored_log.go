package reconcile

import (
	"cmp"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// storedLog describes the replica of one shard in a stopped store, so that a task can choose a store without opening it.
type storedLog struct {
	lineage.ReplicaLog
	sourceIndex int
	// firstIndex is the first entry of the archive and the log together, and appliedIndex that of the stored keys.
	firstIndex, appliedIndex base.LogIndex
	// archivePrevious is the committed entry before the archive, or zero. logPrevious is the one before the log.
	archivePrevious, logPrevious raft.EntryID
	// sharedIndex is the last entry that is known to be in the best log too. Later entries were never committed, or
	// another store has them.
	sharedIndex base.LogIndex
	// inferredRecovery is the result of inferRecovery, if the log has passed an unrecorded recovery that the promoted one has not.
	inferredRecovery *raft.Recovery
	// usesTransactions is set if the replica has ever had a step of a multi-tag transaction.
	usesTransactions bool
}

func (l *storedLog) hasData() bool { return !l.Committed.IsLogOnly }

// holdsIndex reports whether l has the entry of the best log at index.
func (l *storedLog) holdsIndex(index base.LogIndex) bool {
	return l.firstIndex <= index && index <= l.sharedIndex
}

// getSharedID returns the entry at sharedIndex.
func (l *storedLog) getSharedID() raft.EntryID {
	if l.sharedIndex == l.Committed.Index {
		return l.Committed.EntryID
	}
	return l.Tail[l.sharedIndex-l.Committed.Index-1].GetID()
}

// describeStoredLog returns nil if store has no state of shard. choice is nil for an unavailable shard.
func describeStoredLog(store *offline.Store, sourceIndex int, shard base.ShardID, choice *lineage.Choice) (*storedLog, error) {
	group, err := store.LoadGroup(shard)
	if group == nil {
		return nil, err
	}
	described, hasState := lineage.DescribeLog(shard, group)
	if !hasState {
		return nil, nil
	}
	state, _ := store.State.GetShardState(shard)
	log := &storedLog{ReplicaLog: described, sourceIndex: sourceIndex, firstIndex: group.GetFirstIndex(), appliedIndex: state.Applied.Index}
	log.logPrevious.Index = log.firstIndex - 1
	log.logPrevious.Term, _ = group.GetEntryTerm(log.logPrevious.Index)
	summary, _ := store.State.GetTransactionSummary(shard)
	if log.usesTransactions = summary.IsUsed; !summary.IsUsed && max(log.appliedIndex, log.logPrevious.Index) < group.GetLastID().Index {
		unapplied := group.GetEntries(max(log.appliedIndex, log.logPrevious.Index)+1, group.GetLastID().Index, math.MaxInt)
		log.usesTransactions = slices.ContainsFunc(unapplied, intents.HasSteps)
	}
	if state.ArchiveFirst != 0 && state.ArchiveLast+1 >= log.firstIndex {
		log.firstIndex = min(log.firstIndex, state.ArchiveFirst)
		// A step that needs a damaged archive reports the error.
		log.archivePrevious, _, _ = store.State.ReadArchive(shard, state.ArchiveFirst, 1)
	}
	if choice != nil && log.GetRecoveryNumber() > choice.Log.GetRecoveryNumber() && !hasRecordAfter(log.ListRecoveries(), choice.Log.GetLastID()) {
		log.inferredRecovery = openReplica{&shardTask{shard: shard}, log, group, store.State}.inferRecovery(&choice.Log)
	}
	return log, nil
}

// rankStoredLogs returns logs with the best one first. Unlike a promotion, it may prefer a log-only replica.
func rankStoredLogs(logs []*storedLog) (ranked []*storedLog) {
	var described []lineage.ReplicaLog
	for _, log := range logs {
		described = append(described, log.ReplicaLog)
		described[len(described)-1].Committed.IsLogOnly = false
	}
	for _, next := range lineage.RankLogs(described) {
		ranked = append(ranked, logs[slices.IndexFunc(logs, func(log *storedLog) bool { return log.ID == next.ID })])
	}
	return ranked
}

// hasConfig is false for a store with offline.Store.StateDamage, unless it has logged a committed configuration.
func hasConfig(log *lineage.ReplicaLog) bool {
	return log.Committed.Config != nil && len(log.Committed.Config.Members) > 0
}

// inferBestConfig gives the first of logs, if it lacks its committed configuration, that of another log which reaches
// the entry before its first one.
func inferBestConfig(logs []*storedLog, retained *lineage.ReplicaLog) {
	if len(logs) == 0 || hasConfig(&logs[0].ReplicaLog) {
		return
	}
	best, others := logs[0], []*lineage.ReplicaLog{retained}
	for _, log := range logs[1:] {
		others = append(others, &log.ReplicaLog)
	}
	for _, other := range others {
		if hasConfig(other) && (other.Committed.Index >= best.logPrevious.Index || other.HoldsEntry(best.logPrevious)) {
			state := other.Committed
			for index := 0; state.Index < best.logPrevious.Index; index++ {
				state.Advance(&other.Tail[index])
			}
			best.Committed.Config = state.Config
		}
	}
}

// listLaterConfigs returns the configurations of log under which an entry after commitIndex may have committed.
func listLaterConfigs(log *lineage.ReplicaLog, commitIndex base.LogIndex) (configs []*raft.Config) {
	if log.Committed.Index == commitIndex {
		configs = append(configs, log.Committed.Config)
	}
	recoveryNumber := log.Committed.Term.GetRecoveryNumber()
	for _, entry := range log.Tail {
		if entry.Term.GetRecoveryNumber() != recoveryNumber { // The voters before a forced configuration never commit again.
			configs, recoveryNumber = nil, entry.Term.GetRecoveryNumber()
		}
		// The missing voters may have committed the entry, and have left a joint configuration.
		if entry.Kind == raft.EntryConfig && entry.Index > commitIndex {
			config := entry.DecodeConfig()
			for index := range config.Members {
				config.Members[index].OutgoingVoter = false
			}
			configs = append(configs, config)
		}
	}
	return configs
}

// coversEveryMajority reports whether logs, which are ranked, and the promoted stores include a voter of every majority.
// Otherwise a write may have committed on the other disks alone. retained may know later voters than logs do.
func coversEveryMajority(logs []*storedLog, retained *lineage.ReplicaLog, promotedStores []uint32) bool {
	if len(logs) == 0 || !hasConfig(&logs[0].ReplicaLog) {
		return false
	}
	var configs []*raft.Config
	latest := listLatestLogs(retained, logs[:1])
	for _, log := range latest {
		configs = append(configs, listLaterConfigs(log, max(latest[0].Committed.Index, latest[len(latest)-1].Committed.Index))...)
	}
	return !slices.ContainsFunc(configs, func(config *raft.Config) bool {
		var missingMembers uint16
		for index, member := range config.Members {
			if !isReplicaRead(member, logs, promotedStores) {
				missingMembers |= 1 << index
			}
		}
		return config.IsQuorum(missingMembers)
	})
}

// isReplicaRead reports whether the entries of member are retained or in logs. A promotion retains no log-only replica.
func isReplicaRead(member raft.Member, logs []*storedLog, promotedStores []uint32) bool {
	return !member.LogOnly && slices.Contains(promotedStores, uint32(member.ID.GetStore())) ||
		slices.ContainsFunc(logs, func(log *storedLog) bool { return log.ID == member.ID })
}

// hasUnreadReplica takes the arguments with which coversEveryMajority was true. It ignores members without data.
func hasUnreadReplica(logs []*storedLog, retained *lineage.ReplicaLog, promotedStores []uint32) bool {
	latest := slices.MaxFunc(listLatestLogs(retained, logs[:1]), func(a, b *lineage.ReplicaLog) int {
		return cmp.Compare(a.Committed.Index, b.Committed.Index)
	})
	return slices.ContainsFunc(latest.Committed.Config.Members, func(member raft.Member) bool {
		return !member.LogOnly && !isReplicaRead(member, logs, promotedStores)
	})
}

// knownTerms maps each term to an index at which the best log is known to have an entry of that term. One leader
// appended all entries of a term, so the best log also has each earlier entry of that term.
type knownTerms map[base.Term]base.LogIndex

func (k knownTerms) addEntry(id raft.EntryID) { k[id.Term] = max(k[id.Term], id.Index) }

// countSharedEntries returns the number of entries at the start of tail that are known to be in the best log.
func (k knownTerms) countSharedEntries(tail []raft.Entry) int {
	count := len(tail)
	for count > 0 && tail[count-1].Index > k[tail[count-1].Term] {
		count--
	}
	return count
}

// findSharedEntries sets the sharedIndex of each of logs, which are ranked.
func findSharedEntries(logs []*storedLog) knownTerms {
	known := knownTerms{}
	known.addEntry(logs[0].GetLastID())
	for _, log := range logs {
		known.addEntry(log.Committed.EntryID)
		known.addEntry(log.archivePrevious)
	}
	for _, log := range logs {
		shared := log.Tail[:known.countSharedEntries(log.Tail)]
		log.sharedIndex = log.Committed.Index + base.LogIndex(len(shared))
		for index := range shared {
			known.addEntry(shared[index].GetID())
		}
	}
	return known
}
