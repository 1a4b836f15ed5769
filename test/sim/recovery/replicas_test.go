package recovery

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/test/sim"
)

// replicaModel has the states that the replicas of one cluster have had.
type replicaModel struct {
	checksums map[appliedEntry]observedChecksum
	// comparedEntries has the applied entry of each replica at its last comparison.
	comparedEntries map[replicaLocation]raft.EntryID
}

type appliedEntry struct {
	shard base.ShardID
	id    raft.EntryID
}

type observedChecksum struct {
	kv.Checksum
	process *sim.Process
}

type replicaLocation struct {
	shard   base.ShardID
	process *sim.Process
}

func makeReplicaModel() replicaModel {
	return replicaModel{map[appliedEntry]observedChecksum{}, map[replicaLocation]raft.EntryID{}}
}

// visitReplicas calls visit for each running replica with data.
func (s *scenario) visitReplicas(visit func(*sim.Process, base.ShardID)) {
	for _, p := range s.GetNodes() {
		for shard := range base.ShardID(s.Options.ShardCount) {
			if group := p.GetGroup(shard); group != nil && !group.IsLogOnly() && group.GetCommitIndex() > 0 {
				visit(p, shard)
			}
		}
	}
}

// compareReplicas verifies that each replica has the state that any other had at the same applied entry (I17). It calls
// observeChange for those that have applied an entry since the last call, and skips the others unless includesUnchanged is set.
func (s *scenario) compareReplicas(includesUnchanged bool, observeChange func(*sim.Process, base.ShardID)) {
	s.visitReplicas(func(p *sim.Process, shard base.ShardID) {
		state, exists := p.GetNode().GetStore().GetShardState(shard)
		isChanged := s.comparedEntries[replicaLocation{shard, p}] != state.Applied.EntryID
		if !exists || state.Fault != kv.FaultNone || !isChanged && !includesUnchanged {
			return
		}
		s.compareChecksum(p, shard)
		if s.comparedEntries[replicaLocation{shard, p}] = state.Applied.EntryID; isChanged {
			observeChange(p, shard)
		}
	})
}

// compareChecksum skips a replica with unreadable records.
func (s *scenario) compareChecksum(p *sim.Process, shard base.ShardID) {
	image, err := p.GetNode().GetStore().OpenImage(shard)
	if err != nil {
		return
	}
	defer image.Close()
	actual, err := image.ComputeChecksum()
	entry := appliedEntry{shard, image.GetMeta().EntryID}
	switch expected, isKnown := s.checksums[entry]; {
	case err != nil:
	case !isKnown:
		s.checksums[entry] = observedChecksum{actual, p}
	case actual != expected.Checksum:
		s.Failf("I17: at entry=%v, shard=%d has checksum=%+v on %s, but had %+v on %s", entry.id, shard, actual, p, expected.Checksum, expected.process)
	case image.IsLockedAt(base.MaxEpoch):
		s.counts["comparison of replicas within a job or a removal"]++
	}
}
