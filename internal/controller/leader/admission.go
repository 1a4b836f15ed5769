package leader

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Each start of a storage node is committed before the node serves. The leader first sends a witness and a
// challenge. The node returns the challenge only if its disk agrees with the witness. Each admission changes
// the challenge, so a delayed report of an earlier process or disk can never displace the current one.

func (l *Leader) getChallenge(record *controlpb.NodeRecord) uint64 {
	return uint64(l.state.Stored.Generation)<<32 + record.AdmissionCount + 1
}

// hasAdmission reports whether the last committed admission of node names the process and disk of s.
//
// A process reports no store serial until its admission is durable. If its disk is retired before that, it is admitted
// again with a higher store serial, but it keeps the first one. It must then discard the disk.
func (l *Leader) hasAdmission(node *topology.Node, s *session) bool {
	record, storeSerial := l.state.FindRecord(node.ID), s.header.From.GetStoreSerial()
	isRetired := storeSerial != 0 && storeSerial < node.StoreSerial
	return node.State != topology.NodeRemoved && !isRetired && record.DiskId == s.report.DiskId &&
		record.Incarnation == uint64(s.header.Incarnation)
}

// findRefusal returns why a process of node may not be admitted now, or "".
func (l *Leader) findRefusal(node *topology.Node) string {
	roles := l.state.Stored.Roles
	switch {
	case node.State == topology.NodeRemoved:
		return controlpb.RefusalRemoved
	case roles.Fenced:
		return "this generation is fenced"
	case roles.AwaitingRejoin && node.Site != l.state.Topology.PrimarySite:
		return "the other site was promoted; run `twinkv dr rejoin`"
	default:
		return ""
	}
}

// evaluateDisk returns why a storage node must wait, or why it must discard its disk. Both are empty if it may be admitted.
func (l *Leader) evaluateDisk(node *topology.Node, s *session) (refusal, rebuildReason string) {
	record, storeSerial, generation := l.state.FindRecord(node.ID), s.header.From.GetStoreSerial(), s.header.Generation
	isOldGeneration := generation != 0 && generation < l.state.Topology.Generation
	refusal = l.findRefusal(node)
	switch {
	case refusal != "":
		return refusal, ""
	case isOldGeneration:
		return l.evaluateEarlierDisk(node, s)
	case storeSerial != 0 && storeSerial < node.StoreSerial, storeSerial == node.StoreSerial && record.DiskId != 0 && record.DiskId != s.report.DiskId:
		return "", fmt.Sprintf("the disk with epoch=%d was replaced; the node's current epoch is %d", storeSerial, node.StoreSerial)
	case !l.isPromotionRuledOut():
		return coldStartRefusal, ""
	case l.isReplacement(node, s) && l.isEarlierDiskNeeded(node):
		return replacementRefusal, ""
	default:
		return "", ""
	}
}

// addAdmission adds the next step of admission to directive, and reports whether the process is or may be admitted.
func (l *Leader) addAdmission(node *topology.Node, s *session, directive *controlpb.Directive) bool {
	if s.isAdmitted {
		return true
	}
	record := l.state.FindRecord(node.ID)
	if l.hasAdmission(node, s) && !l.state.IsFenced() {
		directive.Admission = &controlpb.Admission{StoreSerial: uint32(node.StoreSerial)}
		if node.StoreSerial == 1 {
			directive.Admission.BootstrapLayouts = l.state.Stored.BootstrapLayouts
		}
		return true
	}
	directive.Refusal, directive.RebuildReason = l.evaluateDisk(node, s)
	if directive.Refusal == coldStartRefusal && l.now.Sub(l.readyAt) < timing.ColdStartGrace {
		directive.Refusal = ""
	}
	directive.Challenge, directive.Witness = l.getChallenge(record), record.Witness
	isNewer := record.Witness.GetDiskId() != s.report.DiskId || s.witness.GetSequence() > record.Witness.GetSequence()
	if s.witness.GetDiskId() == s.report.DiskId && isNewer {
		directive.Witness = s.witness
	}
	return false
}

// decideFence stops this generation for good once any node reports a fence against it.
func (l *Leader) decideFence() *controlpb.Change {
	for node, s := range l.iterateStorageNodes {
		if s.report.Fenced && l.isFresh(s) && s.header.Generation == l.state.Topology.Generation {
			l.grantor.DropRequests()
			roles := proto.CloneOf(l.state.Stored.Roles)
			roles.Fenced = true
			return l.addEvent(&controlpb.Change{Roles: roles}, controlpb.EventNode,
				"node %s reports that this generation is fenced", node.Name)
		}
	}
	return nil
}

