package proof

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
)

// During a switchover the controller leader may be in the surviving site, and start async after the other site has
// stopped. A storage node activates the state ID of a frame before it handles that frame. So if no node of the fenced
// site activated a state, that site acknowledged no write in it, and stored no entry that was appended in it. An entry
// that was appended earlier precedes the state ID in its leader's log, and is durable there. Every write with that
// state ID is therefore on a disk of the surviving site.

// limitFencedSite returns a claim that no storage node of the fenced site activated a state ID above the limit's, or nil.
func (e *evidence) limitFencedSite() *stateLimit {
	if !e.survivorsControlMode || e.mayHaveMoved {
		return nil
	}
	// computeBounds has already returned the errors of both sources.
	limit, _ := e.limitByFencedPrimary()
	if limit == nil {
		limit, _ = e.limitByStopTime()
	}
	// A survivor forgets the heartbeats when it restarts. Without any, a false stop time would go unnoticed.
	if limit == nil || e.fencedSiteStateID == 0 || e.fencedSiteStateID > limit.id {
		return nil
	}
	return limit
}

// isConfinedToSurvivors reports whether each write with state id is on a current disk of a survivor, because the other
// site took no part in that state.
func (f *siteFacts) isConfinedToSurvivors(id base.StateID) bool {
	return f.fencedSiteLimit != nil && id > f.fencedSiteLimit.id && id >= f.completeFrom
}

// explainConfinement returns a sentence after a space.
func (f *siteFacts) explainConfinement() string {
	return fmt.Sprintf(" A switchover was running, and only the surviving site activated the states above %d, "+
		"so it holds all of their writes.", f.fencedSiteLimit.id)
}
