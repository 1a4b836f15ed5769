package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// chooseRelay returns the argument of raft.Group.SetRelay: the healthy voter of the other site, or zero. Each change of a
// health causes a visit, so a learner gets the entries that its relay may have lost before the step that swaps it in.
func (r *replica) chooseRelay() base.ReplicaID {
	if r.partition.topology.ClusterVersion < version.V5 {
		return 0
	}
	for _, member := range r.getMembers() {
		if member.Voter && !member.LogOnly && member.Site != r.partition.options.Self.Site {
			if health := r.getMemberHealth(member.ID); health.Has(membership.Reachable) && !health.Has(membership.Degraded) {
				return member.ID
			}
		}
	}
	return 0
}

// acceptsRelayed reports whether a relay can have sent message, and this node would accept it from the leader itself (I9).
func (p *Partition) acceptsRelayed(message *raft.Message) bool {
	leader := p.findPeer(message.From.GetNode())
	return (message.Type == raft.MessageAppend || message.Type == raft.MessageCommit) &&
		leader != nil && leader.ExchangesMessages && leader.Store == message.From.GetStore()
}
