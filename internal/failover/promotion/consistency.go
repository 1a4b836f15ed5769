package promotion

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// The retained writes are consistent (I12) if none of them was sent after a missing write had been acknowledged or
// read. There are two proofs: no such write is missing, or the retained writes end at a consistent point (point.go).

// planConsistency adds the consistency to report. For a consistent promotion it also exports the writes after the
// point, and records their removal in choices and report, or else it fails.
func planConsistency(
	c *failover.Coordinator, view *failover.ClusterView, survivors []failover.NodeResponse, assessment *proof.Assessment, choices []lineage.Choice,
	report *twinkvv1.PromotionReport, options PromoteOptions,
) error {
	point, found, err := assessment.FindRemovals()
	removals := makeShardRemovals(point, found, choices)
	const risk = ", so a retained write may depend on a missing one."
	switch {
	case errors.Is(err, failover.ErrSurvivorLost):
		return err
	case err == nil && len(removals) == 0:
		point.DescribeConsistency(report)
	case report.Verdict == verdict.NoDataLoss:
		report.Consistent, report.Consistency = true, "No write that was acknowledged or read is missing."
	case err != nil:
		report.Consistency = "The surviving replicas have no proven consistent point" + risk
	default:
		report.Consistency = fmt.Sprintf("%d shards retain writes after %s%s", len(removals), point, risk)
	}
	isRequested := options.CreateExport != nil
	if !isRequested && !options.DryRun {
		return nil
	}
	report.Removal = &twinkvv1.Removal{}
	if report.Consistent {
		return nil
	}
	if err = assessment.CheckRemovals(err); err == nil {
		removals, err = surveyRemovals(c, view, survivors, removals, report.Removal, options)
	}
	switch {
	case errors.Is(err, proof.ErrInconsistent) && options.DryRun:
		report.Removal = &twinkvv1.Removal{Refusal: strings.Replace(err.Error(), proof.ErrInconsistent.Error()+": ", "", 1)}
		return nil
	case errors.Is(err, proof.ErrInconsistent):
		return fmt.Errorf("%w; nothing is promoted", err)
	case err != nil:
		return err
	case !point.Snapshot.IsZero():
		report.Removal.SnapshotTime = timestamppb.New(point.Snapshot.GetTime())
	}
	if isRequested {
		recordRemovals(report, removals, assessment.ListRemovableStateIDs(point))
		point.DescribeConsistency(report)
	}
	return nil
}
