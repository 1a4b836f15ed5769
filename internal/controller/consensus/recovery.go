package consensus

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// A group that has lost its quorum is replaced within its generation, by the bootstrap of bootstrap.go. The terms of the new
// group have the next recovery number, and a replica leaves its group for one with a higher number. The new group needs a
// majority of the same controllers, each of which holds one group at a time. So the earlier one has no quorum from then on,
// and all its lease grants precede the start of the new voters, from which they count (I6).

// hasQuorum reports whether this replica is a voter that reaches a quorum, and may have all that storage nodes report.
func (r *Replica) hasQuorum() bool {
	if r.group == nil || !r.isVerified || r.isSuperseded || !r.isVoter(r.group.GetID().GetStore()) {
		return false
	}
	return r.group.HasReachableQuorum() && !r.lacksReportedState() && (r.leadership != nil || !r.lacksWitness())
}

// MayElectLeader reports whether some group of generation has a quorum, or has just been created.
func (r *Replica) MayElectLeader(generation base.Generation) bool {
	isStarting := r.state != nil && !r.IsEstablished() && r.now.Sub(r.bootstrap.joinedAt) < timing.BootstrapRetryTimeout
	return isStarting || r.hasQuorum() || slices.ContainsFunc(r.peers, func(other *peer) bool {
		return r.isLive(other) && other.last.HasQuorum && other.header.Generation >= generation
	})
}

// ListLivePeers returns the other controllers that run and are not removed. With isStateRequired, it omits the empty ones.
func (r *Replica) ListLivePeers(isStateRequired bool) (nodes []topology.Node) {
	for _, other := range r.peers {
		if r.isLive(other) && other.node.State != topology.NodeRemoved && (other.last.GroupId != 0 || !isStateRequired) {
			nodes = append(nodes, other.node)
		}
	}
	return nodes
}

// RegisterNodes makes nodes addressable.
func (r *Replica) RegisterNodes(nodes []topology.Node) { r.registerNodes(nodes) }

// RecoverGroup starts the group whose first image is stored, and whose voters are controllers.
func (r *Replica) RecoverGroup(stored *controlpb.ClusterState, controllers mode.NodeSet) error {
	if r.state != nil && r.state.Stored.Generation > stored.Generation {
		return fmt.Errorf("a promotion has ended generation %d; run the command in the promoted site", stored.Generation)
	}
	isRunning := func(id base.NodeID) bool { return id == r.options.Self.ID || r.IsPeerLive(id) }
	if !controllers.Contains(r.options.Self.ID) || !controllers.HasMajority(isRunning) {
		return fmt.Errorf("no majority of the %d controllers of site %s is running; start the lost ones with empty data directories",
			len(controllers.Nodes), stored.SiteNames[stored.Roles.PrimarySite])
	}
	r.createGroup(stored)
	return nil
}

func getRecoveryNumber(message *controlpb.PeerMessage) uint32 {
	return base.Term(message.LogEnd.GetTerm()).GetRecoveryNumber()
}

// observeRecovery stops all participation in a group that the group of other has replaced.
func (r *Replica) observeRecovery(other *peer) {
	if r.state != nil && !r.isSuperseded && other.last.Established && other.header.Generation == r.state.Topology.Generation &&
		getRecoveryNumber(other.last) > r.state.Stored.GetRecoveryNumber() {
		r.logger.Warn("a recovery has replaced this controller group", "controller", other.node.Name)
		r.leaveGroup()
	}
}
