package leader

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/recovery/plantransfer"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// getPromotionRecord returns the committed record of the promotion that started this generation, or nil.
func (l *Leader) getPromotionRecord() *controlpb.PromotionRecord {
	return l.state.Stored.Promotion.GetRecord()
}

// clonePromotionState returns a copy of the committed state for a Change.
func (l *Leader) clonePromotionState() *controlpb.PromotionState {
	next := &controlpb.PromotionState{}
	proto.Merge(next, l.state.Stored.Promotion)
	return next
}

// describePromotion returns the current verdict for the status, or nil.
func (l *Leader) describePromotion() *twinkvv1.PromotionStatus {
	record := l.getPromotionRecord()
	described := verdict.DescribePromotion(record)
	if described != nil {
		described.UnexportedNodes = l.listUnexportedNodes()
	}
	return described
}

// exchangePromotionRecord notes a node's record for the next decision, and returns the committed one.
func (l *Leader) exchangePromotionRecord(from base.NodeID, received *controlpb.PromotionRecord) *controlpb.PromotionRecord {
	response := &controlpb.PromotionRecord{IsPlanMissing: l.isPlanMissing()}
	if received.Report.GetGeneration() == l.state.Stored.Generation {
		l.receivedRecord, _ = verdict.MergePromotionRecords(l.receivedRecord, received)
		if response.IsPlanMissing {
			response.RequestedPlanOffset = l.planReceiver.ReceivePart(l.now, from, received.PlanPart)
		}
		l.isDecisionDue = true
	}
	proto.Merge(response, l.getPromotionRecord())
	if received.IsPlanRequested {
		response.PackedPlan = l.state.Stored.PromotionPlan
	}
	return response
}

func (l *Leader) isPlanMissing() bool {
	return len(l.state.Stored.PromotionPlan) == 0 && l.state.Topology.ClusterVersion >= version.V5
}

// isFromFencedGeneration reports whether a frame comes from a disk of the generation that the promotion ended.
func (l *Leader) isFromFencedGeneration(header *wire.Header) bool {
	return header.ClusterID == l.state.Topology.ClusterID && header.Generation != 0 &&
		header.Generation+1 == l.state.Topology.Generation
}

// decidePromotionRecord commits what the nodes have sent and what this leader has observed, and audits each
// new amendment.
func (l *Leader) decidePromotionRecord() *controlpb.Change {
	committed := l.getPromotionRecord()
	record, isChanged := verdict.MergePromotionRecords(committed, l.receivedRecord)
	l.receivedRecord = nil
	if !l.isPlanMissing() {
		l.planReceiver = plantransfer.Receiver{}
	}
	plan := l.planReceiver.TakePlan()
	if record == nil {
		return nil
	}
	observed := &controlpb.PromotionRecord{Report: record.Report}
	if amendment := l.findAmendment(record, isChanged); amendment != nil {
		observed.Amendments = append(observed.Amendments, amendment)
	} else {
		observed.ExportedStores = l.listStoresWithoutLoss(record)
	}
	if len(observed.Amendments)+len(observed.ExportedStores) > 0 {
		record, _ = verdict.MergePromotionRecords(record, observed)
	} else if !isChanged && plan == nil {
		return nil
	}
	change := &controlpb.Change{Promotion: l.clonePromotionState(), PromotionPlan: plan}
	change.Promotion.Record = record
	for _, amendment := range record.Amendments[len(committed.GetAmendments()):] {
		l.audit.AddEvent(change, controlpb.EventAmendment, "amended the promotion report: %s; %s",
			amendment.Evidence, amendment.Change)
	}
	return change
}

// amendForProcess returns the amendment that follows from the state ID in a process's header, or nil. The evidence
// names the process after sourcePrefix.
func (l *Leader) amendForProcess(
	record *controlpb.PromotionRecord, node *topology.Node, header *wire.Header, sourcePrefix string,
) *twinkvv1.Amendment {
	if !l.isFromFencedGeneration(header) {
		return nil
	}
	source, now := sourcePrefix+node.Name, l.environment.GetWallTime()
	if l.state.Topology.SiteNames[node.Site] == record.Report.PromotedSite {
		return verdict.AmendForStateID(record, header.StateID, source, now)
	}
	return verdict.AmendForFencedSite(record, header.StateID, source, now)
}

// findAmendment compares record with the highest state of the fenced generation that a returning disk or controller
// shows. The audit log gains such states only from a returning controller, so it is searched only for a new record.
func (l *Leader) findAmendment(record *controlpb.PromotionRecord, includesAudit bool) (largest *twinkvv1.Amendment) {
	keepLargest := func(amendment *twinkvv1.Amendment) {
		if len(amendment.GetStateIds()) > len(largest.GetStateIds()) {
			largest = amendment
		}
	}
	for node, s := range l.sessions.IterateStorageNodes {
		keepLargest(l.amendForProcess(record, node, &s.Header, "the returning disk of "))
	}
	if verdict.KnowsEveryNodeState(record.Report) {
		return largest
	}
	// This decision precedes the admission of a controller, with which it loses its state.
	for _, peer := range l.group.ListPeers() {
		keepLargest(l.amendForProcess(record, &peer.Node, &peer.Header, "the returning controller "))
	}
	if includesAudit {
		highest, source := base.StateID(l.state.Stored.AuditFacts.PreviousGenerationStateId), fmt.Sprintf("the history of generation %d", l.state.Stored.Generation-1)
		keepLargest(verdict.AmendForStateID(record, highest, source, l.environment.GetWallTime()))
	}
	return largest
}
