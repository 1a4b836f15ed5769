package reconcile

import (
	"cmp"
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

// ErrRemovalFirst refuses dropped writes, which build on the writes that a consistent promotion removed.
var ErrRemovalFirst = errors.New("the export of the consistent promotion must be applied first, or in the same run")

// ApplyOptions configure ApplyTransactions.
type ApplyOptions struct {
	DryRun bool
	// IgnoreMissingConditions applies the transactions that would fail with ErrConditionsMissing.
	IgnoreMissingConditions bool
	// IsLastPromotionSettled states that the exports of the last promotion are applied, or that their loss is accepted. Until then
	// they may have a write or a rejection that contradicts the export of the promotion before.
	IsLastPromotionSettled bool
	// IsPreviousPromotionClosed states that no export of the promotion before the last remains to be applied.
	IsPreviousPromotionClosed bool
	// ReportProgress, unless it is nil, is called with the number of transactions that have a result.
	ReportProgress func(finishedCount int)
	// Outlines, unless it is nil, saves a pass over the transactions. It has the same ones, except that one result of
	// Transaction.MakeOutline can stand for all of a shard if none has NeedsOutline.
	Outlines TransactionSequence
	// WaitForRetry is the argument of failover.Coordinator.NewReapplier.
	WaitForRetry func(failureCount int) bool
	// PartSize, unless it is zero, makes each larger transaction a job with parts of that size.
	PartSize int
}

// ApplySummary is the result of ApplyTransactions.
type ApplySummary struct {
	// AppliedCount counts transactions. SkippedCount counts those that an earlier attempt, a retry, a resolution or an
	// import had passed.
	AppliedCount, SkippedCount int
	Conflicts                  []Conflict
	// HighestStateID is the result of reapplier.Reapplier.GetHighestStateID.
	HighestStateID base.StateID
	coverage       applyCoverage
}

// ApplyTransactions puts the exported transactions of the promotion of plan, or of the one before, back. Whenever it ends,
// each is present whole or not at all. It is safe to repeat, and then lists the same conflicts. After an error, the summary
// covers the transactions whose result has arrived.
func ApplyTransactions(
	coordinator *failover.Coordinator, plan *failoverpb.Plan, transactions TransactionSequence, options ApplyOptions,
) (*ApplySummary, error) {
	summary := &ApplySummary{}
	reapplier, err := reapplier.New(coordinator, plan.Report.Generation, options.WaitForRetry)
	if err != nil {
		return summary, err
	}
	defer func() { summary.HighestStateID = reapplier.GetHighestStateID() }()
	promoted, err := describePromotion(plan)
	if err != nil {
		return summary, err
	}
	if err := promoted.postponeBlockedShards(reapplier, options.WaitForRetry); err != nil {
		return summary, err
	}
	promoted.isSettled = options.IsLastPromotionSettled
	prepareTransactions := func(source TransactionSequence) TransactionSequence {
		return setPartSize(mergeEqualVersions(omitRepeatedEnds(promoted.classifyTransactions(source))), options.PartSize)
	}
	if options.Outlines == nil {
		options.Outlines = transactions
	}
	transactions = prepareTransactions(transactions)
	outlines, err := outlineExports(prepareTransactions(options.Outlines), reapplier, promoted)
	if err == nil {
		transactions, outlines, err = outlines.mergeLinkedRewinds(transactions, reapplier, promoted)
	}
	if err != nil {
		return summary, err
	}
	if !options.IgnoreMissingConditions {
		if err := outlines.checkMissingConditions(reapplier.AreWritesHeld()); err != nil {
			return summary, err
		}
	}
	window := applyWindow{reapplier: reapplier, summary: summary, isDryRun: options.DryRun, removalPath: plan.Report.Removal.GetExportPath()}
	window.mayPrecedeEarlierExport = promoted.endedGeneration > 1 && !options.IsPreviousPromotionClosed
	if options.ReportProgress != nil {
		window.reportProgress = func() {
			options.ReportProgress(summary.AppliedCount + summary.SkippedCount + len(summary.Conflicts))
		}
	}
	run := applyRun{window: &window, outlines: outlines, promoted: promoted, byAttempt: map[command.Attempt]*multiTagTransaction{}}
	if run.rewinds, err = outlines.listRewinds(reapplier, promoted); err != nil {
		return summary, err
	}
	if err := run.markDivergedReplacements(transactions); err != nil {
		return summary, err
	}
	err = run.applySegments(transactions)
	slices.SortStableFunc(summary.Conflicts, func(a, b Conflict) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Version, b.Version))
	})
	return summary, err
}
