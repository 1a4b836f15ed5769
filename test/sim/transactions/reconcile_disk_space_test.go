package transactions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// applyAfterLackOfSpace keeps the primary disks at level for a part of an outage with 100 transfers, and then loses their site.
func applyAfterLackOfSpace(t *testing.T, level space.Level, checkResult func(d *disaster, conflicts []reconcile.Reason)) {
	t.Parallel()
	options := simtest.MakeForgetfulOptions()
	options.Seed, options.ShardCount = 1, 4
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		d := newDisaster(t, c)
		simtest.CutLinkUntilAsync(c)
		for range 100 {
			d.commitTransfer(0, 1, 1, d.makeNote(0, "note", strings.Repeat("x", 1000)))
		}
		simtest.SetTemporaryDiskLevel(c, level)
		d.exports.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := d.exports.ExportDisks(d.GetSiteNodes(simtest.East)...)
		checkResult(d, d.exports.ApplyExport(file))
	})
}

func TestLowDiskKeepsAsyncTransfersRecoverable(t *testing.T) {
	applyAfterLackOfSpace(t, space.LevelLow, func(d *disaster, conflicts []reconcile.Reason) {
		require.Empty(t, conflicts)
		d.requireBalances(0, 200)
	})
}

func TestFullDiskKeepsAsyncTransfersRecoverable(t *testing.T) {
	applyAfterLackOfSpace(t, space.LevelFull, func(d *disaster, conflicts []reconcile.Reason) {
		require.Empty(t, conflicts)
		d.requireBalances(0, 200)
	})
}

// The return of the link and drop_async_history each end the retention of a full site.
func TestFullDiskReleasesAsyncHistory(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		t.Run(fmt.Sprint("isDropped=", isDropped), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				healLink := simtest.CutLinkUntilAsync(d.Cluster)
				d.commitTransfer(0, 1, 1)
				hasHistory := func() bool {
					state, _ := d.FindLeader(0).GetNode().GetStore().GetShardState(0)
					return state.HistoryStart <= state.GetLastCommandEpoch()
				}
				for _, p := range d.GetSiteNodes(simtest.East) {
					p.DiskUsage.Level, p.HasLackedSpace = space.LevelFull, true
				}
				d.RunFor(30 * time.Second)
				require.True(t, hasHistory())
				if isDropped {
					simtest.AllowHistoryLoss(d.Cluster)
				} else {
					healLink()
				}
				d.RunFor(30 * time.Second)
				require.False(t, hasHistory())
				for _, p := range d.GetSiteNodes(simtest.East) {
					p.DiskUsage.Level = space.LevelNormal
				}
			})
		})
	}
}

// Neither the restarted controllers nor the restarted nodes know the floor.
func TestKnownIssueFullDiskKeepsSyncHistoryAfterRestarts(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		getState := func(p *sim.Process) kv.ShardState {
			state, _ := p.GetNode().GetStore().GetShardState(0)
			return state
		}
		d.commitTransfer(0, 1, 1)
		leader := d.FindLeader(0)
		syncState := getState(leader)
		d.RunFor(5 * time.Second)
		healLink := simtest.CutLinkUntilAsync(d.Cluster)
		d.commitTransfer(0, 1, 1)
		for _, p := range append(d.GetControllers(), leader) {
			p.Kill()
			d.RunFor(time.Second)
			p.Start()
			d.RunFor(10 * time.Second)
		}
		leader.DiskUsage.Level, leader.HasLackedSpace = space.LevelFull, true
		d.RunFor(30 * time.Second)
		state := getState(leader)
		require.LessOrEqual(t, state.HistoryStart, state.GetLastCommandEpoch())
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, state.HistoryStart, syncState.GetLastCommandEpoch()) })
		leader.DiskUsage.Level = space.LevelNormal
		healLink()
	})
}
