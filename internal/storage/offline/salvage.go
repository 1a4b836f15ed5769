package offline

import (
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// adoptAppliedState makes up for the lost records that tie applied state to a replica. A shard whose applied
// configuration names this store holds a committed state, whichever of the store's replicas wrote it.
func (s *Store) adoptAppliedState() error {
	states, err := s.State.LoadShards()
	for _, state := range states {
		if s.logged[state.Shard].OwnsAppliedState() || state.Applied.Config == nil {
			continue
		}
		for _, member := range state.Applied.Config.Members {
			if member.ID.GetStore() == s.Identity.Store {
				s.logged[state.Shard] = &raftlog.Replica{ID: member.ID, FlushedIndex: state.Applied.Index}
			}
		}
	}
	return err
}

// createLogOnlyState replaces an applied state that cannot be opened. Each replica starts before its first logged entry.
func (s *Store) createLogOnlyState() (err error) {
	if s.State, err = kv.Open(engine.NewOverlayEngine(nil, kv.ListEngineKinds()), kv.Options{}); err != nil {
		return err
	}
	batch := s.State.NewBatch()
	for _, shard := range s.ListShards() {
		logged := s.logged[shard]
		if !logged.OwnsAppliedState() || len(logged.Entries) == 0 {
			continue
		}
		// Only the applied state shows whether an image has replaced the entries. Those of the current term, and their
		// predecessors, cannot conflict with one.
		if last := logged.Entries[len(logged.Entries)-1]; last.Term < logged.HardState.Term || last.Index < logged.FlushedIndex {
			continue
		}
		logged.HardState.Commit = max(logged.HardState.Commit, logged.FlushedIndex)
		if err := batch.CreateShard(shard, raft.ImageMeta{EntryID: logged.Previous, Config: &raft.Config{}, IsLogOnly: true}); err != nil {
			return err
		}
	}
	return batch.Commit()
}
