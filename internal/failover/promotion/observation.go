package promotion

import (
	"time"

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
	for _, node := range view.ListNodes() {
		state := view.FindState(node.ID)
		if node.Site != view.PrimarySite || state.GetGeneration() != observation.Generation {
			continue
		}
		observation.StateId = max(observation.StateId, state.ActiveStateId, state.ControllerStateId)
		if failoverpb.CheckServing(state) == nil {
			observation.ServingAt = timestamppb.New(probedAt)
		}
	}
	if observation.StateId == 0 {
		return
	}
	// A promotion reads the observation from any one survivor, and the fence's own checks report absent nodes.
	f.runStep(&failoverpb.Request{Step: &failoverpb.Request_Observe{Observe: observation}})
}
