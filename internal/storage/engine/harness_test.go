package engine

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

var seedCount = flag.Uint64("seeds", 60, "the number of seeds of each random test")

const (
	testShardCount = 3
	testTerm       = 7
	// entryHeaderSize covers the shard and the version that start each batch of the test's log.
	entryHeaderSize = 12
)

// horizonKey holds a string. The keys of kind 'u' that are below it have expired.
var horizonKey = []byte("m")

var testKinds = []Kind{
	{Prefix: 'a', Separation: SeparateTemporary, MergeWidth: 3},
	{Prefix: 'd', Separation: SeparateLasting, HasFilter: true, SummaryOffset: ShardPrefixSize, MergeWidth: 2},
	{Prefix: 'm', MergeWidth: 4},
	{Prefix: 'u', Separation: SeparateLasting, MergeWidth: 3, MakeExpiryTest: func(durable Reader) func([]byte) bool {
		horizon, _, _ := durable.Get(horizonKey, nil)
		return func(key []byte) bool { return bytes.Compare(key[ShardPrefixSize:], horizon) < 0 }
	}},
}

var allTestKeys = KeyRange{[]byte("a"), []byte("z")}

type contents map[string]string

// harness runs an engine and its log beside a map.
type harness struct {
	*testing.T
	random                  *rand.Rand
	directory, logDirectory *disk.Memory
	options                 Options
	conditions              Conditions
	engine                  Engine
	log                     *wal.Log
	expected                contents
	// recoverable has the states that a crash may leave.
	recoverable []contents
	lastVersion base.Version
	// unarchived has the logged entries since the last archiveEntries.
	unarchived [][]byte
}

func runSeeds(t *testing.T, test func(*harness)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(newHarness(t, seed))
		})
	}
}

// lockedSource lets a test and the engine's background work draw from one generator concurrently.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

func newHarness(t *testing.T, seed uint64) *harness {
	random := rand.New(&lockedSource{source: rand.NewPCG(seed, 0)})
	h := &harness{
		T: t, random: random, directory: disk.NewMemory(random), logDirectory: disk.NewMemory(random),
		options:    Options{Kinds: testKinds, BufferSize: 2048 << random.IntN(5), MaxInlineSize: []int{8, 300}[random.IntN(2)]},
		conditions: Conditions{Now: time.Unix(1e9, 0), LogRetention: 2 * time.Minute}, expected: contents{}, recoverable: []contents{{}},
	}
	h.options.RunParallel = func(count int, work func(int)) {
		for _, index := range random.Perm(count) {
			work(index)
		}
	}
	require.NoError(t, h.openEngine())
	t.Cleanup(func() { require.NoError(t, h.engine.Close()) })
	return h
}

func (h *harness) openEngine() error {
	opened, err := Open(h.directory, h.logDirectory, h.options)
	if err != nil {
		return err
	}
	h.engine = opened
	h.log, err = wal.Open(h.logDirectory, wal.Options{SegmentSize: 16 << 10, NoteBatch: func(position wal.Position, payload []byte) {
		opened.NoteEntries(position.Segment, []LoggedEntry{{
			base.ShardID(binary.BigEndian.Uint32(payload)), base.Version(binary.BigEndian.Uint64(payload[4:])), position.Offset, payload, testTerm,
		}})
	}}, func(base.LogSequence, []byte) error { return nil })
	if err == nil {
		opened.AdoptSegments(h.log)
		opened.SetConditions(h.conditions)
	}
	return err
}

func makeKey(kind byte, shard base.ShardID, suffix string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(shard)), suffix...)
}

func (h *harness) drawKey(kind byte) []byte {
	suffix := fmt.Sprintf("%c%d", 'p'+h.random.IntN(3), h.random.IntN(1+h.random.IntN(60)))
	return makeKey(kind, base.ShardID(h.random.IntN(testShardCount)), suffix)
}

// makeBody returns a body that no other contains.
func (h *harness) makeBody(paddingSize int) []byte {
	h.lastVersion++
	return append(fmt.Appendf(nil, "<%d>", h.lastVersion), bytes.Repeat([]byte{'.'}, paddingSize)...)
}

// putValue stores body, which is the last result of makeBody.
func (h *harness) putValue(batch WriteBatch, key, body []byte, isLogged bool) (err error) {
	if isLogged {
		entry := append(binary.BigEndian.AppendUint64(bytes.Clone(key[1:ShardPrefixSize]), uint64(h.lastVersion)), body...)
		if _, err = h.log.Append(entry); err == nil {
			h.unarchived = append(h.unarchived, entry)
		}
	}
	batch.SetLogged(key, []byte("header"), body, Origin{h.lastVersion, entryHeaderSize})
	h.expected[string(key)] = "header" + string(body)
	return err
}

