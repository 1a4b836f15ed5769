// Package lineagetest builds replica logs for tests.
package lineagetest

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

const SecondarySite base.SiteID = 1

func MakeReplica(node base.NodeID) base.ReplicaID {
	return base.MakeReplicaID(base.MakeStoreID(node, 1), uint32(node))
}

// MakeConfig has the primary voters 1 and 2, and the given secondary members, of which the first votes.
func MakeConfig(secondaries ...base.NodeID) *raft.Config {
	config := &raft.Config{NextSerial: 100, Members: []raft.Member{{ID: MakeReplica(1), Voter: true}, {ID: MakeReplica(2), Voter: true}}}
	for i, node := range secondaries {
		config.Members = append(config.Members, raft.Member{ID: MakeReplica(node), Site: SecondarySite, Voter: i == 0})
	}
	return config
}

func MakeConfigEntry(secondaries ...base.NodeID) raft.Entry {
	return raft.Entry{Term: 1, Kind: raft.EntryConfig, Data: raft.AppendConfig(nil, MakeConfig(secondaries...))}
}

func MakeMarkerEntry(id base.StateID) raft.Entry {
	return raft.Entry{Term: 1, Kind: raft.EntryMarker, Data: codec.AppendUvarint(nil, id)}
}

// MakeLog returns a log that starts with the members 3 and 4 at index 1, and has committed committedCount of entries.
func MakeLog(node base.NodeID, committedCount int, entries ...raft.Entry) lineage.ReplicaLog {
	log := lineage.ReplicaLog{
		ID: MakeReplica(node), Tail: slices.Clone(entries),
		Committed: raft.ImageMeta{EntryID: raft.EntryID{Index: 1, Term: 1}, Config: MakeConfig(3, 4)},
	}
	for i := range log.Tail {
		log.Tail[i].Index = base.LogIndex(i + 2)
	}
	log.AdvanceCommit(base.LogIndex(committedCount + 1))
	return log
}
