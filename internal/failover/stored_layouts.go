package failover

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A replica that was replaced while its node was down does not know that, and its log lists outdated members. Only the
// layouts show it, so each node stores them for a promotion, which has no controller.

const (
	layoutsKey = "recovery/layouts"
	// layoutSaveInterval bounds the log writes of a repair, which changes the layouts several times a second.
	layoutSaveInterval = 2 * time.Second
)

type layoutRecorder struct {
	// current is the last argument of NoteTopology, or nil. saved is the last one that SaveLayouts has handled.
	current, saved *topology.Topology
	nextSaveAt     env.Instant
}

// SaveLayouts stores the layouts if they have changed. The host calls it periodically.
func (p *Participant) SaveLayouts(now env.Instant) {
	if r := &p.layouts; r.current != r.saved && now >= r.nextSaveAt {
		stored, next := p.loadLayouts(), p.describeLayouts()
		if stored.Generation != next.Generation || !bytes.Equal(stored.Layouts, next.Layouts) {
			p.host.SaveRecord(layoutsKey, controlpb.Marshal(next), nil)
		}
		r.saved, r.nextSaveAt = r.current, now.Add(layoutSaveInterval)
	}
}

func (p *Participant) loadLayouts() *failoverpb.KnownLayouts {
	stored := &failoverpb.KnownLayouts{}
	_ = proto.Unmarshal(p.host.LoadRecord(layoutsKey), stored) // The log checksums the record.
	return stored
}

func (p *Participant) describeLayouts() *failoverpb.KnownLayouts {
	current := p.layouts.current
	if current == nil {
		return p.loadLayouts()
	}
	return &failoverpb.KnownLayouts{
		Generation: uint32(current.Generation), TopologyVersion: current.Version, Layouts: controlpb.PackLayouts(current.Layouts),
	}
}

// findNewestLayouts returns nil if none of nodes knows layouts of the newest generation.
func (v *clusterView) findNewestLayouts(nodes []nodeResponse) []topology.Layout {
	var newest *failoverpb.KnownLayouts
	for _, node := range nodes {
		if node.Layouts.GetGeneration() == uint32(v.Generation) && node.Layouts.TopologyVersion > newest.GetTopologyVersion() {
			newest = node.Layouts
		}
	}
	layouts, _ := controlpb.UnpackLayouts(newest.GetLayouts()) // Malformed layouts count as unknown.
	return layouts
}

// findMissingSuccessors maps each shard whose logs are all on nodes that its newest known layout omits to the nodes of
// that layout in site that are not among nodes, if there are any.
func (v *clusterView) findMissingSuccessors(site base.SiteID, nodes []nodeResponse, logsByShard [][]ReplicaLog) map[uint32][]string {
	layouts := v.findNewestLayouts(nodes)
	successors := map[uint32][]string{}
	for shard, layout := range layouts[:min(len(layouts), len(logsByShard))] {
		isAssigned := func(log ReplicaLog) bool {
			return !log.Committed.IsLogOnly && slices.Contains(layout[:], log.ID.GetNode())
		}
		if logs := logsByShard[shard]; len(logs) == 0 || slices.ContainsFunc(logs, isAssigned) {
			continue
		}
		for _, id := range layout {
			if node := v.FindNode(id); node != nil && node.Site == site && !containsNode(nodes, id) {
				successors[uint32(shard)] = append(successors[uint32(shard)], node.Name)
			}
		}
	}
	return successors
}

// nameMissingSuccessors adds the result of findMissingSuccessors to the missing members in report.
func nameMissingSuccessors(report *twinkvv1.PromotionReport, successors map[uint32][]string) {
	for _, affected := range report.Shards {
		for _, name := range successors[affected.Shard] {
			if !slices.Contains(affected.MissingMembers, name) {
				affected.MissingMembers = append(affected.MissingMembers, name)
			}
		}
	}
}
