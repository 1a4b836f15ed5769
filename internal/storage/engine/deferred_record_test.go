package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

// deferredKey is a DeferredRecord. The next commit publishes next.
type deferredKey struct {
	DeferredState
	key           []byte
	current, next string
}

func (k *deferredKey) PublishChange() { k.current = k.next }

func (k *deferredKey) AppendChange(buffer []byte) ([]byte, int) {
	return append(append(buffer, k.key...), k.current...), len(k.key)
}

func newDeferredHarness(t *testing.T, seed uint64, bufferSize int) *harness {
	h := newHarness(t, seed)
	require.NoError(t, h.engine.Close())
	h.options = Options{Kinds: []Kind{{Prefix: 'd', MergeWidth: 4}, {Prefix: 's', IsDeferred: true, MergeWidth: 4}}, BufferSize: bufferSize}
	require.NoError(t, h.openEngine())
	return h
}

// Each batch gives a deferred record and an ordinary key the same value, so they must agree in every view and version.
func TestDeferredRecordIsAtomicWithItsBatch(t *testing.T) {
	for seed := range uint64(5) {
		h := newDeferredHarness(t, seed, 4096)
		d, batch := h.engine.(*database), h.engine.NewWriteBatch()
		var records [20]deferredKey
		requireEqualValues := func(reader Reader, shard base.ShardID) {
			expected, _, err := reader.Get(makeKey('d', shard, ""), nil)
			require.NoError(t, err)
			deferred, _, err := reader.Get(makeKey('s', shard, ""), nil)
			require.NoError(t, err)
			require.Equal(t, string(expected), string(deferred))
		}
		drawShard := func() base.ShardID { return base.ShardID(h.random.IntN(len(records))) }
		for count := range 2000 {
			shard := drawShard()
			records[shard].key, records[shard].next = makeKey('s', shard, ""), fmt.Sprint(count)
			batch.Set(makeKey('d', shard, ""), []byte(records[shard].next), nil)
			batch.DeferRecord(&records[shard])
			require.NoError(t, batch.Commit())
			if h.random.IntN(3) == 0 {
				_, err := d.RunStep(WorkFlush)
				require.NoError(t, err)
			}
			if shard = drawShard(); h.random.IntN(10) == 0 {
				view := d.OpenView(shard)
				requireEqualValues(view, shard)
				require.NoError(t, view.Close())
			}
			requireEqualValues(&state{database: d, version: d.buffer.version}, shard)
		}
		require.Greater(t, d.flushedID.Load(), uint64(10))
	}
}
