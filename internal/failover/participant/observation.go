package participant

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// NoteLaterGeneration durably records the generation of a frame, which is above the node's own.
func (p *Participant) NoteLaterGeneration(generation base.Generation) {
	if uint32(generation) > p.record.ObservedGeneration {
		p.record.ObservedGeneration = uint32(generation)
		p.saveRecord(nil)
	}
}

// mergeObservation keeps the highest state ID and fence revision, and the latest time, of the node's generation.
func (p *Participant) mergeObservation(state *failoverpb.NodeState, received *failoverpb.PrimaryObservation, done func(error)) {
	stored := state.PrimaryObservation
	if revision := received.GetFenceRevision(); revision != 0 && revision <= stored.GetFenceRevision() {
		done(fmt.Errorf("%w: revision=%d is not above the reserved revision=%d", failoverpb.ErrRevisionReserved, revision, stored.FenceRevision))
		return
	}
	merged := &failoverpb.PrimaryObservation{
		Generation: state.Generation, StateId: max(stored.GetStateId(), received.GetStateId()), ServingAt: stored.GetServingAt(),
		FenceRevision: max(stored.GetFenceRevision(), received.GetFenceRevision()),
	}
	if received.GetServingAt().AsTime().After(merged.ServingAt.AsTime()) {
		merged.ServingAt = proto.CloneOf(received.ServingAt)
	}
	p.record.PrimaryObservation = merged
	p.saveRecord(func() { done(nil) })
}

// NoteTopology records that the site which a promotion fenced has rejoined, if a layout of current names one of its nodes.
// The host calls it before it uses current, so the record precedes every entry that adds a member in that site.
func (p *Participant) NoteTopology(current *topology.Topology) {
	p.layouts.current = current
	if current.Generation == 1 || p.record.RejoinedGeneration == uint32(current.Generation) {
		return
	}
	for _, layout := range current.Layouts {
		for _, id := range layout {
			if node := current.FindNode(id); node != nil && node.Site != current.PrimarySite {
				p.record.RejoinedGeneration = uint32(current.Generation)
				p.saveRecord(nil)
				return
			}
		}
	}
}
