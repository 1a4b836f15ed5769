package agent

import (
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/statequery"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
)

// Two voters that a partition hides from a forced recovery are still a majority of their shard. So a node serves only with
// a lease, and the recovery waits for timing.RetiredLeaseTimeout between the retirement and the first forced shard.
// A lease counts from the node's request, and has one of three sources:
//
//   - The controller leader, with each answer to a report.
//   - A peer that has such a lease, and knows of no retirement. It passes on only the remaining duration.
//   - More than half of the storage nodes that the controllers last heard, if none knows of a retirement. This keeps a
//     cluster without controllers serving. The controllers store that number, and a recovery refuses to retire so many nodes
//     unless they are known to be stopped.

// servingLease is the state of that lease.
type servingLease struct {
	// expiresAt is the end of the lease from any source, and grantExpiresAt that of the controller leader's last grant.
	expiresAt, grantExpiresAt env.Instant
	// grantedInstant is the report that this grant has answered.
	grantedInstant env.Instant
	// quorumSize is that of the last grant. A process that has had none uses adoptQuorumSize, and has zero until then.
	quorumSize int
}

func (l *servingLease) extendUntil(deadline env.Instant) { l.expiresAt = max(l.expiresAt, deadline) }

func (l *servingLease) needsRenewal(now env.Instant) bool {
	return l.expiresAt.Sub(now) < timing.ServingLeaseRenewalTime
}

// getGrantedDuration returns the duration that the node may pass on to a peer.
func (l *servingLease) getGrantedDuration(now env.Instant) time.Duration {
	return max(l.grantExpiresAt.Sub(now), 0)
}

// usesServingLease reports whether every controller grants leases.
func (a *Agent) usesServingLease() bool {
	return a.topology != nil && a.topology.ClusterVersion >= version.V6
}

// HasControllerLeader reports whether the node would learn of a retirement now.
func (a *Agent) HasControllerLeader() bool { return a.hasLeader(a.environment.GetInstant()) }

// receiveServingLease takes a grant, which may be nil.
func (a *Agent) receiveServingLease(grant *controlpb.ServingLease) {
	deadline := env.Instant(grant.GetReportInstant()).Add(timing.ServingLeaseDuration)
	if grant == nil || deadline <= a.lease.grantExpiresAt {
		return
	}
	a.lease.grantExpiresAt, a.lease.quorumSize = deadline, int(grant.QuorumSize)
	a.lease.grantedInstant = env.Instant(grant.ReportInstant)
	a.lease.extendUntil(deadline)
	a.publishServingDeadline()
}

// renewLeaseFromPeers takes the latest answer of the current round, in which no process has shown a retirement.
func (a *Agent) renewLeaseFromPeers(identity *Identity, answer *controlpb.StateAnswer) {
	round := a.peers.round
	if answer.RecipientStore != uint32(identity.Store) {
		return
	}
	a.lease.extendUntil(round.StartedAt.Add(time.Duration(answer.ServingLeaseNs)))
	a.adoptQuorumSize(identity, answer)
	intactCount := 1
	for _, other := range round.ListAnswers() {
		if a.isFromIntactStore(other) {
			intactCount++
		}
	}
	if a.lease.quorumSize != 0 && intactCount >= a.lease.quorumSize || a.hasSiteMajorities(identity, a.topology, a.controlCopy.saved) {
		a.lease.extendUntil(round.StartedAt.Add(timing.ServingLeaseDuration))
	}
}

// adoptQuorumSize raises the quorum size to that of answer, unless this process has had a grant. A peer can have had a later and
// lower grant, but a recovery relies on this node's bound in the controllers' state.
func (a *Agent) adoptQuorumSize(identity *Identity, answer *controlpb.StateAnswer) {
	if a.lease.grantExpiresAt == 0 && answer.QuorumSize != 0 && answer.RecipientStore == uint32(identity.Store) {
		_, minSizes := a.GetMinQuorumSizes()
		a.lease.quorumSize = max(a.lease.quorumSize, int(answer.QuorumSize), int(minSizes[uint32(identity.Node)]))
	}
}

// isFromIntactStore reports whether answer comes from the current disk of a storage node.
func (a *Agent) isFromIntactStore(answer statequery.Answer) bool {
	node := a.topology.FindNode(answer.Store.GetNode())
	return answer.GetDiskIntact() && node != nil && answer.Store == node.GetStore()
}
