package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// chooseRelay returns the argument of raft.Group.SetRelay: the healthy voter of the other site, or zero. Each change of a
// health causes a visit, so a learner gets the entries that its relay may have lost before the step that swaps it in.
//
// The nodes of a site return one by one after a drop of the link. An unreachable voter stays the relay until its learner is
// steady, because the backlog would otherwise cross the link once for each.
func (r *replica) chooseRelay() base.ReplicaID {
	if r.partition.topology.ClusterVersion < version.V5 {
		return 0
	}
	for _, member := range r.getMembers() {
		if member.Voter && !member.LogOnly && member.Site != r.partition.options.Self.Site {
			health := r.getMemberHealth(member.ID)
			if !health.Has(membership.Degraded) && (health.Has(membership.Reachable) || !r.hasSteadyMember(member.Site)) {
				return member.ID
			}
		}
	}
	return 0
}

func (r *replica) hasSteadyMember(site base.SiteID) bool {
	return slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		return member.Site == site && r.getMemberHealth(member.ID).Has(membership.Steady)
	})
}

// HasBacklog implements raft.Host. Without one, a probe is answered in each timing.DataProbeInterval.
func (r *replica) HasBacklog(id base.ReplicaID) bool {
	remote := r.partition.findPeer(id.GetNode())
	return remote != nil && remote.site != r.partition.options.Self.Site &&
		r.partition.now.Sub(remote.DeliveredAt) > timing.DataProbeInterval+2*timing.TickInterval+remote.RoundTrip
}

// acceptsRelayed reports whether a relay can have sent message, and this node would accept it from the leader itself (I9).
func (p *Partition) acceptsRelayed(message *raft.Message) bool {
	leader := p.findPeer(message.From.GetNode())
	return (message.Type == raft.MessageAppend || message.Type == raft.MessageCommit) &&
		leader != nil && leader.ExchangesMessages && leader.Store == message.From.GetStore()
}
