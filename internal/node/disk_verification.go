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
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// A restarted node may have lost synced writes: its volume was restored from a snapshot, or its drive dropped a
// write cache. If it then voted, it could elect a leader that lacks an entry which it had helped to commit. So
// each replica acts only once one of these holds:
//
//  1. The watermark of an earlier process in this boot shows that the disk is current (this file).
//  2. Every voter that can have committed with it has answered (package logcomparison), or the controllers
//     know that the two had stopped exchanging Raft messages (attachment.go).
//  3. An operator has waived the wait.
//
// A node that learns of a lost batch, from the watermark, a peer or the controllers, is rebuilt.

const (
	alarmDiskUnverified alarm.Kind = "disk-unverified"
)

// diskVerification is a node's knowledge about whether its disk is current.
type diskVerification struct {
	// IsVerified is set by the watermark at the start, or else once no replica compares its log any more and
	// absentShards is empty. publishVerification must follow each change.
	logcomparison.DiskVerification
	// rollback is the evidence of a lost batch that was found before the admission, or nil. The node is rebuilt
	// when a controller admits it. Until then a promotion may still need the disk, as the best that is left.
	rollback error
	// watermark follows the log. It is not that of the options while those must keep the evidence of rollback.
	watermark *watermark.Record
	// locationID is that of the watermark, or else savedLocationID, which is the result of loadLocationID; see location.go.
	locationID, savedLocationID uint64
	// startedAt is the wall time at which this process opened the store.
	startedAt time.Time
	// servingAt is the first tick in which the node served.
	servingAt env.Instant
	// isNewDisk is set if this process created the disk, which can therefore have lost nothing.
	isNewDisk bool
	// absentShards were assigned to the node at servingAt, but had no replica. A rollback may have erased such a
	// replica with all that it acknowledged, so the disk proves nothing to a promotion until a leader has refilled it.
	absentShards []base.ShardID
	// awaitedSequence is the batch with the last change of an attachment.
	awaitedSequence base.LogSequence
	// surveyID identifies the controllers' question whether any shard needs the earlier disks of SurveyedNodes.
	// It is zero while no node waits with a new disk. The question arrived at surveyStartedAt.
	surveyID        uint64
	surveyStartedAt env.Instant
}

// ErrRolledBack is the ErrRebuildRequired of a disk that contradicts a witness.
var ErrRolledBack = fmt.Errorf("%w: it was rolled back", ErrRebuildRequired)

// IsDiskVerified reports whether the disk is known to hold all that earlier processes promised.
func (n *Node) IsDiskVerified() bool { return n.verification.IsVerified }

// checkWatermark compares the disk, on which the new incarnation is durable, with the watermark.
func (n *Node) checkWatermark() {
	v := &n.verification
	v.savedLocationID, v.startedAt = n.loadLocationID(), n.environment.GetWallTime()
	witness, isVerified := n.options.Watermark.GetWitness(n.identity.DiskID)
	if n.isRolledBack(witness) {
		v.watermark, v.locationID = &watermark.Record{}, v.savedLocationID
		n.log.SetWatermark(v.watermark)
		n.handleRollback("this machine", witness)
		return
	}
	v.IsVerified = isVerified
	n.publishVerification()
	n.beginWatermark()
}

// beginWatermark must not be called while a batch is being written.
func (n *Node) beginWatermark() {
	v := &n.verification
	invariants.Assert(!n.log.IsWriting(), "the watermark would miss the batch in flight")
	v.watermark = n.options.Watermark
	v.locationID = v.watermark.ContinueLocation(n.identity.DiskID, v.savedLocationID)
	n.log.SetWatermark(v.watermark)
	position := base.Witness{Incarnation: n.identity.GetIncarnation(), Sequence: n.log.GetDurableSequence()}
	v.watermark.BeginIncarnation(n.identity.DiskID, position, v.IsVerified)
}

func (n *Node) handleRollback(source string, witness base.Witness) {
	cause := fmt.Errorf("%w: %s saw log sequence=%d of incarnation=%x, which this disk lacks",
		ErrRolledBack, source, witness.Sequence, witness.Incarnation)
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
	for _, p := range n.peers.sorted {
		p.attachment = attachment{} // A promoted site serves before it has controllers.
		n.peers.publishPeer(p)
	}
}

// maxRestartDuration is too short to copy a data directory, run the copy on another host and lose it.
const maxRestartDuration = 2 * timing.FailoverInterval

// isUninterrupted reports whether this host has run the node since it last served, except for brief restarts.
func (n *Node) isUninterrupted() bool {
	interruption := n.environment.GetWallTime().Sub(time.Unix(0, n.verification.watermark.GetRunningUnixNs()))
	return n.isAdmitted || interruption.Abs() < maxRestartDuration
}

// recordRunningTime runs in every tick.
func (n *Node) recordRunningTime() {
	if n.isUninterrupted() {
		n.verification.watermark.MarkRunning(n.environment.GetWallTime())
	}
}

