package transactions

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// waitForRequestExpiry returns once the first two shards have forgotten all earlier request IDs. Paused processes cost no events.
func (d *disaster) waitForRequestExpiry() {
	probes := []command.Request{d.commitWrites(d.makeNote(0, "clock", "")), d.commitWrites(d.makeNote(1, "clock", ""))}
	for minute := 0; len(probes) > 0; minute++ {
		require.Less(d.t, minute, 200)
		for _, p := range d.Processes {
			p.Pause()
		}
		d.RunFor(time.Minute)
		for _, p := range d.Processes {
			p.Resume()
		}
		d.commitWrites(d.makeNote(0, "clock", ""))
		probes = slices.DeleteFunc(probes, func(probe command.Request) bool { return !d.retryRequest(probe).Result.Replayed })
	}
}

// releaseRequestIDs closes the record of the promotion, and waits for the shards to learn that.
func (d *disaster) releaseRequestIDs() {
	d.WaitUntil("the record of the verdict, which reopens an earlier acceptance", 10*time.Second, func() bool {
		return slices.ContainsFunc(d.GetSummary().GetMissingWrites(), func(missing *twinkvv1.MissingWrites) bool { return missing.State != "unknown" })
	})
	d.RunAdmin(&twinkvv1.AcceptLossRequest{ConfirmDataLoss: sim.ClusterName, Reason: "test", DiscardRemovedWrites: true})
	d.RunFor(5 * time.Second)
}

// promoteWithoutEvidence is promoteAndExport for an operator who cannot rule out a write in async.
func (d *disaster) promoteWithoutEvidence() {
	d.DestroySite(simtest.East)
	_, err := promotion.FencePrimary(d.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName})
	require.NoError(d.t, err)
	_, err = promotion.PromoteSecondary(d.NewCoordinator(nil), plainPromotion)
	require.NoError(d.t, err)
	d.dropped, _ = d.exports.ExportDisks(d.GetSiteNodes(simtest.East)...)
}

// crashPrimarySite runs appendEntries while no primary disk completes a write, so that only the secondary site stores those entries.
func (d *disaster) crashPrimarySite(appendEntries func()) {
	for _, p := range d.GetSiteNodes(simtest.East) {
		p.HungQueues[env.QueueLog] = true
	}
	appendEntries()
	d.RunFor(300 * time.Millisecond)
	for _, p := range d.GetSite(simtest.East) {
		p.KillWithHungLog()
	}
	d.RunFor(time.Second)
}

// restartWithoutLink follows crashPrimarySite. The new leaders replace the entries that only the secondary site has.
func (d *disaster) restartWithoutLink() (healLink func()) {
	healLink = d.Network.CutLink()
	d.RestoreSite(simtest.East)
	d.RunFor(3 * time.Second)
	d.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
	d.PollUntil("async", time.Minute, func() bool { return d.GetStateID().GetMode() == base.ModeAsync })
	d.RunFor(5 * time.Second)
	return healLink
}

// crashDuringTransfer acknowledges a transfer of 10 from shard 0 to shard 1. Only the secondary site stores its step of kind.
func (d *disaster) crashDuringTransfer(kind transaction.StepKind) {
	if kind == transaction.StepDecide {
		d.requireApplied(d.startTransfer(0, 1, 10))
		d.crashPrimarySite(func() {})
		return
	}
	resolves := d.dropSteps(1, kind)
	d.requireApplied(d.startTransfer(0, 1, 10))
	d.RunFor(100 * time.Millisecond)
	d.crashPrimarySite(func() {
		resolves.release()
		d.RunFor(500 * time.Millisecond)
	})
}

func TestTransferOfRetainedEntriesIsPresent(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]transaction.StepKind{"decide": transaction.StepDecide, "resolve": transaction.StepResolve} {
		for _, hasColdStart := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/cold start=%t", name, hasColdStart), func(t *testing.T) {
				runDisaster(t, func(d *disaster) {
					if d.crashDuringTransfer(kind); hasColdStart {
						defer d.restartWithoutLink()()
					}
					d.promoteWithoutEvidence()
					require.Equal(t, hasColdStart, strings.Contains(string(d.dropped), "last_diverged"))
					require.Contains(t, string(d.dropped), `"part"`)
					d.waitForRequestExpiry()
					require.Empty(t, d.applyExports())
					d.requireBalances(90, 110)
				})
			})
		}
	}
}

// An export of cluster version 5 has the fingerprint only in the part of the home.
func TestPartWithoutFingerprintIsPossiblyApplied(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.crashDuringTransfer(transaction.StepResolve)
		d.promoteWithoutEvidence()
		current := d.dropped
		d.dropped = regexp.MustCompile(`,"fingerprint":"\d+"}`).ReplaceAll(current, []byte("}"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonPossiblyApplied}, d.applyExports())
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomePossiblyApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		d.dropped = current
		require.Empty(t, d.applyExports())
		require.Empty(t, d.listOpenItems())
		d.requireBalances(90, 110)
	})
}

func TestDivergedAdditionIsBookedOnce(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		retried := d.makeRequest(command.Command{Writes: []command.Write{d.makeAddition(0, 1)}})
		d.crashPrimarySite(func() {
			d.startCall(retried)
			d.startWrite(d.makeAddition(0, 2))
		})
		healLink := d.restartWithoutLink()
		require.False(t, d.retryRequest(retried).Result.Replayed)
		d.commitTransfer(0, 1, 10)
		d.commitWrites(d.makeAddition(0, 4))
		d.promoteAndExport(plainPromotion)
		healLink()
		d.requireBalances(103)
		d.commitWrites(d.makeAddition(0, 8))
		require.Empty(t, d.applyExports())
		d.requireBalances(105, 110)
	})
}

