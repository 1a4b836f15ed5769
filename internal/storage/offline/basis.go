package offline

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxBasisStoreCount bounds the memory of a Basis. The second store serves a node whose previous rejoin was
// interrupted by another promotion or by a rebuild.
const maxBasisStoreCount = 2

// Basis reads shards from the latest quarantined stores of a node, so that a transfer can omit what they hold. It
// opens each store at its first use, and is safe for concurrent use.
type Basis struct {
	sources []Source // The latest is first.
	logger  *slog.Logger

	mutex sync.Mutex
	// stores is parallel to a prefix of sources. An unreadable store is nil.
	stores []*Store
}

// NewBasis returns the Basis of sources, which are sorted from the oldest to the latest, or nil if there are none.
func NewBasis(sources []Source, logger *slog.Logger) *Basis {
	if len(sources) == 0 {
		return nil
	}
	latest := slices.Clone(sources[max(len(sources)-maxBasisStoreCount, 0):])
	slices.Reverse(latest)
	return &Basis{sources: latest, logger: logger}
}

// VisitShard calls visit with the latest copy of shard from before recoveryNumber, or with nil if none is readable.
// The copy may include entries that never committed.
func (b *Basis) VisitShard(shard base.ShardID, recoveryNumber uint32, visit func(*kv.Image)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, source := range b.sources {
		if index == len(b.stores) {
			store, err := OpenStore(source)
			if err != nil {
				b.logger.Warn("cannot reuse the data of a quarantined store", "path", source.Name, "error", err)
			}
			b.stores = append(b.stores, store)
		}
		if view := openEarlierCopy(b.stores[index], shard, recoveryNumber); view != nil {
			visit(view)
			_ = view.Close() // The view has only been read.
			return
		}
	}
	visit(nil)
}

// openEarlierCopy returns nil unless store has the data of shard from before recoveryNumber.
func openEarlierCopy(store *Store, shard base.ShardID, recoveryNumber uint32) *kv.Image {
	if store == nil || store.State == nil {
		return nil
	}
	state, exists := store.State.GetShardState(shard)
	if !exists || state.Applied.IsLogOnly || state.Applied.Term.GetRecoveryNumber() >= recoveryNumber {
		return nil
	}
	// The applied state ends at its last flush. After an error the copy lacks later entries, which are then transferred.
	if group, _ := store.LoadGroup(shard); group != nil {
		_ = ApplyWholeLog(store.State, shard, group)
	}
	delete(store.logged, shard)
	view, _ := store.State.OpenView(shard)
	return view
}

// CloseStores releases the files and the memory of the stores until the next VisitShard. b may be nil.
func (b *Basis) CloseStores() {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, store := range b.stores {
		if store != nil {
			store.Close()
		}
	}
	b.stores = nil
}
