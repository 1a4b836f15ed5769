package participant

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/recovery/plantransfer"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

const promotionRecordKey = "recovery/promotion"

// recordReplica is a promoted node's copy of the promotion's record.
type recordReplica struct {
	// controllerRecoveryNumber is that of the controllers to which isPlanShared refers.
	controllerRecoveryNumber uint32
	// record is nil until the node has taken part in a promotion. It is replaced, never modified.
	record *controlpb.PromotionRecord
	// isShared is set once the controllers are known to have committed all of record.
	isShared       bool
	nextExchangeAt env.Instant
	// isPlanShared is isShared for the plan. requestedPlanOffset is that of the last response.
	isPlanShared        bool
	requestedPlanOffset *uint64
	// promotedStores are those of the plan's node table.
	promotedStores []uint32
}

// findRecord returns the record of the promotion that started generation, which must be the node's own. It
// returns nil if the node took no part in that promotion.
func (p *Participant) findRecord(generation base.Generation) *controlpb.PromotionRecord {
	if generation == 0 || p.proposal.Generation != uint32(generation) {
		return nil
	}
	if p.promotion.record.GetReport().GetGeneration() == uint32(generation) {
		return p.promotion.record
	}
	// The plan was validated before the node entered its generation, and the log checksums both records.
	plan, err := p.proposal.UnpackPlan()
	stored := &controlpb.PromotionRecord{}
	if err != nil || proto.Unmarshal(p.host.LoadRecord(promotionRecordKey), stored) != nil {
		return nil
	}
	promoted, err := failoverpb.DecodeTopology(plan.Membership)
	if err != nil {
		return nil
	}
	plan.Report.Shards = nil
	record, _ := verdict.MergePromotionRecords(&controlpb.PromotionRecord{Report: plan.Report}, stored)
	p.promotion = recordReplica{record: record, promotedStores: controlpb.ListCurrentStores(promoted.Nodes)}
	return record
}

// mergeRecord adds other to the node's record, and calls done, if it is not nil, once the result is durable.
func (p *Participant) mergeRecord(other *controlpb.PromotionRecord, done func()) {
	merged, isChanged := verdict.MergePromotionRecords(p.promotion.record, other)
	if isChanged {
		p.promotion.record, p.promotion.isShared, p.promotion.nextExchangeAt = merged, false, 0
	}
	if isChanged || done != nil {
		p.host.SaveRecord(promotionRecordKey, controlpb.Marshal(merged), done)
	}
}

func (p *Participant) storeRecord(state *failoverpb.NodeState, record *controlpb.PromotionRecord, done func(error)) {
	if state.Promotion == nil {
		done(failoverpb.ErrNoPromotion)
		return
	}
	p.mergeRecord(record, func() { done(nil) })
}

// AmendReport amends the report if source has seen stateID in the fenced generation, and that disproves it.
func (p *Participant) AmendReport(generation base.Generation, stateID base.StateID, source string, now time.Time) {
	record := p.describeNode().Promotion
	if record == nil || record.Report.Generation != uint32(generation)+1 {
		return
	}
	// The new generation starts one async state above the highest that the fenced one can have reached.
	if uint64(stateID) > record.Report.StateId-3 {
		return
	}
	if amendment := verdict.AmendForStateID(record, stateID, source, now); amendment != nil {
		p.mergeRecord(&controlpb.PromotionRecord{Report: record.Report, Amendments: []*twinkvv1.Amendment{amendment}},
			nil)
	}
}

// AmendForDamage amends the report of the promotion that started generation, because shard has no intact replica. A promotion
// reads no data, so the damage may precede it. The host calls it until the fenced site, which may have the data, has rejoined.
func (p *Participant) AmendForDamage(generation base.Generation, shard base.ShardID, now time.Time) {
	record := p.findRecord(generation)
	if record == nil || slices.Contains(record.DamagedShards, uint32(shard)) {
		return
	}
	added := &controlpb.PromotionRecord{Report: record.Report, DamagedShards: []uint32{uint32(shard)}}
	if amendment := verdict.AmendForDamage(record, shard, now); amendment != nil {
		added.Amendments = append(added.Amendments, amendment)
	}
	p.mergeRecord(added, nil)
}

// ExchangeRecord merges the node's record with that of the controllers if they differ. The host calls it
// periodically with its generation.
func (p *Participant) ExchangeRecord(now env.Instant, generation base.Generation, controllers *agent.Agent) {
	local := p.findRecord(generation)
	if local == nil || now < p.promotion.nextExchangeAt {
		return
	}
	status := controllers.GetLeaderSummary()
	if status.GetGeneration() != uint32(generation) {
		return
	}
	if number := controllers.GetControllerRecoveryNumber(); number != p.promotion.controllerRecoveryNumber {
		p.promotion.controllerRecoveryNumber, p.promotion.isPlanShared = number, false
	}
	shown := status.Promotion
	hasSameVerdict := shown != nil && shown.Amended == (len(local.Amendments) > 0) &&
		slices.Equal(shown.PossiblyMissingStateIds, verdict.ListMissingStateIDs(local))
	cluster := controllers.GetTopology()
	sendsPlan := !p.promotion.isPlanShared && cluster != nil && cluster.ClusterVersion >= version.V5
	if p.promotion.isShared && !sendsPlan && hasSameVerdict && shown.ResumedShardCount <= local.ResumedShardCount {
		return
	}
	p.promotion.nextExchangeAt = now.Add(timing.PromotionRecordInterval)
	request := &controlpb.PromotionRecord{Report: local.Report, Amendments: local.Amendments,
		ExportedStores: local.ExportedStores, ExportedFingerprints: local.ExportedFingerprints,
		SkippedRemovalShards: local.SkippedRemovalShards, DamagedShards: local.DamagedShards}
	if sendsPlan {
		request.PromotedStores = p.promotion.promotedStores
		request.PlanPart, p.promotion.requestedPlanOffset = plantransfer.MakePart(p.proposal.PackedPlan, p.promotion.requestedPlanOffset), nil
	}
	controllers.SubmitAdmin("", request, func(response proto.Message, _ error) {
		committed, _ := response.(*controlpb.PromotionRecord)
		if committed.GetReport().GetGeneration() != p.promotion.record.Report.Generation {
			return
		}
		p.promotion.isPlanShared = (sendsPlan || p.promotion.isPlanShared) && !committed.IsPlanMissing
		p.promotion.requestedPlanOffset = committed.RequestedPlanOffset
		committed.IsPlanMissing, committed.RequestedPlanOffset = false, nil
		p.mergeRecord(committed, nil)
		_, hasAdditions := verdict.MergePromotionRecords(committed, p.promotion.record)
		p.promotion.isShared = !hasAdditions
	})
}

// ForwardRecord executes that step. It bypasses the queue of SubmitRequest, so that no fence waits for a controller.
func (p *Participant) ForwardRecord(request *failoverpb.Request, controllers *agent.Agent, done func(failoverpb.Reply)) {
	state := p.describeNode()
	if err := checkRecipient(state, request); err != nil {
		done(failoverpb.Reply{Err: err})
		return
	}
	controllers.SubmitAdmin("", request.GetForwardRecord(), func(response proto.Message, err error) {
		if err != nil {
			done(failoverpb.Reply{Err: err})
			return
		}
		committed, _ := response.(*controlpb.PromotionRecord)
		done(failoverpb.Reply{Response: &failoverpb.Response{State: state, CommittedRecord: committed}})
	})
}
