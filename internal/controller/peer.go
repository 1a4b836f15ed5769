package controller

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

const (
	// peerTimeout is the silence after which a controller is unreachable.
	peerTimeout = 450 * time.Millisecond
	// idleInterval is the period of heartbeats between controllers that do not lead.
	idleInterval = 150 * time.Millisecond
)

// peer is another controller.
type peer struct {
	node    topology.Node
	header  wire.Header            // of its last message
	last    *controlpb.PeerMessage // never nil
	heardAt env.Instant
	sentAt  env.Instant
	// witness is what it last proved about its disk while it was verified.
	witness *controlpb.Witness
	// hasCheckedDisk is set once its witness of this process's disk has been received and found consistent.
	hasCheckedDisk bool
	snapshotSentAt env.Instant
	// startedAt is the first message of its running process.
	startedAt env.Instant
}

// follower is what a controller knows about the leader's rounds.
type follower struct {
	term  base.Term
	round uint64
	// lastGrant is at or after the arrival of every granted lease request whose round this controller acknowledged.
	lastGrant env.Instant
	// earlierGrant is lastGrant as it was before term. It is what the leader of term needs to know.
	earlierGrant  env.Instant
	campaignAt    env.Instant
	needsSnapshot bool
}

func (c *Controller) findPeer(id base.NodeID) *peer {
	for _, other := range c.peers {
		if other.node.ID == id {
			return other
		}
	}
	return nil
}

func (c *Controller) isLive(other *peer) bool {
	return other.heardAt != 0 && c.now.Sub(other.heardAt) < peerTimeout
}

func (c *Controller) isInGroup(other *peer) bool {
	return c.state != nil && other.last.GroupId == c.state.stored.GroupId && other.header.Generation == c.state.topology.Generation
}

// isParticipating reports whether a controller exchanges Raft messages with this one.
func (c *Controller) isParticipating(other *peer) bool {
	return c.isLive(other) && c.isInGroup(other) && other.last.Verified
}

func (c *Controller) isVoter(store base.StoreID) bool {
	member := c.group.GetConfig().FindNode(store.GetNode())
	return member != nil && member.ID.GetStore() == store && !member.IsLearner()
}

// sendToPeer adds the heartbeat fields to message and sends it.
func (c *Controller) sendToPeer(other *peer, message *controlpb.PeerMessage) {
	if c.isDiskStalled() {
		return
	}
	message.DiskId, message.Verified, message.Continuous = c.storage.diskID, c.isVerified, c.isContinuous
	message.RecipientIncarnation, message.Witness = uint64(other.header.Incarnation), other.witness
	message.HearsRemoteSite, message.NeedsSnapshot = c.hearsRemoteSite(), c.follower.needsSnapshot
	message.Configuration, message.HearsOwnSite = controlpb.EncodeConfiguration(c.drift, c.checkedTopology), c.hearsOwnSite()
	message.Alarms = controlpb.EncodeAlarms(c.options.Self.Name, c.alarms.List())
	if c.state != nil {
		message.GroupId, message.Established = c.state.stored.GroupId, c.isEstablished()
		message.AuditCount = c.countAuditEvents()
		if c.storage.durableTerm == c.group.GetTerm() && !c.isSuperseded {
			c.addRound(message)
		}
	}
	if c.leader.isReady() {
		message.Challenge = c.leader.getControllerChallenge(other)
	} else if other.last.Leader && other.last.Challenge != 0 {
		message.Challenge = other.last.Challenge
		if c.isSuperseded {
			audit := c.listFinalEvents()
			message.AuditTail = audit[max(0, len(audit)-auditTailCount):]
		}
	}
	other.sentAt = c.now
	c.sendEnvelope(other.node.ID, &controlpb.Envelope{Peer: message})
}

func (c *Controller) addRound(message *controlpb.PeerMessage) {
	message.Term = uint64(c.group.GetTerm())
	lastGrant, known := c.follower.lastGrant, true
	if c.leader != nil && c.leader.isCurrent() {
		message.Leader, message.Round = true, c.leader.grantor.GetRound()
		lastGrant, known = c.leader.grantor.GetLastGrant()
	} else if c.follower.term == c.group.GetTerm() {
		message.Round, lastGrant = c.follower.round, c.follower.earlierGrant
	}
	if known {
		message.GrantAgeNs = proto.Int64(int64(c.now.Sub(lastGrant)))
	}
}

