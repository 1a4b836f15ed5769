package engine

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// flipRandomBit damages a table, a value file, or a segment that the log has released.
func (h *harness) flipRandomBit() {
	current := h.engine.(*database).buffer.acquireVersion()
	defer current.releaseReader()
	var infos []fileInfo
	for t := range current.iterateTables {
		infos = append(infos, t.info)
	}
	for _, e := range current.extents {
		if !e.isInLog {
			infos = append(infos, e.info)
		}
	}
	info, directory := infos[h.random.IntN(len(infos))], h.directory
	if info.fileType == fileLogSegment {
		directory = h.logDirectory
	}
	bitIndex := h.random.Int64N(8 * info.size)
	directory.FlipBit(info.getName(), bitIndex)
	if info.fileType == fileLogSegment && h.random.IntN(2) == 0 { // The log corrects a single bit.
		directory.FlipBit(info.getName(), bitIndex^1)
	}
}

func TestDamageIsReportedAndEndsWithRepair(t *testing.T) {
	var keyCount, rangeCount atomic.Int64
	damageAndRepair := func(h *harness) {
		for range 3 {
			for range 300 {
				require.NoError(h, h.runRandomAction())
			}
			require.NoError(h, h.runCheckpoint())
			require.NoError(h, RunDueWork(h.engine))
			h.flipRandomBit()
			if h.random.IntN(2) == 0 {
				require.NoError(h, h.engine.Close())
				require.NoError(h, h.openEngine())
			}
			h.conditions.IsSpaceLow, h.conditions.IsDrainingBacklog = false, false
			h.runIdleMinutes(3)

			// Without any read, the engine has found every key that is unreadable. All other keys are right.
			damage, live := h.engine.TakeDamage(), h.expected.selectVisible(allTestKeys, h.expected[string(horizonKey)])
			keyCount.Add(int64(len(damage.Keys)))
			rangeCount.Add(int64(len(damage.Ranges)))
			batch := h.engine.NewWriteBatch()
			for _, damaged := range damage.Ranges {
				batch.DeleteRange(damaged.Start, damaged.End)
			}
			for _, key := range damage.Keys {
				batch.Delete(key)
			}
			for _, key := range slices.Sorted(maps.Keys(live)) {
				_, isReported := batch.FindChange([]byte(key))
				if value, err := h.readValueWithBodies([]byte(key)); !isReported || !errors.Is(err, ErrCorrupt) {
					require.NoError(h, err)
					require.Equal(h, live[key], value)
				}
				if isReported {
					batch.Set([]byte(key), nil, []byte(live[key]))
				}
			}
			require.NoError(h, batch.Commit())
			h.requireContents(h.engine, h.expected, allTestKeys)
			h.runIdleMinutes(8)
			require.Equal(h, Damage{FileCount: damage.FileCount}, h.engine.TakeDamage())
			for file := range h.engine.(*database).files.open {
				require.False(h, file.isDamaged.Load(), file.name)
			}
		}
	}
	t.Run("seeds", func(t *testing.T) { runSeeds(t, damageAndRepair) })
	require.True(t, keyCount.Load() > 0 && rangeCount.Load() > 0, "no flipped bit hit a live record")
}

func (h *harness) readValueWithBodies(key []byte) (string, error) {
	value, _, err := h.engine.Get(key, nil)
	if string(value) == "header" { // Only a list has no body in its value.
		scanned, err := h.scanContents(h.engine, KeyRange{key, MakeSuccessor(key)})
		return scanned[string(key)], err
	}
	return string(value), err
}

func TestOpenCorrectsOneBitAndDetectsMissingFiles(t *testing.T) {
	h := newHarness(t, 1)
	for range 100 {
		require.NoError(t, h.runRandomAction())
	}
	require.NoError(t, h.runCheckpoint())
	require.NoError(t, RunDueWork(h.engine))
	intact := h.directory
	openChanged := func(change func(*disk.Memory)) error {
		require.NoError(t, h.engine.Close())
		h.directory = intact.Clone()
		change(h.directory)
		return h.openEngine()
	}
	for name, data := range h.readFiles(intact) {
		require.ErrorIs(t, openChanged(func(changed *disk.Memory) { require.NoError(t, changed.RemoveFile(name)) }), ErrCorrupt)
		for bitIndex := int64(0); strings.HasSuffix(name, ".manifest") && bitIndex < int64(8*len(data)); bitIndex += 37 {
			require.NoError(t, openChanged(func(changed *disk.Memory) { changed.FlipBit(name, bitIndex) }))
			h.requireContents(h.engine, h.expected, allTestKeys)
			require.ErrorIs(t, openChanged(func(changed *disk.Memory) {
				changed.FlipBit(name, bitIndex)
				changed.FlipBit(name, bitIndex^1)
			}), ErrCorrupt)
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	stored := &version{trees: make([]tree, len(testKinds)), extents: extentList{{start: extentSpan, end: 2 * extentSpan}}}
	stored.trees[1].runs = runList{{tables: []*keyTable{{}}, start: []byte("key")}}
	seed, _, err := verifyManifest(manifest{stored, 1, 2}.encode(testKinds))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeManifest(data, testKinds)
		if err != nil {
			return
		}
		encoded, _, err := verifyManifest(decoded.encode(testKinds))
		require.NoError(t, err)
		again, err := decodeManifest(encoded, testKinds)
		require.NoError(t, err)
		require.Equal(t, decoded.encode(testKinds), again.encode(testKinds))
	})
}

func FuzzDecodeTableMetadata(f *testing.F) {
	f.Add([]byte("\x00\x00\x01k\x01\x01p\x00\x02\x03\x01\x01\x09\x01\x01a\x01b"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeTableMetadata(data); err == nil {
			again, err := decodeTableMetadata(decoded.appendTo(nil))
			require.NoError(t, err)
			require.Equal(t, decoded.appendTo(nil), again.appendTo(nil))
		}
	})
}
