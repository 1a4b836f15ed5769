package lineage

import (
	"cmp"
	"math"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// ReplicaLog describes the end of one replica's log.
type ReplicaLog struct {
	Shard base.ShardID
	ID    base.ReplicaID
	// Committed is the state at the replica's commit index. Its Config is never nil.
	Committed raft.ImageMeta
	// Tail holds the entries after Committed, without the data and the times of commands.
	Tail []raft.Entry
	// FirstIndex is the first entry that a log-only replica can send to another. It is zero for a replica with data.
	FirstIndex base.LogIndex
	// PreviousTerm is that of the entry before FirstIndex. It is zero until Coordinator.readLogStarts sets it.
	PreviousTerm base.Term
	// reappliedPositions is empty until ReadReappliedPositions sets it.
	reappliedPositions []base.Version
}

// DescribeLog returns the ReplicaLog of group. It returns false for a replica that holds no state yet.
func DescribeLog(shard base.ShardID, group *raft.Group) (ReplicaLog, bool) {
	log := ReplicaLog{Shard: shard, ID: group.GetID(), Committed: group.GetAppliedMeta()}
	for _, entry := range group.GetEntries(log.Committed.Index+1, group.GetLastID().Index, math.MaxInt) {
		if entry.Kind == raft.EntryNormal {
			entry.Data, entry.Time, entry.HasExactTime = nil, 0, false
		}
		log.Tail = append(log.Tail, entry)
	}
	log.AdvanceCommit(group.GetCommitIndex())
	return log, log.Committed.Config != nil
}

// AdvanceCommit folds the entries up to index into Committed.
func (l *ReplicaLog) AdvanceCommit(index base.LogIndex) {
	for ; len(l.Tail) > 0 && l.Tail[0].Index <= index; l.Tail = l.Tail[1:] {
		l.Committed.Advance(&l.Tail[0])
	}
}

// ComputeLatest returns the state after the last entry, committed or not.
func (l *ReplicaLog) ComputeLatest() raft.ImageMeta {
	latest := *l
	latest.AdvanceCommit(math.MaxUint64)
	return latest.Committed
}

// GetLastID returns the ID of the last entry.
func (l *ReplicaLog) GetLastID() raft.EntryID {
	if len(l.Tail) == 0 {
		return l.Committed.EntryID
	}
	return l.Tail[len(l.Tail)-1].GetID()
}

// HoldsEntry reports whether the log has id, which must not be below its commit index.
func (l *ReplicaLog) HoldsEntry(id raft.EntryID) bool {
	offset := id.Index - l.Committed.Index
	return id == l.Committed.EntryID || offset > 0 && offset <= base.LogIndex(len(l.Tail)) && l.Tail[offset-1].Term == id.Term
}

func ComputeEntryVersion(id raft.EntryID) uint64 {
	return uint64(base.ComputeVersion(id.Term, id.Index))
}

// listRetainedVersions returns ascending ranges that contain the version of an acknowledged write exactly if the
// log holds that write.
//
// An acknowledged write is committed, and versions increase along the committed log, so one range covers the
// committed prefix. The tail needs a range for each term: it can end in a higher term than a write that committed
// without this replica, whose version then lies between two ranges.
func (l *ReplicaLog) listRetainedVersions() []*twinkvv1.VersionRange {
	current, term := &twinkvv1.VersionRange{First: 1, Last: ComputeEntryVersion(l.Committed.EntryID)}, l.Committed.Term
	ranges := []*twinkvv1.VersionRange{current}
	for _, entry := range l.Tail {
		if entry.Kind != raft.EntryNormal {
			continue
		}
		version := ComputeEntryVersion(entry.GetID())
		if entry.Term != term {
			current, term = &twinkvv1.VersionRange{First: version}, entry.Term
			ranges = append(ranges, current)
		}
		current.Last = version
	}
	return l.removeUnappliedVersions(RemoveDroppedVersions(ranges, l.ListRecoveries()))
}

// ListMembers returns the members of every configuration from the commit index onward, with repetitions.
func (l *ReplicaLog) ListMembers() []raft.Member {
	members := slices.Clone(l.Committed.Config.Members)
	for i := range l.Tail {
		if l.Tail[i].Kind == raft.EntryConfig {
			members = append(members, l.Tail[i].DecodeConfig().Members...)
		}
	}
	return members
}

// RankLogs sorts the surviving logs of one shard, best first, and raises the commit index of the best one
// to the highest that any survivor knows.
//
// The best log has the highest (last term, last index) among those that hold that committed entry. The
// restriction matters: a log can end in a higher term than a committed entry that it conflicts with.
//
// Logs with a lower recovery number follow the others and supply no commit index, because a forced recovery may have
// dropped their committed entries. Log-only replicas come last. The result is logs, or nil if all are log-only.
func RankLogs(logs []ReplicaLog) []ReplicaLog {
	dataCount := 0
	for i := range logs {
		if !logs[i].Committed.IsLogOnly {
			logs[dataCount], logs[i] = logs[i], logs[dataCount]
			dataCount++
		}
	}
	if dataCount == 0 {
		return nil
	}
	slices.SortFunc(logs[:dataCount], func(a, b ReplicaLog) int { return cmp.Compare(b.GetRecoveryNumber(), a.GetRecoveryNumber()) })
	for first, end := 0, 1; end <= dataCount; end++ {
		if end == dataCount || logs[end].GetRecoveryNumber() != logs[first].GetRecoveryNumber() {
			rankLogsWithData(logs[first:end])
			first = end
		}
	}
	return logs
}

func rankLogsWithData(logs []ReplicaLog) {
	committed := slices.MaxFunc(logs, func(a, b ReplicaLog) int { return cmp.Compare(a.Committed.Index, b.Committed.Index) }).Committed.EntryID
	slices.SortFunc(logs, func(a, b ReplicaLog) int {
		if holds := a.HoldsEntry(committed); holds != b.HoldsEntry(committed) {
			if holds {
				return -1
			}
			return 1
		}
		lastA, lastB := a.GetLastID(), b.GetLastID()
		return cmp.Or(cmp.Compare(lastB.Term, lastA.Term), cmp.Compare(lastB.Index, lastA.Index), cmp.Compare(a.ID.GetSerial(), b.ID.GetSerial()), cmp.Compare(a.ID, b.ID))
	})
	logs[0].AdvanceCommit(committed.Index)
}

// PreferLog moves to the front the first of the ranked logs that equals the best one and satisfies isPreferred.
func PreferLog(ranked []ReplicaLog, isPreferred func(ReplicaLog) bool) {
	index := slices.IndexFunc(ranked, func(log ReplicaLog) bool {
		return !log.Committed.IsLogOnly && log.GetLastID() == ranked[0].GetLastID() && isPreferred(log)
	})
	if index > 0 {
		preferred := ranked[index]
		preferred.AdvanceCommit(ranked[0].Committed.Index)
		copy(ranked[1:], ranked[:index])
		ranked[0] = preferred
	}
}

// FindCommandEpochAfter returns the epoch of the tail's first command after index, or base.MaxEpoch.
func (l *ReplicaLog) FindCommandEpochAfter(index base.LogIndex) base.Epoch {
	for _, entry := range l.Tail {
		if entry.Index > index && entry.Kind == raft.EntryNormal {
			return entry.Epoch
		}
	}
	return base.MaxEpoch
}

// NamesLaterStore reports whether the log has a member on the node of store with a higher store serial.
func (l *ReplicaLog) NamesLaterStore(store base.StoreID) bool {
	for _, member := range l.ListMembers() {
		if member.ID.GetNode() == store.GetNode() && member.ID.GetStore() > store {
			return true
		}
	}
	return false
}

// ListMemberNodes returns the nodes of site that the log names as members from its commit index onward.
func (l *ReplicaLog) ListMemberNodes(site base.SiteID) (nodes []base.NodeID) {
	for _, member := range l.ListMembers() {
		if member.Site == site {
			nodes = append(nodes, member.ID.GetNode())
		}
	}
	return nodes
}

// FindProvenEnd returns the index of the last entry that no leader can have overwritten. A log that does not know its own
// recovery to have committed is kept whole, because that recovery has chosen its entries.
func (l *ReplicaLog) FindProvenEnd() base.LogIndex {
	if l.Committed.Term.GetRecoveryNumber() != l.GetRecoveryNumber() {
		return l.GetLastID().Index
	}
	return l.Committed.Index
}

// DescribeShard returns the part of an AffectedShard that the ranked logs determine.
func DescribeShard(shard int, logs []ReplicaLog) *twinkvv1.AffectedShard {
	affected := &twinkvv1.AffectedShard{Shard: uint32(shard), Unavailable: len(logs) == 0}
	if len(logs) > 0 {
		ranges := logs[0].listRetainedVersions()
		affected.RetainedVersions = ranges
		affected.LastRetainedVersion = new(ranges[len(ranges)-1].Last)
		affected.LastCommittedVersion = new(ComputeEntryVersion(logs[0].Committed.EntryID))
	}
	return affected
}
