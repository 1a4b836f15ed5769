package partition

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// importIntentKey names the record of the last import that replaced a replica. A node commits one import at a time.
const importIntentKey = "import-intent"

// importIntent is the replica that an import logs once its image is durable. After a crash in between, the log still names the
// earlier replica, which must not adopt the image: that has uncommitted entries, and may be salvaged. So the intent is logged
// before the image, and the next start completes it.
type importIntent struct {
	shard base.ShardID
	id    base.ReplicaID
	// lastEntry is that of the image.
	lastEntry raft.EntryID
	minEpoch  base.Epoch
	// The other fields are the arguments of raft.Group.ForceConfig.
	term     base.Term
	config   *raft.Config
	commands [][]byte
}

// markImage returns meta with a NextSerial by which hasImage tells it from a state of the earlier replica at the same entry.
func (i *importIntent) markImage(meta raft.ImageMeta) raft.ImageMeta {
	meta.Config = meta.Config.Clone()
	meta.Config.NextSerial = i.id.GetSerial() + 1
	return meta
}

// hasImage reports whether r is the earlier replica, with the imported image as its applied state.
func (i *importIntent) hasImage(r *replica) bool {
	applied := r.group.GetAppliedMeta()
	return r.group.GetID() < i.id && applied.EntryID == i.lastEntry && applied.Config.NextSerial == i.id.GetSerial()+1
}

func (i *importIntent) createReplica(p *Partition) {
	state, _ := p.store.GetShardState(i.shard)
	p.installReplica(i.shard, i.id, raft.InitialState{Applied: state.Applied}, func(group *raft.Group) {
		group.RaiseEpoch(i.minEpoch)
		group.ForceConfig(i.term, i.config, lineage.MakeRecoveryAnnotation(i.term, p.topology), i.commands...)
	})
}

func (i *importIntent) encodeRecord() []byte {
	record := raft.AppendEntryID(raft.AppendReplicaID(codec.AppendUvarint(nil, i.shard), i.id), i.lastEntry)
	record = raft.AppendConfig(codec.AppendUvarint(codec.AppendUvarint(record, i.minEpoch), i.term), i.config)
	for _, data := range i.commands {
		record = codec.AppendBytes(record, data)
	}
	return record
}

// loadInterruptedImport returns the intent that a crash has kept from being completed, or nil.
func loadInterruptedImport(p *Partition) (*importIntent, error) {
	reader := codec.MakeReader(p.log.LoadRecord(importIntentKey))
	if reader.GetRemaining() == 0 {
		return nil, nil
	}
	intent := &importIntent{
		shard: base.ShardID(reader.ReadUvarint()), id: raft.ReadReplicaID(&reader), lastEntry: raft.ReadEntryID(&reader),
		minEpoch: base.ReadEpoch(&reader), term: base.Term(reader.ReadUvarint()), config: raft.ReadConfig(&reader),
	}
	for reader.GetRemaining() > 0 && reader.GetError() == nil {
		intent.commands = append(intent.commands, reader.ReadBytes())
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: decode the record %s: %w", ErrInconsistent, importIntentKey, err)
	}
	if r := p.findReplica(intent.shard); r == nil || !intent.hasImage(r) {
		return nil, nil
	}
	return intent, nil
}