func (l *Leader) decideAdmissions() *controlpb.Change {
	l.tryConfirmGeneration()
	change := &controlpb.Change{}
	var waitingNames []string
	for node, s := range l.iterateStorageNodes {
		record := l.state.FindRecord(node.ID)
		if s.isAdmitted || !l.isFresh(s) || s.report.Challenge != l.getChallenge(record) || l.hasAdmission(node, s) {
			continue
		}
		if refusal, rebuildReason := l.evaluateDisk(node, s); refusal == "" && rebuildReason == "" && !l.needsLaterReport(node, s) {
			next := l.admitProcess(change, record, s.report.DiskId, s.header.From.GetStoreSerial(), s.header.Incarnation)
			// This exposes every copy of the disk that lacks the process, and withdraws the evidence of the last one.
			next.Witness = controlpb.EncodeWitness(&s.header, s.report.DiskId)
			l.reserveEpoch(next, s.report.Disk)
		} else if refusal == replacementRefusal {
			waitingNames = append(waitingNames, node.Name)
		}
	}
	l.updateMissingDiskAlarm(waitingNames)
	for _, peer := range l.group.ListPeers() {
		id := peer.Node.ID
		challenge := l.GetControllerChallenge(id)
		if challenge != 0 && challenge == peer.Message.Challenge && peer.IsLive && l.group.HasQuorumWithout(id) {
			l.admitProcess(change, l.state.FindRecord(id), peer.Message.DiskId, 0, peer.Header.Incarnation)
			l.mergeAudit(change, peer.Message.AuditTail)
			l.mergeLosses(change, losses.Decode(peer.Message.Losses))
		}
	}
	if len(change.Nodes) == 0 {
		return nil
	}
	return change
}

// newDiskDetail is between the node's name and its store serial in an audit event. mayBeReplacedStore also reads those of earlier releases.
const newDiskDetail = " joined with a new disk, epoch "

// admitProcess adds an admission to change. epoch is zero if the disk has none in this generation.
func (l *Leader) admitProcess(
	change *controlpb.Change, record *controlpb.NodeRecord, diskID uint64, storeSerial base.StoreSerial,
	incarnation base.IncarnationID,
) *controlpb.NodeRecord {
	next := proto.CloneOf(record)
	switch {
	case storeSerial != 0:
		next.Node.StoreSerial = uint32(storeSerial) // After a promotion, a survivor can be ahead of the node table.
	case diskID != record.DiskId && !record.StoreSerialUnused:
		l.retireStore(next)
	}
	if diskID != record.DiskId && storeSerial == 0 && next.Node.StoreSerial > 1 {
		l.addEvent(change, controlpb.EventNode, "%s"+newDiskDetail+"%d",
			record.Node.Spec.Name, next.Node.StoreSerial)
	}
	next.DiskId, next.StoreSerialUnused, next.Retired = diskID, false, false
	next.Incarnation, next.AdmissionCount = uint64(incarnation), record.AdmissionCount+1
	change.Nodes = append(change.Nodes, next)
	return next
}

// GetControllerChallenge returns the challenge for a controller whose disk is unknown and may be admitted, or zero.
func (l *Leader) GetControllerChallenge(id base.NodeID) uint64 {
	node, record, peer := l.state.Topology.FindNode(id), l.state.FindRecord(id), l.group.GetPeer(id)
	switch {
	case node == nil, peer.HeardAt == 0, record.DiskId == peer.Message.DiskId:
		return 0
	case l.findRefusal(node) != "", peer.Header.Generation > l.state.Topology.Generation:
		return 0
	case !l.group.IsGenerationConfirmed() && node.Site != l.options.Self.Site:
		// An empty controller of the other site may belong to a generation that this group does not know.
		return 0
	default:
		return l.getChallenge(record)
	}
}

// decideWitnesses commits the witnesses that have advanced: periodically, and at once if a node waits for that.
func (l *Leader) decideWitnesses() *controlpb.Change {
	isDue := l.now.Sub(l.witnessesCommittedAt) >= timing.WitnessCommitInterval
	if isDue {
		l.witnessesCommittedAt = l.now
	}
	change := &controlpb.Change{}
	for node, s := range l.iterateStorageNodes {
		committed := l.state.FindRecord(node.ID).Witness.GetSequence()
		isAwaited := s.report.Disk.GetAwaitedSequence() > committed
		if s.isAdmitted && s.witness.GetDiskId() == s.report.DiskId && s.witness.Sequence > committed &&
			(isDue || isAwaited) {
			change.Witnesses = append(change.Witnesses, s.witness)
		}
	}
	if len(change.Witnesses) == 0 {
		return nil
	}
	return change
}