// archiveEntries gives the whole entries to new keys of kind 'a', as a checkpoint does for a lagging replica. A key has one
// entry as its body, or a list of several. With isCopied, a list does not refer to the log.
func (h *harness) archiveEntries(batch WriteBatch, isCopied bool) {
	var bodiesByShard [testShardCount][]ListedBody
	for _, entry := range h.unarchived {
		shard := binary.BigEndian.Uint32(entry)
		bodiesByShard[shard] = append(bodiesByShard[shard], ListedBody{entry, base.Version(binary.BigEndian.Uint64(entry[4:])), testTerm})
	}
	for shard, remaining := range bodiesByShard {
		for len(remaining) > 0 {
			bodies := remaining[:min(1+h.random.IntN(8), len(remaining))]
			key := makeKey('a', base.ShardID(shard), fmt.Sprintf("q%08d", bodies[0].Version))
			remaining, h.expected[string(key)] = remaining[len(bodies):], "header"
			for index := range bodies {
				if h.expected[string(key)] += string(bodies[index].Data); isCopied {
					bodies[index].Version = 0
				}
			}
			if len(bodies) == 1 {
				batch.SetLogged(key, []byte("header"), bodies[0].Data, Origin{Version: bodies[0].Version})
			} else {
				batch.SetList(key, []byte("header"), bodies)
			}
		}
	}
	h.unarchived = nil
}

func (h *harness) deleteRange(batch WriteBatch, deleted KeyRange) {
	batch.DeleteRange(deleted.Start, deleted.End)
	maps.DeleteFunc(h.expected, func(key, _ string) bool { return deleted.Contains([]byte(key)) })
}

// keepReplacedValue gives the value of key to a new key of kind 'u', as the history does.
func (h *harness) keepReplacedValue(batch WriteBatch, key []byte) (err error) {
	record, isChanged := batch.FindChange(key)
	if !isChanged {
		record, err = h.engine.GetRecord(key, nil)
	}
	if record.Exists() {
		h.lastVersion++
		undoKey := makeKey('u', getShard(key), fmt.Sprintf("%08d", h.lastVersion))
		batch.SetRecord(undoKey, record)
		h.expected[string(undoKey)] = h.expected[string(key)]
	}
	return err
}

func (h *harness) commitRandomBatch() (err error) {
	batch := h.engine.NewWriteBatch()
	for count := 1 + h.random.IntN(8); count > 0 && err == nil; count-- {
		key := h.drawKey("addd"[h.random.IntN(4)])
		if key[0] == 'd' && h.random.IntN(3) == 0 {
			if err := h.keepReplacedValue(batch, key); err != nil {
				return err
			}
		}
		switch choice := h.random.IntN(102); {
		case choice < 75:
			err = h.putValue(batch, key, h.makeBody(h.random.IntN(1+h.random.IntN(1200))), key[0] == 'd' && choice < 60)
		case choice < 95:
			batch.Delete(key)
			delete(h.expected, string(key))
		case choice < 96:
			h.deleteRange(batch, KeyRange{key, h.drawKey('d')})
		case choice < 98:
			h.unarchived = h.unarchived[len(h.unarchived)/2:]
			h.archiveEntries(batch, h.random.IntN(3) == 0)
		default:
			horizon := max(h.expected[string(horizonKey)], fmt.Sprintf("%08d", h.random.IntN(int(h.lastVersion)+1)))
			batch.Set(horizonKey, []byte(horizon), nil)
			h.expected[string(horizonKey)] = horizon
		}
	}
	if err != nil {
		return err
	}
	h.recoverable = append(h.recoverable, maps.Clone(h.expected))
	return batch.Commit()
}

func (h *harness) runCheckpoint() error {
	if err := h.engine.Flush(); err != nil {
		return err
	}
	h.recoverable = []contents{maps.Clone(h.expected)}
	err := h.log.Release(h.log.GetLastSequence() + 1)
	h.engine.AdoptSegments(h.log)
	return err
}

func (h *harness) advanceTime(duration time.Duration) {
	h.conditions.Now = h.conditions.Now.Add(duration)
	h.engine.SetConditions(h.conditions)
}