func (c *Controller) receivePeerMessage(header *wire.Header, message *controlpb.PeerMessage) error {
	other := c.findPeer(header.From.GetNode())
	if other == nil || c.isForeign(header) && c.isEstablished() && message.Established {
		return nil
	}
	if witness := message.Witness; witness.GetDiskId() == c.storage.diskID &&
		c.storage.history.Contradicts(controlpb.DecodeWitness(witness), c.storage.durableSequence) {
		c.environment.Stop(fmt.Errorf("%w: it was rolled back: controller %s saw it at sequence=%d", ErrRebuildRequired, other.node.Name, witness.Sequence))
		return nil
	}
	wasParticipating, isRestarted := c.isParticipating(other), header.Incarnation != other.header.Incarnation
	needsReply := isRestarted || message.Challenge != 0 && message.Leader
	if isRestarted {
		other.startedAt = c.now
	}
	other.header, other.last, other.heardAt = *header, message, c.now
	if message.Verified && (other.witness.GetDiskId() != message.DiskId || uint64(header.Sequence) >= other.witness.Sequence) {
		other.witness = controlpb.EncodeWitness(header, message.DiskId)
	}
	// Only a message that names this process was sent after it started.
	isFresh := base.IncarnationID(message.RecipientIncarnation) == c.incarnation
	other.hasCheckedDisk = other.hasCheckedDisk || isFresh
	if !c.isForeign(header) {
		c.observeGeneration(header.Generation)
	}
	var err error
	if message.Snapshot != nil && isFresh {
		err = c.receiveSnapshot(other)
		needsReply, message.Snapshot = true, nil
	}
	needsReply = c.updateVerification() || needsReply
	if err == nil && isFresh && c.isVerified && !c.isSuperseded && c.isParticipating(other) {
		if isRestarted || !wasParticipating {
			c.probePeer(other)
		}
		err = c.stepRaftMessage(other, message.RaftMessage)
		needsReply = c.receiveRound(other) || needsReply
	}
	if needsReply {
		c.sendToPeer(other, &controlpb.PeerMessage{})
	}
	return err
}

// updateVerification reports whether a majority of the voters has just finished checking this disk.
func (c *Controller) updateVerification() bool {
	if c.isVerified || c.group == nil {
		return false
	}
	c.isVerified = makeQuorumRule(c.group.GetConfig())(func(node base.NodeID) bool {
		other := c.findPeer(node)
		return node == c.options.Self.ID || other != nil && other.hasCheckedDisk
	})
	return c.isVerified
}

// receiveRound handles the heartbeat fields of a member's message, and reports whether they need an answer.
func (c *Controller) receiveRound(other *peer) bool {
	message, term := other.last, c.group.GetTerm()
	if message.Continuous && c.isVoter(other.header.From) && !c.state.stored.Roles.Fenced {
		c.isContinuous = true
	}
	if base.Term(message.Term) != term {
		return false
	}
	lastGrant := c.now.Add(-time.Duration(message.GetGrantAgeNs()))
	if !message.Leader {
		if c.leader != nil && c.leader.isCurrent() && message.GrantAgeNs != nil {
			c.leader.receiveAcknowledgment(other, lastGrant)
		} else if c.group.GetLeader().GetNode() == other.node.ID {
			c.group.ForgetLeader()
		}
		return false
	}
	c.postponeCampaign()
	if c.follower.term != term {
		c.follower.term, c.follower.round, c.follower.earlierGrant = term, 0, c.follower.lastGrant
	}
	// The leader's bound covers every earlier grant, so it replaces this controller's own.
	if message.GrantAgeNs != nil && message.Round >= c.follower.round {
		c.follower.lastGrant = lastGrant
	}
	isNew := message.Round > c.follower.round
	c.follower.round = max(c.follower.round, message.Round)
	return isNew
}

// sendHeartbeats contacts each controller that is due, with a snapshot if it needs one.
func (c *Controller) sendHeartbeats() {
	for _, other := range c.peers {
		switch {
		case other.node.State == topology.NodeRemoved && (c.group == nil || c.group.GetConfig().FindNode(other.node.ID) == nil):
		case c.needsSnapshot(other):
			other.snapshotSentAt = c.now
			c.sendToPeer(other, &controlpb.PeerMessage{Snapshot: c.encodeSnapshot()})
		case c.leader != nil || c.now.Sub(other.sentAt) >= idleInterval || other.sentAt == 0:
			c.sendToPeer(other, &controlpb.PeerMessage{})
		}
	}
}
