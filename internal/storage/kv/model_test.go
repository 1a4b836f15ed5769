package kv

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	modelShardCount = 2
	modelWindow     = 40 * time.Second // steps of 2 s, periods of 22 s
)

var (
	modelKeys       = []string{"a", "a\x00", "ab", "b", "b\x00\x00", "b\x00\xff", "\xff", "\xff\xff"}
	modelRequestIDs = []string{"", "p", "q", "r", "s", "t", "u"}
)

type modelRequest struct {
	data   string
	result command.Result
	period int
}

// modelShard is the specification: the state that results from a log, computed with maps.
type modelShard struct {
	items              map[string]command.Item
	requests           map[string]modelRequest
	results            []command.Result // indexed by log index less one
	period, age        int
	lastTerm, lastTime int
}

func evaluateLog(t require.TestingT, shard base.ShardID, log []raft.Entry) *modelShard {
	m := &modelShard{items: map[string]command.Item{}, requests: map[string]modelRequest{}, age: int(shard)}
	for _, entry := range log {
		var result command.Result
		if entry.Kind == raft.EntryNormal {
			result = m.evaluateEntry(t, entry)
		}
		m.results = append(m.results, result)
	}
	return m
}

func (m *modelShard) evaluateEntry(t require.TestingT, entry raft.Entry) command.Result {
	if int(entry.Term) == m.lastTerm {
		m.age += min(max(int(entry.Time)-m.lastTime, 0), 2)
	}
	if m.lastTerm, m.lastTime = int(entry.Term), int(entry.Time); m.age >= 22 {
		m.period, m.age = m.period+1, 0
		maps.DeleteFunc(m.requests, func(_ string, r modelRequest) bool { return r.period < m.period-2 })
	}
	var decoded command.Command
	require.NoError(t, command.DecodeCommand(entry.Data, &decoded))
	if first, found := m.requests[string(decoded.RequestID)]; found {
		if first.data != string(entry.Data) {
			return command.Result{Status: command.StatusRequestIDReused}
		}
		first.result.Replayed = true
		return first.result
	}
	result := command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(entry.Term, entry.Index)}
	for index, condition := range slices.Backward(decoded.Conditions) {
		if version := m.items[string(condition.Key)].Version; version != condition.Version {
			result, decoded.Writes = command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: version}, nil
		}
	}
	for _, write := range decoded.Writes {
		if delete(m.items, string(write.Key)); !write.Delete {
			m.items[string(write.Key)] = command.Item{Key: write.Key, Value: write.Value, Version: result.Version}
		}
	}
	if len(decoded.RequestID) > 0 {
		m.requests[string(decoded.RequestID)] = modelRequest{string(entry.Data), result, m.period}
	}
	return result
}

func generateLog(random *rand.Rand, length int) []raft.Entry {
	pick := func(values []string) []byte { return []byte(values[random.IntN(len(values))]) }
	log, term, now := []raft.Entry{}, base.Term(1), uint32(1e9)
	var epoch base.Epoch
	for index := base.LogIndex(1); int(index) <= length; index++ {
		now += []uint32{0, 1, 2, 2, 2, 5000, 1<<32 - 5000}[random.IntN(7)]
		entry := raft.Entry{Index: index, Term: term, Kind: raft.EntryNormal, Time: now}
		switch previous := log[max(0, len(log)-1-random.IntN(60)):]; {
		case random.IntN(20) == 0:
			term++
			entry = raft.Entry{Index: index, Term: term, Kind: raft.EntryNoop}
		case random.IntN(4) == 0 && len(previous) > 0 && previous[0].Kind == raft.EntryNormal:
			entry.Data = previous[0].Data
		default:
			c := command.Command{RequestID: pick(modelRequestIDs)}
			if random.IntN(2) == 0 {
				c.RequestID = append(c.RequestID, byte(index), byte(index>>8))
			}
			for range random.IntN(3) {
				version := base.Version(random.IntN(2) * max(0, int(index)-random.IntN(4)))
				c.Conditions = append(c.Conditions, command.Condition{Key: pick(modelKeys), Version: version})
			}
			for range 1 + random.IntN(3) {
				value := slices.Repeat([]byte{byte(index)}, []int{0, 3, 2000}[random.IntN(3)])
				c.Writes = append(c.Writes, command.Write{Key: pick(modelKeys), Value: value, Delete: random.IntN(3) == 0})
			}
			entry.Data = command.AppendCommand(nil, &c)
		}
		if random.IntN(4) == 0 {
			epoch++
		}
		entry.Epoch = epoch
		log = append(log, entry)
	}
	return log
}

