package kv

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// promotedLog is the log of shard 0, which its methods extend.
type promotedLog struct {
	t       *testing.T
	entries []raft.Entry
	config  raft.Config
}

func (l *promotedLog) getLastEntry() raft.Entry { return l.entries[len(l.entries)-1] }

func (l *promotedLog) appendCommand(data []byte) {
	last := l.getLastEntry()
	l.entries = append(l.entries, raft.Entry{Index: last.Index + 1, Term: last.Term, Epoch: last.Epoch, Data: data})
}

// appendForcedConfig starts the next generation. undo is its annotation, unless it is zero.
func (l *promotedLog) appendForcedConfig(undo command.Undo) {
	last := l.getLastEntry()
	recovery := raft.Recovery{Term: base.MakeRecoveryTerm((countPromotions(last.Term) + 1) * base.RecoveriesPerGeneration), Committed: last.GetID()}
	if undo.Target != 0 {
		recovery.FirstRemoved = 1
	}
	l.config = raft.Config{
		NextSerial: 2, Members: []raft.Member{{ID: base.MakeReplicaID(base.MakeStoreID(1, 1), 1), Voter: true}},
		Recoveries: l.config.AppendRecovery(recovery),
	}
	data := raft.AppendConfig(nil, &l.config)
	if undo.Target != 0 {
		data = codec.AppendBytes(data, command.AppendUndo(nil, undo))
	}
	l.entries = append(l.entries, raft.Entry{Index: last.Index + 1, Term: recovery.Term, Epoch: last.Epoch, Kind: raft.EntryConfig, Data: data})
}

// startRemoval returns entries, followed by a consistent promotion to target.
func startRemoval(t *testing.T, entries []raft.Entry, target base.Epoch) *promotedLog {
	log := &promotedLog{t: t, entries: slices.Clone(entries)}
	log.appendForcedConfig(command.Undo{Target: target, IsHeld: true})
	return log
}

func (l *promotedLog) tryApply(store *Store) ([]command.Result, error) {
	batch, unapplied := store.NewBatch(), l.entries[store.getCommitted(0).Applied.Index:]
	results := make([]command.Result, len(unapplied))
	err := batch.Apply(0, unapplied, results)
	require.NoError(l.t, batch.Commit())
	return results, err
}

func (l *promotedLog) applyTo(stores ...*Store) {
	for _, store := range stores {
		_, err := l.tryApply(store)
		require.NoError(l.t, err)
	}
}

// planSteps makes store a new leader, which appends up to maxCount steps.
func (l *promotedLog) planSteps(store *Store, maxCount, stepSize int) (isDone bool) {
	l.applyTo(store)
	planner, err := store.OpenRemovalPlanner(0)
	require.NoError(l.t, err)
	for ; maxCount > 0 && !isDone; maxCount-- {
		step, _, err := planner.PlanStep(stepSize)
		require.NoError(l.t, err)
		l.appendCommand(command.AppendRemovalStep(nil, step))
		isDone = step.Phase == command.RemovalDone
	}
	require.NoError(l.t, planner.Close())
	return isDone
}

func (l *promotedLog) completeRemoval(store *Store) {
	require.True(l.t, l.planSteps(store, 1000, DefaultRemovalStepSize))
	l.applyTo(store)
}

// collectUnits returns describePiece for each unit of the pages.
func collectUnits(t *testing.T, readPage func(index int) (RemovalPage, error)) map[base.Version]map[string]string {
	units := map[base.Version]map[string]string{}
	for index, hasMore := 0, true; hasMore; index++ {
		page, err := readPage(index)
		require.NoError(t, err)
		for _, piece := range page.Pieces {
			items := describePiece(&piece)
			maps.Copy(items, units[piece.Version])
			units[piece.Version] = items
		}
		hasMore = page.HasMore
	}
	return units
}

func readStoredUnits(t *testing.T, store *Store, generation base.Generation) map[base.Version]map[string]string {
	view, err := store.OpenView(0)
	require.NoError(t, err)
	defer view.Close()
	return collectUnits(t, func(index int) (RemovalPage, error) { return view.ReadRemovedPart(generation, index) })
}

// previewUnits returns what the export before the promotion has.
func previewUnits(t *testing.T, store *Store, target base.Epoch) map[base.Version]map[string]string {
	overlay, err := store.OpenOverlay()
	require.NoError(t, err)
	applied := store.getCommitted(0).Applied
	reader, err := overlay.OpenRemoval(0, nil, target, base.ComputeVersion(applied.Term, applied.Index))
	require.NoError(t, err)
	return collectUnits(t, func(int) (RemovalPage, error) { return reader.ReadPage(1 << 20) })
}

func computeShardChecksum(t *testing.T, store *Store) Checksum {
	image, err := store.OpenImage(0)
	require.NoError(t, err)
	return computeChecksum(t, image)
}

