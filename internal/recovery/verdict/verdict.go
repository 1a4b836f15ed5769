package verdict

import (
	"fmt"
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
)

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
		Verdict: NoDataLoss, Basis: record.Report.Basis, Amended: len(record.Amendments) > 0,
		PossiblyMissingStateIds: ListMissingStateIDs(record), PromotedAt: record.Report.PlannedAt,
		Summary: "No acknowledged write is lost.", ResumedShardCount: record.ResumedShardCount,
	}
	if ids := status.PossiblyMissingStateIds; len(ids) > 0 {
		status.Verdict = PossibleDataLoss
		status.Summary = fmt.Sprintf("Writes acknowledged with state ID %s may be lost.",
			describeMissingStates(record.Report, ids))
	}
	if record.Report.MultiTagTransactions == TransactionsPossiblyPartial {
		status.Summary += PartialTransactionsWarning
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
		Revision:             1 + uint32(len(ListAmendedStateIDs(record))+len(record.DamagedShards)) + record.ResumedShardCount,
		MayHaveDroppedWrites: len(ListMissingStateIDs(record)) > 0 || HasAttestedDisks(record.Report),
		RemovalPath:          record.Report.Removal.GetExportPath(),
		RemovalChecksum:      record.Report.Removal.GetChecksum(),
		RemovedWriteCount:    record.Report.Removal.GetKeyCount(),
		FirstRemovedAt:       record.Report.Removal.GetSnapshotTime(),
		LastRemovedAt:        record.Report.Removal.GetLastCommandTime(),

		IsRemovedWriteCountPartial: len(record.Report.Removal.GetLargeShards()) > 0,
	}
}

// The values of a report's basis.
const (
	BasisProven   = "proven"
	BasisAttested = "attested"
)

// LateCallWarning belongs to the report of each recovery that may have dropped a committed entry.
const LateCallWarning = " Rejections may be lost too, so a delayed call without if_recovery_token can still apply a rejected write."

// The values of a report's verdict.
const (
	NoDataLoss       = "no-data-loss"
	PossibleDataLoss = "possible-data-loss"
)

// PartialTransactionsWarning belongs to the summary of a promotion with TransactionsPossiblyPartial.
const PartialTransactionsWarning = " Multi-tag transactions may be partial: `twinkv dr audit` lists them."

// The values of a report's multi_tag_transactions.
const (
	TransactionsWhole           = "whole"
	TransactionsPossiblyPartial = "possibly-partial"
)

func SummarizeReport(report *twinkvv1.PromotionReport) string {
	state := fmt.Sprintf("The last state that the secondary site persisted is %d (%s).",
		report.LastStateId, report.LastMode)
	if report.Verdict == NoDataLoss {
		return fmt.Sprintf("No acknowledged write is lost. %s In all %d shards, "+
			"every secondary replica that can have voted answered with an intact disk.", state, report.ShardCount)
	}
	summary := fmt.Sprintf("Writes acknowledged with state ID %s may be lost, in %d of %d shards. "+
		"Writes acknowledged with any other state ID are retained. %s",
		describeMissingStates(report, report.PossiblyMissingStateIds), len(report.Shards), report.ShardCount, state)
	if report.UnavailableShardCount > 0 {
		summary += fmt.Sprintf(" %d shards have no surviving replica and are unavailable.", report.UnavailableShardCount)
	}
	return summary + LateCallWarning
}
