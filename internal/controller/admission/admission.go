package admission

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Each start of a storage node is committed before the node serves. The leader first sends a witness and a
// challenge. The node returns the challenge only if its disk agrees with the witness. Each admission changes
// the challenge, so a delayed report of an earlier process or disk can never displace the current one.

// findRefusal returns why a process of node may not be admitted now, or "".
func (g *Gate) findRefusal(node *topology.Node) string {
	roles := g.state.Stored.Roles
	switch {
	case node.State == topology.NodeRemoved:
		return controlpb.RefusalRemoved
	case roles.Fenced:
		return "this generation is fenced"
	case roles.AwaitingRejoin && node.Site != g.state.Topology.PrimarySite:
		return "the other site was promoted; run `twinkv dr rejoin`"
	default:
		return ""
	}
}

// outcome is the decision on one process of a storage node.
type outcome uint8

const (
	outcomeAdmit outcome = iota
	outcomeRebuild
	outcomeWait
	outcomeWaitForColdStart
	outcomeWaitForEarlierDisk
	outcomeRecordMove
)

// evaluateDisk returns the decision on the process of s, and its cause unless that is outcomeAdmit or outcomeRecordMove.
func (g *Gate) evaluateDisk(node *topology.Node, s *session.Session) (outcome, string) {
	record, storeSerial, generation := g.state.FindRecord(node.ID), s.Header.From.GetStoreSerial(), s.Header.Generation
	switch refusal := g.findRefusal(node); {
	case refusal != "":
		return outcomeWait, refusal
	case generation != 0 && generation < g.state.Topology.Generation:
		refusal, rebuildReason := g.host.EvaluateEarlierDisk(node, s)
		if refusal != "" {
			return outcomeWait, refusal
		}
		return outcomeRebuild, rebuildReason
	case storeSerial != 0 && storeSerial < node.StoreSerial, storeSerial == node.StoreSerial && record.DiskId != 0 && record.DiskId != s.Report.DiskId:
		return outcomeRebuild, fmt.Sprintf("the disk with epoch=%d was replaced; the node's current epoch is %d", storeSerial, node.StoreSerial)
	case !g.ColdStart.IsPromotionRuledOut():
		return outcomeWaitForColdStart, ColdStartRefusal
	case g.ColdStart.waitsForArbiter(node, s):
		return outcomeWaitForColdStart, silentArbiterRefusal
	case g.isReplacement(node, s) && g.IsEarlierDiskNeeded(node):
		return outcomeWaitForEarlierDisk, replacementRefusal
	case hasMoved(record, s):
		return outcomeRecordMove, ""
	case g.waitsAfterMove(node, s):
		return outcomeWait, moveRefusal
	default:
		return outcomeAdmit, ""
	}
}

// AddAdmission adds the next step of admission to directive, and reports whether the process is or may be admitted.
func (g *Gate) AddAdmission(node *topology.Node, s *session.Session, directive *controlpb.Directive, readyAt env.Instant) bool {
	if s.IsAdmitted {
		return true
	}
	record := g.state.FindRecord(node.ID)
	if g.sessions.HasAdmission(node, s) && !g.state.IsFenced() {
		directive.Admission = &controlpb.Admission{StoreSerial: uint32(node.StoreSerial)}
		if node.StoreSerial == 1 {
			directive.Admission.BootstrapLayouts = g.state.Stored.BootstrapLayouts
		}
		return true
	}
	switch decision, cause := g.evaluateDisk(node, s); {
	case decision == outcomeRebuild:
		directive.RebuildReason = cause
	case decision != outcomeWaitForColdStart || g.sessions.GetNow().Sub(readyAt) >= timing.ColdStartGrace:
		directive.Refusal, directive.Removed = cause, node.State == topology.NodeRemoved
	}
	directive.Challenge, directive.Witness = g.sessions.GetChallenge(record), record.Witness
	isNewer := record.Witness.GetDiskId() != s.Report.DiskId || s.Witness.GetSequence() > record.Witness.GetSequence()
	if s.Witness.GetDiskId() == s.Report.DiskId && isNewer {
		directive.Witness = s.Witness
	}
	return false
}

