package failover

import (
	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// This file compares logs, entries and versions across promotions, forced recoveries and imports. Each of those continues
// a shard from one log, drops the entries that this log lacks, and reuses their indexes. So an index orders only entries
// with the same recovery number. From cluster version 4 on, the forced configuration records that log in a raft.Recovery,
// which every later configuration, image and stopped store of the shard carries.

// GetRecoveryNumber returns that of the last entry. A log with a higher one supersedes this log, whatever its length.
func (l *ReplicaLog) GetRecoveryNumber() uint32 { return l.GetLastID().Term.GetRecoveryNumber() }

// ListRecoveries returns the recorded recoveries that the log has passed through, the oldest first.
func (l *ReplicaLog) ListRecoveries() []raft.Recovery {
	if config := l.computeLatest().Config; config != nil {
		return config.Recoveries
	}
	return nil
}

// HasDroppedEntry reports whether a recorded recovery of the log has dropped id, which is committed in some other log.
func (l *ReplicaLog) HasDroppedEntry(id raft.EntryID) bool {
	return raft.HasDroppedEntry(l.ListRecoveries(), id)
}

// AppendRecovery returns the raft.Config.Recoveries of a configuration that continues the log in forcedTerm.
func (l *ReplicaLog) AppendRecovery(kind raft.RecoveryKind, forcedTerm base.Term, clusterVersion version.Version) []raft.Recovery {
	if clusterVersion < version.V4 {
		return nil
	}
	recovery, config := raft.Recovery{Kind: kind, Term: forcedTerm, Committed: l.Committed.EntryID}, l.computeLatest().Config
	for i := range l.Tail {
		if i+1 == len(l.Tail) || l.Tail[i+1].Term != l.Tail[i].Term {
			recovery.TermEnds = append(recovery.TermEnds, l.Tail[i].GetID())
		}
	}
	for _, member := range config.Members {
		if !member.IsLearner() {
			recovery.Voters = append(recovery.Voters, member.ID.GetStore())
		}
	}
	return config.AppendRecovery(recovery)
}

// listRecoveredVersions is listRetainedVersions for the log from which recovery continued, without earlier recoveries.
func listRecoveredVersions(recovery *raft.Recovery) []*twinkvv1.VersionRange {
	ranges, previous := []*twinkvv1.VersionRange{{First: 1, Last: computeEntryVersion(recovery.Committed)}}, recovery.Committed
	for _, end := range recovery.TermEnds {
		if end.Term != previous.Term {
			ranges = append(ranges, &twinkvv1.VersionRange{First: uint64(base.ComputeVersion(end.Term, previous.Index+1))})
		}
		ranges[len(ranges)-1].Last, previous = computeEntryVersion(end), end
	}
	return ranges
}

// removeDroppedVersions returns ranges without the versions that recoveries have dropped within a generation.
// removeUnappliedVersions handles those that a promotion dropped.
func removeDroppedVersions(ranges []*twinkvv1.VersionRange, recoveries []raft.Recovery) []*twinkvv1.VersionRange {
	for _, recovery := range recoveries {
		if !startsGeneration(&recovery) {
			ranges = restrictEarlierVersions(ranges, listRecoveredVersions(&recovery), recovery.Term)
		}
	}
	return ranges
}

func computeGeneration(term base.Term) base.Generation {
	return base.Generation(term.GetRecoveryNumber()/recoveriesPerGeneration + 1)
}

func startsGeneration(recovery *raft.Recovery) bool {
	return computeGeneration(recovery.GetLastID().Term) != computeGeneration(recovery.Term)
}

// restrictEarlierVersions returns ranges without the versions before term that are outside kept. Both lists ascend.
func restrictEarlierVersions(ranges, kept []*twinkvv1.VersionRange, term base.Term) (intersection []*twinkvv1.VersionRange) {
	for _, bounds := range append(kept, &twinkvv1.VersionRange{First: uint64(base.ComputeVersion(term, 0)), Last: ^uint64(0)}) {
		for _, retained := range ranges {
			if first, last := max(bounds.First, retained.First), min(bounds.Last, retained.Last); first <= last {
				intersection = append(intersection, &twinkvv1.VersionRange{First: first, Last: last})
			}
		}
	}
	return intersection
}
