package controlpb

import (
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// EncodeMembership returns an update with everything but the layouts of current.
func EncodeMembership(current *topology.Topology) *TopologyUpdate {
	update := &TopologyUpdate{
		Version: current.Version, PrimarySite: uint32(current.PrimarySite),
		SiteNames: current.SiteNames[:], ShardCount: uint32(len(current.Layouts)), ClusterVersion: uint32(current.ClusterVersion),
		StateIdGaps: EncodeStateIDGaps(current.StateIDGaps), ForcedRecoveries: current.ForcedRecoveries,
	}
	for index := range current.Nodes {
		update.Nodes = append(update.Nodes, EncodeNode(&current.Nodes[index]))
	}
	return update
}

// EncodeStateIDGaps is the inverse of DecodeStateIDGaps.
func EncodeStateIDGaps(gaps base.StateIDGaps) (ranges []*twinkvv1.StateIdRange) {
	for _, gap := range gaps {
		ranges = append(ranges, &twinkvv1.StateIdRange{First: uint64(gap.First), Last: uint64(gap.Last)})
	}
	return ranges
}

// DecodeStateIDGaps returns nil for no ranges.
func DecodeStateIDGaps(ranges []*twinkvv1.StateIdRange) (gaps base.StateIDGaps) {
	for _, gap := range ranges {
		gaps = append(gaps, base.StateIDRange{First: base.StateID(gap.GetFirst()), Last: base.StateID(gap.GetLast())})
	}
	return gaps
}

// EncodeTopology returns an update with all of current.
func EncodeTopology(current *topology.Topology) *TopologyUpdate {
	update := EncodeMembership(current)
	update.Layouts = &LayoutChanges{Layouts: PackLayouts(current.Layouts)}
	return update
}

// ApplyTo returns the topology that results from the update, and the shards whose layouts it names.
// previous is unmodified. If the update is not a delta, previous gives only the cluster ID and the generation.
func (u *TopologyUpdate) ApplyTo(previous *topology.Topology) (*topology.Topology, []base.ShardID, error) {
	next := &topology.Topology{
		ClusterID: previous.ClusterID, Generation: previous.Generation,
		Version: u.GetVersion(), PrimarySite: DecodeSite(u.GetPrimarySite()), ClusterVersion: version.DecodeStored(u.GetClusterVersion()),
		StateIDGaps: DecodeStateIDGaps(u.GetStateIdGaps()),
	}
	copy(next.SiteNames[:], u.GetSiteNames())
	if u.GetBaseVersion() != 0 {
		next.Nodes, next.Layouts, next.ForcedRecoveries = previous.Nodes, previous.Layouts, previous.ForcedRecoveries
	}
	if len(u.GetNodes()) > 0 {
		next.Nodes, next.ForcedRecoveries = make([]topology.Node, len(u.GetNodes())), u.GetForcedRecoveries()
		for index, node := range u.GetNodes() {
			next.Nodes[index] = DecodeNode(node)
		}
	}
	var err error
	next.Layouts, err = u.GetLayouts().ApplyTo(next.Layouts)
	return next, ConvertIDs[base.ShardID](u.GetLayouts().GetShards()), err
}

// ApplyTo returns the layouts after the changes. previous is unmodified.
func (c *LayoutChanges) ApplyTo(previous []topology.Layout) ([]topology.Layout, error) {
	if c == nil {
		return previous, nil
	}
	layouts, err := UnpackLayouts(c.Layouts)
	if err != nil || len(c.Shards) == 0 {
		return layouts, err
	}
	if len(layouts) != len(c.Shards) || int(slices.Max(c.Shards)) >= len(previous) {
		return nil, fmt.Errorf("%w: %d layouts for %d shards up to shard=%d, with shard count=%d",
			codec.ErrMalformed, len(layouts), len(c.Shards), slices.Max(c.Shards), len(previous))
	}
	next := slices.Clone(previous)
	for index, shard := range c.Shards {
		next[shard] = layouts[index]
	}
	return next, nil
}
