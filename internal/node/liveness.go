package node

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// suspectTimeout is the silence after which a peer is unreachable.
	suspectTimeout = 600 * time.Millisecond
	// refusalTimeout replaces suspectTimeout once a peer's host refuses connections. It exceeds one heartbeat
	// interval, so that the failure of a whole site is not mistaken for that of the first node to refuse.
	refusalTimeout = 150 * time.Millisecond
	// echoTimeout detects a peer that is heard but does not hear. An echo is up to two intervals old.
	echoTimeout = suspectTimeout + 2*heartbeatInterval
	// diskTimeout is the duration of one log write after which the node reports itself unhealthy.
	diskTimeout = 600 * time.Millisecond
	// applyTimeout is the same for one apply task, which may wait for compactions.
	applyTimeout = 3 * time.Second
	// A process that is starved of CPU would mistake that for a failure, and elections would add to its load.
	// So the timeouts grow by starvationFactor times its recent scheduling delay beyond starvationMargin.
	starvationFactor    = 4
	starvationMargin    = 25 * time.Millisecond
	maxTimeoutExtension = 600 * time.Millisecond
	// starvationDecayTicks is the time constant with which the extension ends.
	starvationDecayTicks = 40
	// A peer is steady if it has been reachable for steadyAfter and was heard within steadyTimeout.
	steadyAfter   = 400 * time.Millisecond
	steadyTimeout = 250 * time.Millisecond
	// stableAfter is how long a peer must be reachable and not degraded before it gets its roles back.
	stableAfter = 5 * time.Second
	// absentAfter is how long a peer must be unreachable before its learners are suspended.
	absentAfter = 2 * time.Second
	// A peer is slow if its latency exceeds slowFactor times that of another peer in its site, plus slowMargin.
	slowFactor = 3
	slowMargin = 20 * time.Millisecond
	// peerRefreshInterval limits how often the neighbors are recomputed.
	peerRefreshInterval = 200 * time.Millisecond
)

// liveness is the failure detector's state for one peer.
type liveness struct {
	// The latest heartbeat from the peer.
	heardIncarnation base.IncarnationID
	heardSentAt      env.Instant
	heardAt          env.Instant
	interestedAt     env.Instant
	// confirmedAt is when the latest heartbeat with an echo arrived; echoedAt is when the echoed one was sent.
	confirmedAt env.Instant
	echoedAt    env.Instant
	sentAt      env.Instant
	// acknowledgedAt is when the peer last acknowledged entries of any shard.
	acknowledgedAt env.Instant

	isHealthy        bool
	isStopping       bool
	isSlow           bool
	syncLatency      time.Duration
	timeoutExtension time.Duration
	roundTrip        time.Duration
	steadyPeers      []base.NodeID
	storage          storageHealth

	health         membership.Health
	reachableSince env.Instant
	reachableAt    env.Instant
	degradedAt     env.Instant
}

func (n *Node) isReachable(store base.StoreID) bool {
	if store == n.identity.Store {
		return true
	}
	p := n.findPeer(store.GetNode())
	return p != nil && p.health.Has(membership.Reachable) && p.witness.Store == store
}

// isAlmostSuspected reports whether a peer has been silent for so long that other nodes, whose ticks have
// another phase, may already suspect it.
func (n *Node) isAlmostSuspected(id base.NodeID) bool {
	p := n.findPeer(id)
	return p != nil && n.now.Sub(p.confirmedAt) > suspectTimeout-2*tickInterval
}

// isFailingOver reports whether a neighbor became unreachable so recently that writes
// may still wait for a learner swap or a mode switch.
func (n *Node) isFailingOver() bool {
	return slices.ContainsFunc(n.peers, func(p *peer) bool {
		return p.isNeighbor && !p.health.Has(membership.Reachable) && n.now.Sub(p.reachableAt) < n.settings.MaxWriteStall
	})
}

// ReceiveRefusal implements env.RefusalReceiver. The peer's next heartbeat undoes it.
func (n *Node) ReceiveRefusal(from base.NodeID) {
	n.now = n.environment.GetInstant()
	if p := n.findPeer(from); p != nil {
		p.confirmedAt = min(p.confirmedAt, n.now.Add(refusalTimeout-suspectTimeout-max(n.timeoutExtension, p.timeoutExtension)))
		n.updateHealth(p)
	}
}

func (n *Node) getHealth(store base.StoreID) membership.Health {
	if store == n.identity.Store {
		if n.isStopping {
			return membership.Reachable | membership.Steady | membership.Degraded
		}
		return membership.Reachable | membership.Steady | membership.Stable
	}
	if node := n.topology.FindNode(store.GetNode()); node != nil && node.Epoch > store.GetEpoch() {
		return membership.Replaced
	}
	p := n.findPeer(store.GetNode())
	if p == nil {
		return 0
	}
	if !n.isReachable(store) {
		return p.health & membership.Absent
	}
	return p.health
}

// reachesOtherSite reports whether member is in contact with a member of config in the opposite site.
func (n *Node) reachesOtherSite(member raft.Member, config *raft.Config) bool {
	p := n.findPeer(member.ID.GetNode())
	for _, other := range config.Members {
		// steadyPeers names nodes, so it would count the successor of a replaced store.
		if other.Site == member.Site || n.getHealth(other.ID.GetStore()).Has(membership.Replaced) {
			continue
		}
		if member.ID.GetStore() == n.identity.Store && n.isReachable(other.ID.GetStore()) ||
			p != nil && slices.Contains(p.steadyPeers, other.ID.GetNode()) {
			return true
		}
	}
	return false
}

