package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A plan never changes. What is learned afterwards goes into a controlpb.PromotionRecord, and every reader of the
// plan applies the record's amendments. An amendment only adds state IDs to those that may be missing, so
// amendments need no consensus and their order does not matter.

// ListMissingStateIDs returns the possibly missing state IDs of the amended report, in ascending order.
func ListMissingStateIDs(record *controlpb.PromotionRecord) []uint64 {
	return uniteSets(record.GetReport().GetPossiblyMissingStateIds(), listAmendedStateIDs(record))
}

func listAmendedStateIDs(record *controlpb.PromotionRecord) (ids []uint64) {
	for _, amendment := range record.GetAmendments() {
		ids = uniteSets(ids, amendment.StateIds)
	}
	return ids
}

func uniteSets[T uint32 | uint64](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// MergePromotionRecords returns current with the additions of other, and whether there were any. It modifies
// neither, and ignores a record of another generation. current may be nil.
func MergePromotionRecords(current, other *controlpb.PromotionRecord) (*controlpb.PromotionRecord, bool) {
	if other.GetReport() == nil || current != nil && current.Report.GetGeneration() != other.Report.Generation {
		return current, false
	}
	merged := &controlpb.PromotionRecord{
		Report: other.Report, Amendments: slices.Clone(current.GetAmendments()),
		ExportedStores:       uniteSets(current.GetExportedStores(), other.ExportedStores),
		ExportedFingerprints: uniteSets(current.GetExportedFingerprints(), other.ExportedFingerprints),
		SkippedRemovalShards: uniteSets(current.GetSkippedRemovalShards(), other.SkippedRemovalShards),
	}
	if current != nil {
		merged.Report = current.Report
	}
	merged.ResumedLogs, merged.ResumedShardCount = current.GetResumedLogs(), current.GetResumedShardCount()
	if other.ResumedShardCount > merged.ResumedShardCount {
		merged.ResumedLogs, merged.ResumedShardCount = other.ResumedLogs, other.ResumedShardCount
	}
	for _, amendment := range other.Amendments {
		if known := listAmendedStateIDs(merged); len(uniteSets(known, amendment.StateIds)) > len(known) {
			merged.Amendments = append(merged.Amendments, amendment)
		}
	}
	return merged, !proto.Equal(merged, current)
}

// getHighestAssumedStateID returns the highest state of the fenced generation that the verdict accounts for.
func getHighestAssumedStateID(report *twinkvv1.PromotionReport) base.StateID {
	if report.HighestAckedStateId != 0 {
		return base.StateID(report.HighestAckedStateId)
	}
	// The first release did not store it. A last state that is not sync may have been only prepared.
	highest := base.InitialStateID
	if last := base.StateID(report.LastStateId); last.GetMode() == base.ModeSync {
		highest = last
	}
	for _, id := range report.PossiblyMissingStateIds {
		highest = max(highest, base.StateID(id))
	}
	return highest
}

// KnowsEveryNodeState reports whether the promotion stopped every storage node of both sites, and read its state ID
// from a current disk. A node persists a state ID before it acknowledges a write with it (I5). A later state that only
// controllers know then carries no write, and disproves nothing.
func KnowsEveryNodeState(report *twinkvv1.PromotionReport) bool {
	unknownCount := len(report.MissingNodes) + len(report.RestartedNodes) + len(report.RolledBackNodes)
	return report.Fence.GetPrimaryComplete() && unknownCount == 0
}

// AmendForStateID returns the amendment that follows from source having seen stateID in the fenced generation, or
// nil if the amended report already accounts for that state. record may be nil.
func AmendForStateID(record *controlpb.PromotionRecord, stateID base.StateID, source string, now time.Time) *twinkvv1.Amendment {
	if record == nil || stateID <= getHighestAssumedStateID(record.Report) {
		return nil
	}
	return AmendForFencedSite(record, stateID, source, now)
}

// AmendForFencedSite is AmendForStateID for a source in the fenced site. That also disproves a report for which only
// the promoted site activated stateID.
func AmendForFencedSite(
	record *controlpb.PromotionRecord, stateID base.StateID, source string, now time.Time,
) *twinkvv1.Amendment {
	assumed := cmp.Or(base.StateID(record.Report.HighestFencedSiteStateId), getHighestAssumedStateID(record.Report))
	evidence := fmt.Sprintf("%s shows state ID %d (%s), but the verdict assumed that none above %d was used",
		source, stateID, stateID.GetMode(), assumed)
	return NewAmendment(record, assumed+1, stateID, evidence, now)
}

// NewAmendment returns the amendment that names the states from first through last for every shard, or nil if
// earlier amendments name them all.
func NewAmendment(record *controlpb.PromotionRecord, first, last base.StateID, evidence string, now time.Time) *twinkvv1.Amendment {
	var ids []uint64
	known := listAmendedStateIDs(record)
	// Higher IDs belong to the new generation.
	for id := range controlpb.DecodeStateIDGaps(record.Report.SkippedStateIds).IterateStateIDs(first, last) {
		if uint64(id) >= record.Report.StateId {
			break
		}
		if !slices.Contains(known, uint64(id)) {
			ids = append(ids, uint64(id))
		}
	}
	if len(ids) == 0 {
		return nil
	}
	change := fmt.Sprintf("writes acknowledged with state ID %s may be lost in any shard", describeStateIDs(ids))
	if len(ListMissingStateIDs(record)) == 0 {
		change = fmt.Sprintf("the verdict changes from %s to %s: %s", VerdictNoDataLoss, VerdictPossibleDataLoss, change)
	}
	return &twinkvv1.Amendment{Time: timestamppb.New(now), Evidence: evidence, Change: change, StateIds: ids}
}

func describeStateIDs(ids []uint64) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = fmt.Sprintf("%d (%s)", id, base.StateID(id).GetMode())
	}
	return strings.Join(texts, ", ")
}

