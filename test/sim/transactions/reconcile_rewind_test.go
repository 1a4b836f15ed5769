package transactions

import (
	"bytes"
	"fmt"
	"maps"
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
	"github.com/puvela/twinkv/internal/storage/staging"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// submitJobCommand returns once the job of next is not running.
func (d *disaster) submitJobCommand(shard base.ShardID, next *command.JobCommand) command.Result {
	for {
		if result := d.retryRequest(command.Request{Shard: shard, Command: command.AppendJobCommand(nil, next)}).Result; result.Status != command.StatusJobRunning {
			return result
		}
	}
}

// revertTarget is a snapshot with its keys.
type revertTarget struct {
	epoch  base.Epoch
	values map[string]string
}

func (d *disaster) createRevertTarget() revertTarget {
	return revertTarget{d.CreateSnapshot(time.Minute).Epoch, d.readAllValues()}
}

// commitRewind returns the balances with prefix to target, as `revert` does in sync. With a zero epoch it is a restore without request IDs.
func (d *disaster) commitRewind(prefix string, target revertTarget) {
	d.waitForRewind(d.decideRewind(prefix, target, d.getAccount))
}

// decideRewind is commitRewind for one key in each shard. It returns before the installation.
func (d *disaster) decideRewind(prefix string, target revertTarget, getKey func(base.ShardID) []byte) command.JobID {
	return d.decideRewindOfKeys(prefix, target, func(shard base.ShardID) [][]byte { return [][]byte{getKey(shard)} })
}

// decideRewindOfKeys is decideRewind for any number of keys in each shard.
func (d *disaster) decideRewindOfKeys(prefix string, target revertTarget, listKeys func(base.ShardID) [][]byte) command.JobID {
	writers := make([]command.JobWriter, d.Options.ShardCount)
	descriptor := command.RewindDescriptor{Target: target.epoch, ShardCount: len(writers)}.Encode()
	id := command.JobID(d.GetTime())
	for shard := range base.ShardID(len(writers)) {
		writers[shard].ID = id
		d.submitJobCommand(shard, &command.JobCommand{Operation: command.JobBegin, ID: id, Kind: command.JobRewind, Prefix: []byte(prefix), Descriptor: descriptor})
	}
	compared := d.CreateSnapshot(time.Minute).Epoch
	decision := command.Decision{ID: ^id}
	decision.Version = d.submitJobCommand(0, &command.JobCommand{Operation: command.JobBegin, ID: decision.ID, Kind: command.JobDecision}).Version
	for shard := range base.ShardID(len(writers)) {
		part := command.RewindPart{ComparedEpoch: compared, Rewinds: []command.Rewind{{Prefix: []byte(prefix), First: target.epoch, End: compared, IsFinished: true}}}
		for _, key := range listKeys(shard) {
			if item, value := d.readKey(shard, key), target.values[string(key)]; string(item.Value) != value {
				write := command.Write{Key: key, Value: []byte(value), Delete: value == ""}
				part.Writes = append(part.Writes, command.RewindWrite{Write: write, ReplacedVersion: item.Version})
			}
		}
		d.submitJobCommand(shard, writers[shard].MakeStage(command.AppendRewindPart(nil, &part), false))
		require.Equal(d.t, command.StatusJobPrepared, d.submitJobCommand(shard, writers[shard].MakePrepare(decision)).Status)
	}
	d.submitJobCommand(0, &command.JobCommand{Operation: command.JobDecide, ID: decision.ID, Decision: decision})
	return id
}

func (d *disaster) waitForRewind(id command.JobID) {
	for shard := range base.ShardID(d.Options.ShardCount) {
		d.PollUntil("the installation", time.Minute, func() bool {
			return d.submitJobCommand(shard, &command.JobCommand{Operation: command.JobQuery, ID: id}).Status == command.StatusApplied
		})
	}
}

// runDroppedRewindTest drops the rewind of two retained transfers, which leave the balances 90, 105 and 105.
func runDroppedRewindTest(t *testing.T, isRestore bool, options promotion.PromoteOptions, script func(d *disaster)) {
	runForEachRewindLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		target := d.createRevertTarget()
		if isRestore {
			target.epoch = 0
		}
		d.commitTransfer(0, 1, 10)
		d.commitTransfer(1, 2, 5)
		d.RunFor(3 * time.Second)
		loseTransactions(d, options, func() { d.commitRewind("", target) })
		d.requireBalances(90, 105, 105)
		script(d)
	})
}

func runForEachRewindLoss(t *testing.T, script func(d *disaster, loseTransactions transactionLoss)) {
	t.Parallel()
	for name, loss := range map[string]transactionLoss{"dropped": dropTransactions, "removed": removeRewind, "without entries": dropRewindEntries} {
		t.Run(name, func(t *testing.T) { runDisaster(t, func(d *disaster) { script(d, loss) }) })
	}
}

