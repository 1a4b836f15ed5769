package txmessage

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// relayDelay is how long other nodes must name an unreachable leader before they relay to it. They detect its death sooner.
	relayDelay = time.Second
	// relayTimeout ends a relay that has had no evidence of working. It exceeds the longest interval between two probes.
	relayTimeout = time.Second
)

// relayTable has a third node for each one that is alive, but has no path to this node. Both keep their leaderships, so their
// transactions would otherwise wait for the repair of that path.
type relayTable map[base.NodeID]relay

type relay struct {
	via                 base.NodeID
	usableAt, expiresAt env.Instant
}

// observeLeader says that via has named target as a leader that it reaches.
func (t relayTable) observeLeader(target, via base.NodeID, now env.Instant) {
	usableAt := now.Add(relayDelay)
	if previous, isKnown := t[target]; isKnown && now < previous.expiresAt.Add(relayTimeout) {
		usableAt = previous.usableAt
	}
	t[target] = relay{via: via, usableAt: usableAt, expiresAt: now.Add(relayTimeout)}
}

// ObserveRelayedMessage says that a message of origin has arrived through via.
func (r *Router) ObserveRelayedMessage(origin, via base.NodeID) {
	r.relays[origin] = relay{via: via, expiresAt: r.cluster.GetInstant().Add(relayTimeout)}
}

// FindNextHop returns target if it is reachable, or else the node that relays to it, or zero.
func (r *Router) FindNextHop(target base.NodeID) base.NodeID {
	if r.cluster.IsReachable(target) {
		return target
	}
	if relay, now := r.relays[target], r.cluster.GetInstant(); relay.usableAt <= now && now < relay.expiresAt && r.cluster.IsReachable(relay.via) {
		return relay.via
	}
	return 0
}
