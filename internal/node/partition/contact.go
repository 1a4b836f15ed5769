package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// steadyPeersDelay bounds how long after a peer's failure another node's SteadyPeers still name it here.
const steadyPeersDelay = timing.SteadyTimeout + timing.TickInterval + timing.HeartbeatInterval

// contact is a peer's reachability, prolonged so that it is comparable with the SteadyPeers of other nodes.
//
// A refused connection makes a peer unreachable at once. When the link fails, a leader would then conclude that it
// alone has lost the other site, and hand over. Its successor could commit nothing in its term until async starts,
// and so could not even serve reads.
type contact struct {
	isPresent   bool
	reachableAt env.Instant
}

// updateState must run at every tick. It reports whether isPresent has changed.
func (c *contact) updateState(now env.Instant, state *PeerState) (isChanged bool) {
	wasPresent := c.isPresent
	switch {
	case state.Health.Has(membership.Reachable):
		c.isPresent, c.reachableAt = true, now
	case now.Sub(c.reachableAt) > steadyPeersDelay, now.Sub(state.EchoedAt) > timing.SuspectTimeout, state.HasMTUFault:
		c.isPresent = false
	}
	return c.isPresent != wasPresent
}

func (p *Partition) hasContact(store base.StoreID) bool {
	remote := p.findPeer(store.GetNode())
	return remote != nil && remote.Store == store && remote.contact.isPresent
}
