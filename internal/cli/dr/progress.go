package dr

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/losses"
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

// recordApply must follow a run that has processed every transaction of the files at paths.
func recordApply(globals *cmdutil.Globals, command *cobra.Command, paths []string, coverage *reconcile.ApplyCoverage, conflicts []reconcile.Conflict) {
	request := coverage.DescribeApply(conflicts)
	for _, path := range paths {
		checksum, err := computeExportChecksum(path)
		if err != nil {
			warnIfUnrecorded(command, err)
			return
		}
		request.Checksums = append(request.Checksums, checksum)
	}
	_, err := cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.RecordApply(ctx, request)
	})
	warnIfUnrecorded(command, err)
}

func computeExportChecksum(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var checksum losses.Checksum
	_, err = io.Copy(&checksum, file)
	return checksum.GetSum(), err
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
	if report.GetWritesHeld() {
		t.AddRow("Client writes:", "held until 'twinkv dr resume-writes'")
	} else if report.WritesHeld != nil && report.HoldWrites {
		t.AddRow("Client writes:", "resumed")
	}
}
