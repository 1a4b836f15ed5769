package lineage

import (
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// This file compares logs, entries and versions across promotions, forced recoveries and imports. Each of those continues
// a shard from one log, drops the entries that this log lacks, and reuses their indexes. So an index orders only entries
// with the same recovery number. The forced configuration records that log in a raft.Recovery,
// which every later configuration, image and stopped store of the shard carries.

// GetRecoveryNumber returns that of the last entry. A log with a higher one supersedes this log, whatever its length.
func (l *ReplicaLog) GetRecoveryNumber() uint32 { return l.GetLastID().Term.GetRecoveryNumber() }

// ListRecoveries returns the recorded recoveries that the log has passed through, the oldest first.
func (l *ReplicaLog) ListRecoveries() []raft.Recovery {
	if config := l.ComputeLatest().Config; config != nil {
		return config.Recoveries
	}
	return nil
}

// HasDroppedEntry reports whether a recorded recovery of the log has dropped id, which is committed in some other log.
func (l *ReplicaLog) HasDroppedEntry(id raft.EntryID) bool {
	return raft.HasDroppedEntry(l.ListRecoveries(), id)
}

// RecordRecovery sets the Recoveries of forced, a configuration that continues the log in forcedTerm. It returns the last of them.
func (l *ReplicaLog) RecordRecovery(forced *raft.Config, kind raft.RecoveryKind, forcedTerm base.Term, cluster *topology.Topology) *raft.Recovery {
	recovery, config := raft.Recovery{Kind: kind, Term: forcedTerm, Committed: l.Committed.EntryID}, l.ComputeLatest().Config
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
	if kind != raft.RecoveryPromotion { // A promotion deletes the replicas that it omits.
		recovery.Detached = l.listDetachedStores(forced, cluster)
	}
	forced.Recoveries = config.AppendRecovery(recovery)
	return &forced.Recoveries[len(forced.Recoveries)-1]
}

// listDetachedStores returns raft.Recovery.Detached for forced. It omits the stores that cluster shows to be replaced.
func (l *ReplicaLog) listDetachedStores(forced *raft.Config, cluster *topology.Topology) []base.StoreID {
	stores := slices.Clone(l.ComputeLatest().Config.ListDetachedStores())
	for _, member := range l.ListMembers() { // A log-only member may have copied the data.
		stores = append(stores, member.ID.GetStore())
	}
	slices.Sort(stores)
	return slices.DeleteFunc(slices.Compact(stores), func(store base.StoreID) bool {
		node, member := cluster.FindNode(store.GetNode()), forced.FindNode(store.GetNode())
		return node == nil || node.GetStore() > store || member != nil && !member.LogOnly
	})
}

// ListRecoveredVersions is listRetainedVersions for the log from which recovery continued, without earlier recoveries.
func ListRecoveredVersions(recovery *raft.Recovery) []*twinkvv1.VersionRange {
	ranges, previous := []*twinkvv1.VersionRange{{First: 1, Last: ComputeEntryVersion(recovery.Committed)}}, recovery.Committed
	for _, end := range recovery.TermEnds {
		if end.Term != previous.Term {
			ranges = append(ranges, &twinkvv1.VersionRange{First: uint64(base.ComputeVersion(end.Term, previous.Index+1))})
		}
		ranges[len(ranges)-1].Last, previous = ComputeEntryVersion(end), end
	}
	return ranges
}

// RemoveDroppedVersions returns ranges without the versions that recoveries have dropped within a generation.
// removeUnappliedVersions handles those that a promotion dropped.
func RemoveDroppedVersions(ranges []*twinkvv1.VersionRange, recoveries []raft.Recovery) []*twinkvv1.VersionRange {
	for _, recovery := range recoveries {
		if !startsGeneration(&recovery) {
			ranges = restrictEarlierVersions(ranges, ListRecoveredVersions(&recovery), recovery.Term)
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

func CheckRecoveryLimit(shard int, forcedTerm base.Term, generation base.Generation) error {
	if forcedTerm.GetRecoveryNumber() >= ComputeFirstRecoveryNumber(generation+1) {
		return fmt.Errorf("shard=%d has reached the limit of %d forced recoveries in generation %d",
			shard, recoveriesPerGeneration-1, generation)
	}
	return nil
}

// PrecedesGeneration reports whether term belongs to a generation before generation. A version cannot tell that, because
// a restore skips the versions of several generations.
func PrecedesGeneration(term base.Term, generation base.Generation) bool {
	return term < ComputeFirstTerm(generation)
}

// ListPromotionCommands returns the commands that follow the forced configuration of a log that ends in lastTerm: a
// promotion marker if the shard enters the generation of cluster, and otherwise none.
func ListPromotionCommands(lastTerm base.Term, cluster *topology.Topology) [][]byte {
	if !PrecedesGeneration(lastTerm, cluster.Generation) {
		return nil
	}
	if cluster.ClusterVersion < version.V5 {
		return [][]byte{command.AppendVersion4PromotionMarker(nil)}
	}
	if cluster.ClusterVersion < version.V6 {
		return [][]byte{command.AppendVersion5PromotionMarker(nil)}
	}
	return [][]byte{command.AppendPromotionMarker(nil, uint64(min(maxPinnedRequestsPerCluster/max(len(cluster.Layouts), 1), maxPinnedRequestsPerShard)))}
}

// These bound the expired request IDs that one promotion keeps in one copy of the data. A salvage holds those of a shard in memory.
const (
	maxPinnedRequestsPerCluster = 1 << 28
	maxPinnedRequestsPerShard   = 1 << 22
)
