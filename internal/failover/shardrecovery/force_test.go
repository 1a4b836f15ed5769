package shardrecovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failovertest"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
)

func TestRecoveryOfEveryShardStaysBelowMessageLimits(t *testing.T) {
	node, coordinator, view := failovertest.NewLimitedNode(t, config.MaxShardCount)
	choices := make([]lineage.Choice, config.MaxShardCount)
	for shard := range choices {
		choices[shard].Log = lineagetest.MakeLog(3, 0, raft.Entry{Term: 1}, raft.Entry{Term: 1})
		choices[shard].Log.Shard = base.ShardID(shard)
	}
	options := RecoverOptions{PlaceShards: func(request *twinkvv1.PlaceShardsRequest) (*twinkvv1.OperationResponse, error) {
		require.Less(t, proto.Size(request), 2*lineage.MaxLogBatchSize)
		logs, err := lineage.DecodeLogs(request.ForcedLogs, config.MaxShardCount)
		return &twinkvv1.OperationResponse{RecoveryEpochs: make([]uint32, len(logs))}, err
	}}
	require.NoError(t, forceChoices(coordinator, view, choices, options, &twinkvv1.ShardRecoveryReport{}))
	require.Equal(t, len(choices), node.ForcedCount)
}
