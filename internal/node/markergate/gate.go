package markergate

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// Gate defers the recovery markers of a partition's leaders until the bulk of the catch-up is over.
type Gate struct {
	// stateID is the state that the other fields belong to.
	stateID base.StateID
	// lowestCount is the fewest shards that were catching up at any tick, first at progressAt.
	lowestCount int
	progressAt  env.Instant
	// isOpen stays set until the state ends once lowestCount is zero.
	isOpen bool
}

// ObserveCount takes the number of led shards that a member in the other site is pulling. It reports whether this
// call opened the gate. Only a new minimum counts as progress, so the gate opens even if catch-up never ends.
// Progress closes it again: a long backlog is pulled in slices, so its shards all finish in the last of them.
func (g *Gate) ObserveCount(now env.Instant, stateID base.StateID, pulledCount int) (hasOpened bool) {
	if stateID.GetMode() != base.ModeSyncRecover {
		return false
	}
	wasOpen := g.AllowsMarker(stateID)
	if stateID != g.stateID || pulledCount < g.lowestCount {
		*g = Gate{stateID: stateID, lowestCount: pulledCount, progressAt: now}
	}
	g.isOpen = g.lowestCount == 0 || now.Sub(g.progressAt) >= timing.MarkerDeferralTimeout
	return g.isOpen && !wasOpen
}

// AllowsMarker reports whether a leader may append the marker of stateID.
func (g *Gate) AllowsMarker(stateID base.StateID) bool { return g.isOpen && g.stateID == stateID }
