package node

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// A node detaches from a peer that has fallen silent: it logs that, and accepts no Raft message from the
// peer. To attach again it logs that too, and waits until the controllers have committed the sequence of that
// batch. After a reboot, this spares a node the wait for an absent voter in two ways:
//
//  1. Its own log says that it was detached from the voter. Had it attached in a batch that the disk lost, the
//     controllers' witness would have exposed the rollback. This covers a reboot during a link outage.
//  2. The controllers say that the voter is detached from it, and pass on the voter's last witness. This covers
//     a link outage that begins while the node is down.

const (
	detachedPeersKey = "detached-peers"
)

type attachmentState uint8

const (
	stateAttached attachmentState = iota
	stateDetached
	// stateAttaching is detached for messages, and attached for evidence.
	stateAttaching
)

// attachment is the state of the protocol for one peer.
type attachment struct {
	state attachmentState
	// attachedAt is when the peer last became an attached neighbor.
	attachedAt env.Instant
	// sequence is the batch that the controllers must know to end stateAttaching. It is zero until that is durable.
	sequence base.LogSequence
	// wasDetachedAtStart is set if the recovered log said so.
	wasDetachedAtStart bool
	// evidenceStore is the peer's store, if its witness came with the admission and agreed with this disk.
	evidenceStore base.StoreID
}

func (n *Node) recoverAttachments() error {
	reader := codec.MakeReader(n.log.LoadRecord(detachedPeersKey))
	if reader.GetRemaining() == 0 || base.Generation(reader.ReadUvarint()) != n.identity.Generation {
		return nil
	}
	for range reader.ReadCount() {
		p := n.peers.getPeer(base.NodeID(reader.ReadUvarint()))
		p.attachment = attachment{state: stateDetached, wasDetachedAtStart: true}
		n.peers.publishPeer(p)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: decode the record %s: %w", ErrRebuildRequired, detachedPeersKey, err)
	}
	return nil
}

// saveAttachments logs the detached peers, and then asks the controllers to commit the sequence of that batch.
func (n *Node) saveAttachments() {
	var detached, attaching []*peer
	for _, p := range n.peers.sorted {
		if p.attachment.state == stateDetached {
			detached = append(detached, p)
		} else if p.attachment.state == stateAttaching && p.attachment.sequence == 0 {
			attaching = append(attaching, p)
		}
	}
	record := codec.AppendUvarint(codec.AppendUvarint(nil, n.identity.Generation), len(detached))
	for _, p := range detached {
		record = codec.AppendUvarint(record, p.ID)
	}
	n.log.SaveRecord(detachedPeersKey, record, func() {
		for _, p := range attaching {
			p.attachment.sequence = n.log.GetDurableSequence()
		}
		n.verification.awaitedSequence = n.log.GetDurableSequence()
		n.agent.ReportNow()
	})
}

func (n *Node) detachSilentPeers() {
	isChanged := false
	for _, p := range n.peers.sorted {
		if !p.IsNeighbor || p.attachment.attachedAt == 0 {
			p.attachment.attachedAt = n.now
		}
		isSilent := n.peers.detector.IsSilent(n.now, &p.Peer, p.attachment.attachedAt, timing.DetachDelay)
		if p.attachment.state == stateAttached && isSilent && n.mayDetach(p) {
			p.attachment.state, isChanged = stateDetached, true
			p.MarkUnhealthy()
			n.peers.publishPeer(p)
		}
	}
	if isChanged {
		n.saveAttachments()
	}
}

// mayDetach reports whether a detachment from p would be true evidence, and could be undone.
func (n *Node) mayDetach(p *peer) bool {
	// Without the controllers, the node could not attach when the peer returns.
	if !n.agent.HasControllerContact() {
		return false
	}
	// Until a restarted replica has seen a commit, it and p may be the only holders of an entry. This disk may
	// have lost that entry, and the restart may have erased the witness of p's acknowledgment.
	return !n.partition.GetComparisons().HasComparisonWith(p.ID)
}

// startAttaching is called for each heartbeat of a peer that serves.
func (n *Node) startAttaching(p *peer) {
	if p.attachment.state == stateDetached && n.isAdmitted {
		p.attachment.state, p.attachment.sequence = stateAttaching, 0
		n.saveAttachments()
	}
}

func (n *Node) finishAttaching(committed base.LogSequence) {
	for _, p := range n.peers.sorted {
		if a := &p.attachment; a.state == stateAttaching && a.sequence != 0 && a.sequence <= committed {
			a.state, a.attachedAt = stateAttached, n.now
			n.peers.publishPeer(p)
			n.sendHeartbeat(p)
		}
	}
}

// exchangesMessages reports whether Raft and catch-up messages may pass between this node and p. Before p has
// echoed a heartbeat of this process, its witness of this disk may be unchecked.
func (p *peer) exchangesMessages() bool {
	return p.attachment.state == stateAttached && p.GetEchoedInstant() != 0
}