// describeMissingStates completes "state ID ..." for ids, the possibly missing ones of report with any amendments.
func describeMissingStates(report *twinkvv1.PromotionReport, ids []uint64) string {
	text := describeStateIDs(ids) + DescribeMissingGaps(report, ids)
	if report.LaterStatesPossiblyMissing {
		return text + " or any higher one of the fenced site"
	}
	return text
}

// DescribeMissingGaps continues a list of ids with each skipped range of report that adjoins one of them. A fenced
// site can have used such a range, and an import can have brought those writes into a later generation.
func DescribeMissingGaps(report *twinkvv1.PromotionReport, ids []uint64) (text string) {
	for _, gap := range report.SkippedStateIds {
		if slices.Contains(ids, gap.First-1) || slices.Contains(ids, gap.Last+1) {
			text += fmt.Sprintf(", %d through %d (skipped)", gap.First, gap.Last)
		}
	}
	return text
}

// DescribePromotion returns the amended verdict of record, or nil if record is nil.
func DescribePromotion(record *controlpb.PromotionRecord) *twinkvv1.PromotionStatus {
	if record == nil {
		return nil
	}
	status := &twinkvv1.PromotionStatus{
		Verdict: VerdictNoDataLoss, Basis: record.Report.Basis, Amended: len(record.Amendments) > 0,
		PossiblyMissingStateIds: ListMissingStateIDs(record), PromotedAt: record.Report.PlannedAt,
		Summary: "No acknowledged write is lost.", ResumedShardCount: record.ResumedShardCount,
	}
	if ids := status.PossiblyMissingStateIds; len(ids) > 0 {
		status.Verdict = VerdictPossibleDataLoss
		status.Summary = fmt.Sprintf("Writes acknowledged with state ID %s may be lost.",
			describeMissingStates(record.Report, ids))
	}
	return status
}

// HasAttestedDisks reports whether the verdict relies on an operator's statement that restarted disks are current.
func HasAttestedDisks(report *twinkvv1.PromotionReport) bool {
	return report.Basis == BasisAttested && len(report.RestartedNodes) > 0
}

// DescribeLoss returns the amended verdict of record for the ledger of missing writes. Merging records never lowers its revision.
func DescribeLoss(record *controlpb.PromotionRecord) losses.Verdict {
	return losses.Verdict{
		Revision:             1 + uint32(len(listAmendedStateIDs(record))) + record.ResumedShardCount,
		MayHaveDroppedWrites: len(ListMissingStateIDs(record)) > 0 || HasAttestedDisks(record.Report),
		RemovalPath:          record.Report.Removal.GetExportPath(),
	}
}

