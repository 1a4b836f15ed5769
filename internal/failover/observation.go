package failover

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// The operator's machine may reach the primary site while the secondary site does not. A fence therefore stores what
// it has seen of the primary before any check can refuse it. Otherwise evidence that the primary has refuted would
// be accepted once that site is destroyed.

// storeObservation gives the surviving nodes the state of the primary site's nodes that answered the probe, which
// was sent no earlier than probedAt.
func (f *fenceParticipants) storeObservation(probedAt time.Time) {
	view := f.view
	observation := &failoverpb.PrimaryObservation{Generation: uint32(view.Generation)}
	for _, node := range view.listNodes() {
		state := view.findState(node.ID)
		if node.Site != view.PrimarySite || state.GetGeneration() != observation.Generation {
			continue
		}
		observation.StateId = max(observation.StateId, state.ActiveStateId, state.ControllerStateId)
		if checkServing(state) == nil {
			observation.ServingAt = timestamppb.New(probedAt)
		}
	}
	if observation.StateId == 0 {
		return
	}
	// A promotion reads the observation from any one survivor, and the fence's own checks report absent nodes.
	f.runStep(&failoverpb.Request{Step: &failoverpb.Request_Observe{Observe: observation}})
}

// ErrRevisionReserved refuses a fence revision that another run has reserved. A Caller must preserve it.
var ErrRevisionReserved = errors.New("another fence is running")

// mergeObservation keeps the highest state ID and fence revision, and the latest time, of the node's generation.
func (p *Participant) mergeObservation(state *failoverpb.NodeState, received *failoverpb.PrimaryObservation, done func(error)) {
	stored := state.PrimaryObservation
	if revision := received.GetFenceRevision(); revision != 0 && revision <= stored.GetFenceRevision() {
		done(fmt.Errorf("%w: revision=%d is not above the reserved revision=%d", ErrRevisionReserved, revision, stored.FenceRevision))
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
