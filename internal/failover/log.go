package failover

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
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
	// previousTerm is that of the entry before FirstIndex. It is zero until Coordinator.readLogStarts sets it.
	previousTerm base.Term
	// reappliedPositions is empty until ReadReappliedPositions sets it.
	reappliedPositions []base.Version
}

const (
	// In a plan from below version.V5, the encoded shard can have undoTargetBit and heldUndoBit. An epoch then follows
	// the log, which Choice.Undo repeats.
	undoTargetBit = 1 << (32 + iota)
	heldUndoBit
	// positionsBit is set if the encoding ends with reappliedPositions, which need version.V4.
	positionsBit
)

// DescribeLog returns the ReplicaLog of group. It returns false for a replica that holds no state yet.
func DescribeLog(shard base.ShardID, group *raft.Group) (ReplicaLog, bool) {
	log := ReplicaLog{Shard: shard, ID: group.GetID(), Committed: group.GetAppliedMeta()}
	for _, entry := range group.GetEntries(log.Committed.Index+1, group.GetLastID().Index, math.MaxInt) {
		if entry.Kind == raft.EntryNormal {
			entry.Data, entry.Time, entry.HasExactTime = nil, 0, false
		}
		log.Tail = append(log.Tail, entry)
	}
	log.advanceCommit(group.GetCommitIndex())
	return log, log.Committed.Config != nil
}

// advanceCommit folds the entries up to index into Committed.
func (l *ReplicaLog) advanceCommit(index base.LogIndex) {
	for ; len(l.Tail) > 0 && l.Tail[0].Index <= index; l.Tail = l.Tail[1:] {
		l.Committed.Advance(&l.Tail[0])
	}
}

// computeLatest returns the state after the last entry, committed or not.
func (l *ReplicaLog) computeLatest() raft.ImageMeta {
	latest := *l
	latest.advanceCommit(math.MaxUint64)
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

func computeEntryVersion(id raft.EntryID) uint64 {
	return uint64(base.ComputeVersion(id.Term, id.Index))
}

// listRetainedVersions returns ascending ranges that contain the version of an acknowledged write exactly if the
// log holds that write.
//
// An acknowledged write is committed, and versions increase along the committed log, so one range covers the
// committed prefix. The tail needs a range for each term: it can end in a higher term than a write that committed
// without this replica, whose version then lies between two ranges.
func (l *ReplicaLog) listRetainedVersions() []*twinkvv1.VersionRange {
	current, term := &twinkvv1.VersionRange{First: 1, Last: computeEntryVersion(l.Committed.EntryID)}, l.Committed.Term
	ranges := []*twinkvv1.VersionRange{current}
	for _, entry := range l.Tail {
		if entry.Kind != raft.EntryNormal {
			continue
		}
		version := computeEntryVersion(entry.GetID())
		if entry.Term != term {
			current, term = &twinkvv1.VersionRange{First: version}, entry.Term
			ranges = append(ranges, current)
		}
		current.Last = version
	}
	return l.removeUnappliedVersions(removeDroppedVersions(ranges, l.ListRecoveries()))
}

// listMembers returns the members of every configuration from the commit index onward, with repetitions.
func (l *ReplicaLog) listMembers() []raft.Member {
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
	logs[0].advanceCommit(committed.Index)
}

func appendLogs(buffer []byte, logs []ReplicaLog) []byte {
	for _, log := range logs {
		flaggedShard := uint64(log.Shard)
		if len(log.reappliedPositions) > 0 {
			flaggedShard |= positionsBit
		}
		buffer = raft.AppendReplicaID(codec.AppendUvarint(buffer, flaggedShard), log.ID)
		buffer = raft.AppendEntries(raft.AppendImageMeta(buffer, log.Committed), log.Tail)
		if log.Committed.IsLogOnly {
			buffer = codec.AppendUvarint(buffer, log.FirstIndex)
		}
		if len(log.reappliedPositions) > 0 {
			buffer = codec.AppendUvarint(buffer, len(log.reappliedPositions))
		}
		for _, position := range log.reappliedPositions {
			buffer = codec.AppendUvarint(buffer, position)
		}
	}
	return buffer
}

// decodeLogs decodes the logs of a response or a plan. Their shards must be below shardCount.
func decodeLogs(data []byte, shardCount int) ([]ReplicaLog, error) {
	var logs []ReplicaLog
	reader := codec.MakeReader(data)
	for reader.GetRemaining() > 0 {
		flaggedShard := reader.ReadUvarint()
		shard := flaggedShard &^ (undoTargetBit | heldUndoBit | positionsBit)
		log := ReplicaLog{
			Shard: base.ShardID(shard), ID: raft.ReadReplicaID(&reader),
			Committed: raft.ReadImageMeta(&reader), Tail: raft.ReadEntries(&reader, nil),
		}
		if log.Committed.IsLogOnly {
			log.FirstIndex = base.LogIndex(reader.ReadUvarint())
		}
		if flaggedShard&undoTargetBit != 0 {
			base.ReadEpoch(&reader)
		}
		if flaggedShard&positionsBit != 0 {
			for range reader.ReadBounded(exportedGenerationCount) {
				log.reappliedPositions = append(log.reappliedPositions, base.Version(reader.ReadUvarint()))
			}
		}
		if shard >= uint64(shardCount) || log.Committed.Config == nil || len(log.Tail) > 0 && log.Tail[0].Index != log.Committed.Index+1 {
			reader.Fail()
		}
		logs = append(logs, log)
	}
	if err := reader.GetError(); err != nil {
		return nil, fmt.Errorf("decode replica logs for shardCount=%d: %w", shardCount, err)
	}
	return logs, nil
}
