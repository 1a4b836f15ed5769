package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
)

// Damage can end an undo after any step, and a salvage then keeps that state.
func TestNoUndoStepDeletesKeyOfSnapshot(t *testing.T) {
	log := []raft.Entry{
		makePut(1, 0, "", "balance", []byte("snapshot")), makePut(2, 0, "", "balance", []byte("removed")),
		makePut(3, 0, "", "balance", []byte("latest")), makePut(4, 0, "", "created", nil),
	}
	for index := range log {
		log[index].Epoch = base.Epoch(min(index+1, 2))
	}
	for _, isCreatedKeyDamaged := range []bool{false, true} {
		device := enginetest.NewOpenDisk(ListEngineKinds())
		store := buildStore(t, device.GetEngine(), Options{}, 0, log)
		if isCreatedKeyDamaged {
			device.DamageValue(store.getHandle(0).appendDataKey(nil, []byte("created")))
		}
		for isDone := false; !isDone; {
			var err error
			isDone, err = store.NewBatch().RunUndoStep(0, 2, 1)
			require.NoError(t, err)
			page, err := store.Query(0, &command.Query{Kind: command.QueryGet, Key: []byte("balance")})
			require.NoError(t, err)
			require.Len(t, page.Items, 1)
			require.Contains(t, []string{"snapshot", "latest"}, string(page.Items[0].Value))
		}
		page, err := store.Query(0, &command.Query{Kind: command.QueryScan, Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		require.Equal(t, "snapshot", string(page.Items[0].Value))
	}
}
