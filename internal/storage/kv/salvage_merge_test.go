package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

const mergeKeyCount, mergeEntryCount = 12, 60

func makeMergeKey(index int) []byte { return []byte{'k', byte('a' + index)} }

// surveyStore describes shard 0 of store, whose log is entries.
func surveyStore(t *testing.T, store *Store, entries []raft.Entry) *replicamerge.Source {
	image, err := store.OpenImage(0)
	require.NoError(t, err)
	survey := store.MakeSurvey(0, image.GetMeta())
	survey.Entries = entries[min(int(image.GetMeta().Index), len(entries)):]
	survey.Readable, err = store.FindReadableRecords(0, store.TakeDamage().Ranges)
	require.NoError(t, err)
	survey.Unreadable, err = store.FindUnreadableRecords(0, store.TakeDamage().Ranges)
	require.NoError(t, err)
	survey.Expiring = store.FindExpiringKeys(0, survey.Unreadable)
	return &replicamerge.Source{Survey: survey, ReplicaReader: image}
}

// mergeScenario has a random log that ends with a plan, and the intact store that has applied the rest.
type mergeScenario struct {
	t        *testing.T
	random   *rand.Rand
	options  Options
	term     base.Term
	intact   *Store
	entries  []raft.Entry
	commands []command.Command
	results  []command.Result
	// lastWrites has the index of the last entry that has written each key.
	lastWrites map[string]int
	// hasAllOutcomes is set if every command has a request ID, and none of those expires or is damaged.
	hasAllOutcomes bool
}

func (s *mergeScenario) getItems(store *Store, key []byte) []command.Item {
	page, err := store.Query(0, &command.Query{Kind: command.QueryGet, Key: key})
	require.NoError(s.t, err)
	return page.Items
}

func (s *mergeScenario) drawCommand() (drawn command.Command) {
	if len(s.commands) > 0 && s.random.IntN(6) == 0 {
		return s.commands[s.random.IntN(len(s.commands))]
	}
	if s.hasAllOutcomes || s.random.IntN(2) == 0 {
		drawn.RequestID = fmt.Append(nil, len(s.commands))
	}
	for range s.random.IntN(3) {
		condition := command.Condition{Key: makeMergeKey(s.random.IntN(mergeKeyCount))}
		if items := s.getItems(s.intact, condition.Key); len(items) > 0 && s.random.IntN(4) > 0 {
			condition.Version = items[0].Version
		}
		drawn.Conditions = append(drawn.Conditions, condition)
	}
	for range 1 + s.random.IntN(2) {
		key := makeMergeKey(s.random.IntN(mergeKeyCount))
		put, addition := command.Write{Key: key, Value: fmt.Append(nil, len(s.commands))}, makeAddition(-7, 0)
		addition.Key = key
		if key[1]%3 == 0 {
			put.Expiry.TTL, addition.Expiry.TTL = 1e6, 1e6
		}
		drawn.Writes = append(drawn.Writes, []command.Write{put, put, addition, {Key: key, Delete: true}}[s.random.IntN(4)])
	}
	return drawn
}

func (s *mergeScenario) applyCommand(store *Store, applied *command.Command, second int) (raft.Entry, command.Result) {
	state, _ := store.GetShardState(0)
	entry := raft.Entry{Index: state.Applied.Index + 1, Term: s.term, Time: uint32(second), Data: command.AppendCommand(nil, applied)}
	if applied.HasExpiry() {
		entry.Data = command.AddStamp(entry.Data, command.Stamp{Monotonic: int64(entry.Index), WallTime: int64(second)})
	}
	entry.Epoch = base.Epoch(1 + entry.Index/5)
	batch, results := store.NewBatch(), make([]command.Result, 1)
	require.NoError(s.t, batch.Apply(0, []raft.Entry{entry}, results))
	require.NoError(s.t, batch.Commit())
	return entry, results[0]
}

