package dr

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// checkPostponedTransactions fails if an open element of items may follow a transaction that waits for a shard which the last promotion
// left unavailable. No work list has that transaction, so its keys are unknown, and its later execution would replace the resolution.
// It follows openWorkList.
func (f *coordinatorFlags) checkPostponedTransactions(command *cobra.Command, coordinator *failover.Coordinator, items []reconcile.WorkItem) error {
	items = slices.DeleteFunc(slices.Clone(items), func(item reconcile.WorkItem) bool { return item.State != reapply.ItemOpen })
	if len(items) == 0 || f.isPlanMissing {
		return nil
	}
	record, err := coordinator.ReadRecord(f.planView)
	if err != nil || record.GetReport().GetUnavailableShardCount() == 0 {
		return err
	}
	plan, err := coordinator.ReadStoredPlan(f.planView)
	if err != nil {
		return err
	}
	current, _, err := f.FetchStatus(command.Context())
	if err != nil {
		return err
	}
	if current.Stale {
		return fmt.Errorf("the status is stale, so it is unknown whether generation=%d has a postponed transaction: repeat the command", plan.Report.Generation)
	}
	for _, item := range items {
		missing := losses.FindPromotion(current, uint32(item.Generation+1))
		if cause := describePostponement(plan.Report, missing); cause != "" {
			return fmt.Errorf("ID=%s may follow a postponed transaction, which would later replace its writes, because %s. Once every shard has resumed, "+
				"run 'twinkv dr reconcile' and 'twinkv dr reconcile apply' with all files again, or give the postponed transactions up with 'twinkv dr accept-loss'. "+
				"Then repeat the command", item.GetID(), cause)
		}
	}
	return nil
}

// describePostponement returns why a transaction of missing, which may be nil, can still be postponed, or "". report is that of the last promotion.
func describePostponement(report *twinkvv1.PromotionReport, missing *twinkvv1.MissingWrites) string {
	switch {
	case !missing.GetOpen():
		return ""
	case report.UnavailableShardCount > 0:
		return fmt.Sprintf("the promotion has not resumed %s", controlpb.FormatCount(uint64(report.UnavailableShardCount), "shard"))
	case missing.HasUnappliedExport || missing.UnappliedRemovalPath != "":
		return fmt.Sprintf("an export of %s has not been applied", missing.Id)
	case missing.GetConflictCount() > uint64(missing.OpenConflictCount):
		return fmt.Sprintf("'dr reconcile apply' has postponed %s", controlpb.FormatCount(missing.GetConflictCount()-uint64(missing.OpenConflictCount), "transaction"))
	default:
		return ""
	}
}
