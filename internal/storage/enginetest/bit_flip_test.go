package enginetest

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/engine"
)

// The offset of a table's first key depends on the compression and on the size of the first value.
func TestFlipStoredBitSelectsOnlyRequestedKinds(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, isCompressed := range []bool{true, false} {
		for randomSize := range 140 {
			d := NewDisk(random, []engine.Kind{{Prefix: 's', IsCompressed: isCompressed, MergeWidth: 8}})
			opened, err := d.OpenEngine()
			require.NoError(t, err)
			value := make([]byte, 3*randomSize)
			_, err = source.Read(value[:randomSize])
			require.NoError(t, err)
			batch := opened.NewWriteBatch()
			batch.Set([]byte("s\x00\x00\x00\x01"), value, nil)
			require.NoError(t, batch.Commit())
			require.NoError(t, opened.Flush())
			d.CloseEngine()

			require.False(t, d.FlipStoredBit(random, "acdenru"), "isCompressed=%t, randomSize=%d", isCompressed, randomSize)
			require.True(t, d.FlipStoredBit(random, "s"), "isCompressed=%t, randomSize=%d", isCompressed, randomSize)
		}
	}
}