func TestRemovalDeletesFeedItemsOfRemovedEntries(t *testing.T) {
	store := buildVersionedStore(t, version.Latest, nil)
	store.SetFeedEnabled(true)
	countFeedItems := func() (itemCount int) {
		prefix := schema.AppendKeyspacePrefix(nil, schema.KindFeed, 0, store.getCommitted(0).keyspace)
		require.NoError(t, store.engine.ScanRecords(prefix, schema.MakePrefixEnd(prefix), func(engine.Cursor) bool {
			itemCount++
			return true
		}))
		return itemCount
	}
	written := &promotedLog{t: t, entries: []raft.Entry{makeEpochPut(1, 1, "retained"), makeEpochPut(2, 2, "removed")}}
	written.applyTo(store)
	require.Equal(t, 2, countFeedItems())

	startRemoval(t, written.entries, 2).completeRemoval(store)
	require.Equal(t, 1, countFeedItems())
}

// Between the steps, the leader changes, replicas lose power or are replaced by their image, and the site is promoted again.
func TestRemovalKeepsReplicasEqual(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawn, harness := drawRemovalLog(random), engineHarnesses["disk"]()
		stores := []*Store{buildStore(t, harness.crashEngine(t, random), Options{}, 0, nil), buildVersionedStore(t, version.Latest, drawn.entries)}
		stores[0].RaiseVersion(version.Latest)
		require.NoError(t, stores[0].Flush())
		expectedUnits, latest := previewUnits(t, stores[1], drawn.target), listReplicatedRecords(t, stores[1])
		retained := listReplicatedRecords(t, buildStore(t, newTestEngine(), Options{}, 0, drawn.entries[:drawn.removedIndex]))
		log := startRemoval(t, drawn.entries, drawn.target)
		for round := 1; !log.planSteps(stores[random.IntN(2)], 1+random.IntN(4*round), 1+random.IntN(8192)); round++ {
			log.applyTo(stores...)
			require.Equal(t, computeShardChecksum(t, stores[0]), computeShardChecksum(t, stores[1]), "seed=%d", seed)
			_, err := stores[0].Query(0, &command.Query{Kind: command.QueryScan})
			require.ErrorIs(t, err, ErrShardLocked)
			if records := listReplicatedRecords(t, stores[0]); stores[0].getCommitted(0).removals.Phase == command.RemovalStoring {
				require.Equal(t, latest, records, "seed=%d", seed)
			} else {
				require.Subset(t, slices.Concat(latest, retained), records, "seed=%d", seed)
			}
			switch random.IntN(4) {
			case 0:
				reinstallShard(t, stores[0])
			case 1:
				stores[0], err = Open(harness.crashEngine(t, random), Options{})
				require.NoError(t, err)
				stores[0].RaiseVersion(version.Latest)
			case 2:
				log.appendForcedConfig(command.Undo{})
			}
		}
		log.applyTo(stores...)
		reinstallShard(t, stores[0])
		for _, store := range stores {
			require.Equal(t, retained, listReplicatedRecords(t, store), "seed=%d", seed)
			require.Equal(t, expectedUnits, readStoredUnits(t, store, 2), "seed=%d", seed)
		}
	}
}

// Damage can end a removal after any step, and a salvage then keeps that state.
func TestNoRemovalStepDeletesKeyOfSnapshot(t *testing.T) {
	entries := []raft.Entry{makeEpochPut(1, 1, "balance"), makeEpochPut(2, 2, "balance"), makeEpochPut(3, 2, "balance"), makeEpochPut(4, 2, "created")}
	for _, test := range []struct {
		isHeld, isCreatedKeyDamaged bool
		expectedError               error
	}{{true, false, nil}, {false, true, nil}, {true, true, ErrCorrupt}} { // Only a step that stores a removed write reads it.
		log, device := &promotedLog{t: t, entries: slices.Clone(entries)}, enginetest.NewOpenDisk(ListEngineKinds())
		store := buildStore(t, device.GetEngine(), Options{}, 0, nil)
		store.RaiseVersion(version.Latest)
		log.applyTo(store)
		require.NoError(t, store.Flush())
		if test.isCreatedKeyDamaged {
			device.DamageValue(store.getHandle(0).appendDataKey(nil, []byte("created")))
		}
		log.appendForcedConfig(command.Undo{Target: 2, IsHeld: test.isHeld})
		require.True(t, log.planSteps(buildVersionedStore(t, version.Latest, entries), 100, 1))
		var err error
		for count := len(entries) + 1; count <= len(log.entries) && err == nil; count++ {
			_, err = (&promotedLog{t: t, entries: log.entries[:count]}).tryApply(store)
			record, readError := store.engine.GetRecord(store.getHandle(0).appendDataKey(nil, []byte("balance")), nil)
			require.NoError(t, readError)
			require.True(t, record.Exists(), "%+v: entry count=%d", test, count)
		}
		if require.ErrorIs(t, err, test.expectedError); err == nil {
			require.Equal(t, listReplicatedRecords(t, buildVersionedStore(t, version.Latest, entries[:1])), listReplicatedRecords(t, store))
		}
	}
}

