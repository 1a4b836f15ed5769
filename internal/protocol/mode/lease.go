package mode

import (
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// driftDivisor lengthens each wait for a lease by 0.8%, which covers different rates of monotonic clocks.
const driftDivisor = 128

// QuorumFunc reports whether test holds for a quorum of the controllers' voters.
type QuorumFunc func(test func(base.NodeID) bool) bool

// Grant is a lease request that may be answered.
type Grant struct {
	Node base.NodeID
	// Request is a serial number of the node's process Incarnation.
	Incarnation base.IncarnationID
	Request     uint64
}

type leaseRequest struct {
	Grant
	arrival env.Instant
	round   uint64 // zero until a round starts after the arrival
}

// Grantor grants the leases of one controller leader's term.
//
// A request is granted once a quorum has acknowledged a round that started after its arrival. Every round
// tells the followers when the latest such request arrived, and a follower's first acknowledgment in a term
// returns what it was last told, or its start time. Any two quorums intersect, so a new leader learns an
// upper bound of all earlier grants and waits only for the remainder of those leases.
type Grantor struct {
	self base.NodeID
	// electionRule is the quorum rule of the configuration in which self was elected.
	electionRule QuorumFunc
	// round is the number of the latest round.
	round uint64
	// requests wait for a round, in order of arrival.
	requests []leaseRequest
	// ackedRounds has the highest round that each controller has acknowledged.
	ackedRounds map[base.NodeID]uint64
	// reportedTimes has each controller's bound of the grants of earlier terms.
	reportedTimes map[base.NodeID]env.Instant
	// inheritedTime is the least bound that covers a quorum of reportedTimes, or env.Never until there is one.
	inheritedTime env.Instant
	// ownTime is the latest arrival of a request that a round of this term covers.
	ownTime env.Instant
}

// NewGrantor returns the Grantor of leader self, which knows of no grant after lastGrant. electionRule is
// the quorum rule of the configuration in which it was elected.
func NewGrantor(self base.NodeID, lastGrant env.Instant, electionRule QuorumFunc) *Grantor {
	g := &Grantor{
		self: self, electionRule: electionRule, inheritedTime: env.Never, ownTime: -env.Never,
		ackedRounds: map[base.NodeID]uint64{}, reportedTimes: map[base.NodeID]env.Instant{},
	}
	g.Acknowledge(self, 0, lastGrant)
	return g
}

// GetLastGrant returns an instant at or after the arrival of every request that any leader has granted or
// that a started round covers. It is unknown until a quorum has acknowledged a round.
func (g *Grantor) GetLastGrant() (instant env.Instant, known bool) {
	return max(g.inheritedTime, g.ownTime), g.inheritedTime != env.Never
}

// GetExpiry returns the instant after which no lease of at most duration is valid, or env.Never.
func (g *Grantor) GetExpiry(duration time.Duration) env.Instant {
	lastGrant, known := g.GetLastGrant()
	if !known {
		return env.Never
	}
	return lastGrant.Add(addDriftMargin(duration))
}

func addDriftMargin(duration time.Duration) time.Duration { return duration + duration/driftDivisor }

// RequestLease queues a request, unless one of the same node is waiting.
func (g *Grantor) RequestLease(now env.Instant, grant Grant) {
	_, known := g.GetLastGrant()
	if known && !slices.ContainsFunc(g.requests, func(request leaseRequest) bool { return request.Node == grant.Node }) {
		g.requests = append(g.requests, leaseRequest{Grant: grant, arrival: now})
	}
}

// DropRequests discards every request that has not been granted.
func (g *Grantor) DropRequests() { g.requests = g.requests[:0] }

// GetRound returns the number of the latest round.
func (g *Grantor) GetRound() uint64 { return g.round }

// StartRound starts the next round. The caller sends it with the result of a later call to GetLastGrant.
func (g *Grantor) StartRound() {
	g.round++
	g.ackedRounds[g.self] = g.round
	for index := range g.requests {
		if request := &g.requests[index]; request.round == 0 {
			request.round, g.ownTime = g.round, max(g.ownTime, request.arrival)
		}
	}
}

// Acknowledge records that a controller, durably in this term, received round and knows of no grant after lastGrant.
func (g *Grantor) Acknowledge(controller base.NodeID, round uint64, lastGrant env.Instant) {
	g.ackedRounds[controller] = max(g.ackedRounds[controller], round)
	if _, found := g.reportedTimes[controller]; found {
		return
	}
	g.reportedTimes[controller] = lastGrant
	for _, bound := range slices.Sorted(maps.Values(g.reportedTimes)) {
		if g.electionRule(func(voter base.NodeID) bool {
			reported, found := g.reportedTimes[voter]
			return found && reported <= bound
		}) {
			g.inheritedTime = bound
			return
		}
	}
}

// TakeGrants removes and returns the requests whose round a quorum has acknowledged.
func (g *Grantor) TakeGrants(rule QuorumFunc) []Grant {
	var grants []Grant
	for _, request := range g.requests {
		if request.round == 0 || !rule(func(voter base.NodeID) bool { return g.ackedRounds[voter] >= request.round }) {
			break
		}
		invariants.Assert(request.arrival <= g.ownTime, "I6: GetLastGrant does not cover a granted lease")
		grants = append(grants, request.Grant)
	}
	g.requests = slices.Delete(g.requests, 0, len(grants))
	return grants
}
