package promotionrecord

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/recovery/plantransfer"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// Group is what the leader knows about the other controllers. consensus.Leadership implements and documents it.
type Group interface {
	ListPeers() []consensus.PeerView
}

// Options are the parts of one term of leadership that a Keeper uses.
type Options struct {
	ClusterName string
	State       *metadata.State
	Sessions    *session.Table
	Audit       *audit.Recorder
	Group       Group
	// Environment supplies the wall clock.
	Environment env.Environment
	// RequestDecision asks for a call of DecidePromotionRecord before the next tick.
	RequestDecision func()
}

// Keeper has the parts of the record that are not committed yet.
type Keeper struct {
	Options
	// receivedRecord merges the promotion records that nodes have sent since the last decision.
	receivedRecord *controlpb.PromotionRecord
	planReceiver   plantransfer.Receiver
	// receivedStores is the next controlpb.Change.PromotedStores.
	receivedStores []uint32
}

// New returns the Keeper of a new term.
func New(options Options) *Keeper { return &Keeper{Options: options} }

// DescribePromotion returns the current verdict for the status, or nil.
func (k *Keeper) DescribePromotion() *twinkvv1.PromotionStatus {
	record := k.State.GetPromotionRecord()
	described := verdict.DescribePromotion(record)
	if described != nil {
		described.UnexportedNodes = k.ListUnexportedNodes()
	}
	return described
}

// ExchangePromotionRecord notes a node's record for the next decision, and returns the committed one.
func (k *Keeper) ExchangePromotionRecord(from base.NodeID, received *controlpb.PromotionRecord) *controlpb.PromotionRecord {
	response := &controlpb.PromotionRecord{IsPlanMissing: k.isPlanMissing()}
	if received.Report.GetGeneration() == k.State.Stored.Generation {
		k.receivedRecord, _ = verdict.MergePromotionRecords(k.receivedRecord, received)
		if response.IsPlanMissing {
			response.RequestedPlanOffset = k.planReceiver.ReceivePart(k.Sessions.GetNow(), from, received.PlanPart)
		}
		if k.State.LacksPromotedStores(received.PromotedStores) {
			k.receivedStores, response.IsPlanMissing = received.PromotedStores, true
		}
		k.RequestDecision()
	}
	proto.Merge(response, k.State.GetPromotionRecord())
	if received.IsPlanRequested {
		response.PackedPlan = k.State.Stored.PromotionPlan
	}
	return response
}

func (k *Keeper) isPlanMissing() bool {
	return len(k.State.Stored.PromotionPlan) == 0 && k.State.Topology.ClusterVersion >= version.V5
}

// planDeliveryTimeout is far longer than a promoted node needs to send the plan.
const planDeliveryTimeout = time.Minute

// IsPlanOverdue reports whether the controllers lack the plan of a promotion, although a running promoted node would have sent it.
func (k *Keeper) IsPlanOverdue() bool {
	return k.isPlanMissing() && k.Environment.GetWallTime().Sub(time.Unix(0, k.State.Stored.PromotionUnixNs)) > planDeliveryTimeout
}

// DecidePromotionRecord commits what the nodes have sent and what this leader has observed, and audits each
// new amendment.
func (k *Keeper) DecidePromotionRecord() *controlpb.Change {
	committed := k.State.GetPromotionRecord()
	record, isChanged := verdict.MergePromotionRecords(committed, k.receivedRecord)
	k.receivedRecord = nil
	if !k.isPlanMissing() {
		k.planReceiver = plantransfer.Receiver{}
	}
	plan, promotedStores := k.planReceiver.TakePlan(), k.receivedStores
	k.receivedStores = nil
	if record == nil {
		return nil
	}
	observed := &controlpb.PromotionRecord{Report: record.Report}
	if amendment := k.findAmendment(record, isChanged); amendment != nil {
		observed.Amendments = append(observed.Amendments, amendment)
	} else {
		observed.ExportedStores = k.listStoresWithoutLoss(record)
	}
	if len(observed.Amendments)+len(observed.ExportedStores) > 0 {
		record, _ = verdict.MergePromotionRecords(record, observed)
	} else if !isChanged && plan == nil && promotedStores == nil {
		return nil
	}
	change := &controlpb.Change{Promotion: k.State.ClonePromotionState(), PromotionPlan: plan, PromotedStores: promotedStores}
	change.Promotion.Record = record
	for _, amendment := range record.Amendments[len(committed.GetAmendments()):] {
		k.Audit.AddEvent(change, controlpb.EventAmendment, "amended the promotion report: %s; %s",
			amendment.Evidence, amendment.Change)
	}
	return change
}

// amendForProcess returns the amendment that follows from the state ID in a process's header, or nil. The evidence
// names the process after sourcePrefix.
func (k *Keeper) amendForProcess(
	record *controlpb.PromotionRecord, node *topology.Node, header *wire.Header, sourcePrefix string,
) *twinkvv1.Amendment {
	if !k.State.IsFromFencedGeneration(header) {
		return nil
	}
	source, now := sourcePrefix+node.Name, k.Environment.GetWallTime()
	if k.State.Topology.SiteNames[node.Site] == record.Report.PromotedSite {
		return verdict.AmendForStateID(record, header.StateID, source, now)
	}
	return verdict.AmendForFencedSite(record, header.StateID, source, now)
}

// findAmendment compares record with the highest state of the fenced generation that a returning disk or controller
// shows. The audit log gains such states only from a returning controller, so it is searched only for a new record.
func (k *Keeper) findAmendment(record *controlpb.PromotionRecord, includesAudit bool) (largest *twinkvv1.Amendment) {
	keepLargest := func(amendment *twinkvv1.Amendment) {
		if len(amendment.GetStateIds()) > len(largest.GetStateIds()) {
			largest = amendment
		}
	}
	for node, s := range k.Sessions.IterateStorageNodes {
		keepLargest(k.amendForProcess(record, node, &s.Header, "the returning disk of "))
	}
	if verdict.KnowsEveryNodeState(record.Report) {
		return largest
	}
	// This decision precedes the admission of a controller, with which it loses its state.
	for _, peer := range k.Group.ListPeers() {
		keepLargest(k.amendForProcess(record, &peer.Node, &peer.Header, "the returning controller "))
	}
	if includesAudit {
		highest, source := base.StateID(k.State.Stored.AuditFacts.PreviousGenerationStateId), fmt.Sprintf("the history of generation %d", k.State.Stored.Generation-1)
		keepLargest(verdict.AmendForStateID(record, highest, source, k.Environment.GetWallTime()))
	}
	return largest
}
