package diskhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/storage/space"
)

func TestNewReplicaLimitCountsUnflushedPulls(t *testing.T) {
	const reserveSize = 64 << 20
	var guard SpaceGuard
	now := env.Instant(time.Minute)
	require.Equal(t, catchup.NoSpaceLimit, guard.ComputeNewReplicaLimit(now, reserveSize), "unknown usage")
	guard.SetUsage(space.Usage{ReserveSize: reserveSize, FreeSize: 5 * reserveSize}, space.LevelNormal)
	require.Equal(t, catchup.NoSpaceLimit, guard.ComputeNewReplicaLimit(now, 100*reserveSize))
	guard.SetUsage(space.Usage{ReserveSize: reserveSize, FreeSize: reserveSize * 7 / 2}, space.LevelNormal)
	require.Zero(t, guard.ComputeNewReplicaLimit(now, 0))
	require.Zero(t, guard.ComputeNewReplicaLimit(now.Add(space.FlushDelay/2), 0))
	require.Equal(t, catchup.NoSpaceLimit, guard.ComputeNewReplicaLimit(now.Add(space.FlushDelay), 0))
}