// removeRewind is a transactionLoss that removes the entries of three shards, and drops those of laggingShard.
func removeRewind(d *disaster, options promotion.PromoteOptions, commitTransactions func()) {
	d.enterAsync()
	primarySite := d.GetTopology().PrimarySite
	d.dropItems(func(i *item) bool {
		return i.shard == laggingShard && i.frame.From.Spec.Site == primarySite && i.frame.To.Spec.Site != primarySite
	})
	commitTransactions()
	d.RunFor(100 * time.Millisecond)
	d.promoteAndExport(options)
	require.Contains(d.t, string(d.removed), "twinkv-rewind-")
}

// dropRewindEntries is dropWithoutEntries for an export that may be merged.
func dropRewindEntries(d *disaster, options promotion.PromoteOptions, commitTransactions func()) {
	dropTransactions(d, options, func() {
		commitTransactions()
		d.rebuildPrimaryNodes()
	})
}

func (d *disaster) rebuildPrimaryNodes() {
	for _, p := range d.GetSiteNodes(d.GetTopology().PrimarySite) {
		d.RunFor(20 * time.Second)
		p.WipeDisk()
		p.Start()
	}
	d.RunFor(20 * time.Second)
}

// watchBalances requires, until the end of the test, that the balances which the leaders would return belong to one state.
func (d *disaster) watchBalances(states ...[3]string) {
	var checkBalances func()
	checkBalances = func() {
		remaining := slices.Clone(states)
		for shard := range base.ShardID(3) {
			if balance, isReadable := d.readLeaderBalance(shard); isReadable {
				remaining = slices.DeleteFunc(remaining, func(state [3]string) bool { return state[shard] != balance })
			}
		}
		if len(remaining) == 0 {
			d.Failf("I16: the readable balances are in none of the states %v", states)
		}
		d.Schedule(500*time.Microsecond, checkBalances)
	}
	checkBalances()
}

var transferredState, revertedState = [3]string{"90", "105", "105"}, [3]string{"100", "100", "100"}

func TestDroppedRevertReturnsInAllShardsAtOnce(t *testing.T) {
	runDroppedRewindTest(t, false, simtest.HeldPromotion, func(d *disaster) {
		d.watchBalances(transferredState, revertedState)
		require.Empty(t, d.applyExports())
		d.requireBalances(100, 100, 100)
	})
}

// One pass finds the boundaries, and one applies each of the two segments.
func TestSmallRevertNeedsNoPassOfItsOwn(t *testing.T) {
	runDroppedRewindTest(t, false, simtest.HeldPromotion, func(d *disaster) {
		_, err := d.exports.TryApply(d.getExports(), false)
		require.NoError(t, err)
		require.LessOrEqual(t, d.exports.PassCount, 3)
		d.requireBalances(100, 100, 100)
	})
}

// Each segment parses the transactions of all others too.
func TestKnownIssueApplyParsesExportForEachRevert(t *testing.T) {
	runDroppedRewindTest(t, false, simtest.HeldPromotion, func(d *disaster) {
		_, err := d.exports.TryApply(d.getExports(), false)
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, 1, d.exports.PassCount) })
	})
}

// The run stops at each of its requests in turn.
func TestInterruptedApplyLeavesRevertInAllShardsOrNone(t *testing.T) {
	runDroppedRewindTest(t, false, simtest.HeldPromotion, func(d *disaster) {
		d.watchBalances(transferredState, revertedState)
		for stepCount, isFinished := 1, false; !isFinished; stepCount++ {
			remainingCount := stepCount
			d.exports.BeforeStep = func(request *failoverpb.Request) bool {
				if len(request.GetReapply().GetCommands()) > 0 {
					remainingCount--
				}
				return remainingCount < 0
			}
			_, err := d.exports.TryApply(d.getExports(), false)
			require.Less(t, stepCount, 100, "error=%v", err)
			if isFinished = err == nil; d.hasLockedShard() {
				d.RunFor(staging.DecisionTimeout + 2*time.Second)
				require.False(t, d.hasLockedShard())
			}
		}
		d.requireBalances(100, 100, 100)
	})
}

func (d *disaster) hasLockedShard() bool {
	for shard := range base.ShardID(d.Options.ShardCount) {
		jobs, _ := d.FindLeader(shard).GetNode().GetStore().GetJobs(shard)
		if _, isLocked := jobs.FindLockingJob(); isLocked {
			return true
		}
	}
	return false
}

// resolveWithRewinds does what `dr conflicts resolve` does.
func (d *disaster) resolveWithRewinds(action command.ReapplyAction, items ...reconcile.WorkItem) []reconcile.Outcome {
	items, err := d.openWorkList().ExtendToRewinds(items)
	require.NoError(d.t, err)
	return d.resolveItems(action, items...)
}

