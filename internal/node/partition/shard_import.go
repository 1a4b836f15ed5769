package partition

import (
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/failover/participant"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// shardImport creates a replica from the image of a stopped store. The replica exists only once the whole image is durable.
// The store's earlier replica is detached until then, so an interrupted import deletes nothing, and leaves nothing new that
// takes part in Raft.
type shardImport struct {
	lineage.ImportedShard
	partition *Partition
	// predecessor is the replica that the store had at the start, or nil. The coordinator has ranked its log below the imported one.
	predecessor *replica
	// installer belongs to the shard's apply queue. It is nil before the first chunk.
	installer *kv.Installer
}

// BeginImport returns the receiver of the image of shard.
func (p *Partition) BeginImport(shard lineage.ImportedShard) participant.ShardInstaller {
	return &shardImport{ImportedShard: shard, partition: p, predecessor: p.findReplica(shard.Shard)}
}

// WriteChunk implements participant.ShardInstaller.
func (i *shardImport) WriteChunk(data []byte, isLast bool, done func(error)) {
	p := i.partition
	if r := p.findReplicaIncludingRemoved(i.Shard); r != nil && (r.isRemoved || r.isInstalling) {
		p.callAfterInstalls(func() {
			p.log.CallAfterSync(func() { p.getApplyQueue(i.Shard).addBarrier(nil, func() { i.WriteChunk(data, isLast, done) }) })
		})
		return
	}
	if err := i.checkPredecessor(); err != nil {
		done(err)
		return
	}
	if r := p.findReplica(i.Shard); r != nil {
		r.detachFromGroup(r.group.GetLastID().Term)
		p.catchUp.Cancel(i.Shard)
		r.detached.successor = nil
	}
	i.runInstaller(func() error { return i.stageChunk(data) }, func(err error) {
		if err != nil || !isLast {
			done(err)
			return
		}
		i.commitImage(done)
	})
}

// checkPredecessor fails if the store has a replica that the import must not replace.
func (i *shardImport) checkPredecessor() error {
	switch r := i.partition.findReplicaIncludingRemoved(i.Shard); {
	case r == nil:
		return nil
	case r != i.predecessor || r.isRemoved || r.isInstalling:
		return fmt.Errorf("shard=%d has a leader again", i.Shard)
	case r.group.GetTerm() >= i.Term:
		return fmt.Errorf("shard=%d is in term=%d, which the import's term=%d does not exceed", i.Shard, r.group.GetTerm(), i.Term)
	default:
		return nil
	}
}

// runInstaller runs work on the shard's apply queue. Invalid input leaves the store intact, and its error is passed to finish.
// Any other error stops the node.
func (i *shardImport) runInstaller(work func() error, finish func(error)) {
	var err error
	i.partition.getApplyQueue(i.Shard).addBarrier(func() error {
		if err = work(); errors.Is(err, codec.ErrMalformed) || errors.Is(err, kv.ErrInstallEnded) {
			return nil
		}
		return err
	}, func() { finish(err) })
}

func (i *shardImport) stageChunk(data []byte) (err error) {
	if i.installer == nil {
		i.installer, err = i.partition.store.BeginInstall(i.Shard)
		if err != nil {
			return err
		}
	}
	return i.installer.WriteChunk(data)
}

// commitImage makes the staged image the shard's state, and then logs its replica.
func (i *shardImport) commitImage(done func(error)) {
	if err := i.checkPredecessor(); err != nil {
		done(err)
		return
	}
	p, predecessor, intent := i.partition, i.partition.findReplica(i.Shard), i.makeIntent()
	finish := func(err error) {
		if err == nil && p.findReplicaIncludingRemoved(i.Shard) != predecessor {
			err = fmt.Errorf("shard=%d has a leader again", i.Shard)
		}
		if err == nil {
			intent.createReplica(p)
		} else if predecessor != nil {
			predecessor.isInstalling = false
		}
		p.log.CallAfterSync(func() { done(err) })
	}
	commit := func() {
		i.runInstaller(func() error { return i.installer.Commit(intent.markImage(i.Meta)) },
			func(err error) { p.flushStore(func() { finish(err) }) })
	}
	if predecessor == nil {
		commit()
		return
	}
	predecessor.beginReplacement()
	p.log.SaveRecord(importIntentKey, intent.encodeRecord(), commit)
}

func (i *shardImport) makeIntent() *importIntent {
	p := i.partition
	serial := max(i.MinSerial, p.removedSerials[i.Shard]+1)
	if i.predecessor != nil {
		serial = max(serial, i.predecessor.group.GetID().GetSerial()+1)
	}
	id := base.MakeReplicaID(p.identity.Store, serial)
	return &importIntent{
		shard: i.Shard, id: id, lastEntry: i.Meta.EntryID, term: i.Term, minEpoch: i.MinEpoch,
		config: i.MakeConfig(id, p.topology), commands: lineage.ListPromotionCommands(i.Meta.Term, p.topology),
	}
}
