package salvage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestRefusalExtendsToEachShardThatSharesRange(t *testing.T) {
	refusal := errors.New("a member is not up")
	var losses []ShardLoss
	for shard, sharingShards := range [][]base.ShardID{{1}, {0, 2}, {1}, {4}, {3}} {
		losses = append(losses, ShardLoss{sharingShards: sharingShards})
		losses[shard].Shard = base.ShardID(shard)
	}
	losses[2].Refusal = refusal
	RefuseBlockedShards(losses)
	require.ErrorContains(t, losses[0].Refusal, "with shard=1")
	require.ErrorContains(t, losses[1].Refusal, "with shard=2")
	require.Equal(t, refusal, losses[2].Refusal)
	require.NoError(t, errors.Join(losses[3].Refusal, losses[4].Refusal))
}