// modelPosition is what the test has asked of one shard. Zero archive indexes mean an empty archive.
type modelPosition struct {
	exists                                        bool
	applied, archiveFirst, archiveLast, unknownTo int
}

type modelState [modelShardCount]modelPosition

// storeModel drives a Store with prefixes of fixed logs.
type storeModel struct {
	harness engineHarness
	options Options
	store   *Store
	batch   *Batch
	logs    [modelShardCount][]raft.Entry
	results [modelShardCount][]command.Result
	pending modelState
	// expiredBefore is the highest epoch that the test has passed to ExpireHistory.
	expiredBefore [modelShardCount]base.Epoch
	candidates    []modelState // the last flushed state, and each later committed one
}

func (m *storeModel) open(t *rapid.T, database engine.Engine) {
	var err error
	m.store, err = Open(database, m.options)
	require.NoError(t, err)
	m.batch = m.store.NewBatch()
}

func (m *storeModel) commit(t *rapid.T) {
	require.NoError(t, m.batch.Commit())
	m.candidates = append(m.candidates, m.pending)
}

// drawShard creates the shard if necessary.
func (m *storeModel) drawShard(t *rapid.T) (base.ShardID, *modelPosition) {
	shard := base.ShardID(rapid.IntRange(0, modelShardCount-1).Draw(t, "shard"))
	if !m.pending[shard].exists {
		require.NoError(t, m.batch.CreateShard(shard, raft.ImageMeta{}))
		m.pending[shard] = modelPosition{exists: true}
	}
	return shard, &m.pending[shard]
}

func (m *storeModel) getEntryID(shard base.ShardID, index int) raft.EntryID {
	if index == 0 {
		return raft.EntryID{}
	}
	return m.logs[shard][index-1].GetID()
}

func (m *storeModel) apply(t *rapid.T) {
	shard, position := m.drawShard(t)
	end := min(position.applied+rapid.IntRange(1, 60).Draw(t, "count"), len(m.logs[shard]))
	results := make([]command.Result, end-position.applied)
	if rapid.Bool().Draw(t, "isPrefetched") {
		m.batch.PlanApply(shard, m.logs[shard][position.applied:])
		m.batch.Prefetch()
	}
	require.NoError(t, m.batch.Apply(shard, m.logs[shard][position.applied:end], results))
	require.Equal(t, m.results[shard][position.applied:end], results)
	position.applied = end
}

func (m *storeModel) archive(t *rapid.T) {
	shard, position := m.drawShard(t)
	previous := rapid.IntRange(max(0, position.archiveLast-5), min(position.archiveLast+2, position.applied)).Draw(t, "previous")
	last := rapid.IntRange(previous, position.applied).Draw(t, "last")
	layout := rapid.SampledFrom([]ArchiveLayout{ArchiveInLog, ArchiveSequential}).Draw(t, "layout")
	if rapid.Bool().Draw(t, "hasRuns") { // A restart returns to single entries, so an archive mixes both formats.
		m.store.hasVersion5.Store(true)
	}
	require.NoError(t, m.batch.Archive(shard, m.getEntryID(shard, previous), m.logs[shard][previous:last], layout))
	if last > max(previous, position.archiveLast) {
		if position.archiveLast == 0 || previous > position.archiveLast {
			position.archiveFirst = previous + 1
		}
		position.archiveLast = last
	}
}

func (m *storeModel) trim(t *rapid.T) {
	shard, position := m.drawShard(t)
	through := rapid.IntRange(0, position.applied).Draw(t, "through")
	require.NoError(t, m.batch.TrimArchive(shard, base.LogIndex(through)))
	position.unknownTo, position.archiveFirst = max(position.unknownTo, through), max(position.archiveFirst, through+1)
	if through >= position.archiveLast {
		position.archiveFirst, position.archiveLast = 0, 0
	}
}

func (m *storeModel) deleteShard(t *rapid.T) {
	shard, position := m.drawShard(t)
	require.NoError(t, m.batch.DeleteShard(shard))
	*position = modelPosition{}
}

// openReference returns an image from another store, which applied the prefix in one batch.
func (m *storeModel) openReference(t *rapid.T, shard base.ShardID, index int) *Image {
	store := buildStore(t, newTestEngine(), m.options, shard, m.logs[shard][:index])
	image, err := store.OpenImage(shard)
	require.NoError(t, err)
	return image
}

