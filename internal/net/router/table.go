package router

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
)

// routingTable is one topology with what the Router has learned about its leaders.
type routingTable struct {
	topology *topology.Topology
	// peers is indexed by NodeID, and has nil for every ID that is not a storage node.
	peers []*peer
	// targets holds the NodeID of each shard's presumed leader.
	targets []atomic.Uint32
}

// IsNewer reports whether a topology with generation and version supersedes known.
func IsNewer(generation base.Generation, version uint64, known *topology.Topology) bool {
	return generation > known.Generation || generation == known.Generation && version > known.Version
}

// GetTopology returns the newest topology, or nil before SetTopology.
func (r *Router) GetTopology() *topology.Topology {
	if table := r.table.Load(); table != nil {
		return table.topology
	}
	return nil
}

// SetTopology adopts next if it is newer, and maxWriteStall unless next is older. It ignores the topology
// of another cluster. With Options.AdoptsMaxWriteStall, only a newer topology raises maxWriteStall.
func (r *Router) SetTopology(next *topology.Topology, maxWriteStall time.Duration) {
	if next != r.GetTopology() || int64(maxWriteStall) != r.maxWriteStall.Load() {
		closePeers(r.replaceTable(next, maxWriteStall))
	}
}

// replaceTable returns the peers that left the table.
func (r *Router) replaceTable(next *topology.Topology, maxWriteStall time.Duration) []*peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.table.Load()
	if previous == nil {
		previous = &routingTable{topology: &topology.Topology{ClusterID: next.ClusterID, Layouts: next.Layouts}}
	}
	known := previous.topology
	if next.ClusterID != known.ClusterID || len(next.Layouts) != len(known.Layouts) || IsNewer(known.Generation, known.Version, next) {
		return nil
	}
	isNewer := IsNewer(next.Generation, next.Version, known)
	// A node that is cut off from the controllers confirms the known topology with an outdated setting.
	if isNewer || !r.options.AdoptsMaxWriteStall || int64(maxWriteStall) < r.maxWriteStall.Load() {
		r.maxWriteStall.Store(int64(maxWriteStall))
	}
	if r.closed.Load() || !isNewer {
		return nil
	}
	table := &routingTable{topology: next, targets: make([]atomic.Uint32, len(next.Layouts))}
	for _, node := range next.Nodes {
		if node.Role != topology.RoleStorage || node.State == topology.NodeRemoved {
			continue
		}
		member := previous.findPeer(node.ID)
		if member == nil || member.node.Addresses != node.Addresses {
			member = newPeer(r, node, next.ClusterID)
		}
		table.peers = append(table.peers, make([]*peer, int(node.ID)-len(table.peers))...)
		table.peers = append(table.peers, member)
	}
	for shard, layout := range next.Layouts {
		target := uint32(layout[topology.SlotLeader])
		if next.Generation == known.Generation && layout == known.Layouts[shard] {
			target = previous.targets[shard].Load()
		}
		table.targets[shard].Store(target)
	}
	r.raiseGeneration(next.Generation)
	r.ObserveRecoveryToken(next.ClusterID, recoverytoken.ComputeToken(next))
	r.table.Store(table)
	r.repeatReport(known, next)
	return slices.DeleteFunc(slices.Clone(previous.peers), func(member *peer) bool {
		return member == nil || member == table.findPeer(member.node.ID)
	})
}

func (t *routingTable) findPeer(id base.NodeID) *peer {
	if int(id) >= len(t.peers) {
		return nil
	}
	return t.peers[id]
}

// findAvailablePeer returns nil for a node that is unknown or suspected.
func (t *routingTable) findAvailablePeer(id base.NodeID) *peer {
	if member := t.findPeer(id); member != nil && member.checkAvailable() {
		return member
	}
	return nil
}

