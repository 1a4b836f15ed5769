package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

func TestSmallWritesOverLargeValuesKeepBatchBounded(t *testing.T) {
	const keyCount, valueSize = 50, 100 << 10
	var largePuts, smallPuts []raft.Entry
	for index := range base.LogIndex(keyCount) {
		largePuts = append(largePuts, makePut(1+index, 0, "", fmt.Sprint(index), make([]byte, valueSize)))
		smallPuts = append(smallPuts, makePut(1+keyCount+index, 0, "", fmt.Sprint(index), nil))
		smallPuts[index].Epoch = 1
	}
	batch, results := buildStore(t, engine.NewMemoryEngine(), Options{}, 0, largePuts).NewBatch(), make([]command.Result, keyCount)
	require.NoError(t, batch.ApplyInParts(0, smallPuts, results, 2*valueSize))
	require.Less(t, batch.writes.GetSize(), 3*valueSize)
	for index, result := range results {
		require.Equal(t, base.ComputeVersion(1, smallPuts[index].Index), result.Version)
	}
}