func (m *storeModel) install(t *rapid.T) {
	m.commit(t)
	shard := base.ShardID(rapid.IntRange(0, modelShardCount-1).Draw(t, "shard"))
	index := rapid.IntRange(0, len(m.logs[shard])/2).Draw(t, "index")
	image := m.openReference(t, shard, index)
	installer, err := m.store.BeginInstall(shard)
	require.NoError(t, err)
	for _, chunk := range readChunks(t, image, rapid.SampledFrom([]int{300, 1 << 20}).Draw(t, "chunkSize")) {
		require.NoError(t, installer.WriteChunk(chunk))
		if rapid.IntRange(0, 4).Draw(t, "interleave") == 4 {
			m.apply(t)
			m.commit(t)
		}
	}
	switch rapid.SampledFrom([]string{"commit", "commit", "abort", "abandon"}).Draw(t, "end") {
	case "commit":
		require.NoError(t, installer.Commit(image.GetMeta()))
		m.pending[shard] = modelPosition{exists: true, applied: index, unknownTo: index}
		m.commit(t)
	case "abort":
		require.NoError(t, installer.Abort())
	}
}

func (m *storeModel) flush(t *rapid.T) {
	m.commit(t)
	require.NoError(t, m.store.Flush())
	m.candidates = []modelState{m.pending}
}

func (m *storeModel) crash(t *rapid.T) {
	m.open(t, m.harness.crashEngine(t, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))))
	states, err := m.store.LoadShards()
	require.NoError(t, err)
	var recovered modelState
	for _, state := range states {
		recovered[state.Shard] = modelPosition{true, int(state.Applied.Index), int(state.ArchiveFirst), int(state.ArchiveLast), 0}
	}
	found := false
	m.pending = recovered
	for _, candidate := range m.candidates {
		original := candidate
		for shard := range candidate {
			candidate[shard].unknownTo = 0
		}
		if candidate == recovered {
			found = true
			for shard := range original {
				m.pending[shard].unknownTo = max(m.pending[shard].unknownTo, original[shard].unknownTo)
			}
		}
	}
	require.True(t, found, "recovered state %v is not one of %v", recovered, m.candidates)
	m.candidates = []modelState{m.pending}
	m.verify(t)
}

func (m *storeModel) verify(t *rapid.T) {
	m.commit(t)
	for index, position := range m.pending {
		shard := base.ShardID(index)
		state, exists := m.store.GetShardState(shard)
		require.Equal(t, position.exists, exists)
		if !exists {
			continue
		}
		require.Equal(t, m.getEntryID(shard, position.applied), state.Applied.EntryID)
		expected := evaluateLog(t, shard, m.logs[shard][:position.applied])
		verifyQueries(t, expected, func(query *command.Query) (command.Page, error) { return m.store.Query(shard, query) })
		m.verifyHistory(t, shard, m.logs[shard][:position.applied])
		m.verifyArchive(t, state, position)
		image, err := m.store.OpenImage(shard)
		require.NoError(t, err)
		checksum := computeChecksum(t, image)
		require.Equal(t, computeChecksum(t, m.openReference(t, shard, position.applied)), checksum)
		require.EqualValues(t, len(expected.items), checksum.KeyCount)
		require.EqualValues(t, len(expected.requests), checksum.RequestCount)
		for offset, result := range expected.results {
			effect, err := m.store.ReadEffect(shard, base.LogIndex(offset+1))
			if offset < position.unknownTo && err != nil {
				require.ErrorIs(t, err, ErrEffectUnknown)
			} else if result.Status != 0 {
				require.NoError(t, err)
				require.Equal(t, result.Status == command.StatusApplied && !result.Replayed, effect.HasWritten)
			}
		}
	}
}

func verifyQueries(t *rapid.T, expected *modelShard, runQuery func(*command.Query) (command.Page, error)) {
	prefix := rapid.SampledFrom([]string{"", "a", "\xff"}).Draw(t, "prefix")
	query := command.Query{Kind: command.QueryScan, Key: []byte(prefix), Limit: rapid.IntRange(1, 4).Draw(t, "limit")}
	query.After = []byte(rapid.SampledFrom([]string{"", "a", "c"}).Draw(t, "after"))
	var expectedPage command.Page
	for _, key := range modelKeys {
		page, err := runQuery(&command.Query{Kind: command.QueryGet, Key: []byte(key)})
		require.NoError(t, err)
		item, found := expected.items[key]
		if !found {
			require.Empty(t, page.Items)
			continue
		}
		require.Equal(t, []command.Item{{Value: item.Value, Version: item.Version}}, page.Items)
		if strings.HasPrefix(key, prefix) && key > string(query.After) {
			if expectedPage.HasMore = len(expectedPage.Items) == query.Limit; !expectedPage.HasMore {
				expectedPage.Items = append(expectedPage.Items, item)
			}
		}
	}
	page, err := runQuery(&query)
	require.NoError(t, err)
	require.Equal(t, expectedPage, page)
}