// suspectsPrimaryVoters reports whether both voters of shard in the primary site are suspected. No election can follow.
func (t *routingTable) suspectsPrimaryVoters(shard base.ShardID) bool {
	layout := &t.topology.Layouts[shard]
	leader, voter := t.findPeer(layout[topology.SlotLeader]), t.findPeer(layout[topology.SlotPrimaryVoter])
	return leader != nil && voter != nil && leader.suspected.Load() && voter.suspected.Load()
}

// selectPeer returns the shard's presumed leader or, if that is unavailable, another member or nil.
func (t *routingTable) selectPeer(shard base.ShardID) *peer {
	target := base.NodeID(t.targets[shard].Load())
	if member := t.findAvailablePeer(target); member != nil {
		return member
	}
	return t.advanceTarget(shard, target)
}

// redirectShard moves the shard's target from source to hint, or usually to the next member. It reports
// whether it followed hint.
func (t *routingTable) redirectShard(shard base.ShardID, source, hint base.NodeID) bool {
	if hint != source && t.findAvailablePeer(hint) != nil {
		t.targets[shard].Store(uint32(hint))
		return true
	}
	// Any successor of an unavailable leader needs the vote of the other primary voter, so that node knows it first. Asking
	// the remaining members would make every client connect to the other site.
	leader, voter := t.findPeer(hint), t.findPeer(source)
	if leader == nil || voter == nil || leader == voter || leader.node.Site != voter.node.Site || !leader.observeHint() {
		t.advanceTarget(shard, source)
	}
	return false
}

// bypassSecondarySite moves the shard's target to the primary site if source, which leads without a majority, is the secondary
// voter of the layout. The next slot would only name source again, and any successor has a vote from the primary site.
// It reports whether that site has an available node.
func (t *routingTable) bypassSecondarySite(shard base.ShardID, source base.NodeID) bool {
	layout := &t.topology.Layouts[shard]
	if source != layout[topology.SlotSecondaryVoter] {
		return false
	}
	return t.selectTarget(shard, source, slices.Concat(layout[:topology.SlotSecondaryVoter], t.listConnectedHosts(shard))) != nil
}

// advanceTarget returns the first available node after source, in slot order and then among listConnectedHosts. It makes
// that node the target unless another Call has already moved that.
func (t *routingTable) advanceTarget(shard base.ShardID, source base.NodeID) *peer {
	return t.selectTarget(shard, source, slices.Concat(t.topology.Layouts[shard][:], t.listConnectedHosts(shard)))
}

// selectTarget is advanceTarget among candidates. It starts at index 0 if they lack source.
func (t *routingTable) selectTarget(shard base.ShardID, source base.NodeID, candidates []base.NodeID) *peer {
	first := slices.Index(candidates, source) + 1
	for offset := range candidates {
		if member := t.findAvailablePeer(candidates[(first+offset)%len(candidates)]); member != nil {
			t.targets[shard].CompareAndSwap(uint32(source), uint32(member.node.ID))
			return member
		}
	}
	return nil
}

// listConnectedHosts returns the possible hosts of the third voters of shard, if neither primary node of its layout is
// available to name the leader. It omits a host until its handshake has succeeded, so that after the loss of the whole
// site no Call waits for one.
func (t *routingTable) listConnectedHosts(shard base.ShardID) (hosts []base.NodeID) {
	layout := t.topology.Layouts[shard]
	isTrusted := func(id base.NodeID) bool { return t.findPeer(id) != nil && !t.findPeer(id).suspected.Load() }
	if slices.ContainsFunc(layout[:topology.SlotSecondaryVoter], isTrusted) {
		return nil
	}
	// The shard map lacks the racks and node states that select the hosts, so any node of the site can be one.
	leader := t.topology.FindNode(layout[topology.SlotLeader])
	site := t.topology.PrimarySite
	if leader != nil {
		site = leader.Site
	}
	for index := range t.topology.Nodes {
		node := &t.topology.Nodes[index]
		if node.Site != site || slices.Contains(layout[:], node.ID) {
			continue
		}
		if host := t.findAvailablePeer(node.ID); host != nil && host.checkConnected() {
			hosts = append(hosts, node.ID)
		}
	}
	return hosts
}
