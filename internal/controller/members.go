package controller

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// isolationTimeout is how long a leader keeps leading while only other voters hear the remote site.
const isolationTimeout = time.Second

// reconcileMembers takes one step towards a group whose voters are the primary site's controllers, and whose
// learners are the others. It promotes before it demotes, so that a majority is reachable at every step.
func (l *leader) reconcileMembers() {
	// Each new member inherits the bound of past lease grants, so that bound must be known.
	if _, known := l.grantor.GetLastGrant(); !known || l.group.GetConfig().IsJoint() {
		return
	}
	if target := l.findSuccessor(); target != 0 {
		if l.group.TransferLeadership(target) == nil {
			l.transferStartedAt = l.now
		}
	} else if config := l.planMembers(); config != nil {
		if err := l.group.ProposeConfig(config); err != nil {
			l.logger.Warn("cannot change the controller group", "error", err)
		}
	}
}

// isValidMember reports whether id is on the current disk of a controller that is not removed.
func (l *leader) isValidMember(id base.ReplicaID) bool {
	node := l.state.topology.FindNode(id.GetNode())
	return node.GetStore() == id.GetStore() && node.State != topology.NodeRemoved
}

func (l *leader) isIntendedVoter(id base.ReplicaID) bool {
	return l.isValidMember(id) && l.state.topology.FindNode(id.GetNode()).Site == l.state.topology.PrimarySite
}

func (l *leader) isCaughtUp(id base.ReplicaID) bool {
	progress, _ := l.group.GetProgress(id)
	return id == l.group.GetID() || (*raftHost)(l.Controller).IsReachable(id) && progress.Match >= l.group.GetCommitIndex()
}

// findSuccessor returns the voter that should lead instead of this one, or zero.
func (l *leader) findSuccessor() base.ReplicaID {
	isIsolated := l.now.Sub(max(l.remoteContact, l.readyAt)) > isolationTimeout
	for _, member := range l.group.GetConfig().Members {
		if member.ID == l.group.GetID() || !member.Voter || !l.isIntendedVoter(member.ID) || !l.isCaughtUp(member.ID) {
			continue
		}
		if !l.isIntendedVoter(l.group.GetID()) || isIsolated && l.findPeer(member.ID.GetNode()).last.HearsRemoteSite {
			return member.ID
		}
	}
	return 0
}

// planMembers returns the next configuration, or nil.
func (l *leader) planMembers() *raft.Config {
	current := l.group.GetConfig()
	next := current.Clone()
	next.Members = slices.DeleteFunc(next.Members, func(member raft.Member) bool { return !member.Voter && !l.isValidMember(member.ID) })
	for index := range l.state.topology.Nodes {
		node := &l.state.topology.Nodes[index]
		if node.Role == topology.RoleController && node.State != topology.NodeRemoved && l.state.stored.Nodes[index].DiskId != 0 && current.FindNode(node.ID) == nil {
			// Every member is in site 0 for package raft, which would otherwise send snapshots across the link.
			next.Members = append(next.Members, raft.Member{ID: base.MakeReplicaID(node.GetStore(), next.NextSerial)})
			next.NextSerial++
		}
	}
	if !slices.Equal(next.Members, current.Members) {
		return next
	}
	for index, member := range next.Members {
		next.Members[index].Voter = member.Voter || l.isIntendedVoter(member.ID) && l.isCaughtUp(member.ID)
	}
	if !slices.Equal(next.Members, current.Members) {
		return next
	}
	for index, member := range next.Members {
		next.Members[index].Voter = member.Voter && (member.ID == l.group.GetID() || l.isIntendedVoter(member.ID))
	}
	hasQuorum := makeQuorumRule(next)(func(node base.NodeID) bool { return l.isCaughtUp(next.FindNode(node).ID) })
	if slices.Equal(next.Members, current.Members) || !hasQuorum || !l.isIntendedVoter(l.group.GetID()) {
		return nil
	}
	return next
}

// areVotersSettled reports whether all voters, and so the leader, are in the primary site.
func (l *leader) areVotersSettled() bool {
	return !slices.ContainsFunc(l.group.GetConfig().Members, func(member raft.Member) bool {
		return !member.IsLearner() && !l.isIntendedVoter(member.ID)
	})
}
