package transactions

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// revertedPrefixes starts with the prefix of the stamp keys.
var revertedPrefixes = []string{"first/", "second/"}

// trackedWrite adds 1 to keys that no other request writes, so their values count its executions.
type trackedWrite struct {
	request command.Request
	keys    []string
	// mayBeOverwritten is set if a retry has executed it while a revert awaited its return, which can then replace its keys.
	mayBeOverwritten bool
}

// revertRun composes writes, reverts, promotions, the tools of a recovery and retries. It judges each retry by its keys alone.
type revertRun struct {
	*disaster
	writes []*trackedWrite
	// targets are of the current generation.
	targets []revertTarget
	// stampShards have a key that only transactions and reverts of all of them change, so its values are equal.
	stampShards []base.ShardID
	// isRecovering is set from a promotion until the resolution of its conflicts. hasEarlyRetry is set by an execution in that time.
	isRecovering, hasEarlyRetry bool
	// expectedValues are the keys of a cluster without promotions, unless hasEarlyRetry is set.
	expectedValues map[string]string
}

func TestRandomRetriesAroundDroppedReverts(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+max(*simtest.SeedCount, 24); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 4}, func(c *sim.Cluster) { (&revertRun{disaster: newDisaster(t, c)}).runDisasters() })
		})
	}
}

func (r *revertRun) runDisasters() {
	r.exports.PartSize = sim.DrawItem(r.Cluster, []int{0, 0, 600})
	r.stampShards, r.expectedValues = []base.ShardID{0, 1, 2, 3}[r.Random.IntN(3):], r.readAllValues()
	r.runClientSteps(r.Random.IntN(3))
	promote := r.startLoss()
	r.runClientSteps(1 + r.Random.IntN(3))
	areWritesHeld := promote()
	exports := [][]byte{r.getExports()}
	steps := append(r.listRecoverySteps(areWritesHeld, exports), func() { r.runClientSteps(r.Random.IntN(3)) })
	if r.DrawChance(0.7) {
		r.rejoinOldSite()
		lossIndex := max(r.Random.IntN(len(steps)+2)-2, 0)
		promotionIndex := lossIndex + 1 + r.Random.IntN(len(steps)-lossIndex)
		runSteps(steps[:lossIndex])
		promote = r.startLoss()
		runSteps(steps[lossIndex:promotionIndex])
		areWritesHeld = promote()
		steps = r.listRecoverySteps(areWritesHeld, append([][]byte{r.getExports()}, exports...))
	}
	runSteps(steps)
	r.retryWrites(1)
	r.retryWrites(1)
}

func runSteps(steps []func()) {
	for _, step := range steps {
		step()
	}
}

// runClientSteps runs roundCount rounds of writes, each of which usually ends with a revert and some retries.
func (r *revertRun) runClientSteps(roundCount int) {
	for range roundCount {
		for range 1 + r.Random.IntN(2) {
			r.targets = append(r.targets, r.createRevertTarget())
			r.commitNewWrites()
			if r.DrawChance(0.6) {
				r.commitStamp()
			}
		}
		if r.DrawChance(0.85) {
			r.revertPrefix(sim.DrawItem(r.Cluster, append(revertedPrefixes, "")), sim.DrawItem(r.Cluster, r.targets))
		}
		if r.DrawChance(0.5) {
			r.commitNewWrites()
		}
		r.retryWrites(0.2)
	}
}

func (r *revertRun) makePrefixedKey(prefix string, shard base.ShardID, name string) []byte {
	return append([]byte(prefix), r.makeKey(shard, name)...)
}

func (r *revertRun) commitNewWrites() {
	for range 1 + r.Random.IntN(4) {
		tracked := &trackedWrite{}
		var writes []command.Write
		for index := range 1 + r.Random.IntN(3) {
			key := r.makePrefixedKey(sim.DrawItem(r.Cluster, revertedPrefixes), base.ShardID(r.Random.IntN(r.Options.ShardCount)), fmt.Sprint(len(r.writes), ".", index))
			writes, tracked.keys = append(writes, command.Write{Key: key, Add: &command.Addition{Amount: 1, Max: math.MaxInt64}}), append(tracked.keys, string(key))
			r.expectedValues[string(key)] = "1"
		}
		if len(writes) == 1 && r.DrawChance(0.5) {
			writes[0].Add, writes[0].Value = nil, []byte("1")
		}
		tracked.request, r.writes = r.commitWrites(writes...), append(r.writes, tracked)
		r.t.Logf("write request=%d keys=%q", r.requestCount, tracked.keys)
	}
}

func (r *revertRun) commitStamp() {
	var writes []command.Write
	for _, shard := range r.stampShards {
		write := command.Write{Key: r.makePrefixedKey(revertedPrefixes[0], shard, "stamp"), Value: fmt.Append(nil, "stamp", r.requestCount)}
		writes, r.expectedValues[string(write.Key)] = append(writes, write), string(write.Value)
	}
	r.commitWrites(writes...)
}

func (r *revertRun) revertPrefix(prefix string, target revertTarget) {
	r.t.Logf("revert prefix=%q to epoch=%x", prefix, target.epoch)
	r.RunFor(50 * time.Millisecond)
	current := r.readAllValues()
	keys := maps.Clone(current)
	maps.Copy(keys, target.values)
	r.waitForRewind(r.decideRewindOfKeys(prefix, target, func(shard base.ShardID) (reverted [][]byte) {
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			if strings.HasPrefix(key, prefix) && strings.Contains(key, string(r.GetKeyPrefix(shard))) {
				reverted = append(reverted, []byte(key))
			}
		}
		return reverted
	}))
	r.expectedValues = r.readAllValues()
}

