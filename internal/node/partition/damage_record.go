package partition

import (
	"bytes"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// The storage engine knows of damage only from a read, and a scrub can take hours to reach it again. The log therefore lists
// the damaged replicas, so that neither the status nor a promotion takes one for an intact copy after a restart.

const damagedReplicasKey = "damaged-replicas"

// saveDamagedReplicas must directly follow repair.Manager.AdvanceRepairs.
func (p *Partition) saveDamagedReplicas() {
	var record []byte
	for _, shard := range p.repair.GetDamagedShards() {
		if r := p.findReplica(shard); r != nil {
			record = r.appendToReplicaList(record)
		}
	}
	if !bytes.Equal(record, p.log.GetLatestRecord(damagedReplicasKey)) {
		p.log.SaveRecord(damagedReplicasKey, record, nil)
	}
}

func (p *Partition) recoverDamage() error {
	return p.visitReplicaList(damagedReplicasKey, func(r *replica) { r.markDamaged() })
}

func (r *replica) appendToReplicaList(record []byte) []byte {
	return codec.AppendUint64(codec.AppendUvarint(record, r.shard), r.group.GetID())
}

// visitReplicaList calls visit for each existing replica that appendToReplicaList has added to the record of key.
func (p *Partition) visitReplicaList(key string, visit func(*replica)) error {
	reader := codec.MakeReader(p.log.LoadRecord(key))
	for reader.GetRemaining() > 0 && reader.GetError() == nil {
		r, id := p.findReplica(base.ShardID(reader.ReadUvarint())), base.ReplicaID(reader.ReadUint64())
		if r != nil && r.group.GetID() == id {
			visit(r)
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: decode the record %s: %w", ErrInconsistent, key, err)
	}
	return nil
}
