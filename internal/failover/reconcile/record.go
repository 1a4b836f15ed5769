package reconcile

import (
	"fmt"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// RecordExport tells the cluster which stores an export has covered, so that they may rejoin. It also amends the
// report of plan if those stores disprove it, and returns that amendment or nil.
func RecordExport(coordinator *failover.Coordinator, plan *failoverpb.Plan, summary *Summary) (amendment *twinkvv1.Amendment, err error) {
	err = coordinator.UpdateRecord(plan.Report.Generation, func(record *controlpb.PromotionRecord) {
		stores := controlpb.ConvertIDs[uint32](summary.ExportedStores)
		var fingerprints []uint64
		for _, store := range summary.ExportedStores {
			if fingerprint, wasRead := summary.fingerprints[store]; wasRead {
				fingerprints = append(fingerprints, uint64(fingerprint))
			}
		}
		record.ExportedFingerprints = append(record.ExportedFingerprints, fingerprints...)
		if record.ExportedStores = append(record.ExportedStores, stores...); summary.IsPiped {
			record.PipedStores = append(record.PipedStores, stores...)
		} else {
			record.SyncedStores = append(record.SyncedStores, stores...)
			record.SyncedFingerprints = append(record.SyncedFingerprints, fingerprints...)
		}
		source, now := fmt.Sprintf("the export by %s", coordinator.Operator), coordinator.GetWallTime()
		amendment = failover.AmendForFencedSite(record, summary.HighestStateID, source, now)
		if amendment == nil && summary.UnreportedShardCount > 0 {
			// No later state explains the loss, and entries store no state ID, so any state may be affected.
			evidence := fmt.Sprintf("%s has committed writes of %d shards that the report does not list", source, summary.UnreportedShardCount)
			amendment = failover.NewAmendment(record, base.InitialStateID, summary.HighestStateID, evidence, now)
		}
		if amendment != nil {
			record.Amendments = append(record.Amendments, amendment)
		}
	})
	return amendment, err
}