// mergeRecords returns the union of the promoted nodes' records, or nil.
func (v *clusterView) mergeRecords() (record *controlpb.PromotionRecord) {
	for _, node := range v.listPromoted() {
		record, _ = MergePromotionRecords(record, node.State.Promotion)
	}
	return record
}

func (v *clusterView) unpackAmendedPlan(proposal *failoverpb.Proposal) (*failoverpb.Plan, error) {
	return unpackPlanWithRecord(proposal, v.mergeRecords())
}

func unpackPlanWithRecord(proposal *failoverpb.Proposal, record *controlpb.PromotionRecord) (*failoverpb.Plan, error) {
	plan, err := proposal.UnpackPlan()
	if err != nil {
		return nil, err
	}
	if record.GetReport().GetGeneration() != plan.Report.Generation {
		return plan, nil
	}
	if err := addResumedShards(plan, record); err != nil {
		return nil, err
	}
	return plan, amendPlan(plan, record)
}

// amendPlan applies the amendments of record to the report of plan.
func amendPlan(plan *failoverpb.Plan, record *controlpb.PromotionRecord) error {
	report := plan.Report
	if shards := record.SkippedRemovalShards; len(shards) > 0 {
		report.Consistent, report.Snapshot, report.ConsistentBeforeStateId = false, "", 0
		report.Consistency = fmt.Sprintf("A salvage has skipped the removal in shards %v, so a retained write may depend on a missing one.", shards)
	}
	if len(record.Amendments) == 0 {
		return nil
	}
	choices, err := DecodeChoices(plan.Choices, plan.GetShardCount())
	if err != nil {
		return err
	}
	shards, amendedIDs := make([]*twinkvv1.AffectedShard, len(choices)), listAmendedStateIDs(record)
	for _, affected := range report.Shards {
		shards[affected.Shard] = affected
	}
	for shard, choice := range choices {
		if shards[shard] == nil { // The report lists every shard that has no choice.
			shards[shard] = describeShard(shard, []ReplicaLog{choice.Log})
		}
		shards[shard].PossiblyMissingStateIds = uniteSets(shards[shard].PossiblyMissingStateIds, amendedIDs)
	}
	status := DescribePromotion(record)
	report.Summary = fmt.Sprintf("%s Later evidence has amended this report, whose verdict was %s.", status.Summary, report.Verdict)
	report.Verdict, report.PossiblyMissingStateIds = status.Verdict, status.PossiblyMissingStateIds
	report.HighestAckedStateId = max(report.HighestAckedStateId, slices.Max(amendedIDs))
	report.Shards, report.Amendments = shards, record.Amendments
	if report.Consistent && report.Snapshot == "" && report.ConsistentBeforeStateId == 0 {
		report.Consistent, report.Consistency = false, "It followed from the verdict, which later evidence has disproved."
	}
	return nil
}

// RecordSkippedRemoval withdraws the consistency from the last promotion's report. It must precede the salvage of shard.
func (c *Coordinator) RecordSkippedRemoval(shard base.ShardID) error {
	plan, err := c.ReadPlan()
	if errors.Is(err, ErrNoPromotion) {
		return nil
	} else if err != nil {
		return err
	}
	return c.UpdateRecord(plan.Report.Generation, func(record *controlpb.PromotionRecord) {
		record.SkippedRemovalShards = append(record.SkippedRemovalShards, uint32(shard))
	})
}

// UpdateRecord calls update on a copy of the promotion's record, and stores its additions on the promoted nodes.
// They pass them to the controllers, which store them directly if no such node answers.
func (c *Coordinator) UpdateRecord(generation uint32, update func(*controlpb.PromotionRecord)) error {
	view, err := c.probeCluster()
	if err != nil {
		return err
	}
	record, err := c.readRecord(view)
	if record.GetReport().GetGeneration() != generation {
		return cmp.Or(err, ErrNoPromotion)
	}
	update(record)
	return c.storeRecord(view, record)
}

func (c *Coordinator) storeRecord(view *clusterView, record *controlpb.PromotionRecord) error {
	if view.needsControllerRecord() {
		return c.commitRecord(view, record)
	}
	stored, err := c.runStep(view, view.listPromoted(), &failoverpb.Request{Step: &failoverpb.Request_Amend{Amend: record}})
	if len(stored) == 0 {
		return fmt.Errorf("no promoted node has stored the record: %w", err)
	}
	return nil
}