// advanceVerification runs in every tick of a serving node.
func (n *Node) advanceVerification() {
	v := &n.verification
	if v.servingAt == 0 {
		v.servingAt = n.now
		if !v.IsVerified && !v.isNewDisk {
			v.absentShards = n.partition.ListAbsentShards()
		}
	}
	v.absentShards = slices.DeleteFunc(v.absentShards, n.partition.IsRefilled)
	v.HasSeenSync = v.HasSeenSync || n.savedIdentity.StateID.GetMode() == base.ModeSync
	n.publishVerification()
	if n.partition.GetComparisons().HasComparisons() {
		n.partition.FinishComparisons()
		n.updateUnverifiedAlarm()
	}
	if !n.partition.GetComparisons().HasComparisons() && len(v.absentShards) == 0 && !v.IsVerified {
		v.IsVerified = true
		n.publishVerification()
		v.watermark.MarkVerified()
	}
	n.detachSilentPeers()
}

func (n *Node) publishVerification() {
	n.partition.SetDiskVerification(n.verification.DiskVerification)
}

func (n *Node) updateUnverifiedAlarm() {
	v := &n.verification
	var names []string
	awaited, shardCount := n.partition.GetComparisons().ListAwaitedNodes()
	for _, id := range awaited {
		if node := n.topology.FindNode(id); node != nil && !slices.Contains(names, node.Name) {
			names = append(names, node.Name)
		}
	}
	if shardCount == 0 || n.now.Sub(v.servingAt) < timing.UnverifiedAlarmDelay {
		n.alarms.Clear(alarmDiskUnverified)
		return
	}
	cause := "after a reboot"
	if v.IsVerified || v.isNewDisk { // A created replica compares its log on any disk.
		cause = "with new replicas"
	}
	n.alarms.Raise(alarmDiskUnverified, fmt.Sprintf("%s, this node does not vote in %d shards until %s can "+
		"confirm that its disk lost no write; if they cannot return and the disk was not restored from a copy, run "+
		"`twinkv node trust-disk %s --confirm-disk-current %s`",
		cause, shardCount, strings.Join(names, ", "), n.options.Self.Name, n.options.ClusterName))
}

func (n *Node) makeDiskReport() *controlpb.DiskReport {
	v := &n.verification
	report := &controlpb.DiskReport{
		AwaitedSequence: uint64(v.awaitedSequence), HasQuarantinedStore: n.options.HasQuarantinedStore, LocationId: v.locationID,
	}
	report.Detached = n.peers.listWitnesses(func(p *peer) bool { return p.attachment.state == stateDetached })
	if !v.IsVerified && !v.isNewDisk {
		report.UnverifiedEpoch = new(uint64(n.partition.GetEpochMachine().GetEpoch()))
	}
	if !n.isServing {
		report.Fingerprint = uint64(n.partition.ComputeFingerprint())
	}
	if v.surveyID != 0 && n.isServing {
		report.SurveyId = v.surveyID
		n.partition.GetSurveyResponder().AnswerSurvey(v.surveyStartedAt, report)
	}
	return report
}

func (n *Node) receiveDiskDirective(directive *controlpb.DiskDirective) {
	for _, evidence := range directive.GetEvidence() {
		peerStore := base.StoreID(evidence.PeerStore)
		if !n.checkWitness(peerStore, controlpb.DecodeWitness(evidence.Witness)) {
			return
		}
		p := n.peers.getPeer(peerStore.GetNode())
		p.attachment.evidenceStore = peerStore
		n.peers.publishPeer(p)
	}
	v := &n.verification
	v.IsWaived = v.IsWaived || directive.GetWaived()
	v.ReservedEpoch = max(v.ReservedEpoch, base.Epoch(directive.GetReservedEpoch()))
	v.ReplacementNodes = controlpb.ConvertIDs[base.NodeID](directive.GetReplacementNodes())
	v.RetiredStores = controlpb.ConvertIDs[base.StoreID](directive.GetRetiredStores())
	v.RebuildingNodes = controlpb.ConvertIDs[base.NodeID](directive.GetRebuildingNodes())
	if id := directive.GetSurveyId(); id != v.surveyID {
		v.surveyID, v.surveyStartedAt = id, n.now
		v.SurveyedNodes = controlpb.ConvertIDs[base.NodeID](directive.GetSurveyedNodes())
	}
	n.publishVerification()
	n.finishAttaching(base.LogSequence(directive.GetCommittedSequence()))
}

// checkWitness reports whether the disk agrees with what peerStore remembers of it, and with all earlier evidence.
func (n *Node) checkWitness(peerStore base.StoreID, witness base.Witness) bool {
	if witness.Store != n.identity.Store || !n.isRolledBack(witness) {
		return n.verification.rollback == nil
	}
	n.handleRollback("store="+peerStore.String(), witness)
	return false
}
