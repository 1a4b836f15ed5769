package kv

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

// The unreadable block has later values of the first and the last key, so its range is the whole shard.
func TestSalvageKeepsKeysThatUnreadableBlockDoesNotHold(t *testing.T) {
	for _, keyCount := range []int{replicamerge.MaxExactLossCount / 2, 3 * replicamerge.MaxExactLossCount} {
		var log []raft.Entry
		addPut := func(keyIndex int, value string) {
			log = append(log, makePut(base.LogIndex(len(log)+1), 0, "", fmt.Sprintf("%04d", keyIndex), []byte(value)))
		}
		for keyIndex := range keyCount {
			addPut(keyIndex, "early")
		}
		addPut(0, "damaged")
		addPut(keyCount-1, "damaged")
		files := enginetest.NewOpenDisk(ListEngineKinds())
		store := buildStore(t, files.GetEngine(), Options{}, 0, log[:keyCount])
		require.NoError(t, store.Flush())
		batch := store.NewBatch()
		require.NoError(t, batch.Apply(0, log[keyCount:], nil))
		require.NoError(t, batch.Commit())
		require.NoError(t, store.Flush())
		names, err := files.Tables.ListFiles()
		require.NoError(t, err)
		for _, name := range names {
			if data, _ := disk.ReadFile(files.Tables, name); bytes.Contains(data, []byte("damaged")) {
				files.Tables.FlipBit(name, 0)
			}
		}
		scan := &command.Query{Kind: command.QueryScan}
		_, err = store.Query(0, scan)
		require.ErrorIs(t, err, ErrCorrupt)

		plan := raft.Entry{Index: base.LogIndex(len(log) + 1), Term: 1, Kind: raft.EntrySalvage, Data: new(replicamerge.Plan).Encode()}
		source := surveyStore(t, store, append(log, plan))
		patch, err := MergeReplicas(source, []*replicamerge.Source{source}, plan.Index)
		require.NoError(t, err)
		require.True(t, patch.Loss.ContainsKey([]byte("0000")) && patch.Loss.ContainsKey(fmt.Appendf(nil, "%04d", keyCount-1)))
		require.LessOrEqual(t, len(patch.Loss), replicamerge.MaxExactLossCount)
		require.NoError(t, store.DiscardRange(store.TakeDamage().Ranges[0]))
		require.NoError(t, store.SalvageShard(0, patch))
		page, err := store.Query(0, scan)
		require.NoError(t, err)
		require.Len(t, page.Items, keyCount-2)
		require.Equal(t, "0001", string(page.Items[0].Key), "a replaced value must not return")
	}
}
