package offline

import (
	"errors"

	"github.com/puvela/twinkv/internal/storage/raftlog"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// SalvageStore is VisitStore that also accepts a damaged write-ahead log. The Store then has its applied state and
// the batches before the damage, so it may lack the latest entries of any shard, and its LogDamage is set.
func SalvageStore(source Source, visit func(*Store) error) error {
	return visitStore(source, isLogDamage, visit)
}

func isLogDamage(err error) bool { return errors.Is(err, wal.ErrCorrupt) }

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
