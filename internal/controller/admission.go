package controller

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Each start of a storage node is committed before the node serves. The leader first sends a witness and a
// challenge. The node returns the challenge only if its disk agrees with the witness. Each admission changes
// the challenge, so a delayed report of an earlier process or disk can never displace the current one.

// witnessInterval is the period at which the leader commits its witnesses, for its successors.
const witnessInterval = 2 * time.Second

// coldStartGrace covers an ordinary cold start, during which nodes should not log advice for the operator.
const coldStartGrace = 2 * time.Second

const coldStartRefusal = "the controllers were all restarted, and wait for a majority of the secondary site's storage nodes " +
	"to report that no promotion took place; if that site is lost, run `twinkv dr confirm-no-promotion`"

func (l *leader) getChallenge(record *controlpb.NodeRecord) uint64 {
	return uint64(l.state.stored.Generation)<<32 + record.AdmissionCount + 1
}

// hasAdmission reports whether the last committed admission of node names the process and disk of s.
func (l *leader) hasAdmission(node *topology.Node, s *session) bool {
	record := l.state.findRecord(node.ID)
	return node.State != topology.NodeRemoved && record.DiskId == s.report.DiskId && record.Incarnation == uint64(s.header.Incarnation)
}

// findRefusal returns why a process of node may not be admitted now, or "".
func (l *leader) findRefusal(node *topology.Node) string {
	roles := l.state.stored.Roles
	switch {
	case node.State == topology.NodeRemoved:
		return controlpb.RefusalRemoved
	case roles.Fenced:
		return "this generation is fenced"
	case roles.AwaitingRejoin && node.Site != l.state.topology.PrimarySite:
		return "the other site was promoted; run `twinkv dr rejoin`"
	default:
		return ""
	}
}

// judgeDisk returns why a storage node must wait, or why it must discard its disk. Both are empty if it may be admitted.
func (l *leader) judgeDisk(node *topology.Node, s *session) (refusal, rebuildReason string) {
	record, epoch, generation := l.state.findRecord(node.ID), s.header.From.GetEpoch(), s.header.Generation
	isOldGeneration := generation != 0 && generation < l.state.topology.Generation
	switch refusal = l.findRefusal(node); {
	case refusal != "":
		return refusal, ""
	case isOldGeneration:
		return l.judgeEarlierGeneration(node, s)
	case epoch != 0 && epoch < node.Epoch, epoch == node.Epoch && record.DiskId != 0 && record.DiskId != s.report.DiskId:
		return "", fmt.Sprintf("the disk with epoch=%d was replaced; the node's current epoch is %d", epoch, node.Epoch)
	case !l.isContinuous:
		return coldStartRefusal, ""
	case l.isReplacement(node, s) && l.isEarlierDiskNeeded(node):
		return replacementRefusal, ""
	default:
		return "", ""
	}
}

// addAdmission adds the next step of admission to directive, and reports whether the process is or may be admitted.
func (l *leader) addAdmission(node *topology.Node, s *session, directive *controlpb.Directive) bool {
	if s.isAdmitted {
		return true
	}
	record := l.state.findRecord(node.ID)
	if l.hasAdmission(node, s) && !l.state.stored.Roles.Fenced {
		directive.Admission = &controlpb.Admission{Epoch: uint32(node.Epoch)}
		if node.Epoch == 1 {
			directive.Admission.BootstrapLayouts = l.state.stored.BootstrapLayouts
		}
		return true
	}
	directive.Refusal, directive.RebuildReason = l.judgeDisk(node, s)
	if directive.Refusal == coldStartRefusal && l.now.Sub(l.readyAt) < coldStartGrace {
		directive.Refusal = ""
	}
	directive.Challenge, directive.Witness = l.getChallenge(record), record.Witness
	if s.witness.GetDiskId() == s.report.DiskId && (record.Witness.GetDiskId() != s.report.DiskId || s.witness.GetSequence() > record.Witness.GetSequence()) {
		directive.Witness = s.witness
	}
	return false
}

// updateContinuity allows admissions once a majority of the other site's node set, on intact disks, has
// reported no fence. A promotion needs a fence on such a majority.
func (l *leader) updateContinuity() {
	if l.isContinuous || l.state.stored.Roles.Fenced {
		return
	}
	set := l.state.mode.Sets[l.options.Self.Site.GetOther()]
	l.isContinuous = len(set.Nodes) == 0 || set.HasMajority(func(id base.NodeID) bool {
		s, record := l.getSession(id), l.state.findRecord(id)
		isIntact := record.DiskId == s.report.DiskId && (s.isAdmitted || s.report.Challenge == l.getChallenge(record))
		return l.isFresh(s) && !s.report.Fenced && (isIntact || record.AdmissionCount == 0)
	})
}

