package transactions

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runMergedRevertsTest drops two reverts, which take the balances of shard 0 and d.other from 2 to 1 and then to 0. Shard 0 has lost
// its entries and its history, so its export has both in one transaction.
func runMergedRevertsTest(t *testing.T, options promotion.PromoteOptions, betweenReverts, script func(d *disaster)) {
	t.Parallel()
	clusterOptions := simtest.MakeForgetfulOptions()
	clusterOptions.Seed, clusterOptions.NodeCount, clusterOptions.ShardCount = *simtest.FirstSeed, 6, 6
	simtest.RunScenario(t, clusterOptions, func(c *sim.Cluster) {
		d := &disaster{fixture: &fixture{Cluster: c, t: t}, exports: simtest.NewReconciledShard(t, c)}
		simtest.CutLinkUntilAsync(c)
		c.RunFor(20 * time.Second)
		hosts := c.SelectProcesses(func(p *sim.Process) bool { return p.GetGroup(0) != nil })
		d.other = d.findShard(func(leader, _ *sim.Process) bool { return !slices.Contains(hosts, leader) })
		var targets []revertTarget
		for balance := range int64(3) {
			d.commitWrites(d.makePut(0, balance))
			d.commitWrites(d.makePut(d.other, balance))
			targets = append(targets, d.createRevertTarget())
		}
		d.commitRewind("", targets[1])
		betweenReverts(d)
		d.commitRewind("", targets[0])
		for range 100 {
			d.commitWrites(d.makeNote(0, "note", strings.Repeat("x", 1000)))
		}
		simtest.AllowHistoryLoss(c)
		for _, level := range []space.Level{space.LevelFull, space.LevelNormal} {
			for _, p := range hosts {
				p.DiskUsage.Level = level
			}
			c.RunFor(30 * time.Second)
		}
		d.promoteAndExport(options)
		script(d)
	})
}

// listAppliedStates returns the balances of shard 0 and d.other that reads could see during an apply without conflicts.
func (d *disaster) listAppliedStates() (states [][2]string) {
	d.exports.BeforeStep = func(*failoverpb.Request) bool {
		merged, isMergedReadable := d.readLeaderBalance(0)
		if separate, isReadable := d.readLeaderBalance(d.other); isMergedReadable && isReadable {
			states = slices.Compact(append(states, [2]string{merged, separate}))
		}
		return false
	}
	summary, err := d.exports.TryApply(d.getExports(), false)
	require.NoError(d.t, err)
	require.Empty(d.t, summary.Conflicts)
	require.Equal(d.t, []string{"0", "0"}, []string{d.readNote(0, "balance"), d.readNote(d.other, "balance")})
	return states
}

func TestRevertsThatOneShardHasMergedReturnTogether(t *testing.T) {
	var addition command.Request
	runMergedRevertsTest(t, simtest.HeldPromotion, func(d *disaster) { addition = d.commitWrites(d.makeAddition(d.other, 5)) }, func(d *disaster) {
		summary, err := d.exports.TryApply(d.getExports(), true)
		require.NoError(t, err)
		require.Empty(t, summary.Conflicts)
		for _, state := range d.listAppliedStates() {
			require.True(t, state[0] == "" || state == [2]string{"0", "0"}, "balances=%q", state)
		}
		require.Empty(t, d.applyExports())
		d.exports.ResumeWrites()
		require.False(t, d.retryRequest(addition).Result.Replayed)
		require.Equal(t, "5", d.readNote(d.other, "balance"))
	})
}

// Only the transaction between the reverts has a conflict of its own.
func TestConflictBetweenMergedRevertsRefusesBoth(t *testing.T) {
	runMergedRevertsTest(t, promotion.PromoteOptions{}, func(d *disaster) { d.commitWrites(d.makeNote(d.other, "note", "dropped")) }, func(d *disaster) {
		d.commitWrites(d.makeNote(d.other, "note", "current"))
		require.Len(t, d.applyExports(), d.Options.ShardCount)
		require.Equal(t, []string{"", "2"}, []string{d.readNote(0, "balance"), d.readNote(d.other, "balance")})
		require.Len(t, slices.Compact(d.resolveWithRewinds(command.ReapplyForce, d.listOpenItems()...)), 1)
		require.Equal(t, []string{"0", "0", "dropped"}, []string{d.readNote(0, "balance"), d.readNote(d.other, "balance"), d.readNote(d.other, "note")})
	})
}

// The multi-tag transaction builds on the first revert, and no shard can merge it.
func TestKnownIssueApplyShowsPartOfSecondMergedRevert(t *testing.T) {
	commitMultiTag := func(d *disaster) {
		d.commitWrites(d.makeAddition(d.other, 0), command.Write{Key: d.makeOtherTagKey(), Value: []byte("1")})
		d.waitUntilForgotten()
	}
	runMergedRevertsTest(t, simtest.HeldPromotion, commitMultiTag, func(d *disaster) {
		states := d.listAppliedStates()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotContains(t, states, [2]string{"0", "1"}) })
	})
}

// makeOtherTagKey returns a key of d.other with another tag than its balance.
func (d *disaster) makeOtherTagKey() []byte {
	for index := 0; ; index++ {
		if key := fmt.Append(nil, "key", index); topology.ComputeShard(key, d.Options.ShardCount) == d.other {
			return key
		}
	}
}
