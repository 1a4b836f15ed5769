package offline

import (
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
