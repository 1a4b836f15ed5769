package kv

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func buildVersionedStore(t require.TestingT, clusterVersion version.Version, log []raft.Entry) *Store {
	store := buildStore(t, newTestEngine(), Options{}, 0, nil)
	store.RaiseVersion(clusterVersion)
	batch := store.NewBatch()
	require.NoError(t, batch.Apply(0, log, nil))
	require.NoError(t, batch.Commit())
	require.NoError(t, store.Flush())
	return store
}

// computeRevertedItems applies the differences between the current state and the snapshot of epoch to the current keys.
func computeRevertedItems(t require.TestingT, store *Store, epoch base.Epoch) (map[string]command.Item, error) {
	view, err := store.OpenView(0)
	require.NoError(t, err)
	defer view.Close()
	items := map[string]command.Item{}
	for page, err := range view.IteratePagesAt(base.MaxEpoch, nil) {
		require.NoError(t, err)
		for _, item := range page {
			items[string(item.Key)] = item
		}
	}
	for item, err := range view.IterateDifferences(base.MaxEpoch, epoch, nil) {
		if err != nil {
			return nil, err
		}
		items[string(item.Key)] = item
	}
	maps.DeleteFunc(items, func(_ string, item command.Item) bool { return item.Version == 0 })
	return items, nil
}

func TestDifferencesSpanUndo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := generateLog(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "logSeed"), 0)), 250)
		for index := range log {
			log[index].Time = 0 // No request ID expires.
		}
		undoIndex := rapid.IntRange(100, len(log)-1).Draw(t, "undoIndex")
		undoEpoch := log[undoIndex-1].Epoch
		if undoEpoch == 0 {
			t.Skip("no snapshot precedes the undo")
		}
		epochs := rapid.Uint64Range(1, uint64(undoEpoch))
		target, past := base.Epoch(epochs.Draw(t, "target")), base.Epoch(epochs.Draw(t, "past"))
		log[undoIndex] = makeUndo(log[undoIndex-1], target)
		store, expiredBefore := buildVersionedStore(t, version.V4, log), base.Epoch(epochs.Draw(t, "expiredBefore"))
		for _, start := range []base.Epoch{0, expiredBefore} {
			batch := store.NewBatch()
			batch.ExpireHistory(0, start)
			require.NoError(t, batch.Commit())
			if items, err := computeRevertedItems(t, store, past); past < start || past > target {
				require.ErrorIs(t, err, ErrHistoryExpired)
			} else {
				require.NoError(t, err)
				require.Equal(t, evaluateLog(t, 0, truncateLog(log, past)).items, items)
			}
		}
	})
}

// makeUndoneLog writes two keys of one tag in epoch 2, and removes them in epoch 3.
func makeUndoneLog() []raft.Entry {
	log := []raft.Entry{makeEpochPut(1, 1, "{tag}a"), makeEpochPut(2, 2, "{tag}a"), makeEpochPut(3, 2, "{tag}b"), makeEpochPut(4, 3, "other")}
	return append(log, makeUndo(log[3], 2))
}

func TestUndoneWritesSplitNoPrefix(t *testing.T) {
	view, err := buildVersionedStore(t, version.V4, makeUndoneLog()).OpenView(0)
	require.NoError(t, err)
	defer view.Close()
	splitKey, err := view.FindSplitKey(1, 4, []byte("{tag}a"))
	require.NoError(t, err)
	require.Empty(t, splitKey)
}

func TestDamagedHistoryEndsSnapshotsBeforeUndo(t *testing.T) {
	store := buildVersionedStore(t, version.V4, makeUndoneLog())
	items, err := computeRevertedItems(t, store, 2)
	require.NoError(t, err)
	require.Equal(t, []string{"{tag}a"}, slices.Collect(maps.Keys(items)))
	require.NoError(t, store.DiscardAuxiliaryDamage(0, AuxiliaryDamage{IncludesHistory: true}))
	_, err = computeRevertedItems(t, store, 2)
	require.ErrorIs(t, err, ErrHistoryExpired)
}

func TestRemovalKeepsEarlierSnapshotsRevertible(t *testing.T) {
	entries := makeUndoneLog()[:4]
	store := buildVersionedStore(t, version.Latest, entries)
	startRemoval(t, entries, 2).completeRemoval(store)
	items, err := computeRevertedItems(t, store, 1)
	require.NoError(t, err)
	require.Empty(t, items)
}
