package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// bootstrapIndex is the commit index of a new shard.
const bootstrapIndex base.LogIndex = 1

// BootstrapReplicas creates the initial replicas: first their applied state, then their log records.
func (p *Partition) BootstrapReplicas(layouts []topology.Layout, done func()) {
	type initialReplica struct {
		shard base.ShardID
		id    base.ReplicaID
		meta  raft.ImageMeta
	}
	var initial []initialReplica
	configs := map[topology.Layout]*raft.Config{}
	for shard, layout := range layouts {
		if !slices.Contains(layout[:], p.options.Self.ID) {
			continue
		}
		if configs[layout] == nil {
			configs[layout] = makeInitialConfig(p.topology, layout)
		}
		meta := raft.ImageMeta{EntryID: raft.EntryID{Index: bootstrapIndex, Term: 1}, Config: configs[layout]}
		initial = append(initial, initialReplica{base.ShardID(shard), meta.Config.FindNode(p.options.Self.ID).ID, meta})
	}
	p.submitStorageTask(env.QueueFlush, func() error {
		batch := p.store.NewBatch()
		for _, replica := range initial {
			if err := batch.CreateShard(replica.shard, replica.meta); err != nil {
				return err
			}
		}
		if err := batch.Commit(); err != nil {
			return err
		}
		return p.store.Flush()
	}, func() {
		for _, replica := range initial {
			r := p.addReplica(replica.shard, replica.id, raft.InitialState{Applied: replica.meta})
			r.SaveHardState(r.group.GetHardState())
			p.log.SaveFlushedIndex(r.shard, replica.meta.Index)
			// An earlier process may have created the same replica, in batches that the disk has lost.
			if len(p.identity.History) > 1 {
				r.startComparison(false)
			}
		}
		done()
	})
}

func makeInitialConfig(t *topology.Topology, layout topology.Layout) *raft.Config {
	config := &raft.Config{NextSerial: topology.SlotCount + 1}
	for slot, id := range layout {
		if id != 0 {
			config.Members = append(config.Members, raft.Member{
				ID:    base.MakeReplicaID(base.MakeStoreID(id, 1), uint32(slot+1)),
				Site:  t.FindNode(id).Site,
				Voter: slot != topology.SlotLearner,
			})
		}
	}
	return config
}
