package kv

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// maxModelEpoch exceeds the epochs of most generated logs.
const maxModelEpoch = 70

func drawEpoch(t *rapid.T) base.Epoch {
	return base.Epoch(rapid.IntRange(1, maxModelEpoch).Draw(t, "epoch"))
}

// truncateLog returns the entries below epoch.
func truncateLog(log []raft.Entry, epoch base.Epoch) []raft.Entry {
	return log[:sort.Search(len(log), func(index int) bool { return log[index].Epoch >= epoch })]
}

func (m *storeModel) expireHistory(t *rapid.T) {
	shard, _ := m.drawShard(t)
	epoch := drawEpoch(t)
	m.batch.ExpireHistory(shard, epoch)
	m.expiredBefore[shard] = max(m.expiredBefore[shard], epoch)
}

func (m *storeModel) verifyHistory(t *rapid.T, shard base.ShardID, log []raft.Entry) {
	view, err := m.store.OpenView(shard)
	require.NoError(t, err)
	defer view.Close()
	start := view.GetState().HistoryStart
	require.LessOrEqual(t, start, m.expiredBefore[shard])
	if start > 0 {
		_, err = view.QueryAt(start-1, &command.Query{Kind: command.QueryScan})
		require.ErrorIs(t, err, ErrHistoryExpired)
	}
	origin, target := max(start, drawEpoch(t)), max(start, drawEpoch(t))
	expected := evaluateLog(t, shard, truncateLog(log, target))
	verifyQueries(t, expected, func(query *command.Query) (command.Page, error) { return view.QueryAt(target, query) })

	items := evaluateLog(t, shard, truncateLog(log, origin)).items
	for item, err := range view.IterateDifferences(origin, target, nil) {
		require.NoError(t, err)
		items[string(item.Key)] = item
	}
	maps.DeleteFunc(items, func(_ string, item command.Item) bool { return item.Version == 0 })
	require.Equal(t, expected.items, items)

	first, end := min(origin, target), max(target, drawEpoch(t))
	items = evaluateLog(t, shard, truncateLog(log, first)).items
	for revision, err := range view.IterateRevisions(first, end) {
		require.NoError(t, err)
		require.True(t, revision.Epoch >= first && revision.Epoch < end)
		if revision.Epoch < target {
			items[string(revision.Key)] = revision.Item
		}
	}
	maps.DeleteFunc(items, func(_ string, item command.Item) bool { return item.Version == 0 })
	require.Equal(t, expected.items, items)
}

// verifyCompleteExpiry expires all history. No record of it may remain.
func (m *storeModel) verifyCompleteExpiry(t *rapid.T) {
	m.crash(t) // This discards the staged snapshots.
	for shard := range base.ShardID(modelShardCount) {
		for state, _ := m.store.GetShardState(shard); state.NeedsExpiry(1000); state, _ = m.store.GetShardState(shard) {
			m.batch.ExpireHistory(shard, 1000)
			m.expiredBefore[shard] = 1000
			m.commit(t)
		}
	}
	m.flush(t)
	m.crash(t) // This runs the merges.
	for _, key := range listKeys(t, m.store.engine) {
		require.NotContains(t, []schema.Kind{schema.KindChanges, schema.KindUndo}, schema.Kind(key[0]))
	}
}

func makeUndo(previous raft.Entry, target base.Epoch) raft.Entry {
	return raft.Entry{Index: previous.Index + 1, Term: previous.Term, Epoch: previous.Epoch, Data: command.AppendUndo(nil, command.Undo{Target: target})}
}

func TestUndoRestoresKeysAndRequestIDs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := generateLog(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "logSeed"), 0)), 250)
		for index := range log {
			log[index].Time = 0 // No request ID expires.
		}
		target := drawEpoch(t)
		expected := evaluateLog(t, 0, truncateLog(log, target))
		for range 2 {
			log = append(log, makeUndo(log[len(log)-1], target))
		}
		view, err := buildStore(t, newTestEngine(), Options{}, 0, log).OpenView(0)
		require.NoError(t, err)
		verifyQueries(t, expected, view.Query)
		var requestIDs []string
		for record, err := range view.IterateRequests(0, base.MaxEpoch) {
			require.NoError(t, err)
			requestIDs = append(requestIDs, string(record.RequestID))
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(expected.requests)), requestIDs)
	})
}

func makeEpochPut(index base.LogIndex, epoch base.Epoch, key string) raft.Entry {
	entry := makePut(index, 0, "", key, []byte{byte(index)})
	entry.Epoch = epoch
	return entry
}

func TestUndoWithoutHistoryRequiresRepair(t *testing.T) {
	log := []raft.Entry{makeEpochPut(1, 1, "key"), makeEpochPut(2, 5, "key")}
	store := buildStore(t, newTestEngine(), Options{}, 0, log)
	batch := store.NewBatch()
	batch.ExpireHistory(0, 6)
	require.ErrorIs(t, batch.Apply(0, []raft.Entry{makeUndo(log[1], 3)}, nil), ErrCorrupt)
	require.NoError(t, batch.Commit())
	state, _ := store.GetShardState(0)
	require.Equal(t, FaultApply, state.Fault)
	require.EqualValues(t, 2, state.Applied.Index)
}

func TestLaggingReplicaExpiresEpochsThatItAppliesLate(t *testing.T) {
	store := buildStore(t, newTestEngine(), Options{}, 0, []raft.Entry{makeEpochPut(1, 1, "key")})
	batch := store.NewBatch()
	expireHistory := func() {
		batch.ExpireHistory(0, 1000)
		require.NoError(t, batch.Commit())
	}
	expireHistory()
	for index := base.LogIndex(2); index < 200; index++ {
		require.NoError(t, batch.Apply(0, []raft.Entry{makeEpochPut(index, base.Epoch(index), "key")}, nil))
	}
	require.NoError(t, batch.Commit())
	state, _ := store.GetShardState(0)
	require.True(t, state.NeedsExpiry(1000))
	expireHistory()
	removeGarbage(t, store.engine)
	for _, key := range listKeys(t, store.engine) {
		require.NotEqual(t, schema.KindChanges, schema.Kind(key[0]))
	}
}
