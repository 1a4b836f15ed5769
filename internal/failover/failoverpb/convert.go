// Package failoverpb defines the messages and stored records of forced recovery.
package failoverpb

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// EncodeMembership converts a topology, which may lack its layouts, and the settings.
func EncodeMembership(cluster *topology.Topology, shardCount int, settings topology.Settings) *controlpb.MembershipRecord {
	update := controlpb.EncodeMembership(cluster)
	update.ShardCount = uint32(shardCount)
	return &controlpb.MembershipRecord{
		ClusterId: uint64(cluster.ClusterID), Generation: uint32(cluster.Generation),
		Topology: update, Settings: controlpb.EncodeSettings(settings),
	}
}

// DecodeTopology returns the topology of record.
func DecodeTopology(record *controlpb.MembershipRecord) (*topology.Topology, error) {
	cluster, _, err := record.GetTopology().ApplyTo(&topology.Topology{
		ClusterID: base.ClusterID(record.GetClusterId()), Generation: base.Generation(record.GetGeneration()),
	})
	return cluster, err
}

// GetShardCount returns the cluster's number of shards.
func (p *Plan) GetShardCount() int { return int(p.GetMembership().GetTopology().GetShardCount()) }
