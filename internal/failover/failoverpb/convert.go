// Package failoverpb defines the messages and stored records of forced recovery.
package failoverpb

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
)

// MaxUnpackedPlanSize bounds the memory of UnpackPlan.
const MaxUnpackedPlanSize = 256 << 20

// The constructors fail only for invalid options. Neither allocates its buffers before the first use.
var (
	planEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	planDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxUnpackedPlanSize))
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

// NewProposal packs plan.
func NewProposal(ballot uint64, plan *Plan) *Proposal {
	return &Proposal{Ballot: ballot, Generation: plan.Membership.Generation, PackedPlan: planEncoder.EncodeAll(controlpb.Marshal(plan), nil)}
}

// UnpackPlan is the inverse of NewProposal.
func (p *Proposal) UnpackPlan() (*Plan, error) {
	plan := &Plan{}
	data, err := planDecoder.DecodeAll(p.GetPackedPlan(), nil)
	if err == nil {
		err = proto.Unmarshal(data, plan)
	}
	if err != nil || plan.Membership.GetGeneration() != p.GetGeneration() || plan.Report.GetFence() == nil || plan.Choices == nil {
		return nil, errors.Join(fmt.Errorf("%w: the packed plan for generation=%d", codec.ErrMalformed, p.GetGeneration()), err)
	}
	return plan, nil
}

// GetShardCount returns the cluster's number of shards.
func (p *Plan) GetShardCount() int { return int(p.GetMembership().GetTopology().GetShardCount()) }
