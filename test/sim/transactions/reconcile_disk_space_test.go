package transactions

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/reconcile"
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

func TestKnownIssueFullDiskMakesAsyncTransfersConflicts(t *testing.T) {
	applyAfterLackOfSpace(t, space.LevelFull, func(_ *disaster, conflicts []reconcile.Reason) {
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, conflicts) })
	})
}
