package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
)

// One command expires a session and two locks, and two payments then take those locks.
func TestRemovalOmitsExpirations(t *testing.T) {
	shard := newPromotedShard(t)
	shard.promotionCount = 0
	shard.store.RaiseVersion(version.V4)
	putKeys := func(keys ...string) {
		var put command.Command
		for _, key := range keys {
			put.Writes = append(put.Writes, command.Write{Key: []byte(key), Expiry: command.Expiry{TTL: 10}})
		}
		shard.applyCommand(command.AddStamp(command.AppendCommand(nil, &put), command.Stamp{Monotonic: 1}))
	}
	putKeys("session", "lock1", "lock2")
	due, _, err := shard.store.ListDueKeys(0, noDeadline-1, command.MaxOperationCount)
	require.NoError(t, err)
	require.Len(t, due, 3)
	shard.epoch++
	shard.applyCommand(command.AppendExpiration(nil, command.Stamp{Monotonic: 100}, due))
	putKeys("lock1", "payment1")
	putKeys("lock2", "payment2")
	page, err := openRemoval(t, shard.store, nil, shard.epoch).ReadPage(1 << 20)
	require.NoError(t, err)
	units := make([][]string, len(page.Pieces))
	for index, piece := range page.Pieces {
		for _, write := range piece.Writes {
			units[index] = append(units[index], string(write.Key))
		}
	}
	require.Equal(t, [][]string{{"lock1", "payment1"}, {"lock2", "payment2"}}, units)
}
