package consensus

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/liveness"
)

// auditTailCount is the number of events that a rejoining controller carries into a later generation.
const auditTailCount = 256

// peer is another controller.
type peer struct {
	node topology.Node
	// last is its last message, and never nil. header and contact belong to that message.
	last    *controlpb.PeerMessage
	header  wire.Header
	contact liveness.Contact
	// startedAt is the arrival of the first message of its running process.
	startedAt env.Instant
	// sentAt and imageSentAt are the last message and image for it. Zero makes the next one due.
	sentAt, imageSentAt env.Instant
	// witness is what it last proved about its disk while it was verified.
	witness *controlpb.Witness
	// hasCheckedDisk is set once its witness of this process's disk has been received and found consistent.
	hasCheckedDisk bool
	// hasCheckedAsMember is set once it has done so from a disk of this group. An empty disk is no witness.
	hasCheckedAsMember bool
}

func (r *Replica) findPeer(id base.NodeID) *peer {
	for _, other := range r.peers {
		if other.node.ID == id {
			return other
		}
	}
	return nil
}

// registerNodes makes nodes addressable and tracks the controllers among them.
func (r *Replica) registerNodes(nodes []topology.Node) {
	for _, node := range nodes {
		if node.ID == r.options.Self.ID {
			continue
		}
		r.environment.SetPeer(node)
		if node.Role != topology.RoleController {
			continue
		}
		if known := r.findPeer(node.ID); known != nil {
			known.node = node
		} else {
			r.peers = append(r.peers, &peer{node: node, last: &controlpb.PeerMessage{}})
		}
	}
}

// IsPeerLive reports whether another controller of the applied state has sent a message within timing.ControllerSuspectTimeout.
func (r *Replica) IsPeerLive(id base.NodeID) bool { return r.isLive(r.findPeer(id)) }

// HasLeaderContact reports whether another live member of the group claims to lead it.
func (r *Replica) HasLeaderContact() bool {
	return slices.ContainsFunc(r.peers, func(other *peer) bool { return other.last.Leader && r.isParticipating(other) })
}

func (r *Replica) isLive(other *peer) bool {
	return other.contact.IsLive(r.now, timing.ControllerSuspectTimeout)
}

func (r *Replica) isInGroup(other *peer) bool {
	return r.state != nil && other.last.GroupId == r.state.Stored.GroupId &&
		other.header.Generation == r.state.Topology.Generation
}

// isParticipating reports whether a controller exchanges Raft messages with this one.
func (r *Replica) isParticipating(other *peer) bool {
	return r.isLive(other) && r.isInGroup(other) && other.last.Verified
}

// isReachable reports whether the controller of a member participates with the disk of that member.
func (r *Replica) isReachable(id base.ReplicaID) bool {
	other := r.findPeer(id.GetNode())
	return other != nil && other.header.From == id.GetStore() && r.isParticipating(other)
}

func (r *Replica) isVoter(store base.StoreID) bool {
	member := r.group.GetConfig().FindNode(store.GetNode())
	return member != nil && member.ID.GetStore() == store && !member.IsLearner()
}

// sendHeartbeats contacts each controller that is due, with an image if it needs one.
func (r *Replica) sendHeartbeats() {
	for _, other := range r.peers {
		isMember := r.group != nil && r.group.GetConfig().FindNode(other.node.ID) != nil
		switch {
		case other.node.State == topology.NodeRemoved && !isMember:
		case r.isImageDue(other):
			other.imageSentAt = r.now
			r.sendToPeer(other, &controlpb.PeerMessage{Image: r.encodeImage()})
		case r.leadership != nil, other.sentAt == 0, r.now.Sub(other.sentAt) >= timing.ControllerHeartbeatInterval:
			r.sendToPeer(other, &controlpb.PeerMessage{})
		}
	}
}

// sendToPeer adds the heartbeat fields to message and sends it.
func (r *Replica) sendToPeer(other *peer, message *controlpb.PeerMessage) {
	if r.isDiskStalled() {
		return
	}
	message.DiskId, message.Verified = r.storage.diskID, r.isVerified
	message.GenerationConfirmed, message.NeedsImage = r.isGenerationConfirmed, r.needsImage
	message.RecipientIncarnation, message.Witness = uint64(other.header.Incarnation), other.witness
	message.ReachesRemoteSite = r.now.Sub(r.nodeEvidence.RemoteContact) < timing.ReportTimeout
	r.addMTUState(message)
	r.host.CompleteHeartbeat(message)
	if r.state != nil {
		message.GroupId, message.Established = r.state.Stored.GroupId, r.IsEstablished()
		message.AuditCount, message.LogEnd = r.countAuditEvents(), r.describeLogEnd()
		message.HasUncheckedVoter, message.HasQuorum = r.hasUncheckedVoter(), r.hasQuorum()
		if r.storage.durableTerm == r.group.GetTerm() && !r.isSuperseded {
			r.addRound(message)
		}
	}
	r.addChallenge(other, message)
	other.sentAt = r.now
	r.SendEnvelope(other.node.ID, &controlpb.Envelope{Peer: message})
}

