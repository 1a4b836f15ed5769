package reconcile

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// RecordedExport is the result of RecordExport.
type RecordedExport struct {
	// Amendment is nil unless the stores have disproved the report.
	Amendment *twinkvv1.Amendment
	// Description is for the ledger of missing writes. The caller adds the checksum.
	Description *twinkvv1.RecordExportRequest
}

// RecordExport tells the cluster which stores an export has covered, so that they may rejoin. It also amends the
// report of plan if those stores disprove it.
func RecordExport(coordinator *failover.Coordinator, plan *failoverpb.Plan, summary *Summary) (RecordedExport, error) {
	var amendment *twinkvv1.Amendment
	description := &twinkvv1.RecordExportRequest{
		Generation: plan.Report.Generation, WriteCount: uint64(summary.WriteCount), Complete: isExportComplete(plan, summary),
	}
	description.FirstDroppedAt, description.LastDroppedAt = summary.period.encodeBounds()
	for _, store := range slices.Sorted(slices.Values(summary.ExportedStores)) {
		if fingerprint, wasRead := summary.fingerprints[store]; wasRead {
			description.StoreFingerprints = append(description.StoreFingerprints, uint64(fingerprint))
		}
	}
	err := coordinator.UpdateRecord(plan.Report.Generation, func(record *controlpb.PromotionRecord) {
		record.ExportedFingerprints = append(record.ExportedFingerprints, description.StoreFingerprints...)
		record.ExportedStores = append(record.ExportedStores, controlpb.ConvertIDs[uint32](summary.ExportedStores)...)
		source, now := fmt.Sprintf("the export by %s", coordinator.Operator), coordinator.GetWallTime()
		amendment = verdict.AmendForFencedSite(record, summary.HighestStateID, source, now)
		if amendment == nil && summary.UnreportedShardCount > 0 {
			// No later state explains the loss, and entries store no state ID, so any state may be affected.
			evidence := fmt.Sprintf("%s has committed writes of %d shards that the report does not list", source, summary.UnreportedShardCount)
			amendment = verdict.NewAmendment(record, base.InitialStateID, summary.HighestStateID, evidence, now)
		}
		if amendment != nil {
			record.Amendments = append(record.Amendments, amendment)
		}
		loss := verdict.DescribeLoss(record)
		description.Revision, description.MayHaveDroppedWrites = loss.Revision, loss.MayHaveDroppedWrites
	})
	return RecordedExport{amendment, description}, err
}

// isExportComplete reports whether the stores of summary prove that the export has every dropped write.
func isExportComplete(plan *failoverpb.Plan, summary *Summary) bool {
	// The store of a running node matters only if a shard lacks its replica.
	isFailure := func(err error) bool { return !errors.Is(err, disk.ErrLocked) }
	gaps := slices.Concat(summary.UncoveredShards, summary.PartlyReadShards, summary.UnavailableShards, summary.SupersededShards, summary.DamagedShards)
	if len(gaps) > 0 || len(summary.ExportedStores) == 0 || slices.ContainsFunc(summary.Unreadable, isFailure) {
		return false
	}
	// The summary names a missing replica only for a shard that the report lists.
	return len(plan.Report.Shards) == plan.GetShardCount() || coversFencedSite(plan, summary.ExportedStores)
}

func coversFencedSite(plan *failoverpb.Plan, stores []base.StoreID) bool {
	promoted, err := failoverpb.DecodeTopology(plan.Membership)
	return err == nil && !slices.ContainsFunc(promoted.Nodes, func(node topology.Node) bool {
		isFenced := node.Role == topology.RoleStorage && node.State != topology.NodeRemoved && node.Site != promoted.PrimarySite
		return isFenced && !slices.ContainsFunc(stores, func(store base.StoreID) bool { return store.GetNode() == node.ID })
	})
}