func drawMergeScenario(t *testing.T, seed uint64) *mergeScenario {
	s := &mergeScenario{t: t, random: rand.New(rand.NewPCG(seed, 0)), lastWrites: map[string]int{}, hasAllOutcomes: seed%2 == 0}
	s.term = 1
	if seed%4 == 0 { // After a promotion, deletes record tombstones.
		s.term += base.RecoveriesPerGeneration << 32
	}
	if !s.hasAllOutcomes {
		s.options.DeduplicationWindow = 20 * time.Second
	}
	s.intact = buildStore(t, newTestEngine(), s.options, 0, nil)
	for index := 1; index <= mergeEntryCount; index++ {
		drawn := s.drawCommand()
		entry, result := s.applyCommand(s.intact, &drawn, index)
		s.entries, s.commands, s.results = append(s.entries, entry), append(s.commands, drawn), append(s.results, result)
		for _, write := range drawn.Writes {
			if result.Status == command.StatusApplied && !result.Replayed {
				s.lastWrites[string(write.Key)] = index
			}
		}
	}
	s.entries = append(s.entries,
		raft.Entry{Index: mergeEntryCount + 1, Term: s.term, Kind: raft.EntrySalvage, Data: new(replicamerge.Plan).Encode()})
	return s
}

func (s *mergeScenario) buildDamagedStore(appliedCount int) *Store {
	database := enginetest.NewOpenDisk(ListEngineKinds())
	store := buildStore(s.t, database.GetEngine(), s.options, 0, s.entries[:appliedCount])
	var keys [][]byte
	require.NoError(s.t, store.engine.ScanRecords([]byte{byte(schema.KindChanges)}, []byte{byte(schema.KindShard)}, func(cursor engine.Cursor) bool {
		key := cursor.GetKey()
		if kind := schema.Kind(key[0]); kind == schema.KindData || !s.hasAllOutcomes && (kind == schema.KindRequest || kind == schema.KindChanges) {
			keys = append(keys, slices.Clone(key))
		}
		return true
	}))
	for index, key := range keys {
		switch s.random.IntN(16) {
		case 0, 1, 2:
			database.DamageValue(key)
		case 3:
			database.DamageRange(engine.KeyRange{Start: key, End: engine.MakeSuccessor(keys[min(index+3, len(keys)-1)])})
		}
	}
	return store
}

// checkResult requires that each key and each retry has its true result, unless loss explains the difference.
func (s *mergeScenario) checkResult(salvaged *Store, loss recordloss.Loss, targetCount int) {
	for index := range mergeKeyCount {
		if key := makeMergeKey(index); loss.ContainsKey(key) {
			require.Empty(s.t, s.getItems(salvaged, key))
			// With tombstones, a reconcile would take the key for one that no client has written since the promotion.
			tombstones, err := surveyStore(s.t, salvaged, nil).ReadExcerpt(recordloss.AllTombstones)
			require.NoError(s.t, err)
			require.Empty(s.t, tombstones.Records)
		} else {
			require.Equal(s.t, s.getItems(s.intact, key), s.getItems(salvaged, key), "key=%s", key)
		}
	}
	if !s.hasAllOutcomes {
		return
	}
	for index, retried := range s.commands {
		expected := s.results[index]
		isLost := slices.ContainsFunc(retried.Writes, func(write command.Write) bool { return loss.ContainsKey(write.Key) })
		if expected.Replayed = true; isLost && expected.Status == command.StatusApplied {
			expected = command.Result{Status: command.StatusPartlyReverted}
		}
		_, result := s.applyCommand(salvaged, &retried, mergeEntryCount)
		// No replica has applied a later command, so its outcome may be unknown. It must not execute again.
		isListed := isLost || slices.Contains(loss.DescribeRanges(), fmt.Sprintf("request ID %q", retried.RequestID))
		if index < targetCount || result.Status != command.StatusPartlyReverted || !isListed {
			require.Equal(s.t, expected, result)
		}
	}
}