// decideFence stops this generation for good once any node reports a fence against it.
func (l *leader) decideFence() *controlpb.Change {
	for node, s := range l.iterateStorageNodes {
		if s.report.Fenced && l.isFresh(s) && s.header.Generation == l.state.topology.Generation {
			l.grantor.DropRequests()
			roles := proto.CloneOf(l.state.stored.Roles)
			roles.Fenced = true
			return l.addEvent(&controlpb.Change{Roles: roles}, controlpb.EventNode, "node %s reports that this generation is fenced", node.Name)
		}
	}
	return nil
}

func (l *leader) decideAdmissions() *controlpb.Change {
	l.updateContinuity()
	change := &controlpb.Change{}
	var waitingNames []string
	for node, s := range l.iterateStorageNodes {
		record := l.state.findRecord(node.ID)
		if s.isAdmitted || !l.isFresh(s) || s.report.Challenge != l.getChallenge(record) || l.hasAdmission(node, s) {
			continue
		}
		if refusal, rebuildReason := l.judgeDisk(node, s); refusal == "" && rebuildReason == "" {
			next := l.admitProcess(change, record, s.report.DiskId, s.header.From.GetEpoch(), s.header.Incarnation)
			// This exposes every copy of the disk that lacks the process, and withdraws the evidence of the last one.
			next.Witness = controlpb.EncodeWitness(&s.header, s.report.DiskId)
		} else if refusal == replacementRefusal {
			waitingNames = append(waitingNames, node.Name)
		}
	}
	l.updateMissingDiskAlarm(waitingNames)
	for _, other := range l.peers {
		challenge := l.getControllerChallenge(other)
		if challenge != 0 && challenge == other.last.Challenge && l.isLive(other) && l.hasQuorumWithout(other) {
			l.admitProcess(change, l.state.findRecord(other.node.ID), other.last.DiskId, 0, other.header.Incarnation)
			l.mergeAudit(change, other.last.AuditTail)
		}
	}
	if len(change.Nodes) == 0 {
		return nil
	}
	return change
}

// admitProcess adds an admission to change. epoch is zero if the disk has none in this generation.
func (l *leader) admitProcess(
	change *controlpb.Change, record *controlpb.NodeRecord, diskID uint64, epoch base.DiskEpoch, incarnation base.IncarnationID,
) *controlpb.NodeRecord {
	next := proto.CloneOf(record)
	switch {
	case epoch != 0:
		next.Node.Epoch = uint32(epoch) // After a promotion, a survivor can be ahead of the node table.
	case diskID != record.DiskId && !record.EpochUnused:
		next.Node.Epoch++
	}
	if diskID != record.DiskId && epoch == 0 && next.Node.Epoch > 1 {
		l.addEvent(change, controlpb.EventNode, "%s joined with a new disk, epoch %d", record.Node.Spec.Name, next.Node.Epoch)
	}
	next.DiskId, next.EpochUnused, next.Retired = diskID, false, false
	next.Incarnation, next.AdmissionCount = uint64(incarnation), record.AdmissionCount+1
	change.Nodes = append(change.Nodes, next)
	return next
}

// getControllerChallenge returns the challenge for a controller whose disk is unknown and may be admitted, or zero.
func (l *leader) getControllerChallenge(other *peer) uint64 {
	node, record := l.state.topology.FindNode(other.node.ID), l.state.findRecord(other.node.ID)
	if node == nil || other.heardAt == 0 || record.DiskId == other.last.DiskId || l.findRefusal(node) != "" ||
		other.header.Generation > l.state.topology.Generation {
		return 0
	}
	// An empty controller of the other site may belong to a generation that this group has not heard of.
	if !l.isContinuous && node.Site != l.options.Self.Site {
		return 0
	}
	return l.getChallenge(record)
}

// decideWitnesses commits the witnesses that have advanced: periodically, and at once if a node waits for that.
func (l *leader) decideWitnesses() *controlpb.Change {
	isDue := l.now.Sub(l.witnessAt) >= witnessInterval
	if isDue {
		l.witnessAt = l.now
	}
	change := &controlpb.Change{}
	for node, s := range l.iterateStorageNodes {
		committed := l.state.findRecord(node.ID).Witness.GetSequence()
		isAwaited := s.report.Disk.GetAwaitedSequence() > committed
		if s.isAdmitted && s.witness.GetDiskId() == s.report.DiskId && s.witness.Sequence > committed && (isDue || isAwaited) {
			change.Witnesses = append(change.Witnesses, s.witness)
		}
	}
	if len(change.Witnesses) == 0 {
		return nil
	}
	return change
}
