package transactions

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// payment adds to one or two accounts, and stores a receipt in each shard that it changes.
type payment struct {
	*call
	writes []command.Write
}

// paymentRun has the payments of a random test.
type paymentRun struct {
	*disaster
	payments []*payment
}

// startPayments submits each payment once, at random intervals of up to 2 ms.
func (r *paymentRun) startPayments(count int) {
	for range count {
		r.startPayment()
		r.RunFor(time.Duration(r.Random.Int64N(int64(2 * time.Millisecond))))
	}
}

func (r *paymentRun) startPayment() {
	r.startPaymentBetween(base.ShardID(r.Random.IntN(r.Options.ShardCount)), base.ShardID(r.Random.IntN(r.Options.ShardCount)))
}

func (r *paymentRun) startPaymentBetween(source, target base.ShardID) {
	amount := r.Random.Int64N(60)
	name, credit := fmt.Sprint("receipt", len(r.payments)), r.makeAddition(target, amount)
	credit.Add.Min = math.MinInt64
	writes := []command.Write{r.makeAddition(source, amount-30), r.makeNote(source, name, "1")}
	if source != target {
		writes = []command.Write{r.makeAddition(source, -amount), r.makeNote(source, name, "1"), credit, r.makeNote(target, name, "1")}
	}
	if r.DrawChance(0.1) {
		writes = append(writes, r.makeNote(target, "latest", name))
	}
	r.submitPayment(writes)
}

func (r *paymentRun) submitPayment(writes []command.Write) {
	if request := r.makeRequest(command.Command{Writes: writes}); r.FindLeader(request.Shard) != nil {
		r.payments = append(r.payments, &payment{r.startCall(request), writes})
	}
}

func (p *payment) hasStatus(isExpected func(command.Status) bool) bool {
	return p.response != nil && p.response.Code == command.CodeOK && isExpected(p.response.Result.Status)
}

// checkBooks requires that each payment is whole or absent, and that the balances have the present ones once. It returns
// the number of acknowledged payments that are absent.
func (r *paymentRun) checkBooks() (missingCount int) {
	values, balances := r.readAllValues(), map[string]int64{}
	for shard := range base.ShardID(3) {
		balances[string(r.getAccount(shard))] = initialBalance
	}
	for index, p := range r.payments {
		isPresent := values[string(p.writes[1].Key)] == "1"
		require.True(r.t, len(p.writes) < 4 || isPresent == (values[string(p.writes[3].Key)] == "1"), "payment index=%d is partial", index)
		if !isPresent && p.hasStatus(func(status command.Status) bool { return status == command.StatusApplied }) {
			missingCount++
		}
		for _, write := range p.writes {
			if isPresent && write.Add != nil {
				balances[string(write.Key)] += write.Add.Amount
			}
		}
	}
	for key, balance := range balances {
		require.Equal(r.t, fmt.Sprint(balance), values[key], "key=%s", key)
		require.GreaterOrEqual(r.t, balance, int64(0))
	}
	return missingCount
}

// loseSite cuts the link shard by shard, and destroys the primary site with payments in every stage.
func (r *paymentRun) loseSite(options promotion.PromoteOptions) {
	if r.DrawChance(0.7) {
		r.enterAsync()
		r.RunFor(time.Duration(r.Random.Int64N(int64(time.Second))))
	}
	for _, p := range r.GetSiteNodes(1 - r.GetTopology().PrimarySite) {
		r.startPayments(r.Random.IntN(40))
		r.Network.Block(r.GetSite(r.GetTopology().PrimarySite), []*sim.Process{p})
	}
	if r.Network.CutLink(); r.DrawChance(0.7) {
		r.RunFor(10 * time.Second)
	}
	for range 3 {
		r.startPayments(r.Random.IntN(40))
		r.WaitBetweenSnapshotRounds()
		r.RunFor(time.Duration(r.Random.Int64N(int64(time.Second))))
	}
	r.startPayments(r.Random.IntN(100))
	r.promoteAndExport(options)
}

// loseSiteWithOpenIntents destroys the primary site in async, after single-tag payments have followed undecided intents.
func (r *paymentRun) loseSiteWithOpenIntents(options promotion.PromoteOptions) {
	r.enterAsync()
	r.startPayments(r.Random.IntN(20))
	r.RunFor(30 * time.Millisecond)
	for home := range base.ShardID(r.Options.ShardCount) {
		other, name := (home+1)%base.ShardID(r.Options.ShardCount), fmt.Sprint("receipt", len(r.payments))
		debit, credit := r.makeAddition(home, 1), r.makeAddition(other, 1)
		debit.Key, credit.Key = r.makeKey(home, "debits"), r.makeKey(other, "credits") // An intent on the account would delay the next payment.
		r.submitPayment([]command.Write{debit, r.makeNote(home, name, "1"), credit, r.makeNote(other, name, "1")})
		r.dropVotes(home)
	}
	r.RunFor(10 * time.Millisecond)
	for shard := range base.ShardID(r.Options.ShardCount) {
		r.startPaymentBetween(shard, shard)
	}
	r.RunFor(time.Duration(r.Random.Int64N(int64(50 * time.Millisecond))))
	r.Network.Filter = nil
	r.promoteAndExport(options)
}