func (m *storeModel) verifyArchive(t *rapid.T, state ShardState, position modelPosition) {
	require.Equal(t, [2]int{position.archiveFirst, position.archiveLast}, [2]int{int(state.ArchiveFirst), int(state.ArchiveLast)})
	var storedSize int64
	require.NoError(t, scanArchive(m.store.engine, state.Shard, 0, func(cursor engine.Cursor) (bool, error) {
		var run archiveRun
		require.NoError(t, run.readRecord(cursor))
		require.GreaterOrEqual(t, run.entries[len(run.entries)-1].Index, state.ArchiveFirst)
		if !cursor.GetRecord().IsList() {
			storedSize += int64(cursor.GetRecord().GetValueSize())
			return true, nil
		}
		for _, entry := range m.logs[state.Shard][max(run.previous.Index, state.ArchiveFirst-1):run.entries[len(run.entries)-1].Index] {
			storedSize += int64(len(entry.Data) + runEntryOverhead)
		}
		return true, nil
	}))
	require.Equal(t, storedSize, state.ArchiveSize)
	from := rapid.IntRange(max(0, position.archiveFirst-1), position.archiveLast+1).Draw(t, "from")
	maxBytes := rapid.SampledFrom([]int{0, 5000, 1 << 30}).Draw(t, "maxBytes")
	found, err := m.store.ReadArchiveRange(&ArchiveBuffer{}, state.Shard, base.LogIndex(from), maxBytes)
	previous, entries := found.Previous, found.Entries
	require.NoError(t, err)
	if from == 0 || from < position.archiveFirst || from > position.archiveLast {
		require.Empty(t, entries)
		return
	}
	require.Equal(t, m.getEntryID(state.Shard, from-1), previous)
	require.NotEmpty(t, entries)
	require.Equal(t, raft.AppendEntries(nil, m.logs[state.Shard][from-1:][:len(entries)]), raft.AppendEntries(nil, entries))
	if maxBytes == 1<<30 {
		require.Len(t, entries, position.archiveLast-from+1)
	}
	var nextEpoch base.Epoch
	if next := from + len(entries); next <= position.archiveLast {
		nextEpoch = m.logs[state.Shard][next-1].Epoch
	}
	require.Equal(t, nextEpoch, found.NextEpoch)
}

// verifyNoLeak deletes every shard. Only the format record may remain.
func (m *storeModel) verifyNoLeak(t *rapid.T) {
	m.crash(t)
	for shard := range base.ShardID(modelShardCount) {
		require.NoError(t, m.batch.DeleteShard(shard))
	}
	require.NoError(t, m.batch.Commit())
	require.Equal(t, []string{"m"}, listKeys(t, m.store.engine))
}

func TestStoreMatchesModel(t *testing.T) {
	for name, newHarness := range engineHarnesses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rapid.Check(t, func(t *rapid.T) {
				m := &storeModel{harness: newHarness(), candidates: []modelState{{}}}
				m.options = Options{DeduplicationWindow: modelWindow, FilterMemorySize: rapid.SampledFrom([]int64{0, 200}).Draw(t, "filterMemory")}
				random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "logSeed"), 0))
				for shard := range base.ShardID(modelShardCount) {
					m.logs[shard] = generateLog(random, 250)
					m.results[shard] = evaluateLog(t, shard, m.logs[shard]).results
				}
				m.crash(t)
				t.Repeat(map[string]func(*rapid.T){
					"apply1": m.apply, "apply2": m.apply, "apply3": m.apply, "archive1": m.archive, "archive2": m.archive, "trim": m.trim,
					"delete": m.deleteShard, "install": m.install, "commit": m.commit, "flush": m.flush, "crash": m.crash, "verify": m.verify,
					"expire": m.expireHistory,
				})
				m.verify(t)
				m.verifyCompleteExpiry(t)
				m.verifyNoLeak(t)
			})
		})
	}
}
