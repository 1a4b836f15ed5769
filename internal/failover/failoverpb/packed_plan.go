package failoverpb

import (
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// MaxUnpackedPlanSize bounds the memory of UnpackPlan.
const MaxUnpackedPlanSize = 256 << 20

// The constructors fail only for invalid options. Neither allocates its buffers before the first use.
var (
	planEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	planDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxUnpackedPlanSize))
)

// minToggledRangeCount is the number of retained ranges of one shard from which toggleRangeEnds is worth decoding the logs.
const minToggledRangeCount = 8

// NewProposal packs plan.
func NewProposal(ballot uint64, plan *Plan) *Proposal {
	hasManyRanges := func(affected *twinkvv1.AffectedShard) bool {
		return len(affected.RetainedVersions) >= minToggledRangeCount
	}
	if slices.ContainsFunc(plan.GetReport().GetShards(), hasManyRanges) {
		plan = proto.CloneOf(plan)
		plan.HasToggledRangeEnds = plan.toggleRangeEnds() == nil
	}
	return &Proposal{Ballot: ballot, Generation: plan.Membership.Generation, PackedPlan: planEncoder.EncodeAll(controlpb.Marshal(plan), nil)}
}

// UnpackPlan is the inverse of NewProposal.
func (p *Proposal) UnpackPlan() (*Plan, error) {
	plan := &Plan{}
	data, err := planDecoder.DecodeAll(p.GetPackedPlan(), nil)
	if err == nil {
		err = proto.Unmarshal(data, plan)
	}
	if err == nil && plan.HasToggledRangeEnds {
		plan.HasToggledRangeEnds, err = false, plan.toggleRangeEnds()
	}
	if err != nil || plan.Membership.GetGeneration() != p.GetGeneration() || plan.Report.GetFence() == nil || plan.Choices == nil {
		return nil, errors.Join(fmt.Errorf("%w: the packed plan for generation=%d", codec.ErrMalformed, p.GetGeneration()), err)
	}
	return plan, nil
}

// toggleRangeEnds XORs the end of each retained range with the last version before the next recovery in the shard's log.
// They are usually equal, so the plan then has that number only once. It is its own inverse, and changes nothing if it fails.
func (p *Plan) toggleRangeEnds() error {
	logs, err := lineage.DecodeLogs(p.GetChoices().GetLogs(), p.GetShardCount())
	if err != nil {
		return err
	}
	endsByShard := make(map[uint32][]uint64, len(logs))
	for _, log := range logs {
		for _, recovery := range log.ListRecoveries() {
			endsByShard[uint32(log.Shard)] = append(endsByShard[uint32(log.Shard)], lineage.ComputeEntryVersion(recovery.GetLastID()))
		}
	}
	for _, affected := range p.GetReport().GetShards() {
		ends := endsByShard[affected.Shard]
		for _, retained := range affected.RetainedVersions {
			if index := slices.IndexFunc(ends, func(end uint64) bool { return end >= retained.First }); index >= 0 {
				retained.Last ^= ends[index]
			}
		}
	}
	return nil
}
