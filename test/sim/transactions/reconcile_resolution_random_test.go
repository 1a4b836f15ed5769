package transactions

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// Each group has keys of its own in three shards, so that few later puts conceal a wrong value.
const retryGroupCount, retryGroupKeyCount, retryGroupTransactionCount = 12, 2, 5

func (d *disaster) makeGroupKey(shard base.ShardID, group, index int) []byte {
	return d.makeKey(shard, fmt.Sprint("group", group, "/", index))
}

// putInitialGroupValues writes each key of the groups with the given probability.
func (d *disaster) putInitialGroupValues(probability float64) {
	for index := range retryGroupCount * retryGroupKeyCount * 3 {
		if key := d.makeGroupKey(base.ShardID(index%3), index/3/retryGroupKeyCount, index/3%retryGroupKeyCount); d.DrawChance(probability) {
			d.commitWrites(command.Write{Key: key, Value: []byte("5000")})
		}
	}
}

// requireGroupVersions commits a condition on each key of the groups with the given probability. That changes no value.
func (d *disaster) requireGroupVersions(probability float64) {
	for index := range retryGroupCount * retryGroupKeyCount * 3 {
		if shard := base.ShardID(index % 3); d.DrawChance(probability) {
			d.commitCondition(shard, d.makeGroupKey(shard, index/3/retryGroupKeyCount, index/3%retryGroupKeyCount))
		}
	}
}

// drawGroupWrites returns puts, deletes and additions of one to three tags.
func (d *disaster) drawGroupWrites(group int) (writes []command.Write) {
	for _, shard := range d.Random.Perm(3)[:sim.DrawItem(d.Cluster, []int{1, 1, 2, 2, 3})] {
		for range 1 + d.Random.IntN(2) {
			write := command.Write{Key: d.makeGroupKey(base.ShardID(shard), group, d.Random.IntN(retryGroupKeyCount))}
			switch d.Random.IntN(8) {
			case 0:
				write.Delete = true
			case 1, 2:
				write.Value = fmt.Append(nil, d.Random.IntN(1_000_000))
			default:
				write.Add = &command.Addition{Amount: 1 + d.Random.Int64N(1000), Min: math.MinInt64, Max: math.MaxInt64}
			}
			writes = append(writes, write)
		}
	}
	return writes
}

// Clients retry some dropped transactions in their order: before the apply, after it, and between two resolutions. The resolution
// of all conflicts must then give the values of the old site, and leave none open. A second promotion drops a range of those steps,
// and the conditions of clients make some of the dropped resolutions conflicts again.
func TestRandomResolutionsAroundRetries(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		for _, hasSecondPromotion := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d/second=%t", seed, hasSecondPromotion), func(t *testing.T) {
				runResolutionsAroundRetries(t, seed, hasSecondPromotion, func(reasons []reconcile.Reason) { require.Empty(t, reasons) })
			})
		}
	}
}

// The cause is unknown, so this replays a seed.
func TestKnownIssueRerunReportsResolvedConflict(t *testing.T) {
	runResolutionsAroundRetries(t, 9300015, true, func(reasons []reconcile.Reason) {
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, reasons) })
	})
}

func runResolutionsAroundRetries(t *testing.T, seed uint64, hasSecondPromotion bool, checkRerun func([]reconcile.Reason)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 4}, func(c *sim.Cluster) {
		losses := []transactionLoss{dropTransactions, removeSlowTransactions, dropWithoutEntries}
		newDisaster(t, c).checkResolutionsAroundRetries(losses[seed%3], hasSecondPromotion, checkRerun)
	})
}

// applyFirstTransactions runs an apply without the export of the disks, or one that is interrupted. It ranks conflicts unlike a later run.
func (d *disaster) applyFirstTransactions() {
	if len(d.removed) > 0 && d.DrawChance(0.5) {
		d.exports.ApplyExport(d.removed)
		return
	}
	stepCount := 5 + d.Random.IntN(60)
	d.exports.BeforeStep = func(*failoverpb.Request) bool {
		stepCount--
		return stepCount < 0
	}
	_, err := d.exports.TryApply(d.getExports(), false)
	d.Logf("interrupted apply: %v", err)
	d.exports.BeforeStep = nil
	d.RunFor(time.Second)
}

