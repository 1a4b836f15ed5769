package clusterstatus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// One slow node with 2% of the writes determines the p99. The weighted mean of the nodes' p99 would be 5.96 ms.
func TestPercentileCoversAllNodes(t *testing.T) {
	buckets := []*controlpb.LatencyBucket{{Microseconds: 200_000, Count: 2}, {Microseconds: 2000, Count: 98}}
	require.Equal(t, 2*time.Millisecond, ComputePercentile(buckets, 98))
	require.Equal(t, 200*time.Millisecond, ComputePercentile(buckets, 99))
	require.Zero(t, ComputePercentile(nil, 99))
}
