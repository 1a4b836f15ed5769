package consensus

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/mode"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// minVoterCount is the size of the smallest group that tolerates the loss of one disk.
const minVoterCount = 3

// makeQuorumRule returns the majority rule of config.
func makeQuorumRule(config *raft.Config) mode.QuorumFunc {
	var incoming, outgoing mode.NodeSet
	for _, member := range config.Members {
		if member.Voter {
			incoming.Nodes = append(incoming.Nodes, member.ID.GetNode())
		}
		if member.OutgoingVoter {
			outgoing.Nodes = append(outgoing.Nodes, member.ID.GetNode())
		}
	}
	return func(test func(base.NodeID) bool) bool {
		return incoming.HasMajority(test) && (len(outgoing.Nodes) == 0 || outgoing.HasMajority(test))
	}
}

// ReconcileMembers takes one step towards a group whose voters are the primary site's controllers, and whose
// learners are the others. CanPropose must hold. Storage nodes have been asked for reports since readyAt.
func (l *Leadership) ReconcileMembers(readyAt env.Instant) {
	// Each new member inherits the bound of past lease grants, so that bound must be known.
	_, isBoundKnown := l.grantor.GetLastGrant()
	if !isBoundKnown || l.group.GetConfig().IsJoint() {
		return
	}
	if target := l.findSuccessor(readyAt); target != 0 {
		if l.group.TransferLeadership(target) == nil {
			l.transferStartedAt = l.replica.now
		}
	} else if config := l.planMembers(); config != nil {
		if err := l.group.ProposeConfig(config); err != nil {
			l.replica.logger.Warn("cannot change the controller group", "error", err)
		}
	}
}

// AreVotersSettled reports whether all voters, and so the leader, are in the primary site.
func (l *Leadership) AreVotersSettled() bool {
	return !slices.ContainsFunc(l.group.GetConfig().Members, func(member raft.Member) bool {
		return !member.IsLearner() && !l.isIntendedVoter(member.ID)
	})
}

// isValidMember reports whether id is on the current disk of a controller that is not removed.
func (l *Leadership) isValidMember(id base.ReplicaID) bool {
	node := l.state.Topology.FindNode(id.GetNode())
	return node.GetStore() == id.GetStore() && node.State != topology.NodeRemoved
}

func (l *Leadership) isIntendedVoter(id base.ReplicaID) bool {
	return l.isValidMember(id) && l.state.Topology.FindNode(id.GetNode()).Site == l.state.Topology.PrimarySite
}

func (l *Leadership) isCaughtUp(id base.ReplicaID) bool {
	progress, _ := l.group.GetProgress(id)
	return id == l.group.GetID() || l.replica.isReachable(id) && progress.Match >= l.group.GetCommitIndex()
}

// findSuccessor returns the voter that should lead instead of this one, or zero. A leader that alone is cut off
// from the other site would switch to async without need.
func (l *Leadership) findSuccessor(readyAt env.Instant) base.ReplicaID {
	r, self := l.replica, l.group.GetID()
	reachesRemoteSite := func(member raft.Member) bool {
		return member.ID != self && member.Voter && r.isReachable(member.ID) && r.findPeer(member.ID.GetNode()).last.ReachesRemoteSite
	}
	if !slices.ContainsFunc(l.group.GetConfig().Members, reachesRemoteSite) {
		l.siteIsolatedAt = r.now
	}
	isIsolated := r.now.Sub(max(r.nodeEvidence.RemoteContact, readyAt, l.siteIsolatedAt)) > timing.ControllerIsolationTimeout
	for _, member := range l.group.GetConfig().Members {
		if member.ID == self || !member.Voter || !l.isIntendedVoter(member.ID) || !l.isCaughtUp(member.ID) {
			continue
		}
		if !l.isIntendedVoter(self) || isIsolated && reachesRemoteSite(member) {
			return member.ID
		}
	}
	return 0
}

// planMembers returns the next configuration, or nil. It promotes before it demotes, so that a majority is
// reachable at every step.
func (l *Leadership) planMembers() *raft.Config {
	current, self := l.group.GetConfig(), l.group.GetID()
	next := l.planLearners()
	if !slices.Equal(next.Members, current.Members) {
		return next
	}
	for index, member := range next.Members {
		if l.isIntendedVoter(member.ID) && l.isCaughtUp(member.ID) {
			next.Members[index].Voter = true
		}
	}
	if !slices.Equal(next.Members, current.Members) {
		return next
	}
	if !l.isIntendedVoter(self) {
		return nil // The successor demotes this replica.
	}
	for index, member := range next.Members {
		if !l.isIntendedVoter(member.ID) {
			next.Members[index].Voter = false
		}
	}
	if slices.Equal(next.Members, current.Members) {
		return nil
	}
	l.promoteLaggingLearners(next)
	if !makeQuorumRule(next)(func(node base.NodeID) bool { return l.isCaughtUp(next.FindNode(node).ID) }) {
		return nil
	}
	return next
}

// promoteLaggingLearners promotes intended voters until next has minVoterCount voters, or none is left. A lagging
// voter can elect the survivor of a disk loss, whereas a learner needs a leader to promote it.
func (l *Leadership) promoteLaggingLearners(next *raft.Config) {
	voterCount := 0
	for _, member := range next.Members {
		if member.Voter {
			voterCount++
		}
	}
	for index, member := range next.Members {
		if voterCount < minVoterCount && !member.Voter && l.isIntendedVoter(member.ID) {
			next.Members[index].Voter = true
			voterCount++
		}
	}
}

// planLearners returns the configuration without invalid learners, and with one for each admitted controller
// that has no member.
func (l *Leadership) planLearners() *raft.Config {
	current := l.group.GetConfig()
	next := current.Clone()
	next.Members = slices.DeleteFunc(next.Members, func(member raft.Member) bool {
		return !member.Voter && !l.isValidMember(member.ID)
	})
	for index := range l.state.Topology.Nodes {
		node := &l.state.Topology.Nodes[index]
		isAdmitted := node.State != topology.NodeRemoved && l.state.Stored.Nodes[index].DiskId != 0
		if node.Role == topology.RoleController && isAdmitted && current.FindNode(node.ID) == nil {
			// Every member is in site 0 for package raft, which would otherwise send images across the link.
			next.Members = append(next.Members, raft.Member{ID: base.MakeReplicaID(node.GetStore(), next.NextSerial)})
			next.NextSerial++
		}
	}
	return next
}