func (d *disaster) checkResolutionsAroundRetries(loseTransactions transactionLoss, hasSecondPromotion bool, checkRerun func([]reconcile.Reason)) {
	d.putInitialGroupValues(1)
	var expected map[string]string
	var requests []command.Request
	var retriesByPhase [3][]command.Request
	loseTransactions(d, promotion.PromoteOptions{}, func() {
		for group := range retryGroupCount {
			phase := d.Random.IntN(2)
			for range retryGroupTransactionCount {
				writes := d.drawGroupWrites(group)
				request := d.commitWrites(writes...)
				isRetried := d.DrawChance(0.5)
				if requests = append(requests, request); isRetried {
					retriesByPhase[phase] = append(retriesByPhase[phase], request)
				}
				d.Logf("TRANSACTION %d phase=%d retried=%t %s", len(requests), phase, isRetried, formatWrites(writes))
				if d.DrawChance(0.2) {
					phase = min(phase+1, len(retriesByPhase)-1)
				}
			}
		}
		d.RunFor(time.Second)
		expected = d.readAllValues()
	})
	retryRequests := func(phase int) {
		for _, request := range retriesByPhase[phase] {
			require.Equal(d.t, command.StatusApplied, d.retryRequest(request).Result.Status)
		}
	}
	resolveItems := func(items []reconcile.WorkItem) {
		require.Subset(d.t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeAlreadyApplied}, d.resolveItems(command.ReapplyForce, items...))
	}
	steps := []func(){
		func() {
			d.putInitialGroupValues(0.3)
			retryRequests(0)
		},
		func() {
			if d.DrawChance(0.5) {
				d.applyFirstTransactions()
			}
			preview, err := d.exports.TryApply(d.getExports(), true)
			require.NoError(d.t, err)
			require.Len(d.t, d.applyExports(), len(preview.Conflicts), "the dry run")
		},
		func() {
			if retryRequests(1); d.DrawChance(0.5) {
				d.applyExports()
			}
		},
		func() {
			items := d.listOpenItems()
			for batch := range slices.Chunk(items[:d.Random.IntN(len(items)+1)], sim.DrawItem(d.Cluster, []int{1, 100})) {
				resolveItems(batch)
			}
		},
		func() {
			if retryRequests(2); d.DrawChance(0.5) {
				d.applyExports()
			}
		},
		func() { resolveItems(d.listOpenItems()) },
	}
	if hasSecondPromotion {
		end := 1 + d.Random.IntN(len(steps)-1)
		first := d.Random.IntN(end + 1)
		d.Logf("SECOND PROMOTION first_step=%d end_step=%d", first, end)
		d.rejoinOldSite()
		runOperatorSteps(steps[:first])
		d.dropInSecondPromotion(func() { runOperatorSteps(steps[first:end]) }, func() {
			if first > 0 { // The puts of the first step have no order with the dropped transactions.
				d.requireGroupVersions(sim.DrawItem(d.Cluster, []float64{0, 0.2}))
			}
		})
		if steps = steps[end:]; end > 1 {
			d.applyExports()
		}
	}
	runOperatorSteps(steps)
	require.Empty(d.t, d.listOpenItems())
	require.Equal(d.t, expected, d.readAllValues())
	d.requireRetries(requests, true)
	checkRerun(d.applyExports())
	require.Equal(d.t, expected, d.readAllValues())
}

func runOperatorSteps(steps []func()) {
	for _, step := range steps {
		step()
	}
}

// formatWrites shows a delete as an empty value.
func formatWrites(writes []command.Write) (text string) {
	for _, write := range writes {
		if write.Add != nil {
			text += fmt.Sprintf(" %s+%d", write.Key, write.Add.Amount)
		} else {
			text += fmt.Sprintf(" %s=%s", write.Key, write.Value)
		}
	}
	return text
}