// loseSiteWithQueuedEntries is loseSite, after which new leaders have the first entries of the generation in their apply queues.
func (r *paymentRun) loseSiteWithQueuedEntries(options promotion.PromoteOptions) {
	hasEnded := r.scheduleElectionWithQueuedEntries(base.ShardID(r.Random.IntN(r.Options.ShardCount)), r.DrawDuration(0, time.Second))
	r.loseSite(options)
	r.WaitUntil("the election", time.Minute, hasEnded)
}

// applyWithFaults interrupts the first runs, restarts nodes, and sends payments during the runs unless writes are held.
func (r *paymentRun) applyWithFaults(areWritesHeld bool) *reconcile.ApplySummary {
	for runIndex := 0; ; runIndex++ {
		remainingCount := r.Random.IntN(60)
		r.exports.BeforeStep = func(*failoverpb.Request) bool {
			if !areWritesHeld && r.DrawChance(0.5) {
				r.startPayment()
			}
			remainingCount--
			return runIndex < 2 && remainingCount <= 0
		}
		summary, err := r.exports.TryApply(r.getExports(), false)
		if r.exports.BeforeStep = nil; err == nil {
			return summary
		}
		require.Less(r.t, runIndex, 2, "%v", err)
		if nodes := r.GetSiteNodes(r.GetTopology().PrimarySite); r.DrawChance(0.5) {
			p := nodes[r.Random.IntN(len(nodes))]
			p.Kill()
			p.Start()
		}
		r.RunFor(5 * time.Second)
		r.checkBooks()
	}
}

// hasRevivedAttempt reports whether the promoted site has committed retained intents that the old site may have aborted.
func (r *paymentRun) hasRevivedAttempt() (isRevived bool) {
	for shard := range base.ShardID(r.Options.ShardCount) {
		image, err := r.FindLeader(shard).GetNode().GetStore().OpenView(shard)
		require.NoError(r.t, err)
		for commit, err := range image.IterateCommits(image.GetOldestCommitEpoch()) {
			require.NoError(r.t, err)
			attempt := commit.Intent.Attempt
			isExported := bytes.Contains(r.getExports(), fmt.Appendf(nil, `"home":%d,"term":%d,"sequence":%d,`, attempt.Home, attempt.Term, attempt.Sequence))
			isRevived = isRevived || commit.Version >= base.VersionsPerGeneration && !isExported
		}
		require.NoError(r.t, image.Close())
	}
	return isRevived
}

// countPresentWrites returns the writes of the payments that have their receipt.
func (r *paymentRun) countPresentWrites() (writeCount uint64) {
	values := r.readAllValues()
	for _, p := range r.payments {
		if values[string(p.writes[1].Key)] == "1" {
			writeCount += uint64(len(p.writes))
		}
	}
	return writeCount
}

// decideSurvival is the rule of "Report" in docs/operating/promotion.md.
func decideSurvival(report *twinkvv1.PromotionReport, p *payment) (hasSurvived, isDecided bool) {
	if !slices.Contains(report.PossiblyMissingStateIds, uint64(p.response.StateID)) {
		return true, !report.LaterStatesPossiblyMissing
	}
	parts, isRetained, hasTail := slices.Collect(p.response.Result.Parts.IterateParts()), true, false
	isMultiTag, absentCount, droppedCount := len(parts) > 0, 0, 0
	var decoded command.Command
	mayBeOpen := command.DecodeCommand(p.request.Command, &decoded) != nil || len(decoded.RequestID) == 0
	if !isMultiTag {
		parts = []command.Part{{Shard: p.request.Shard, Version: p.response.Result.Version}}
	}
	for _, part := range parts {
		index := slices.IndexFunc(report.Shards, func(shard *twinkvv1.AffectedShard) bool { return shard.Shard == uint32(part.Shard) })
		if index < 0 {
			return false, false
		}
		shard := report.Shards[index]
		isPartRetained := sim.ContainsVersion(&command.Response{Result: command.Result{Version: part.Version}}, shard.RetainedVersions...)
		if !isPartRetained && shard.TransactionsSettled {
			absentCount++
		}
		if !isPartRetained {
			droppedCount++
		}
		mayBeOpen = mayBeOpen || !shard.TransactionsSettled && (!shard.OpenRequestsListed || slices.Contains(shard.OpenRequestIds, string(decoded.RequestID)))
		isRetained = isRetained && isPartRetained
		hasTail = hasTail || shard.GetLastRetainedVersion() > shard.GetLastCommittedVersion()
	}
	if !mayBeOpen {
		absentCount = droppedCount
	}
	if isMultiTag && (absentCount == len(parts) || absentCount > 0 && report.Consistent) {
		return false, true
	}
	if isMultiTag {
		return true, isRetained && !hasTail
	}
	return isRetained, isRetained || !hasTail
}

