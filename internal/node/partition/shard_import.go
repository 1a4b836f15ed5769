package partition

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// shardImport creates a replica from the image of a stopped store. The replica exists only once the whole
// image is durable, so an interrupted import leaves nothing that takes part in Raft.
type shardImport struct {
	failover.ImportedShard
	partition *Partition
	// installer belongs to the shard's apply queue. It is nil before the first chunk.
	installer *kv.Installer
}

// BeginImport returns the receiver of the image of shard.
func (p *Partition) BeginImport(shard failover.ImportedShard) failover.ShardInstaller {
	return &shardImport{ImportedShard: shard, partition: p}
}

// WriteChunk implements failover.ShardInstaller.
func (i *shardImport) WriteChunk(data []byte, isLast bool, done func(error)) {
	p, queue := i.partition, i.partition.getApplyQueue(i.Shard)
	if r := p.findReplica(i.Shard); r != nil {
		if term := r.group.GetTerm(); term >= i.Term {
			done(fmt.Errorf("shard=%d is in term=%d, which the import's term=%d does not exceed", i.Shard, term, i.Term))
			return
		}
		p.removeReplica(r) // The coordinator has ranked its log below the imported one.
	}
	if p.findReplicaIncludingRemoved(i.Shard) != nil {
		p.log.CallAfterSync(func() { queue.addBarrier(nil, func() { i.WriteChunk(data, isLast, done) }) })
		return
	}
	var err error
	queue.addBarrier(func() error {
		err = i.stageChunk(data, isLast)
		if errors.Is(err, codec.ErrMalformed) || errors.Is(err, kv.ErrInstallEnded) {
			return nil // The input is invalid, and the store is intact.
		}
		return err
	}, func() {
		if err != nil || !isLast {
			done(err)
			return
		}
		p.flushStore(func() { i.createReplica(done) })
	})
}

func (i *shardImport) stageChunk(data []byte, isLast bool) (err error) {
	if i.installer == nil {
		i.installer, err = i.partition.store.BeginInstall(i.Shard)
		if err != nil {
			return err
		}
	}
	if err := i.installer.WriteChunk(data); err != nil || !isLast {
		return err
	}
	return i.installer.Commit(i.Meta)
}

// createReplica logs the replica together with its forced configuration.
func (i *shardImport) createReplica(done func(error)) {
	p := i.partition
	if p.findReplicaIncludingRemoved(i.Shard) != nil {
		done(fmt.Errorf("shard=%d has a leader again", i.Shard))
		return
	}
	id := base.MakeReplicaID(p.identity.Store, max(i.MinSerial, p.removedSerials[i.Shard]+1))
	r := p.addReplica(i.Shard, id, raft.InitialState{Applied: i.Meta})
	r.SaveHardState(r.group.GetHardState())
	r.group.RaiseEpoch(i.MinEpoch)
	members := []raft.Member{{ID: id, Site: p.options.Self.Site, Voter: true}}
	if node := p.topology.FindNode(i.Learner.GetNode()); node != nil && node.ID != p.options.Self.ID {
		members = append(members, raft.Member{ID: i.Learner, Site: node.Site})
	}
	r.group.ForceConfig(i.Term, &raft.Config{
		Members: members, NextSerial: id.GetSerial() + 1,
		Recoveries: i.Log.AppendRecovery(raft.RecoveryImport, i.Term, p.topology.ClusterVersion),
	}, nil, failover.ListPromotionCommands(i.Meta.Term, p.topology)...)
	p.log.SaveFlushedIndex(i.Shard, i.Meta.Index)
	r.markDirty()
	p.log.CallAfterSync(func() { done(nil) })
}