func TestRemovalCopiesNoValue(t *testing.T) {
	retained, removed := bytes.Repeat([]byte("a"), 100_000), bytes.Repeat([]byte("b"), 100_000)
	entries := []raft.Entry{makePut(1, 0, "", "key", retained), makePut(2, 0, "", "key", removed)}
	entries[0].Epoch, entries[1].Epoch = 1, 2
	log, store := startRemoval(t, entries, 2), buildVersionedStore(t, version.Latest, entries)
	log.completeRemoval(store)
	require.Less(t, len(log.getLastEntry().Data), 100)
	for _, key := range listKeys(t, store.engine) {
		record, err := store.engine.GetRecord([]byte(key), nil)
		require.NoError(t, err)
		require.Less(t, len(record), 500)
	}
	page, err := store.Query(0, &command.Query{Kind: command.QueryGet, Key: []byte("key")})
	require.NoError(t, err)
	require.Equal(t, retained, page.Items[0].Value)

	batch := store.NewBatch()
	batch.ExpireHistory(0, 10)
	require.NoError(t, batch.Commit())
	removeGarbage(t, store.engine)
	require.Contains(t, readStoredUnits(t, store, 2)[base.ComputeVersion(1, 2)]["key"], string(removed))
}

func TestRemovalRefusesCommandsAndKeepsMarker(t *testing.T) {
	entries := []raft.Entry{makeEpochPut(1, 1, "retained"), makeEpochPut(2, 2, "removed")}
	log, store := startRemoval(t, entries, 2), buildVersionedStore(t, version.Latest, entries)
	log.appendCommand(command.AppendVersion4PromotionMarker(nil))
	log.appendCommand(makePut(0, 0, "", "refused", nil).Data)
	results, err := log.tryApply(store)
	require.NoError(t, err)
	require.Equal(t, command.StatusShardLocked, results[len(results)-1].Status)
	log.completeRemoval(store)
	require.EqualValues(t, 1, computeShardChecksum(t, store).KeyCount)
	_, isComplete, err := store.NewBatch().loadTombstoneHeader(store.getHandle(0), tombstoneSet{deletedKey, 1})
	require.NoError(t, err)
	require.True(t, isComplete)
}

// An epoch with a reapplication is one unit, and so is each of cluster version 2. The promotion's marker starts the next epoch.
func TestRemovalStoresDeleteOfMergedLastEpoch(t *testing.T) {
	entries := []raft.Entry{makeEpochPut(1, 1, "deleted"), makeEpochPut(2, 2, "created"), makeEpochPut(3, 2, "deleted")}
	entries[2].Data = command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("deleted"), Delete: true}}})
	log, store := startRemoval(t, entries, 2), buildVersionedStore(t, version.Negotiated, entries)
	store.RaiseVersion(version.Latest)
	expected := previewUnits(t, store, 2)
	require.Len(t, expected, 1)
	log.appendCommand(command.AppendVersion4PromotionMarker(nil))
	log.entries[len(log.entries)-1].Epoch = 3
	log.completeRemoval(store)
	require.Equal(t, expected, readStoredUnits(t, store, 2))
}

func TestReleaseDeletesOnlyItsGeneration(t *testing.T) {
	entries := []raft.Entry{makeEpochPut(1, 1, "retained"), makeEpochPut(2, 2, "first")}
	log, store := startRemoval(t, entries, 2), buildVersionedStore(t, version.Latest, entries)
	log.completeRemoval(store)
	log.appendCommand(makePut(0, 0, "", "second", nil).Data)
	log.entries[len(log.entries)-1].Epoch = 4
	log.applyTo(store)
	expected := previewUnits(t, store, 4)
	log.appendForcedConfig(command.Undo{Target: 4, IsHeld: true})
	log.completeRemoval(store)
	require.Contains(t, readStoredUnits(t, store, 2)[base.ComputeVersion(1, 2)], "first")
	log.appendCommand(command.AppendRemovalRelease(nil, 2))
	log.applyTo(store)
	require.Equal(t, expected, readStoredUnits(t, store, 3))
	log.appendCommand(command.AppendRemovalRelease(nil, 3))
	log.applyTo(store)
	require.Zero(t, store.getCommitted(0).removals)
	require.False(t, slices.ContainsFunc(listKeys(t, store.engine), func(key string) bool { return schema.Kind(key[0]) == schema.KindRemoved }))
}