func TestMergeLosesOnlyWhatNoReplicaCanRead(t *testing.T) {
	var recoveredCount, lostCount, losslessCount int
	for seed := range uint64(1000) {
		s := drawMergeScenario(t, seed)
		targetCount := mergeEntryCount - s.random.IntN(2)*s.random.IntN(mergeEntryCount/2)
		stores := []*Store{s.buildDamagedStore(targetCount)}
		sources := []*replicamerge.Source{surveyStore(t, stores[0], s.entries)}
		for range 3 {
			store, entries := s.buildDamagedStore(targetCount-s.random.IntN(3)*s.random.IntN(15)), s.entries
			if !s.hasAllOutcomes && s.random.IntN(3) == 0 {
				entries = nil // The replica lags beyond the retained log.
			}
			stores, sources = append(stores, store), append(sources, surveyStore(t, store, entries))
		}
		estimate, _, err := EstimateLoss(sources[0], sources)
		require.NoError(t, err)
		patch, err := MergeReplicas(sources[0], sources, mergeEntryCount+1)
		require.NoError(t, err)
		require.Equal(t, estimate, patch.Loss, "seed=%d", seed)

		for index := range mergeKeyCount {
			key := makeMergeKey(index)
			hasCurrentValue := slices.ContainsFunc(sources, func(source *replicamerge.Source) bool {
				_, err := source.ReplicaReader.(*Image).Query(&command.Query{Kind: command.QueryGet, Key: key})
				return err == nil && int(source.GetApplied().Index) >= s.lastWrites[string(key)]
			})
			if patch.Loss.ContainsKey(key) {
				lostCount++
				require.False(t, hasCurrentValue && s.hasAllOutcomes && targetCount == mergeEntryCount, "seed=%d, key=%s", seed, key)
			} else if sources[0].Unreadable.ContainsKey(key) {
				recoveredCount++
			}
		}
		for _, damaged := range stores[0].TakeDamage().Ranges {
			require.NoError(t, stores[0].DiscardRange(damaged))
		}
		require.NoError(t, stores[0].SalvageShard(0, patch))
		checksum, err := surveyStore(t, stores[0], nil).ReplicaReader.(*Image).ComputeChecksum()
		require.NoError(t, err, "seed=%d", seed)
		if len(patch.Loss) == 0 && targetCount == mergeEntryCount {
			losslessCount++
			batch := s.intact.NewBatch()
			require.NoError(t, batch.Apply(0, []raft.Entry{{Index: mergeEntryCount + 1, Term: s.term, Kind: raft.EntryNoop}}, nil))
			s.intact.getHandle(0).salvageIndex = mergeEntryCount + 1
			require.NoError(t, batch.Commit())
			expected, err := surveyStore(t, s.intact, nil).ReplicaReader.(*Image).ComputeChecksum()
			require.NoError(t, err)
			require.Equal(t, expected, checksum, "seed=%d", seed)
		}
		s.checkResult(stores[0], patch.Loss, targetCount)
	}
	t.Logf("keys recovered=%d, lost=%d; merges without a loss=%d", recoveredCount, lostCount, losslessCount)
	require.Positive(t, min(recoveredCount, lostCount, losslessCount))
}

func TestRestoreContinuesAfterSalvage(t *testing.T) {
	request := command.RequestRecord{RequestID: []byte("id"), Result: command.Result{Status: command.StatusApplied, Version: 1}}
	rewind := command.RequestRecord{Rewind: &command.Rewind{End: 1}}
	entries := []raft.Entry{
		{Data: command.AppendRestoration(nil, []command.RequestRecord{rewind})},
		{Data: command.AppendRestoration(nil, []command.RequestRecord{request})},
		{Kind: raft.EntrySalvage, Data: new(replicamerge.Plan).Encode()},
		{Data: command.AppendRestoration(nil, []command.RequestRecord{request})},
	}
	for index := range entries {
		entries[index].Index, entries[index].Term = base.LogIndex(index+1), 1
	}
	store := buildStore(t, newTestEngine(), Options{}, 0, entries[:2])
	source := surveyStore(t, store, entries)
	source.Unreadable = recordloss.AllUserKeys
	patch, err := MergeReplicas(source, []*replicamerge.Source{source}, 3)
	require.NoError(t, err)
	require.NoError(t, store.SalvageShard(0, patch))
	results := make([]command.Result, 1)
	require.NoError(t, store.NewBatch().Apply(0, entries[3:], results))
	require.Equal(t, command.StatusApplied, results[0].Status)
}
