package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBusyBufferSealsIntoAllocatedSegment(t *testing.T) {
	const flushSize = 1 << 20
	buffer := newWriteBuffer(flushSize)
	var batch recordBatch
	batch.Set([]byte("key"), nil, make([]byte, flushSize))
	for round := range 6 {
		buffer.commit(&batch)
		require.True(t, buffer.isFull.Load())
		if round%2 == 1 { // An unfinished scan keeps the segment from being reused.
			defer buffer.openCursor(latestSequence, allKeys, func() {}).release()
		}
		require.NotNil(t, buffer.sealSegment(true))
		require.False(t, buffer.isFull.Load())
		require.Empty(t, buffer.active.data)
		require.GreaterOrEqual(t, cap(buffer.active.data), buffer.stallSize, "round=%d", round)
		buffer.releaseSegment()
	}
}
