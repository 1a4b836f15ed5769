package dev

import (
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// maxListedFindingCount bounds the violations and missing writes in a table. JSON output has all of them.
const maxListedFindingCount = 20

func addReportRows(output *cmdutil.Table, report *workload.Report) {
	output.AddRow("Duration", fmt.Sprintf("%.1f s", report.DurationSeconds))
	output.AddRow("Writes", fmt.Sprintf("%d (%.0f/s) to %d shards", report.WriteCount, report.WritesPerSecond, report.WrittenShardCount))
	output.AddRow("Write latency", fmt.Sprintf("p50 %s, p99 %s, p99.9 %s", report.WriteP50, report.WriteP99, report.WriteP999))
	output.AddRow("Longest stall", fmt.Sprintf("%s on shard %d, from %.1f s",
		report.MaxStall, report.LongestStalls[0].Shard, report.LongestStalls[0].StartSeconds))
	output.AddRow("Acknowledged in sync", fmt.Sprintf("%.2f%%", 100*report.SyncFraction))
	for _, stateID := range slices.Sorted(maps.Keys(report.WritesByStateID)) {
		output.AddRow(fmt.Sprintf("  state %d (%s)", stateID, stateID.GetMode()), report.WritesByStateID[stateID])
	}
	if report.ReadCount > 0 {
		output.AddRow("Reads", fmt.Sprintf("%d (%.0f/s)", report.ReadCount, report.ReadsPerSecond))
		output.AddRow("Read latency", fmt.Sprintf("p50 %s, p99 %s", report.ReadP50, report.ReadP99))
	}
	if report.ConditionFailedCount > 0 {
		output.AddRow("Failed conditions", report.ConditionFailedCount)
	}
	output.AddRow("Errors", fmt.Sprintf("%d (%d not-applied, %d outcome-unknown)", report.ErrorCount, report.NotAppliedCount, report.OutcomeUnknownCount))
	for _, code := range slices.Sorted(maps.Keys(report.Errors)) {
		output.AddRow("  "+code, fmt.Sprintf("%d, first: %s", report.Errors[code].Count, report.Errors[code].FirstMessage))
	}
	output.AddRow("Generator", fmt.Sprintf("%.1f µs of CPU per operation, p99 send delay %s", report.ClientCPU, report.SendDelayP99))
}

func addVerificationRows(output *cmdutil.Table, verification *workload.Verification) {
	output.AddRow("Checked", fmt.Sprintf("%d records of %d keys", verification.RecordCount, verification.KeyCount))
	output.AddRow("Read back", fmt.Sprintf("%d keys, %d unread", verification.ReadBackCount, verification.UnreadKeyCount))
	output.AddRow("Wrong answers", verification.WrongAnswerCount)
	for _, violation := range verification.Violations[:min(len(verification.Violations), maxListedFindingCount)] {
		output.AddRow("", violation.Key+": "+violation.Reason)
	}
	if verification.ReadBackCount > 0 {
		output.AddRow("Missing writes", verification.MissingWriteCount)
	}
	for _, stateID := range slices.Sorted(maps.Keys(verification.MissingWritesByStateID)) {
		output.AddRow(fmt.Sprintf("  state %d (%s)", stateID, stateID.GetMode()), verification.MissingWritesByStateID[stateID])
	}
	for _, missing := range verification.MissingWrites[:min(len(verification.MissingWrites), maxListedFindingCount)] {
		output.AddRow("", fmt.Sprintf("%s: version=%d state_id=%d", missing.Key, missing.Version, missing.StateID))
	}
	if max(verification.WrongAnswerCount, verification.MissingWriteCount) > maxListedFindingCount {
		output.AddRow("", "(--output json lists all of them)")
	}
}
