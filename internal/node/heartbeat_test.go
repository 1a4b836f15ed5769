package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/storage/space"
)

func FuzzDecodeHeartbeat(f *testing.F) {
	seed := heartbeat{
		Heartbeat: liveness.Heartbeat{IsHealthy: true, SyncLatency: 3, Witness: base.Witness{Store: 1, Incarnation: 2}},
		storage:   diskhealth.Report{SpaceLevel: space.LevelLow, DamagedShards: []base.ShardID{4, 5}},
	}
	f.Add(seed.encode())
	seed.topologyVersion, seed.retiringStores = 7, []base.StoreID{base.MakeStoreID(3, 1)}
	f.Add(seed.encode())
	seed.storage.JobShortage = diskhealth.JobShortage{LacksJobSpace: true, RefusedJobs: []command.JobID{8, 9}}
	f.Add(seed.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeHeartbeat(data)
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		decoded, err := decodeHeartbeat(expected.encode())
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	})
}