func TestLateRetryIsNotBookedAgain(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var addition, transfer command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			addition, transfer = d.commitWrites(d.makeAddition(0, 1)), d.commitTransfer(0, 1, 10)
			d.commitTransfer(0, 1, 20)
		})
		d.waitForRequestExpiry()
		require.False(t, d.retryRequest(addition).Result.Replayed)
		require.False(t, d.retryRequest(transfer).Result.Replayed)
		d.waitForRequestExpiry()
		summary, err := d.exports.TryApply(d.getExports(), false)
		require.NoError(t, err)
		require.Equal(t, []int{1, 2}, []int{summary.AppliedCount, summary.SkippedCount})
		d.requireBalances(71, 130)

		countRequests := func() int64 { return d.FindLeader(0).ComputeChecksum(0).RequestCount }
		pinnedCount := countRequests()
		d.releaseRequestIDs()
		require.Less(t, countRequests(), pinnedCount/2)
		d.waitForRequestExpiry()
		require.Empty(t, d.applyExports())
		d.requireBalances(71, 130)
	})
}

// The acceptance releases the request IDs, so only a key that nobody has written shows that a transaction is absent.
func TestApplyAfterReleaseListsPossibleRetries(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var addition, transfer command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			addition, transfer = d.commitWrites(d.makeAddition(0, 1)), d.commitTransfer(0, 1, 10)
			d.commitTransfer(0, 1, 20, d.makeNote(0, "receipt", "paid"))
		})
		d.releaseRequestIDs()
		d.waitForRequestExpiry()
		d.retryRequest(addition)
		d.retryRequest(transfer)
		d.waitForRequestExpiry()
		require.Equal(t, []reconcile.Reason{reconcile.ReasonPossiblyApplied, reconcile.ReasonPossiblyApplied}, d.applyExports())
		items := d.listOpenItems()
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomePossiblyApplied, reconcile.OutcomePossiblyApplied}, d.resolveItems(command.ReapplyForce, items...))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded, reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, items...))
		d.requireBalances(71, 130)
	})
}

func TestDeleteOfRetainedIntentIsNoConflict(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.commitWrites(d.makeNote(1, "hold", "first"))
		resolves := d.dropSteps(1, transaction.StepResolve)
		d.commitWrites(d.makeAddition(0, 1), command.Write{Key: d.makeKey(1, "hold"), Delete: true})
		d.RunFor(100 * time.Millisecond)
		healLink := simtest.CutLinkUntilAsync(d.Cluster)
		resolves.release()
		d.commitWrites(d.makeNote(1, "hold", "second"))
		resolves = d.dropSteps(1, transaction.StepResolve)
		d.promoteAndExport(plainPromotion)
		healLink()
		d.commitWrites(d.makeNote(1, "other", ""))
		resolves.release()
		require.Empty(t, d.applyExports())
		require.Equal(t, "second", d.readNote(1, "hold"))
	})
}

// A write that follows a part returns with a new version, and a condition with its old one.
func TestRenumberedWritesOfTwoExportsReturnOnce(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, plainPromotion, func() {
			d.commitTransfer(0, 1, 10, d.makeNote(0, "hold", "first"))
			hold := command.Condition{Key: d.makeKey(0, "hold"), Version: d.readItem(0, "hold").Version}
			d.retryRequest(d.makeRequest(command.Command{Conditions: []command.Condition{hold}, Writes: []command.Write{d.makeNote(0, "receipt", "paid")}}))
			d.commitWrites(d.makePut(1, 500))
			d.commitTransfer(0, 1, 20)
		})
		first := d.getExports()
		d.rejoinOldSite()
		dropTransactions(d, plainPromotion, func() { require.Empty(t, d.exports.ApplyExport(first)) })
		require.Empty(t, d.applyExports())
		d.exports.IsLastPromotionSettled = true
		require.Empty(t, d.exports.ApplyExport(first))
		d.requireBalances(70, 520)
		require.Equal(t, "paid", d.readNote(0, "receipt"))
	})
}

// The first run lacks the part of shard 1. The advice for that conflict would book the retried transfer again.
func TestRetryClosesConflictOfMissingParts(t *testing.T) {
	t.Parallel()
	for name, closeConflict := range map[string]func(d *disaster, homeExport []byte){
		"all exports": func(d *disaster, _ []byte) { require.Empty(d.t, d.applyExports()) },
		"same export": func(d *disaster, homeExport []byte) { require.Empty(d.t, d.exports.ApplyExport(homeExport)) },
		"resolution": func(d *disaster, _ []byte) {
			require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomeAlreadyApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				var transfer command.Request
				dropTransactions(d, plainPromotion, func() { transfer = d.commitTransfer(0, 1, 10) })
				homeExport := regexp.MustCompile(`(?m)^.*"shard":1,.*\n`).ReplaceAll(d.dropped, nil)
				require.Equal(t, []reconcile.Reason{reconcile.ReasonPartsMissing}, d.exports.ApplyExport(homeExport))
				require.Equal(t, command.StatusApplied, d.retryRequest(transfer).Result.Status)
				closeConflict(d, homeExport)
				require.Empty(t, d.listOpenItems())
				d.requireBalances(90, 110)
			})
		})
	}
}
