package failover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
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
		Recoveries: s.Log.AppendRecovery(raft.RecoveryImport, s.Term, cluster.ClusterVersion),
	}
	if node := cluster.FindNode(s.Learner.GetNode()); node != nil && node.ID != id.GetNode() {
		config.Members = append(config.Members, raft.Member{ID: s.Learner, Site: node.Site})
	}
	appendSecondVoter(config, s.SecondVoter, cluster)
	return config
}

// ShardInstaller stages the image of one ImportedShard.
type ShardInstaller interface {
	// WriteChunk calls done when the chunk is staged or, if isLast is set, when the replica is durable.
	WriteChunk(data []byte, isLast bool, done func(error))
}

// ComputeImportTerm returns the term in which a shard continues from log, in minRecoveryNumber or a later recovery number. It
// skips the first epoch of generation, in which the shard may have served from another log.
func ComputeImportTerm(log *ReplicaLog, generation base.Generation, minRecoveryNumber uint32) (base.Term, error) {
	term := (&Choice{Log: *log, MinRecoveryNumber: max(computeFirstRecoveryNumber(generation)+1, minRecoveryNumber)}).computeTerm(generation)
	return term, checkRecoveryLimit(int(log.Shard), term, generation)
}

func (p *Participant) importChunk(state *failoverpb.NodeState, chunk *failoverpb.ImportChunk, done func(error)) {
	logs, err := decodeLogs(chunk.GetLog(), int(state.Membership.GetTopology().GetShardCount()))
	if err == nil && len(logs) != 1 {
		err = fmt.Errorf("the chunk has log count=%d, expected 1", len(logs))
	}
	if err := errors.Join(err, checkServing(state)); err != nil {
		done(err)
		return
	}
	log := &logs[0]
	if chunk.First {
		term, err := ComputeImportTerm(log, base.Generation(state.Generation), chunk.MinRecoveryNumber)
		if err != nil {
			done(err)
			return
		}
		minEpoch, err := p.resolveForcedEpoch(state, min(base.Epoch(chunk.MinEpoch), base.MaxEpoch-1))
		if err != nil {
			done(err)
			return
		}
		meta := log.computeLatest()
		p.installers[log.Shard] = p.host.BeginImport(ImportedShard{
			Shard: log.Shard, Log: log, Meta: meta, Term: term, MinSerial: meta.Config.NextSerial + 2*serialGap,
			MinEpoch: minEpoch, Learner: base.ReplicaID(chunk.Learner), SecondVoter: base.ReplicaID(chunk.SecondVoter),
		})
	}
	installer := p.installers[log.Shard]
	if installer == nil {
		done(fmt.Errorf("shard=%d: no import has been started", log.Shard))
		return
	}
	if chunk.Last {
		delete(p.installers, log.Shard)
	}
	installer.WriteChunk(chunk.Data, chunk.Last, done)
}

func checkServing(state *failoverpb.NodeState) error {
	if state.Fenced || !state.Admitted {
		return fmt.Errorf("the node does not serve: fenced=%t, admitted=%t", state.Fenced, state.Admitted)
	}
	return nil
}

// EncodeLogs returns the encoding that messages use for logs.
func EncodeLogs(logs ...ReplicaLog) []byte { return appendLogs(nil, logs) }

// DecodeLogs is the inverse of EncodeLogs. The shards must be below shardCount.
func DecodeLogs(data []byte, shardCount int) ([]ReplicaLog, error) {
	return decodeLogs(data, shardCount)
}

// DecodeOfferedLogs is DecodeLogs for logs that must all be of earlier stores of node.
func DecodeOfferedLogs(data []byte, node base.NodeID, shardCount int) ([]ReplicaLog, error) {
	logs, err := decodeLogs(data, shardCount)
	if index := slices.IndexFunc(logs, func(log ReplicaLog) bool { return log.ID.GetNode() != node }); index >= 0 {
		return nil, fmt.Errorf("node ID=%d offers replica=%s of another node", node, logs[index].ID)
	}
	return logs, err
}

// NamesLaterStore reports whether the log has a member on the node of store with a higher store serial.
func (l *ReplicaLog) NamesLaterStore(store base.StoreID) bool {
	for _, member := range l.listMembers() {
		if member.ID.GetNode() == store.GetNode() && member.ID.GetStore() > store {
			return true
		}
	}
	return false
}

// ListMemberNodes returns the nodes of site that the log names as members from its commit index onward.
func (l *ReplicaLog) ListMemberNodes(site base.SiteID) (nodes []base.NodeID) {
	for _, member := range l.listMembers() {
		if member.Site == site {
			nodes = append(nodes, member.ID.GetNode())
		}
	}
	return nodes
}
