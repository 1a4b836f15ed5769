package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// discoveryTimeoutDivisor gives the part of Coordinator.ProbeTimeout after which the seeds that have answered name the other nodes.
const discoveryTimeoutDivisor = 8

type probeReply struct {
	failoverpb.Reply
	sentAt time.Time
}

type probeTarget struct {
	id      base.NodeID
	address string
}

// prober sends the requests of one Coordinator.ProbeCluster. After the loss of a site, some seeds and some other nodes are silent.
// It waits for both at the same time.
type prober struct {
	coordinator *Coordinator
	// earlyReplies are those of the nodes that it has probed during the round of the seeds.
	earlyReplies map[probeTarget]probeReply
}

func (p *prober) getTimeout() time.Duration {
	return cmp.Or(p.coordinator.ProbeTimeout, DefaultProbeTimeout)
}

// probeNodes returns a reply for each of nodes, in any order.
func (p *prober) probeNodes(nodes []topology.Node, isSeedRound bool) (replies []probeReply) {
	if isSeedRound && len(nodes) > 1 && p.coordinator.RunConcurrently != nil {
		p.coordinator.RunConcurrently([]func(){func() { replies = p.callNodes(nodes, p.getTimeout()) }, func() { p.probeDiscoveredNodes(nodes) }})
		return replies
	}
	var remaining []topology.Node
	for _, node := range nodes {
		if reply, isProbed := p.earlyReplies[probeTarget{node.ID, node.Addresses.GRPC}]; isProbed {
			replies = append(replies, reply)
		} else {
			remaining = append(remaining, node)
		}
	}
	return append(replies, p.callNodes(remaining, p.getTimeout())...)
}

// probeDiscoveredNodes sets earlyReplies. The replies of seeds only select the nodes.
func (p *prober) probeDiscoveredNodes(seeds []topology.Node) {
	view := newClusterView()
	for _, reply := range p.callNodes(seeds, p.getTimeout()/discoveryTimeoutDivisor) {
		if view.addState(reply.Response.GetState(), reply.sentAt) != nil {
			return
		}
	}
	if view.Topology == nil {
		return
	}
	nodes := view.listUnprobedNodes(seeds)
	p.earlyReplies = map[probeTarget]probeReply{}
	for index, reply := range p.callNodes(nodes, p.getTimeout()) {
		p.earlyReplies[probeTarget{nodes[index].ID, nodes[index].Addresses.GRPC}] = reply
	}
}

func (p *prober) callNodes(nodes []topology.Node, timeout time.Duration) (replies []probeReply) {
	if len(nodes) == 0 {
		return nil
	}
	sentAt := p.coordinator.GetWallTime()
	for _, reply := range p.coordinator.Caller.CallNodes(nodes, &failoverpb.Request{}, timeout) {
		replies = append(replies, probeReply{reply, sentAt})
	}
	return replies
}

func newClusterView() *ClusterView {
	return &ClusterView{
		States: map[base.NodeID]*failoverpb.NodeState{}, RolledBack: map[base.NodeID]*failoverpb.NodeState{},
		Clocks: map[base.NodeID]ClockReading{},
	}
}

// listUnprobedNodes adopts the relocations, and returns the nodes that have not answered and are not among probed.
func (v *ClusterView) listUnprobedNodes(probed []topology.Node) []topology.Node {
	v.adoptRelocations()
	return slices.DeleteFunc(v.ListNodes(), func(node topology.Node) bool {
		return v.States[node.ID] != nil || slices.ContainsFunc(probed, func(other topology.Node) bool {
			return other.Addresses.GRPC == node.Addresses.GRPC && (other.ID == 0 || other.ID == node.ID)
		})
	})
}
