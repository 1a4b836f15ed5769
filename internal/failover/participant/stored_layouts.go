package participant

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/node/agent"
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

// SaveLayouts stores the layouts of a new topology version, at once if they are older than the stored node table of tableVersion.
// The host calls it periodically.
func (p *Participant) SaveLayouts(now env.Instant, tableVersion uint64) {
	if r := &p.layouts; r.current != r.saved && (now >= r.nextSaveAt || r.saved.Version < tableVersion) {
		stored, next := p.loadLayouts(), p.describeLayouts()
		if stored.Generation != next.Generation || stored.TopologyVersion != next.TopologyVersion {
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

// DescribeStoredState returns the layouts and the promotion record of generation, which must be the node's own.
func (p *Participant) DescribeStoredState(generation base.Generation) agent.StoredState {
	state := agent.StoredState{PromotionRecord: p.findRecord(generation)}
	if known := p.describeLayouts(); known.Generation == uint32(generation) {
		state.Layouts, state.LayoutsVersion = known.Layouts, known.TopologyVersion
	}
	return state
}
