package server

import (
	"sync"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/shardmap"
)

// describeShardMap returns a shard map without its placement.
func describeShardMap(current *topology.Topology, settings topology.Settings) *twinkvv1.ShardMap {
	return &twinkvv1.ShardMap{
		ClusterId: uint64(current.ClusterID), Generation: uint32(current.Generation), Version: current.Version,
		MaxWriteStallMs: settings.MaxWriteStall.Milliseconds(), RecoveryToken: uint64(recoverytoken.ComputeToken(current)),
	}
}

// shardMapCache encodes each shard map once, because all clients ask for a new one at the same time.
type shardMapCache struct {
	backend Backend

	mutex    sync.Mutex // Guards the fields below.
	topology *topology.Topology
	settings topology.Settings
	encoded  []byte
}

// getEncodedMap requires that the node has a topology.
func (c *shardMapCache) getEncodedMap() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current, settings := c.backend.GetTopology(), c.backend.GetSettings()
	if current != c.topology || settings.MaxWriteStall != c.settings.MaxWriteStall {
		message := describeShardMap(current, settings)
		shardmap.AddPlacement(message, current)
		c.topology, c.settings = current, settings
		c.encoded, _ = proto.Marshal(message) // It fails only for invalid UTF-8, and the topology's strings are validated.
	}
	return c.encoded
}
