package transaction

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexEqualsMap(t *testing.T) {
	var actual index[uint64]
	expected, random := map[uint64]*uint64{}, rand.New(rand.NewPCG(1, 1))
	for step := range 100_000 {
		key, isGrowing := random.Uint64N(2000), step/25_000%2 == 0
		hash := -(key % 300) // The probes collide, and wrap around.
		found := actual.findValue(hash, func(value *uint64) bool { return *value == key })
		require.Same(t, expected[key], found, "step=%d", step)
		if found == nil && isGrowing {
			expected[key] = &key
			actual.addValue(hash, &key)
		} else {
			delete(expected, key)
			actual.removeValue(hash, found)
		}
		if step%20_000 == 0 {
			require.ElementsMatch(t, slices.Collect(maps.Values(expected)), slices.Collect(actual.iterateValues))
		}
	}
	require.LessOrEqual(t, len(actual.slots), maxSlotsPerValue*(len(expected)+minSlotCount))
}
