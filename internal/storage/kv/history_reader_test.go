package kv

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// TestScansOfLongHistoryEqualModel has keys whose history fills several blocks in each of several runs.
func TestScansOfLongHistoryEqualModel(t *testing.T) {
	const epochCount, keyCount = 2000, 8
	store, random := buildStore(t, newTestEngine(), Options{}, 0, nil), rand.New(rand.NewPCG(1, 0))
	states := []map[byte]string{{}}
	for epoch := 1; epoch <= epochCount; epoch++ {
		firstKey, state, value := random.IntN(keyCount), maps.Clone(states[epoch-1]), []byte(strconv.Itoa(epoch))
		if random.IntN(8) == 0 {
			value = nil
		}
		for key := firstKey; key < keyCount; key++ {
			if state['0'+byte(key)] = string(value); value == nil {
				delete(state, '0'+byte(key))
			}
		}
		applyWrites(t, store, epoch, firstKey, keyCount-firstKey, value)
		if states = append(states, state); random.IntN(150) == 0 {
			require.NoError(t, store.Flush())
		}
	}
	view, err := store.OpenView(0)
	require.NoError(t, err)
	defer view.Close()
	for lastEpoch, expected := range states {
		page, err := view.QueryAt(base.Epoch(lastEpoch+1), &command.Query{Kind: command.QueryScan})
		require.NoError(t, err)
		actual := map[byte]string{}
		for _, item := range page.Items {
			actual[item.Key[len(item.Key)-1]] = string(item.Value)
		}
		require.Equal(t, expected, actual, "epoch=%d", lastEpoch+1)
	}
}