// getSyncLatency returns the smoothed duration of a log write, or that of the current one if it is longer.
func (n *Node) getSyncLatency() time.Duration {
	if n.log.submittedAt != 0 {
		return max(n.log.syncLatency, n.now.Sub(n.log.submittedAt))
	}
	return n.log.syncLatency
}

func (n *Node) isDiskStalled() bool {
	isStalled := func(q *applyQueue) bool { return q.submittedAt != 0 && n.now.Sub(q.submittedAt) > applyTimeout }
	return n.log.submittedAt != 0 && n.now.Sub(n.log.submittedAt) > diskTimeout+n.timeoutExtension || slices.ContainsFunc(n.applyQueues, isStalled)
}

// checkPeers runs the failure detector. elapsed is the time since the previous tick.
func (n *Node) checkPeers(elapsed time.Duration) {
	if n.arePeersStale && n.topology != nil && n.now.Sub(n.peersRefreshedAt) >= peerRefreshInterval {
		n.refreshPeers()
	}
	extension := min(starvationFactor*(elapsed-tickInterval-starvationMargin), maxTimeoutExtension)
	n.timeoutExtension = max(n.timeoutExtension-n.timeoutExtension/starvationDecayTicks, extension)
	if pause := elapsed - tickInterval; pause > heartbeatInterval {
		n.discountPause(pause)
	}
	for _, p := range n.peers {
		n.updateHealth(p)
	}
	if isStalled := n.isDiskStalled(); isStalled != n.wasDiskStalled {
		n.wasDiskStalled = isStalled
		n.logger.Warn("changed the disk state", "stalled", isStalled)
		n.invalidatePlans()
		n.sendHeartbeats()
	} else if n.now.Sub(n.heartbeatAt) >= heartbeatInterval {
		n.sendHeartbeats()
	}
}

// discountPause keeps the node from blaming its peers and its disk for the time in which it did not run.
func (n *Node) discountPause(pause time.Duration) {
	discount := func(instant *env.Instant) {
		if *instant != 0 {
			*instant = min(instant.Add(pause), n.now)
		}
	}
	for _, p := range n.peers {
		discount(&p.confirmedAt)
		discount(&p.echoedAt)
	}
	discount(&n.log.submittedAt)
	for _, queue := range n.applyQueues {
		discount(&queue.submittedAt)
	}
}

func (n *Node) updateHealth(p *peer) {
	health := n.computeHealth(p)
	if health == p.health {
		return
	}
	changed := health ^ p.health
	p.health = health
	n.invalidatePlans()
	if changed&(membership.Reachable|membership.Degraded) != 0 && p.isNeighbor {
		n.logger.Info("changed a peer's health", "peer", p.witness.Store.String(),
			"reachable", health.Has(membership.Reachable), "degraded", health.Has(membership.Degraded))
	}
	if changed.Has(membership.Reachable) && health.Has(membership.Reachable) {
		n.probePeer(p)
	}
}

func (n *Node) computeHealth(p *peer) membership.Health {
	silence := n.now.Sub(p.confirmedAt)
	extension := max(n.timeoutExtension, p.timeoutExtension)
	if !p.isHealthy || silence > suspectTimeout+extension || n.now.Sub(p.echoedAt) > echoTimeout+extension || p.witness.Store.GetEpoch() < p.currentStore.GetEpoch() {
		p.reachableSince, p.isSlow = 0, false
		if n.now.Sub(max(p.reachableAt, n.openedAt)) >= absentAfter {
			return membership.Absent
		}
		return 0
	}
	if p.reachableSince == 0 {
		p.reachableSince = n.now
	}
	p.reachableAt = n.now
	health := membership.Reachable
	if n.now.Sub(p.reachableSince) >= steadyAfter && silence <= steadyTimeout && n.now.Sub(p.echoedAt) <= steadyTimeout+2*heartbeatInterval {
		health |= membership.Steady
	}
	if p.isSlow = n.isSlow(p); p.isSlow || p.isStopping {
		p.degradedAt = n.now
		health |= membership.Degraded
	}
	if n.now.Sub(max(p.reachableSince, p.degradedAt)) >= stableAfter {
		health |= membership.Stable
	}
	return health
}

// isSlow compares p with the other peers of its site, so a slow link makes none of them slow.
func (n *Node) isSlow(p *peer) bool {
	latency := p.roundTrip + p.syncLatency
	if p.isSlow {
		latency *= 2 // Hysteresis.
	}
	return slices.ContainsFunc(n.peers, func(other *peer) bool {
		return other != p && other.site == p.site && other.health.Has(membership.Steady) &&
			latency > slowFactor*(other.roundTrip+other.syncLatency)+slowMargin
	})
}

// probePeer resumes replication to a peer that has become reachable.
func (n *Node) probePeer(p *peer) {
	for r := range n.iterateReplicas {
		if r.leadership == nil {
			continue
		}
		for _, member := range r.getMembers() {
			if member.ID.GetStore() == p.witness.Store {
				r.group.ProbeMember(member.ID)
				r.markDirty()
			}
		}
	}
}

// forgetPeer handles a peer's restart: it leads nothing, and has lost the messages in flight.
func (n *Node) forgetPeer(p *peer) {
	p.health, p.reachableSince, p.roundTrip = 0, 0, 0
	n.invalidatePlans()
	for r := range n.iterateReplicas {
		if r.group.GetLeader().GetNode() == p.id {
			r.group.ForgetLeader()
		}
	}
}