// runRandomAction leaves jobs unfinished, so that they overlap with each other and with later actions.
func (h *harness) runRandomAction() (err error) {
	switch choice := h.random.IntN(100); {
	case choice < 30:
		return h.commitRandomBatch()
	case choice < 32:
		return h.runCheckpoint()
	case choice < 36:
		h.conditions.IsSpaceLow, h.conditions.IsDrainingBacklog = h.random.IntN(8) == 0, h.random.IntN(8) == 0
		h.conditions.ExpectsLists = h.random.IntN(2) == 0
		h.advanceTime(time.Duration(h.random.IntN(90)) * time.Second)
	default:
		work := Work(h.random.IntN(int(WorkCount)))
		for count := 1 + h.random.IntN(4); count > 0 && err == nil && h.engine.GetDebt(work) > 0; count-- {
			_, err = h.engine.RunStep(work)
		}
	}
	return err
}

// runIdleMinutes runs all background work of an engine that receives no change.
func (h *harness) runIdleMinutes(count int) {
	for range count {
		h.advanceTime(time.Minute)
		for h.engine.GetDebt(WorkScrub) > 0 {
			_, err := h.engine.RunStep(WorkScrub)
			require.NoError(h, err)
		}
		require.NoError(h, RunDueWork(h.engine))
	}
}

// selectVisible returns the keys within bounds that have not expired at horizon.
func (c contents) selectVisible(bounds KeyRange, horizon string) contents {
	visible := maps.Clone(c)
	maps.DeleteFunc(visible, func(key, _ string) bool {
		return !bounds.Contains([]byte(key)) || key[0] == 'u' && key[ShardPrefixSize:] < horizon
	})
	return visible
}

func (h *harness) scanContents(reader Reader, bounds KeyRange) (contents, error) {
	scanned, previous := contents{}, ""
	return scanned, ScanUntilError(reader, bounds.Start, bounds.End, func(cursor Cursor) (bool, error) {
		key, middle := cursor.GetKey(), len(scanned)%4
		value, err := cursor.ReadValue()
		if err == nil {
			value, err = cursor.ReadBodies(bytes.Clone(value), 0, middle)
		}
		if err == nil {
			value, err = cursor.ReadBodies(value, middle, math.MaxInt)
		}
		if err != nil {
			return false, err
		}
		require.True(h, previous < string(key) && bounds.Contains(key))
		previous, scanned[string(key)] = string(key), string(value)
		return true, nil
	})
}

func (h *harness) requireContents(reader Reader, expected contents, bounds KeyRange) {
	actual, err := h.scanContents(reader, bounds)
	require.NoError(h, err)
	horizon := expected[string(horizonKey)]
	require.Equal(h, expected.selectVisible(bounds, horizon), actual.selectVisible(bounds, horizon))
}

// requireRandomReads reads only the shard of key, which has kind 'd'.
func (h *harness) requireRandomReads(reader Reader, expected contents, key []byte) {
	value, found, err := reader.Get(key, []byte("kept"))
	require.NoError(h, err)
	require.Equal(h, "kept"+expected[string(key)], string(value))
	require.Equal(h, expected[string(key)] != "", found)
	record, err := reader.GetRecord(key, nil)
	require.NoError(h, err)
	require.True(h, record.Exists() == found && (!found || record.GetValueSize() == len(expected[string(key)])))
	h.requireContents(reader, expected, KeyRange{key, makeKey('d', getShard(key), string(h.drawKey('d')[ShardPrefixSize:]))})
	kind := "adu"[h.random.IntN(3)]
	h.requireContents(reader, expected, KeyRange{makeKey(kind, getShard(key), ""), makeKey(kind, getShard(key)+1, "")})

	var visited []string
	bounds := KeyRange{makeKey('d', getShard(key), ""), makeKey('d', getShard(key)+1, "")}
	require.NoError(h, reader.ScanRecords(bounds.Start, bounds.End, func(cursor Cursor) bool {
		if bytes.Compare(cursor.GetKey(), key) < 0 && len(visited) == 0 {
			cursor.SkipTo(key)
		}
		visited = append(visited, string(cursor.GetKey()))
		return true
	}))
	all := slices.Sorted(maps.Keys(expected.selectVisible(bounds, "")))
	skippedEnd, _ := slices.BinarySearch(all, string(key))
	require.Equal(h, slices.Delete(all, min(1, skippedEnd), skippedEnd), visited)
}

// readFiles returns the contents of the files in directory, by name.
func (h *harness) readFiles(directory disk.FS) map[string][]byte {
	names, err := directory.ListFiles()
	require.NoError(h, err)
	files := map[string][]byte{}
	for _, name := range names {
		files[name], err = disk.ReadFile(directory, name)
		require.NoError(h, err)
	}
	return files
}