// DecideAdmissions admits every process that has returned its challenge and may join.
func (g *Gate) DecideAdmissions() *controlpb.Change {
	g.ColdStart.TryConfirmGeneration()
	change := &controlpb.Change{}
	var waitingNames []string
	for node, s := range g.sessions.IterateStorageNodes {
		record := g.state.FindRecord(node.ID)
		if s.IsAdmitted && record.LocationId == 0 && g.getLocationID(s) != 0 { // An upgrade or a recovery has followed the admission.
			record = proto.CloneOf(record)
			record.LocationId = g.getLocationID(s)
			change.Nodes = append(change.Nodes, record)
		}
		if s.IsAdmitted || !g.sessions.IsFresh(s) || s.Report.Challenge != g.sessions.GetChallenge(record) || g.sessions.HasAdmission(node, s) {
			continue
		}
		if decision, _ := g.evaluateDisk(node, s); decision == outcomeAdmit && !g.ColdStart.needsLaterReport(node, s) {
			next := g.admitProcess(change, record, s.Report.DiskId, s.Header.From.GetStoreSerial(), s.Header.Incarnation,
				s.Report.Disk.GetHasQuarantinedStore())
			// This exposes every copy of the disk that lacks the process, and withdraws the evidence of the last one.
			next.Witness = controlpb.EncodeWitness(&s.Header, s.Report.DiskId)
			g.reserveEpoch(next, s.Report.Disk)
			next.LocationId, next.MoveStateId = g.getLocationID(s), 0
		} else if decision == outcomeRecordMove {
			g.recordMove(change, node, s)
		} else if decision == outcomeWaitForEarlierDisk {
			waitingNames = append(waitingNames, node.Name)
		}
	}
	g.updateMissingDiskAlarm(waitingNames)
	for _, peer := range g.group.ListPeers() {
		id := peer.Node.ID
		challenge := g.GetControllerChallenge(id)
		if challenge != 0 && challenge == peer.Message.Challenge && peer.IsLive && g.group.HasQuorumWithout(id) {
			g.admitProcess(change, g.state.FindRecord(id), peer.Message.DiskId, 0, peer.Header.Incarnation, peer.Header.Generation != 0)
			g.audit.MergeEvents(change, peer.Message.AuditTail)
			g.mergeLosses(change, losses.Decode(peer.Message.Losses))
		}
	}
	if len(change.Nodes) == 0 {
		return nil
	}
	return change
}

// admitProcess adds an admission to change. storeSerial is zero if the disk has none in this generation.
func (g *Gate) admitProcess(
	change *controlpb.Change, record *controlpb.NodeRecord, diskID uint64, storeSerial base.StoreSerial,
	incarnation base.IncarnationID, keepsDisk bool,
) *controlpb.NodeRecord {
	next := proto.CloneOf(record)
	switch {
	case storeSerial != 0:
		next.Node.StoreSerial = uint32(storeSerial) // After a promotion, a survivor can be ahead of the node table.
	case diskID != record.DiskId && !record.StoreSerialUnused:
		g.replaceStore(next)
	}
	if diskID != record.DiskId && storeSerial == 0 && next.Node.StoreSerial > 1 {
		g.audit.AddNewStore(change, next, keepsDisk)
	}
	next.DiskId, next.StoreSerialUnused, next.Retired = diskID, false, false
	next.Incarnation, next.AdmissionCount = uint64(incarnation), record.AdmissionCount+1
	change.Nodes = append(change.Nodes, next)
	return next
}

// GetControllerChallenge returns the challenge for a controller whose disk is unknown and may be admitted, or zero.
func (g *Gate) GetControllerChallenge(id base.NodeID) uint64 {
	node, record, peer := g.state.Topology.FindNode(id), g.state.FindRecord(id), g.group.GetPeer(id)
	switch {
	case node == nil, peer.HeardAt == 0, record.DiskId == peer.Message.DiskId:
		return 0
	case g.findRefusal(node) != "", peer.Header.Generation > g.state.Topology.Generation:
		return 0
	case !g.group.IsGenerationConfirmed() && node.Site != g.site:
		// An empty controller of the other site may belong to a generation that this group does not know.
		return 0
	default:
		return g.sessions.GetChallenge(record)
	}
}

// DecideWitnesses commits the witnesses that have advanced: periodically, and at once if a node waits for that.
func (g *Gate) DecideWitnesses() *controlpb.Change {
	isDue := g.sessions.GetNow().Sub(g.witnessesCommittedAt) >= timing.WitnessCommitInterval
	if isDue {
		g.witnessesCommittedAt = g.sessions.GetNow()
	}
	change := &controlpb.Change{}
	for node, s := range g.sessions.IterateStorageNodes {
		committed := g.state.FindRecord(node.ID).Witness.GetSequence()
		isAwaited := s.Report.Disk.GetAwaitedSequence() > committed
		if s.IsAdmitted && s.Witness.GetDiskId() == s.Report.DiskId && s.Witness.Sequence > committed &&
			(isDue || isAwaited) {
			change.Witnesses = append(change.Witnesses, s.Witness)
		}
	}
	if len(change.Witnesses) == 0 {
		return nil
	}
	return change
}

// mergeLosses adds the recoveries of earlier generations that only a rejoining controller knows to change.
func (g *Gate) mergeLosses(change *controlpb.Change, returned losses.Ledger) {
	if g.state.Stored.Losses != nil {
		change.Losses = losses.Decode(cmp.Or(change.Losses, g.state.Stored.Losses)).Merge(returned.SelectBefore(g.state.Stored.Generation)).Encode()
	}
}
