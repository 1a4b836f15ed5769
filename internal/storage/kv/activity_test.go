package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestRecentCommandIsFoundWithoutVisitingShards(t *testing.T) {
	store := buildStore(t, newTestEngine(), Options{}, 0, []raft.Entry{makeEpochPut(1, 5, "key")})
	handle := store.getHandle(0)
	handle.mutex.Lock() // A visit of the shard would block.
	defer handle.mutex.Unlock()
	require.True(t, store.HasRecentCommand(6))
	require.False(t, store.HasRecentCommand(7))
}
