package dr

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// This file passes the results of `dr reconcile` and its apply to the ledger of missing writes. A failure only warns: the
// command has done its work, and the ledger stays open.

func recordExport(globals *cmdutil.Globals, command *cobra.Command, request *twinkvv1.RecordExportRequest) {
	_, err := cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.RecordExport(ctx, request)
	})
	warnIfUnrecorded(command, err)
}

// recordRemovalExport must follow a complete export.
func recordRemovalExport(globals *cmdutil.Globals, command *cobra.Command, summary *promotion.RemovedWritesSummary) {
	if request := summary.DescribeExport(); request != nil {
		recordExport(globals, command, request)
	}
}

// recordApply must follow a run that has processed every transaction of files. current is the status before that.
func recordApply(
	flags *coordinatorFlags, command *cobra.Command, files []exportFile, summary *reconcile.ApplySummary, plan *failoverpb.Plan, current *twinkvv1.Status,
) error {
	request := summary.DescribeRun(plan.Report, losses.FindPromotion(current, plan.Report.Generation-1))
	if request == nil {
		return nil
	}
	for _, file := range files {
		checksum, err := file.computeChecksum()
		if err != nil {
			return err
		}
		request.Checksums = append(request.Checksums, checksum)
	}
	list, _, err := flags.openWorkList(command)
	if err == nil {
		request.WorkLists, err = list.CountConflicts()
	}
	if err != nil {
		return err
	}
	_, err = cmdutil.CallAdmin(flags.Globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.RecordApply(ctx, request)
	})
	return err
}

func warnIfUnrecorded(command *cobra.Command, err error) {
	if err != nil {
		command.PrintErrln("Warning: the status may not show this run until you repeat it:", cmdutil.EscapeControls(err.Error()))
	}
}

// addProgressRows prints the fields of report that describe the present.
func addProgressRows(t *cmdutil.Table, report *twinkvv1.PromotionReport) {
	if len(report.MissingWrites) == 0 {
		t.AddRow("Missing writes:", "unknown: no controller leader with a record of them answers")
	}
	cmdutil.AddMissingWritesRows(t, "Missing writes:", report.MissingWrites)
	addTimelineRows(t, report)
	if report.GetWritesHeld() {
		t.AddRow("Client writes:", "held until 'twinkv dr resume-writes'")
	} else if report.WritesHeld != nil && report.HoldWrites {
		t.AddRow("Client writes:", "resumed")
	}
}

// addTimelineRows prints the times of the promotion, and what has become of its dropped writes.
func addTimelineRows(t *cmdutil.Table, report *twinkvv1.PromotionReport) {
	missing := losses.FindPromotion(&twinkvv1.Status{MissingWrites: report.MissingWrites}, report.Generation)
	if writes := missing.GetWrites(); writes != nil {
		t.AddRow("Dropped writes:", fmt.Sprintf("%d: %d restored, %d discarded, %d open", writes.Dropped, writes.Restored, writes.Discarded, writes.Open))
	}
	if missing.GetWrites().GetProvisional() {
		t.AddRow("", "provisional: the exports are incomplete or unapplied")
	}
	if missing.GetWrites().GetDropped() > 0 {
		t.AddRow("Dropped writes were made:", fmt.Sprintf("from %s to %s", cmdutil.FormatTimestamp(missing.FirstDroppedAt), cmdutil.FormatTimestamp(missing.LastDroppedAt)))
	}
	switch stoppedAt := report.Fence.GetPrimaryStoppedAt(); {
	case stoppedAt != nil:
		t.AddRow("Primary site failed:", "by "+cmdutil.FormatTimestamp(stoppedAt)+", according to the operator")
	case missing.GetLastDroppedAt() != nil:
		t.AddRow("Primary site failed:", "after its last write, in the second "+formatSecond(missing.LastDroppedAt))
	default:
		t.AddRow("Primary site failed:", "before the fence; the operator gave no time")
	}
	if report.FirstWriteAt != nil {
		t.AddRow("First write:", "in the second "+formatSecond(report.FirstWriteAt))
	}
}

// formatSecond formats a time of a log entry, which has no fraction.
func formatSecond(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().Format(time.RFC3339)
}