// checkSurvivalRule must precede any apply or retry.
func (r *paymentRun) checkSurvivalRule() {
	values, report := r.readAllValues(), r.ReadPlan().Report
	for index, p := range r.payments {
		if !p.hasStatus(func(status command.Status) bool { return status == command.StatusApplied }) {
			continue
		}
		if hasSurvived, isDecided := decideSurvival(report, p); isDecided {
			require.Equal(r.t, hasSurvived, values[string(p.writes[1].Key)] == "1", "payment index=%d", index)
		}
	}
}

// overwriteLastRemovedReceipts makes a conflict of the last removed single-tag payment of each shard.
func (r *paymentRun) overwriteLastRemovedReceipts() {
	values, isOverwritten := r.readAllValues(), map[base.ShardID]bool{}
	for _, p := range slices.Backward(r.payments) {
		key := p.writes[1].Key
		if !p.request.IsMultiTag && !isOverwritten[p.request.Shard] && values[string(key)] == "" && bytes.Contains(r.removed, fmt.Appendf(nil, "%q", key)) {
			isOverwritten[p.request.Shard] = true
			r.commitWrites(command.Write{Key: key, Value: []byte("queried")})
		}
	}
}

// checkListedWrites requires that the work list has each of conflicts once, with all its writes.
func (r *paymentRun) checkListedWrites(conflicts []reconcile.Conflict) {
	writeCounts := map[reconcile.ConflictID]int{}
	for _, item := range r.listOpenItems() {
		writeCounts[item.GetID()] = item.WriteCount
	}
	for _, conflict := range conflicts {
		require.Contains(r.t, writeCounts, conflict.ID)
		require.Equal(r.t, conflict.WriteCount, writeCounts[conflict.ID], "ID=%s", conflict.ID)
		delete(writeCounts, conflict.ID)
	}
}

func (r *paymentRun) runDrill(loseSite func(*paymentRun, promotion.PromoteOptions)) {
	areWritesHeld := r.DrawChance(0.5)
	r.exports.EpochBatchSize = int64(r.Options.Seed % 2)
	loseSite(r, promotion.PromoteOptions{HoldWrites: areWritesHeld})
	missingCount, retainedWriteCount := r.checkBooks(), r.countPresentWrites()
	r.checkSurvivalRule()
	mayConflict := !areWritesHeld || r.hasRevivedAttempt()
	for index := 0; index < len(r.payments) && !areWritesHeld; index++ {
		if p := r.payments[index]; r.DrawChance(0.1) {
			p.response = r.retryRequest(p.request)
		}
	}
	if !areWritesHeld {
		r.overwriteLastRemovedReceipts()
	}
	summary := r.applyWithFaults(areWritesHeld)
	conflicts := summary.Conflicts
	r.RunFor(time.Second)
	if areWritesHeld {
		expectedCount := r.countPresentWrites() - retainedWriteCount
		for _, conflict := range conflicts {
			expectedCount += uint64(conflict.WriteCount)
		}
		require.Equal(r.t, expectedCount, summary.CountDroppedWrites())
	}
	require.LessOrEqual(r.t, r.checkBooks(), len(conflicts))
	require.False(r.t, slices.ContainsFunc(conflicts, func(conflict reconcile.Conflict) bool { return conflict.Reason == reconcile.ReasonPartsMissing }))
	require.True(r.t, mayConflict || len(conflicts) == 0, "conflicts with held writes: %+v", conflicts)
	r.checkListedWrites(conflicts)

	items := slices.DeleteFunc(r.listOpenItems(), func(item reconcile.WorkItem) bool { return item.GetReason() == reconcile.ReasonRequestRepeated })
	r.resolveItems(command.ReapplyForce, items...)
	openCount := len(r.listOpenItems())
	require.LessOrEqual(r.t, r.checkBooks(), openCount)
	r.t.Logf("missing payments: %d, conflicts: %d, open after their resolution: %d", missingCount, len(conflicts), openCount)
}

func TestRandomPaymentsReturnOnce(t *testing.T) { runRandomDrills(t, (*paymentRun).loseSite) }

func TestRandomPaymentsBesideOpenIntentsReturnOnce(t *testing.T) {
	runRandomDrills(t, (*paymentRun).loseSiteWithOpenIntents)
}

func TestRandomPaymentsAfterQueuedRemovalReturnOnce(t *testing.T) {
	runRandomDrills(t, (*paymentRun).loseSiteWithQueuedEntries)
}

func runRandomDrills(t *testing.T, loseSite func(*paymentRun, promotion.PromoteOptions)) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 3 + int(seed%4)}, func(c *sim.Cluster) { (&paymentRun{disaster: newDisaster(t, c)}).runDrill(loseSite) })
		})
	}
}
