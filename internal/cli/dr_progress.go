package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// This file passes the results of `dr reconcile` and its apply to the ledger of missing writes. A failure only warns: the
// command has done its work, and the ledger stays open.

func (g *globalFlags) recordExport(command *cobra.Command, request *twinkvv1.RecordExportRequest) {
	_, err := callAdmin(g, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
		return admin.RecordExport(ctx, request)
	})
	warnIfUnrecorded(command, err)
}

// recordApply must follow a run that has processed every transaction of the files at paths.
func (g *globalFlags) recordApply(command *cobra.Command, paths []string, coverage *reconcile.ApplyCoverage, conflicts []reconcile.Conflict) {
	request := coverage.DescribeApply(conflicts)
	for _, path := range paths {
		checksum, err := computeExportChecksum(path)
		if err != nil {
			warnIfUnrecorded(command, err)
			return
		}
		request.Checksums = append(request.Checksums, checksum)
	}
	_, err := callAdmin(g, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.OperationResponse, error) {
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
		command.PrintErrln("Warning: the status may not show this run until you repeat it:", escapeControls(err.Error()))
	}
}

// addMissingWritesRows prints twinkvv1.Status.MissingWrites.
func addMissingWritesRows(t *table, label string, list []*twinkvv1.MissingWrites) {
	for _, missing := range list {
		text := fmt.Sprintf("%s is %s: %s", missing.Id, missing.State, missing.Summary)
		if count := missing.GetExportedWriteCount(); count > 0 {
			text += fmt.Sprintf(" (%d exported from the old disks)", count)
		}
		t.addRow(label, text)
		if acceptance := missing.Acceptance; acceptance != nil {
			t.addRow("", fmt.Sprintf("accepted at %s by %s: %s", formatTimestamp(acceptance.Time), acceptance.Actor, acceptance.Reason))
		}
	}
}

// addProgressRows prints the fields of report that describe the present.
func addProgressRows(t *table, report *twinkvv1.PromotionReport) {
	if len(report.MissingWrites) == 0 {
		t.addRow("Missing writes:", "unknown: no controller leader with a record of them answers")
	}
	addMissingWritesRows(t, "Missing writes:", report.MissingWrites)
	if report.GetWritesHeld() {
		t.addRow("Client writes:", "held until 'twinkv dr resume-writes'")
	} else if report.WritesHeld != nil && report.HoldWrites {
		t.addRow("Client writes:", "resumed")
	}
}
