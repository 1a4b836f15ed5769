package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageIsReclaimedWithoutFurtherWrites(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(writes Writer, index int)
		isReclaimed bool
	}{
		"deletes":    {func(writes Writer, index int) { writes.Delete(makeKey(index)) }, true},
		"overwrites": {func(writes Writer, index int) { writes.Set(makeKey(index), nil, nil) }, true},
		"range deletions": {func(writes Writer, index int) {
			if index%1000 == 0 {
				writes.DeleteRange(makeKey(index), makeKey(index+1000))
			}
		}, true},
		"few deletes": {func(writes Writer, index int) { writes.Delete(makeKey(index / 50 * 50)) }, false},
		"inserts":     {func(writes Writer, index int) { writes.Set(makeKey(testKeyCount+index), nil, nil) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			e := openTestEngine(t, path)
			writes := e.NewWriteBatch()
			for index := range testKeyCount {
				writes.Set(makeKey(index), makeValue(index, 4000), nil)
			}
			require.NoError(t, errors.Join(writes.Commit(), e.Flush()))
			for index := range testKeyCount {
				test.change(writes, index)
			}
			require.NoError(t, errors.Join(writes.Commit(), e.reclaimSpace(t.Context())))
			if metrics := e.db.Metrics(); test.isReclaimed {
				require.Zero(t, metrics.BlobFiles.LiveSize)
			} else {
				require.Zero(t, metrics.Compact.Count)
			}
			expected := e.reclaim.garbage.getSizes()
			require.NoError(t, e.Close())
			e = openTestEngine(t, path)
			require.Equal(t, expected, e.reclaim.garbage.getSizes())
			require.NoError(t, e.Close())
		})
	}
}

func TestSamplerRepresentsAllChangesByFew(t *testing.T) {
	const changeCount = 40_000
	var sampler changeSampler
	sampleCount, totalWeight := 0, 0
	for range changeCount {
		weight := sampler.takeWeight()
		sampleCount += min(weight, 1)
		totalWeight += weight
	}
	require.InEpsilon(t, changeCount, totalWeight, 1.0/exactCount)
	require.Less(t, sampleCount, 300)
}
