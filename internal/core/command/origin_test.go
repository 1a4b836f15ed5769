package command

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
)

func TestRestoredTransactionWithKeysOfSeveralOriginsIsReplayed(t *testing.T) {
	const shardCount = 4
	var writes []Write
	for index := range 20 {
		writes = append(writes, Write{Key: fmt.Append(nil, "key-", index)})
	}
	home := Origin{Shard: topology.ComputeShard(writes[0].Key, shardCount), ShardCount: shardCount}
	records := []RequestRecord{{Fingerprint: 7, Result: Result{Status: StatusApplied}, Origins: []Origin{home}}}
	result, isDecided := Rewinds(nil).DecideRetry(records, 7, writes)
	require.True(t, isDecided)
	require.Equal(t, Result{Status: StatusApplied, Replayed: true}, result)
}