func TestChecksumCoversRemovedWrites(t *testing.T) {
	var checksums []Checksum
	for _, value := range []string{"a", "b"} {
		put := makePut(1, 0, "", "key", []byte(value))
		put.Epoch = 2
		store := buildVersionedStore(t, version.Latest, nil)
		startRemoval(t, []raft.Entry{put}, 2).completeRemoval(store)
		checksums = append(checksums, computeShardChecksum(t, store))
	}
	require.NotEqual(t, checksums[0].Hash, checksums[1].Hash)
}

func TestStepWithoutHistoryChangesNothing(t *testing.T) {
	entries := []raft.Entry{makeEpochPut(1, 1, "old"), makeEpochPut(2, 2, "new"), makeEpochPut(3, 2, "old")}
	log, follower := startRemoval(t, entries, 2), buildVersionedStore(t, version.Latest, entries)
	log.completeRemoval(buildVersionedStore(t, version.Latest, entries))
	require.NoError(t, follower.DiscardAuxiliaryDamage(0, AuxiliaryDamage{IncludesHistory: true}))
	expected := listReplicatedRecords(t, follower)
	_, err := log.tryApply(follower)
	require.ErrorIs(t, err, ErrCorrupt)
	reopened, err := Open(follower.engine, Options{})
	require.NoError(t, err)
	require.Equal(t, expected, listReplicatedRecords(t, reopened))
	_, err = reopened.OpenRemovalPlanner(0)
	require.ErrorIs(t, err, ErrHistoryExpired)
}

func TestStepWithoutReplacedValueChangesNothing(t *testing.T) {
	entries := []raft.Entry{
		makeEpochPut(1, 1, "old"), makeEpochPut(2, 1, "intact"), makeEpochPut(3, 2, "intact"), makeEpochPut(4, 2, "new"), makeEpochPut(5, 2, "old"),
	}
	log, follower := startRemoval(t, entries, 2), buildVersionedStore(t, version.Latest, entries)
	log.completeRemoval(buildVersionedStore(t, version.Latest, entries))
	batch, expected := follower.NewBatch(), listReplicatedRecords(t, follower)
	batch.writes.Delete(schema.AppendUndoKey(nil, 0, 0, []byte("old"), 2))
	require.NoError(t, batch.Commit())
	_, err := log.tryApply(follower)
	require.ErrorIs(t, err, ErrCorrupt)
	reopened, err := Open(follower.engine, Options{})
	require.NoError(t, err)
	require.Equal(t, expected, listReplicatedRecords(t, reopened))
}

// A leader of version 4 could append a client's write before it knew that the undo was held.
func TestHeldUndoOfVersion4(t *testing.T) {
	entries := []raft.Entry{makeEpochPut(1, 1, "retained"), makeEpochPut(2, 2, "removed")}
	for isReleased, expectedKeys := range map[bool][]string{true: {"later", "retained"}, false: {"retained"}} {
		log, store := startRemoval(t, entries, 2), buildVersionedStore(t, version.V4, entries)
		expectedUnits := previewUnits(t, store, 2)
		log.appendCommand(command.AppendUndo(nil, command.Undo{Target: 2, IsHeld: true}))
		log.appendCommand(makePut(0, 0, "", "later", nil).Data)
		if isReleased {
			log.appendCommand(command.AppendUndo(nil, command.Undo{Target: 2}))
			log.applyTo(store)
			require.Zero(t, store.getCommitted(0).removals)
		} else {
			log.completeRemoval(store)
			require.Equal(t, expectedUnits, readStoredUnits(t, store, 2))
		}
		page, err := store.Query(0, &command.Query{Kind: command.QueryScan})
		require.NoError(t, err)
		var keys []string
		for _, item := range page.Items {
			keys = append(keys, string(item.Key))
		}
		require.Equal(t, expectedKeys, keys)
	}
}

// The steps stand for the unlogged ones that a process of version 4 has flushed before its crash.
func TestUndoEntryCompletesPartialUndo(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		drawn := drawRemovalLog(random)
		log, store := &promotedLog{t: t, entries: drawn.entries}, buildVersionedStore(t, version.V4, nil)
		log.appendForcedConfig(command.Undo{Target: drawn.target})
		log.planSteps(store, random.IntN(20), 1024)
		log.appendCommand(command.AppendUndo(nil, command.Undo{Target: drawn.target}))
		log.applyTo(store)
		require.Zero(t, store.getCommitted(0).removals)
		expected := buildStore(t, newTestEngine(), Options{}, 0, drawn.entries[:drawn.removedIndex])
		require.Equal(t, listReplicatedRecords(t, expected), listReplicatedRecords(t, store), "seed=%d", seed)
	}
}
