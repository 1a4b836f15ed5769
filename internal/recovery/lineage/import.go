package lineage

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// ImportedShard describes the replica that an import creates.
type ImportedShard struct {
	Shard base.ShardID
	// Log is that of the stopped store.
	Log *ReplicaLog
	// Meta is that of the image.
	Meta raft.ImageMeta
	// Term is that of the forced configuration, whose only voter with data is the new replica.
	Term base.Term
	// Learner and SecondVoter are the other members of that configuration, or zero.
	Learner, SecondVoter base.ReplicaID
	// HasOccupiedHost is set if another running primary node has a replica that cannot follow the image. That node hosts
	// no second voter, but it copies the shard at once. A sole voter refuses writes until then.
	HasOccupiedHost bool
	// MinSerial exceeds the serial number of every earlier member.
	MinSerial uint32
	// MinEpoch is a lower bound for the forced configuration.
	MinEpoch base.Epoch
}

// MakeConfig returns the forced configuration, in which id is the imported replica.
func (s *ImportedShard) MakeConfig(id base.ReplicaID, cluster *topology.Topology) *raft.Config {
	config := &raft.Config{
		Members:    []raft.Member{{ID: id, Site: cluster.FindNode(id.GetNode()).Site, Voter: true}},
		NextSerial: id.GetSerial() + 1,
	}
	if node := cluster.FindNode(s.Learner.GetNode()); node != nil && node.ID != id.GetNode() {
		config.Members = append(config.Members, raft.Member{ID: s.Learner, Site: node.Site})
	}
	appendSecondVoter(config, s.SecondVoter, s.Meta.Config, cluster)
	if s.HasOccupiedHost {
		config.RequirePartner()
	}
	s.Log.RecordRecovery(config, raft.RecoveryImport, s.Term, cluster)
	return config
}

// ComputeImportTerm returns the term in which a shard continues from log, in minRecoveryNumber or a later recovery number. It
// skips the first epoch of generation, in which the shard may have served from another log.
func ComputeImportTerm(log *ReplicaLog, generation base.Generation, minRecoveryNumber uint32) (base.Term, error) {
	term := (&Choice{Log: *log, MinRecoveryNumber: max(ComputeFirstRecoveryNumber(generation)+1, minRecoveryNumber)}).ComputeTerm(generation)
	return term, CheckRecoveryLimit(int(log.Shard), term, generation)
}
