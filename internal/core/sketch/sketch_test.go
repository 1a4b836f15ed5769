package sketch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/codec"
)

// The number of symbols depends on the difference alone, and a prefix that is too short never yields a wrong result.
func TestFindDifferenceNeedsFewSymbols(t *testing.T) {
	const trialCount, sharedCount = 20, 300
	random := rand.New(rand.NewPCG(1, 1))
	for _, differenceCount := range []int{0, 1, 4, 30, 500} {
		totalCount := 0
		for range trialCount {
			hashes := make([]uint64, sharedCount+differenceCount)
			for index := range hashes {
				hashes[index] = random.Uint64()
			}
			split := random.IntN(differenceCount + 1)
			remote, local := hashes[:split+sharedCount], hashes[split:]
			for count := 1; ; count += 1 + count/20 {
				reader := codec.MakeReader(AppendSymbols(nil, ComputeSymbols(remote, count)))
				difference, isComplete := FindDifference(ReadSymbols(&reader), local)
				require.NoError(t, reader.Finish())
				if isComplete {
					expected := slices.Concat(hashes[:split], hashes[split+sharedCount:])
					require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(difference)))
					totalCount += count
					break
				}
			}
		}
		t.Logf("differenceCount=%d: mean symbol count=%.1f", differenceCount, float64(totalCount)/trialCount)
		require.LessOrEqual(t, totalCount/trialCount, 4+differenceCount*17/10)
	}
}
