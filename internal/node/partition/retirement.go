package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A removed or retired store answers until it hears a controller, and must take no vote meanwhile. The leader may hear
// no controller either. So heartbeats list such stores, and a survey counts only the voters that list the surveyed
// ones. Every later majority then has a voter that tells its leader.

// mayBeRetired reports whether the controllers have told this node that store is gone or surveyed.
func (p *Partition) mayBeRetired(store base.StoreID) bool {
	return p.isStoreGone(store) || slices.Contains(p.disk.SurveyedNodes, store.GetNode())
}

// ListRetiringStores returns each node's last store that may be retired. It omits what a topology of peerVersion shows.
func (p *Partition) ListRetiringStores(peerVersion uint64) (stores []base.StoreID) {
	isPeerBehind := peerVersion < p.topology.Version
	if !isPeerBehind && len(p.disk.SurveyedNodes) == 0 {
		return nil
	}
	for i := range p.topology.Nodes {
		switch node := &p.topology.Nodes[i]; {
		case node.Role != topology.RoleStorage:
		case slices.Contains(p.disk.SurveyedNodes, node.ID), isPeerBehind && node.State == topology.NodeRemoved:
			stores = append(stores, node.GetStore())
		case isPeerBehind && node.StoreSerial > 1:
			stores = append(stores, base.MakeStoreID(node.ID, node.StoreSerial-1))
		}
	}
	return stores
}

func (s *PeerState) announcesRetirement(store base.StoreID) bool {
	return slices.ContainsFunc(s.RetiringStores, func(last base.StoreID) bool {
		return last.GetNode() == store.GetNode() && last.GetStoreSerial() >= store.GetStoreSerial()
	})
}

// mayBeRetired reports whether this node or a reachable member knows that store is gone or surveyed.
func (r *replica) mayBeRetired(store base.StoreID) bool {
	return r.partition.mayBeRetired(store) || slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		remote := r.partition.findPeer(member.ID.GetNode())
		return remote != nil && remote.announcesRetirement(store) && r.IsReachable(member.ID)
	})
}

// SetServingDeadline implements that method of agent.Host.
func (p *Partition) SetServingDeadline(deadline env.Instant) { p.servingDeadline = deadline }

// retirementNoticeTimeout bounds awaitsEchoAfterPause. It counts from the last echo, without the pause.
const retirementNoticeTimeout = 3 * timing.HeartbeatInterval

// awaitsEchoAfterPause reports whether a voter counts as reachable only because this process has paused. That voter
// may know of a forced recovery that has retired this store meanwhile.
func (r *replica) awaitsEchoAfterPause() bool {
	p := r.partition
	for _, member := range r.getMembers() {
		remote := p.findPeer(member.ID.GetNode())
		if !member.Voter || remote == nil || p.now.Sub(remote.UnshiftedEchoedAt) < timing.AppendEchoTimeout {
			continue
		}
		isPauseDiscounted := remote.EchoedAt != remote.UnshiftedEchoedAt
		isOverdue := isPauseDiscounted && p.now.Sub(remote.EchoedAt) >= retirementNoticeTimeout
		if !isOverdue && member.ID != r.group.GetID() && r.IsReachable(member.ID) {
			return true
		}
	}
	return false
}