// startLoss keeps the later entries of all shards, or of one, from the secondary site. promote destroys the primary site.
func (r *revertRun) startLoss() (promote func() (areWritesHeld bool)) {
	var endLoss func()
	kind := sim.DrawItem(r.Cluster, []string{"dropped", "removed", "removed", "without entries"})
	if r.t.Logf("start of the loss: %s", kind); kind == "removed" {
		r.enterAsync()
		endLoss = r.dropEntriesToSecondary(base.ShardID(r.Random.IntN(r.Options.ShardCount))).release
	} else {
		endLoss = simtest.CutLinkUntilAsync(r.Cluster)
	}
	return func() bool {
		defer endLoss()
		if r.RunFor(100 * time.Millisecond); kind == "without entries" {
			r.rebuildPrimaryNodes()
		}
		options := promotion.PromoteOptions{HoldWrites: r.DrawChance(0.5)}
		r.t.Logf("promotion with held writes=%t", options.HoldWrites)
		if r.promoteAndExport(options); !options.HoldWrites { // The promotion may have dropped the end of an earlier hold.
			r.exports.ResumeWrites()
		}
		r.targets, r.isRecovering = nil, true
		r.checkKeys()
		return options.HoldWrites
	}
}

// listRecoverySteps takes the exports of the last promotion first.
func (r *revertRun) listRecoverySteps(areWritesHeld bool, exports [][]byte) []func() {
	runClients := func() {
		if r.DrawChance(0.6) {
			r.commitNewWrites()
		}
		if r.DrawChance(0.3) {
			r.retryWrites(0.4)
		}
	}
	applyExports := func() {
		if !areWritesHeld {
			runClients()
		}
		for index, export := range exports {
			r.exports.IsLastPromotionSettled = index > 0
			r.applyWatchedExport(export)
		}
		if areWritesHeld {
			r.exports.ResumeWrites()
		}
	}
	return []func(){applyExports, runClients, r.resolveConflicts, func() { r.retryWrites(0.5) }}
}

func (r *revertRun) applyWatchedExport(export []byte) {
	r.exports.BeforeStep = func(*failoverpb.Request) bool {
		r.checkStamps()
		return false
	}
	summary, err := r.exports.TryApply(export, false)
	require.NoError(r.t, err)
	r.t.Logf("apply: applied=%d skipped=%d", summary.AppliedCount, summary.SkippedCount)
	for _, item := range r.listOpenItems() {
		r.t.Logf("conflict ID=%s reason=%s epoch=%x rank=%d", item.GetID(), item.GetReason(), item.Epoch, item.Rank)
	}
	r.checkKeys()
}

func (r *revertRun) resolveConflicts() {
	outcomes := r.resolveWithRewinds(command.ReapplyForce, r.listOpenItems()...)
	r.t.Logf("resolve: %v", outcomes)
	r.isRecovering = false
	if r.checkKeys(); !r.hasEarlyRetry {
		require.Subset(r.t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeAlreadyApplied}, outcomes)
		require.Equal(r.t, r.expectedValues, r.readAllValues())
	}
}

// checkStamps reads what the leaders would return, without advancing the time.
func (r *revertRun) checkStamps() {
	var stamps []string
	for _, shard := range r.stampShards {
		if stamp, isReadable := r.readLeaderValue(shard, r.makePrefixedKey(revertedPrefixes[0], shard, "stamp")); isReadable && r.loadTable(shard).CountIntents() == 0 {
			stamps = append(stamps, stamp)
		}
	}
	require.LessOrEqual(r.t, len(slices.Compact(slices.Clone(stamps))), 1, "a revert is in only some shards: stamps=%q", stamps)
}

func (r *revertRun) checkKeys() {
	r.RunFor(100 * time.Millisecond)
	values := r.readAllValues()
	r.checkStamps()
	for _, tracked := range r.writes {
		require.Subset(r.t, []string{"", "1"}, tracked.selectValues(values), "keys=%q", tracked.keys)
	}
}

func (w *trackedWrite) selectValues(values map[string]string) (selected []string) {
	for _, key := range w.keys {
		selected = append(selected, values[key])
	}
	return selected
}

// retryWrites retries each write with probability chance.
func (r *revertRun) retryWrites(chance float64) {
	for _, tracked := range r.writes {
		if r.DrawChance(chance) {
			r.retryWrite(tracked)
		}
	}
}

func (r *revertRun) retryWrite(tracked *trackedWrite) {
	before := tracked.selectValues(r.readAllValues())
	status := r.retryRequest(tracked.request).Result.Status
	after := tracked.selectValues(r.readAllValues())
	description := fmt.Sprintf("the retry with keys=%q and values=%q has status=%d and values=%q", tracked.keys, before, status, after)
	r.t.Log(description)
	isAbsent := !slices.Contains(before, "1")
	if isSplit := !isAbsent && slices.Contains(before, ""); isSplit || tracked.mayBeOverwritten && status != command.StatusApplied {
		require.Contains(r.t, []command.Status{command.StatusPartlyReverted, command.StatusPartlyApplied}, status, "false success: "+description)
		require.Equal(r.t, before, after, description)
		return
	}
	require.Equal(r.t, command.StatusApplied, status, "needless refusal: "+description)
	require.Equal(r.t, slices.Repeat([]string{"1"}, len(after)), after, "false success: "+description)
	if !isAbsent {
		return
	}
	for _, key := range tracked.keys {
		r.expectedValues[key] = "1"
	}
	if r.isRecovering {
		tracked.mayBeOverwritten, r.hasEarlyRetry = true, true
	}
}