// addChallenge adds a leader's admission challenge to message, or returns the one that other has sent as leader.
func (r *Replica) addChallenge(other *peer, message *controlpb.PeerMessage) {
	if challenge, isLeading := r.host.GetChallenge(other.node.ID); isLeading {
		message.Challenge = challenge
		return
	}
	if !other.last.Leader || other.last.Challenge == 0 {
		return
	}
	message.Challenge = other.last.Challenge
	if r.isSuperseded {
		audit := r.listFinalEvents()
		message.AuditTail = audit[max(0, len(audit)-auditTailCount):]
		message.Losses = r.mergeFinalLosses().Encode()
		for _, record := range r.state.Stored.Nodes {
			message.FinalNodes = append(message.FinalNodes, record.Node)
		}
	}
}

// ReceivePeerMessage handles a message from another controller.
func (r *Replica) ReceivePeerMessage(header *wire.Header, message *controlpb.PeerMessage) error {
	other := r.findPeer(header.From.GetNode())
	// Each bootstrap attempt draws a cluster ID, so only established groups can belong to different clusters.
	if other == nil || r.IsForeign(header) && r.IsEstablished() && message.Established {
		return nil
	}
	// A promotion starts a new group on each disk as it is. If the fenced site's witnesses still applied, its return
	// could make every voter of that group discard its disk.
	isFromEndedGeneration := r.state != nil && header.Generation != 0 && header.Generation < r.state.Topology.Generation
	if !isFromEndedGeneration && r.storage.isRolledBack(message.Witness) {
		r.environment.Stop(fmt.Errorf("%w: it was rolled back: controller %s saw it at sequence=%d",
			ErrRebuildRequired, other.node.Name, message.Witness.Sequence))
		return nil
	}
	wasParticipating, isRestarted := r.isParticipating(other), header.Incarnation != other.header.Incarnation
	needsReply := isRestarted || message.Challenge != 0 && message.Leader
	// Only a message that names this process was sent after it started.
	isFresh := base.IncarnationID(message.RecipientIncarnation) == r.incarnation
	other.recordMessage(r.now, header, message, isFresh)
	other.hasCheckedAsMember = other.hasCheckedAsMember || isFresh && (r.state == nil || r.isInGroup(other))
	if isRestarted {
		r.reviewConfirmation()
	}
	if !r.IsForeign(header) {
		r.observeGeneration(header.Generation)
		r.observeRecovery(other)
	}
	var err error
	if message.Image != nil && isFresh {
		err = r.receiveImage(other)
		needsReply, message.Image = true, nil
	}
	if r.updateVerification() {
		needsReply = true
	}
	if err == nil && isFresh && r.isVerified && !r.isSuperseded && r.isParticipating(other) {
		if isRestarted || !wasParticipating {
			r.probePeer(other)
		}
		err = r.stepRaftMessage(other, message.RaftMessage)
		if message.GenerationConfirmed && r.isVoter(header.From) && !r.state.IsFenced() {
			r.isGenerationConfirmed = true
		}
		if r.receiveRound(other) {
			needsReply = true
		}
	}
	if needsReply {
		r.sendToPeer(other, &controlpb.PeerMessage{})
	}
	return err
}

// recordMessage stores a message whose witness agrees with this process's disk.
func (p *peer) recordMessage(now env.Instant, header *wire.Header, message *controlpb.PeerMessage, isFresh bool) {
	if header.Incarnation != p.header.Incarnation {
		p.startedAt = now
	}
	p.header, p.last = *header, message
	p.contact.RecordMessage(now)
	// An unverified disk may be rolled back, and must not replace the witness that would show it.
	isNewer := p.witness.GetDiskId() != message.DiskId || uint64(header.Sequence) >= p.witness.GetSequence()
	if message.Verified && isNewer {
		p.witness = controlpb.EncodeWitness(header, message.DiskId)
	}
	if isFresh {
		p.hasCheckedDisk = true
	}
}

// updateVerification reports whether a majority of the voters has just finished checking this disk.
func (r *Replica) updateVerification() bool {
	if r.isVerified || r.group == nil {
		return false
	}
	r.isVerified = makeQuorumRule(r.group.GetConfig())(func(node base.NodeID) bool {
		other := r.findPeer(node)
		return node == r.options.Self.ID || other != nil && other.hasCheckedDisk
	})
	return r.isVerified
}

// probePeer handles a controller that has restarted or become reachable.
func (r *Replica) probePeer(other *peer) {
	if member := r.group.GetConfig().FindNode(other.node.ID); member != nil {
		r.group.ProbeMember(member.ID)
	}
}
