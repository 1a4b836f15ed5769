package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
)

// A plan never changes. What is learned afterwards goes into a controlpb.PromotionRecord, and every reader of the
// plan applies the record's amendments. An amendment only adds state IDs to those that may be missing, so
// amendments need no consensus and their order does not matter.

// ListMissingStateIDs returns the possibly missing state IDs of the amended report, in ascending order.
func ListMissingStateIDs(record *controlpb.PromotionRecord) []uint64 {
	return UniteSets(record.GetReport().GetPossiblyMissingStateIds(), ListAmendedStateIDs(record))
}

func ListAmendedStateIDs(record *controlpb.PromotionRecord) (ids []uint64) {
	for _, amendment := range record.GetAmendments() {
		ids = UniteSets(ids, amendment.StateIds)
	}
	return ids
}

func UniteSets[T uint32 | uint64](a, b []T) []T {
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
		ExportedStores:       UniteSets(current.GetExportedStores(), other.ExportedStores),
		ExportedFingerprints: UniteSets(current.GetExportedFingerprints(), other.ExportedFingerprints),
		SkippedRemovalShards: UniteSets(current.GetSkippedRemovalShards(), other.SkippedRemovalShards),
		DamagedShards:        UniteSets(current.GetDamagedShards(), other.DamagedShards),
	}
	if current != nil {
		merged.Report = current.Report
	}
	merged.ResumedLogs, merged.ResumedShardCount = current.GetResumedLogs(), current.GetResumedShardCount()
	if other.ResumedShardCount > merged.ResumedShardCount {
		merged.ResumedLogs, merged.ResumedShardCount = other.ResumedLogs, other.ResumedShardCount
	}
	for _, amendment := range other.Amendments {
		if known := ListAmendedStateIDs(merged); len(UniteSets(known, amendment.StateIds)) > len(known) {
			merged.Amendments = append(merged.Amendments, amendment)
		}
	}
	return merged, !proto.Equal(merged, current)
}

// GetHighestAssumedStateID returns the highest state of the fenced generation that the verdict accounts for.
func GetHighestAssumedStateID(report *twinkvv1.PromotionReport) base.StateID {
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
	if record == nil || stateID <= GetHighestAssumedStateID(record.Report) {
		return nil
	}
	return AmendForFencedSite(record, stateID, source, now)
}

// AmendForFencedSite is AmendForStateID for a source in the fenced site. That also disproves a report for which only
// the promoted site activated stateID.
func AmendForFencedSite(
	record *controlpb.PromotionRecord, stateID base.StateID, source string, now time.Time,
) *twinkvv1.Amendment {
	assumed := cmp.Or(base.StateID(record.Report.HighestFencedSiteStateId), GetHighestAssumedStateID(record.Report))
	evidence := fmt.Sprintf("%s shows state ID %d (%s), but the verdict assumed that none above %d was used",
		source, stateID, stateID.GetMode(), assumed)
	return NewAmendment(record, assumed+1, stateID, evidence, now)
}

// AmendForDamage returns the amendment for a shard without an intact replica, or nil if the amended report already names every state.
func AmendForDamage(record *controlpb.PromotionRecord, shard base.ShardID, now time.Time) *twinkvv1.Amendment {
	evidence := fmt.Sprintf("shard=%d has its writes only on damaged replicas, so keep the fenced site's disks; `twinkv salvage` lists the unreadable keys", shard)
	amendment, named := NewAmendment(record, base.InitialStateID, GetHighestAssumedStateID(record.Report), evidence, now), ListMissingStateIDs(record)
	if len(UniteSets(named, amendment.GetStateIds())) == len(named) {
		return nil
	}
	return amendment
}

// NewAmendment returns the amendment that names the states from first through last for every shard, or nil if
// earlier amendments name them all.
func NewAmendment(record *controlpb.PromotionRecord, first, last base.StateID, evidence string, now time.Time) *twinkvv1.Amendment {
	var ids []uint64
	known := ListAmendedStateIDs(record)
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
		change = fmt.Sprintf("the verdict changes from %s to %s: %s", NoDataLoss, PossibleDataLoss, change)
	}
	return &twinkvv1.Amendment{Time: timestamppb.New(now), Evidence: evidence, Change: change, StateIds: ids}
}
