package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// A restarted node may have lost synced writes: its volume was restored from a snapshot, or its drive dropped a
// write cache. If it then voted, it could elect a leader that lacks an entry which it had helped to commit. So
// each replica acts only once one of these holds:
//
//  1. The watermark of an earlier process in this boot shows that the disk is current (this file).
//  2. Every voter that can have committed with it has answered (log_comparison.go), or the controllers know
//     that the two had stopped exchanging Raft messages (attachment.go).
//  3. An operator has waived the wait.
//
// A node that learns of a lost batch, from the watermark, a peer or the controllers, is rebuilt.

const (
	alarmDiskUnverified alarm.Kind = "disk-unverified"
	// unverifiedAlarmDelay keeps the alarm silent during the elections of an ordinary start.
	unverifiedAlarmDelay = time.Second
)

// diskVerification is a node's knowledge about whether its disk is current.
type diskVerification struct {
	// isVerified is set by the watermark at the start, or else once restarted is empty.
	isVerified bool
	isWaived   bool
	// rollback is the evidence of a lost batch that was found before the admission, or nil. The node is rebuilt
	// when a controller admits it. Until then a promotion may still need the disk, as the best that is left.
	rollback error
	// watermark follows the log. It is not that of the options while those must keep the evidence of rollback.
	watermark *watermark.Record
	// hasSeenSync is set if the mode has been sync since the admission. Every entry that committed with an
	// earlier process is then on a voter in each site.
	hasSeenSync bool
	// restarted lists the replicas that have a logComparison.
	restarted []*replica
	// servingAt is the first tick in which the node served.
	servingAt env.Instant
	// awaitedSequence is the batch with the last change of an attachment.
	awaitedSequence base.LogSequence
	// heldAppends has the messages that wait for the sync of a configuration entry.
	heldAppends heldAppends
	survey      diskSurvey
}

// IsDiskVerified reports whether the disk is known to hold all that earlier processes promised.
func (n *Node) IsDiskVerified() bool { return n.verification.isVerified }

// checkWatermark compares the disk, on which the new incarnation is durable, with the watermark.
func (n *Node) checkWatermark() {
	v := &n.verification
	witness, isVerified := n.options.Watermark.GetWitness(n.identity.DiskID)
	if n.isRolledBack(witness) {
		v.watermark = &watermark.Record{}
		n.handleRollback("this machine", witness)
		return
	}
	v.isVerified = isVerified
	n.beginWatermark()
}

// beginWatermark must not be called while a batch is being written.
func (n *Node) beginWatermark() {
	v := &n.verification
	v.watermark = n.options.Watermark
	position := base.Witness{Incarnation: n.getIncarnation(), Sequence: n.log.durableSequence}
	v.watermark.BeginIncarnation(n.identity.DiskID, position, v.isVerified)
}

func (n *Node) handleRollback(source string, witness base.Witness) {
	cause := fmt.Errorf("%w: it was rolled back: %s saw log sequence=%d of incarnation=%x, which this disk lacks",
		ErrRebuildRequired, source, witness.Sequence, witness.Incarnation)
	if n.isAdmitting || n.isAdmitted {
		n.environment.Stop(cause)
	} else if n.verification.rollback == nil {
		n.verification.rollback = cause
		n.logger.Error("the node does not serve, and is rebuilt once a controller answers", "cause", cause)
	}
}

// adoptPromotedDisk is called when a promotion, which has accounted for the disk in its report, is durable.
func (n *Node) adoptPromotedDisk() {
	n.verification.rollback = nil
	n.beginWatermark()
	for _, p := range n.peers {
		p.attachment = attachment{} // A promoted site serves before it has controllers.
	}
}

// advanceVerification runs in every tick of a serving node.
func (n *Node) advanceVerification() {
	v := &n.verification
	if v.servingAt == 0 {
		v.servingAt = n.now
	}
	v.hasSeenSync = v.hasSeenSync || n.savedIdentity.StateID.GetMode() == base.ModeSync
	if len(v.restarted) > 0 {
		v.restarted = slices.DeleteFunc(v.restarted, func(r *replica) bool {
			r.finishComparison()
			return r.isRemoved || r.comparison == nil
		})
		n.updateUnverifiedAlarm()
	}
	if len(v.restarted) == 0 && !v.isVerified {
		v.isVerified = true
		v.watermark.MarkVerified()
	}
	n.detachSilentPeers()
}

func (n *Node) updateUnverifiedAlarm() {
	v := &n.verification
	var names []string
	shardCount := 0
	for _, r := range v.restarted {
		awaited := r.listUnreachableAwaited()
		shardCount += min(len(awaited), 1)
		for _, id := range awaited {
			if node := n.topology.FindNode(id); node != nil && !slices.Contains(names, node.Name) {
				names = append(names, node.Name)
			}
		}
	}
	if shardCount == 0 || n.now.Sub(v.servingAt) < unverifiedAlarmDelay {
		n.alarms.Clear(alarmDiskUnverified)
		return
	}
	n.alarms.Raise(alarmDiskUnverified, fmt.Sprintf("after a reboot, this node does not vote in %d shards until %s can "+
		"confirm that its disk lost no write; if they cannot return and the disk was not restored from a copy, run "+
		"`twinkv node trust-disk %s --confirm-disk-current %s`",
		shardCount, strings.Join(names, ", "), n.options.Self.Name, n.options.ClusterName))
}

// MakeDiskReport implements agent.Host.
func (h *agentHost) MakeDiskReport() *controlpb.DiskReport {
	report := &controlpb.DiskReport{AwaitedSequence: uint64(h.verification.awaitedSequence)}
	for _, p := range h.peers {
		if witness := p.witness; p.attachment.state == stateDetached && witness.Incarnation != 0 {
			report.Detached = append(report.Detached, &controlpb.Witness{
				Store: uint32(witness.Store), Incarnation: uint64(witness.Incarnation), Sequence: uint64(witness.Sequence),
			})
		}
	}
	(*Node)(h).answerSurvey(report)
	return report
}

// ReceiveDiskDirective implements agent.Host.
func (h *agentHost) ReceiveDiskDirective(directive *controlpb.DiskDirective) {
	n := (*Node)(h)
	for _, evidence := range directive.GetEvidence() {
		peerStore := base.StoreID(evidence.PeerStore)
		if !n.checkWitness(peerStore, controlpb.DecodeWitness(evidence.Witness)) {
			return
		}
		n.getPeer(peerStore.GetNode()).attachment.evidenceStore = peerStore
	}
	n.verification.isWaived = n.verification.isWaived || directive.GetWaived()
	n.finishAttaching(base.LogSequence(directive.GetCommittedSequence()))
	n.startSurvey(directive)
}

// checkWitness reports whether the disk agrees with what peerStore remembers of it, and with all earlier evidence.
func (n *Node) checkWitness(peerStore base.StoreID, witness base.Witness) bool {
	if witness.Store != n.identity.Store || !n.isRolledBack(witness) {
		return n.verification.rollback == nil
	}
	n.handleRollback("store="+peerStore.String(), witness)
	return false
}
