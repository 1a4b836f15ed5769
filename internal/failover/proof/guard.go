package proof

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
)

// With async_policy=manual or an arbiter, the primary site has promised that every async state is known to a majority
// of the secondary site or to the arbiter before it starts. mode.Guard has the primary site's half of the argument.

// limitByGuard rules out the ceiling, which is the only async state that can have started without the survivors.
func (e *evidence) limitByGuard() (*stateLimit, error) {
	guard, arbiter := e.set.GetGuard(), e.fence.Arbiter
	if !guard.GetManual() && guard.GetArbiterAddress() == "" {
		return nil, nil
	}
	bounds := e.computeCeilingWith(e.mayLackPreparedState)
	id := bounds.highestUsed
	// An observation or the operator's statement exposes a forced state.
	isKnown := max(bounds.last, base.StateID(e.set.GuardedAfterId), base.StateID(e.fence.HighestAckedStateId)) >= id
	for _, observation := range e.observations {
		if observation.id == id {
			isKnown = true
		}
	}
	limit := &stateLimit{id: noBound}
	switch {
	case e.survivorsControlMode:
		// The controllers drop the new primary site's node set without waiting for its members.
		limit.explanation = "A switchover was running, so neither the async policy nor an arbiter proves anything."
	case !e.hasCurrentMajority:
		limit.explanation = "Too few disks are current for the async policy or an arbiter to prove anything."
	case isKnown:
		limit.explanation = fmt.Sprintf("The primary site had announced or activated state %d.", id)
	case e.mayHaveMoved && max(bounds.active, bounds.consentedSyncID) < id-1:
		limit.explanation = fmt.Sprintf("Copies of the restarted nodes' directories can have stored the announcement of state %d.", id)
	case base.StateID(arbiter.GetStateId()) >= id:
		limit.explanation = fmt.Sprintf("The primary site had recorded state %d at the arbiter.", arbiter.StateId)
	case guard.Manual && e.wasSiteStopped:
		// The assumption below would be false after every such move, although the cluster has returned to sync.
		limit.explanation = fmt.Sprintf("Most nodes were stopped at once, so the site can have moved to copies of their directories, "+
			"for which an operator starts state %d even with async_policy=manual.", id)
	case guard.Manual:
		limit.id = id - 1
		limit.explanation = fmt.Sprintf("With async_policy=manual, state %d cannot start without this site.", id)
	case arbiter.GetError() != "":
		limit.explanation = fmt.Sprintf("The arbiter proves nothing, because it was not fenced: %s.", arbiter.Error)
	case guard.ArbiterId == 0 || arbiter.GetId() != guard.ArbiterId:
		limit.explanation = "The arbiter proves nothing, because it was not enrolled after its last restart."
	default:
		limit.id = id - 1
		limit.explanation = fmt.Sprintf("The arbiter was fenced before it recorded state %d.", id)
	}
	limit.assumption = fmt.Sprintf("No operator started state %d with `twinkv dr force-async`.", id)
	return limit, nil
}