func TestConflictInOneShardRefusesRewindInAllShards(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		t.Run(fmt.Sprint("restore=", isRestore), func(t *testing.T) {
			runDroppedRewindTest(t, isRestore, promotion.PromoteOptions{}, func(d *disaster) {
				d.watchBalances(transferredState, revertedState)
				d.commitWrites(d.makePut(1, 105))
				require.Equal(t, slices.Repeat([]reconcile.Reason{reconcile.ReasonRestoreDropped}, 4), d.applyExports())
				items := d.listOpenItems()
				require.Equal(t, []reconcile.Outcome{reconcile.OutcomePartsMissing}, d.resolveItems(command.ReapplyForce, items[0]))
				d.requireBalances(90, 105, 105)
				if items[0].ID.IsMerged {
					_, err := d.openWorkList().ExtendToRewinds(items[:1])
					require.ErrorIs(t, err, reconcile.ErrMergedRewind)
				} else {
					items = items[:1]
				}
				require.Equal(t, slices.Repeat([]reconcile.Outcome{reconcile.OutcomeApplied}, 4), d.resolveWithRewinds(command.ReapplyForce, items...))
				d.requireBalances(100, 100, 100)
			})
		})
	}
}

func TestRevertWithoutExportOfOneShardDoesNotReturn(t *testing.T) {
	runDroppedRewindTest(t, false, simtest.HeldPromotion, func(d *disaster) {
		lines := bytes.SplitAfter(d.getExports(), []byte("\n"))
		lines = slices.DeleteFunc(lines, func(line []byte) bool { return bytes.Contains(line, []byte(`"shard":1,`)) })
		require.Len(t, d.exports.ApplyExport(bytes.Join(lines, nil)), 3)
		d.exports.ResumeWrites()
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomePartsMissing}, slices.Compact(d.resolveItems(command.ReapplyForce, d.listOpenItems()...)))
		require.Len(t, d.applyExports(), 4)
		d.requireBalances(90, 105, 105)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, slices.Compact(d.resolveItems(command.ReapplyForce, d.listOpenItems()...)))
		d.requireBalances(100, 100, 100)
	})
}

func TestApplyContinuesAfterDiscardedRevert(t *testing.T) {
	runForEachRewindLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		target := d.createRevertTarget()
		d.commitTransfer(0, 1, 10)
		d.RunFor(3 * time.Second)
		loseTransactions(d, promotion.PromoteOptions{}, func() { d.commitRewind("", target) })
		lines := bytes.SplitAfter(d.getExports(), []byte("\n"))
		d.exports.ApplyExport(bytes.Join(slices.DeleteFunc(lines, func(line []byte) bool { return bytes.Contains(line, []byte(`"shard":1,`)) }), nil))
		require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, slices.Compact(d.resolveItems(command.ReapplyDiscard, d.listOpenItems()...)))

		require.Equal(d.t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, d.applyExports())
		require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, d.listOpenItems()...))
		require.Empty(d.t, d.applyExports())
		d.requireBalances(90, 110, 100)
	})
}

// Each transfer needs the balance that the preceding revert has left.
func TestTransfersAroundDroppedRevertsKeepTheirOrder(t *testing.T) {
	t.Parallel()
	for name, isHeld := range map[string]bool{"apply": true, "resolve": false} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				var expected map[string]string
				dropTransactions(d, promotion.PromoteOptions{HoldWrites: isHeld}, func() {
					for amount := range int64(2) {
						d.commitTransfer(1, 2, 1)
						target := d.createRevertTarget()
						d.commitTransfer(0, 1, initialBalance-amount)
						d.RunFor(50 * time.Millisecond)
						d.commitRewind("", target)
						d.commitTransfer(0, 2, 1)
						d.commitWrites(d.makeAddition(1, 7))
					}
					expected = d.readAllValues()
				})
				if !isHeld {
					d.commitWrites(d.makeNote(1, "unrelated", "1"))
					expected[string(d.makeKey(1, "unrelated"))] = "1"
				}
				require.Equal(t, isHeld, len(d.applyExports()) == 0)
				require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
				require.True(t, maps.Equal(expected, d.readAllValues()), "%v, expected %v", d.readAllValues(), expected)
			})
		})
	}
}

// readLeaderBalance returns what a get would, without advancing the time.
func (d *disaster) readLeaderBalance(shard base.ShardID) (balance string, isReadable bool) {
	return d.readLeaderValue(shard, d.getAccount(shard))
}

func (d *disaster) readLeaderValue(shard base.ShardID, key []byte) (value string, isReadable bool) {
	leader := d.FindLeader(shard)
	if leader == nil {
		return "", false
	}
	page, err := leader.GetNode().GetStore().Query(shard, &command.Query{Kind: command.QueryGet, Key: key})
	return string(append(page.Items, command.Item{})[0].Value), err == nil
}
