package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func makeSummarizedKey(header byte, body string) []byte {
	return append([]byte{SummarizedKind, 0, 0, 0, header, 0}, body...)
}

func listScannedItems(t *testing.T, reader Reader, keys KeyRange, limit int) (items []string) {
	require.NoError(t, reader.Scan(keys.Start, keys.End, func(key, value []byte) bool {
		items = append(items, string(key)+string(value))
		return len(items) < limit
	}))
	return items
}

// drawKeyRange mostly repeats the bodies of previous, as a scan of many shards does.
func drawKeyRange(random *rand.Rand, previous KeyRange) KeyRange {
	header := byte(random.IntN(4))
	if start, end := findBodyRange(previous); end != nil && random.IntN(3) > 0 {
		return KeyRange{makeSummarizedKey(header, string(start)), makeSummarizedKey(header, string(end))}
	}
	keys := [][]byte{makeSummarizedKey(header, drawBody(random)), makeSummarizedKey(header+byte(random.IntN(8)/7), drawBody(random))}
	if random.IntN(2) == 0 {
		keys[1] = append(slices.Clone(keys[0]), 0xff)
	}
	slices.SortFunc(keys, bytes.Compare)
	return KeyRange{keys[0], MakeSuccessor(keys[1])}
}

func drawBody(random *rand.Rand) string {
	return fmt.Sprintf("%03o", random.IntN(512))[:random.IntN(4)]
}

// commitChange makes the change that draw, which is below 37, selects.
func commitChange(t *testing.T, database Engine, draw int, keys KeyRange, value []byte) {
	batch := database.NewWriteBatch()
	switch {
	case draw == 0:
		require.NoError(t, database.ReplaceRange(keys, []Item{{Key: keys.Start, Value: value}}))
	case draw == 1: // The summary of this table has to shorten its prefixes.
		for index := range 2 * maxSummaryPrefixCount {
			batch.Set(fmt.Appendf(slices.Clone(keys.Start), "%o", index), value, nil)
		}
	case draw == 2:
		batch.DeleteRange(keys.Start, keys.End)
	case draw < 22:
		batch.Set(keys.Start, value, nil)
	case draw < 32:
		batch.Delete(keys.Start)
	default:
		require.NoError(t, database.Flush())
	}
	require.NoError(t, batch.Commit())
}

func TestReadSessionKeepsTheStateOfItsFirstScan(t *testing.T) {
	database, err := OpenPebble(t.TempDir(), PebbleOptions{FileSystem: vfs.NewMem()})
	require.NoError(t, err)
	model, random, keys := NewMemoryEngine(), rand.New(rand.NewPCG(1, 1)), allKeys
	session, view := database.OpenReadSession(), model.OpenView()
	replaceSession := func() {
		require.NoError(t, session.Close())
		require.NoError(t, view.Close())
		session, view = database.OpenReadSession(), model.OpenView()
		require.Equal(t, listScannedItems(t, model, keys, 50), listScannedItems(t, session, keys, 50))
	}
	replaceSession()
	for step := range 6000 {
		keys = drawKeyRange(random, keys)
		draw, limit := random.IntN(100), random.IntN(50)
		if draw < 37 {
			value := fmt.Append(make([]byte, random.IntN(2*minSeparatedSize)), step)
			commitChange(t, database, draw, keys, value)
			commitChange(t, model, draw, keys, value)
		}
		if draw == 0 || draw >= 95 { // ReplaceRange may change what an open session reads.
			replaceSession()
		}
		require.Equal(t, listScannedItems(t, view, keys, limit), listScannedItems(t, session, keys, limit), "step=%d", step)
		require.Equal(t, listScannedItems(t, model, keys, limit), listScannedItems(t, database, keys, limit), "step=%d", step)
	}
	require.NoError(t, session.Close())
	require.NoError(t, database.Close())
}

func TestReadSessionReadsNoBlockOfATableWithoutThePrefix(t *testing.T) {
	database, err := OpenPebble(t.TempDir(), PebbleOptions{FileSystem: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	batch := database.NewWriteBatch()
	for index := range 1000 {
		batch.Set(makeSummarizedKey(byte(index%10), fmt.Sprint("account/", index)), []byte("value"), nil)
		batch.Set(makeSummarizedKey(byte(index%10), fmt.Sprint("payment/", index)), []byte("value"), nil)
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, database.Flush())
	session := database.OpenReadSession().(*pebbleSession)
	defer session.Close()
	for header := range byte(10) {
		require.Empty(t, listScannedItems(t, session, KeyRange{makeSummarizedKey(header, "limit/"), makeSummarizedKey(header, "limit0")}, 1))
	}
	require.Zero(t, session.iterator.Stats().InternalStats.BlockBytes)
	require.Len(t, listScannedItems(t, session, KeyRange{makeSummarizedKey(3, "payment/"), makeSummarizedKey(3, "payment0")}, 1000), 100)
	require.Positive(t, session.iterator.Stats().InternalStats.BlockBytes)
}

func BenchmarkSummaryCollector(b *testing.B) {
	collector, keys := newSummaryCollector(), make([]pebble.InternalKey, 1<<16)
	for index := range keys {
		keys[index].UserKey = makeSummarizedKey(0, fmt.Sprintf("payment/%x", rand.Uint64()))
	}
	for index := 0; b.Loop(); index++ {
		_ = collector.AddPointKey(keys[index%len(keys)], nil)
	}
}
