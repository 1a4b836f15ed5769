package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestRetainedTransferIsNotCountedAsDropped(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.crashDuringTransfer(transaction.StepDecide)
		d.promoteWithoutEvidence()
		require.Contains(t, string(d.dropped), `"part"`)
		summary, err := d.exports.TryApply(d.dropped, false)
		require.NoError(t, err)
		require.Equal(t, new(uint64(0)), summary.DescribeRun(d.ReadPlan().Report, nil).Dropped.DroppedWriteCount)
		d.requireBalances(90, 110)
	})
}

func TestReportDecidesDroppedTransfer(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var transfer *call
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			transfer = d.startTransfer(0, 1, 10)
			d.requireApplied(transfer)
		})
		d.requireBalances(100, 100)
		report := d.ReadPlan().Report
		require.Contains(t, report.PossiblyMissingStateIds, uint64(transfer.response.StateID))
		hasSurvived, isDecided := decideSurvival(report, &payment{call: transfer})
		require.True(t, isDecided)
		require.False(t, hasSurvived)
	})
}

// The promoted site finishes the attempt, which could also be an earlier one of an acknowledged request.
func TestReportShowsOpenAttempt(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.crashDuringTransfer(transaction.StepDecide)
		d.promoteWithoutEvidence()
		for _, shard := range d.ReadPlan().Report.Shards {
			require.Equal(t, shard.Shard > 1, shard.TransactionsSettled, "shard=%d", shard.Shard)
		}
	})
}

// Both shards have intents at the end of their retained logs. They belong to another request.
func TestReportDecidesTransferBesideOpenAttempt(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.crashDuringTransfer(transaction.StepDecide)
		d.promoteWithoutEvidence()
		report := d.ReadPlan().Report
		var parts []command.Part
		for _, shard := range report.Shards[:2] {
			parts = append(parts, command.Part{Shard: base.ShardID(shard.Shard), Version: base.Version(shard.GetLastRetainedVersion() + 1)})
		}
		dropped := &command.Response{StateID: base.StateID(report.PossiblyMissingStateIds[0]), Result: command.Result{Parts: command.MakeParts(parts...)}}
		openIDs := slices.Concat(report.Shards[0].OpenRequestIds, report.Shards[1].OpenRequestIds)
		require.Len(t, openIDs, 1)
		for _, requestID := range []string{"other", openIDs[0]} {
			request := command.Request{Command: command.AppendCommand(nil, &command.Command{RequestID: []byte(requestID), Writes: []command.Write{d.makeAddition(0, 1)}})}
			hasSurvived, isDecided := decideSurvival(report, &payment{call: &call{request: request, response: dropped}})
			require.Equal(t, requestID == "other", isDecided)
			require.False(t, isDecided && hasSurvived)
		}
	})
}

func TestPeriodIncludesEachLostWrite(t *testing.T) {
	t.Parallel()
	for name, loseTransactions := range map[string]transactionLoss{"dropped": dropTransactions, "removed": removeSlowTransactions, "without entries": dropWithoutEntries} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				var firstAnsweredAt, lastSentAt, lastAnsweredAt time.Time
				loseTransactions(d, promotion.PromoteOptions{}, func() {
					d.commitTransfer(0, 1, 10)
					firstAnsweredAt = d.NewCoordinator(nil).GetWallTime()
					d.RunFor(5 * time.Second)
					lastSentAt = d.NewCoordinator(nil).GetWallTime()
					d.commitTransfer(0, 1, 10)
					lastAnsweredAt = d.NewCoordinator(nil).GetWallTime()
				})
				plan := d.ReadPlan()
				_, summary := d.exports.ExportDisks(d.GetSiteNodes(simtest.East)...)
				recorded, err := reconcile.RecordExport(d.NewCoordinator(nil), plan, summary)
				require.NoError(t, err)
				ledger, err := losses.Ledger{}.SetVerdict(2, verdict.DescribeLoss(&controlpb.PromotionRecord{Report: plan.Report})).AddExport(recorded.Description)
				require.NoError(t, err)
				missing := ledger.ListMissingWrites()[0]
				if name == "without entries" { // Later steps of the transfer have moved the shard's clock.
					require.Nil(t, missing.FirstDroppedAt)
					require.WithinRange(t, missing.LastDroppedAt.AsTime(), lastSentAt, plan.Report.PlannedAt.AsTime())
				} else {
					require.WithinRange(t, missing.LastDroppedAt.AsTime(), lastSentAt, lastAnsweredAt.Add(2*time.Second))
					require.WithinRange(t, missing.FirstDroppedAt.AsTime(), firstAnsweredAt.Add(-5*time.Second), firstAnsweredAt)
				}
			})
		})
	}
}

// The home answers after the prepares, and closes the item only with its decide.
func TestWorkListShowsAnsweredResolution(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		const transferCount = 8
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			for range transferCount {
				d.commitTransfer(0, 1, 10)
			}
		})
		d.commitTransfer(0, 2, initialBalance)
		require.Len(t, d.applyExports(), transferCount)
		d.rejoinOldSite()
		d.commitTransfer(2, 0, initialBalance)
		list := d.openWorkList()
		for index, item := range d.listOpenItems() {
			resolved, err := list.Resolve([]reconcile.WorkItem{item}, command.ReapplyForce, command.Resolution{Actor: "test", Reason: "funded"})
			require.NoError(t, err)
			require.Equal(t, reconcile.OutcomeApplied, resolved[0].Outcome)
			counts, err := list.CountConflicts()
			require.NoError(t, err)
			require.EqualValues(t, index+1, counts[0].AppliedCount)
		}
	})
}
