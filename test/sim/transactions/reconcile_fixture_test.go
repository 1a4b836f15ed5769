package transactions

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// disaster is a fixture that loses its primary site.
type disaster struct {
	*fixture
	exports *simtest.ReconciledShard
	// removed and dropped are the exports of the last promotion.
	removed, dropped []byte
}

func newDisaster(t *testing.T, c *sim.Cluster) *disaster {
	d := &disaster{fixture: &fixture{Cluster: c, t: t, other: 1, third: 2}, exports: simtest.NewReconciledShard(t, c)}
	c.CreateSnapshot(time.Minute)
	d.requireApplied(d.startWrite(d.makeAddition(0, initialBalance), d.makeAddition(1, initialBalance), d.makeAddition(2, initialBalance)))
	d.waitUntilForgotten()
	return d
}

func runDisaster(t *testing.T, script func(d *disaster)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 4}, func(c *sim.Cluster) { script(newDisaster(t, c)) })
}

// runVersion5Disaster is runDisaster with the history of version.V5. Only the secondary site has this binary, which a promotion needs.
func runVersion5Disaster(t *testing.T, script func(d *disaster)) {
	t.Parallel()
	options := sim.Options{Seed: *simtest.FirstSeed, ShardCount: 4, Versions: version.Range{Min: version.V4, Max: version.V5}}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		for _, p := range c.GetSite(simtest.West) {
			p.Kill()
			p.Versions = version.Range{}
			p.Start()
		}
		c.WaitUntilSettled()
		script(newDisaster(t, c))
	})
}

// enterAsync returns at a time from which a consistent promotion removes the writes of the next 100 ms.
func (d *disaster) enterAsync() {
	d.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	d.RunFor(4 * time.Second)
	d.WaitBetweenSnapshotRounds()
}

// promoteAndExport destroys the primary site.
func (d *disaster) promoteAndExport(options promotion.PromoteOptions) {
	site, removals := d.GetTopology().PrimarySite, sim.RemovalRecorder{}
	if !options.KeepsAllWrites {
		options.CreateExport = removals.CreateExport
	}
	d.exports.PromoteAfterLoss(site, options)
	var removed bytes.Buffer
	plan := d.ReadPlan()
	writer := exportfile.NewWriter(&removed, exportfile.MakeOrigin(plan))
	for _, transaction := range removals[plan.Report.Removal.GetExportPath()] {
		require.NoError(d.t, writer.WriteRemoval(transaction.Shard, &transaction.Reapplication))
	}
	require.NoError(d.t, writer.Flush())
	var summary *reconcile.Summary
	d.removed = removed.Bytes()
	d.dropped, summary = d.exports.ExportDisks(d.GetSiteNodes(site)...)
	require.Empty(d.t, summary.Unreadable)
}

// rejoinOldSite follows promoteAndExport, and returns in sync.
func (d *disaster) rejoinOldSite() {
	d.Rejoin(1 - d.GetTopology().PrimarySite)
	d.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	d.WaitUntilSettled()
}

func (d *disaster) getExports() []byte { return bytes.Join([][]byte{d.removed, d.dropped}, nil) }

func (d *disaster) applyExports() []reconcile.Reason { return d.exports.ApplyExport(d.getExports()) }

// transactionLoss runs commitTransactions, and takes them back in a promotion with options.
type transactionLoss func(d *disaster, options promotion.PromoteOptions, commitTransactions func())

func dropTransactions(d *disaster, options promotion.PromoteOptions, commitTransactions func()) {
	defer simtest.CutLinkUntilAsync(d.Cluster)()
	commitTransactions()
	d.RunFor(50 * time.Millisecond)
	d.promoteAndExport(options)
}

func removeTransactions(d *disaster, options promotion.PromoteOptions, commitTransactions func()) {
	d.enterAsync()
	commitTransactions()
	d.RunFor(100 * time.Millisecond)
	d.promoteAndExport(options)
	require.Contains(d.t, string(d.removed), `"part"`)
}

const laggingShard base.ShardID = 2

// removeSlowTransactions is removeTransactions for any duration. The secondary site receives no entries of laggingShard, so it
// completes no later snapshot.
func removeSlowTransactions(d *disaster, options promotion.PromoteOptions, commitTransactions func()) {
	var lag *rule
	removeTransactions(d, options, func() {
		primarySite := d.GetTopology().PrimarySite
		lag = d.dropItems(func(i *item) bool {
			return i.shard == laggingShard && i.frame.From.Spec.Site == primarySite && i.frame.To.Spec.Site != primarySite
		})
		d.commitWrites(d.makeNote(laggingShard, "note", "dropped"))
		commitTransactions()
	})
	lag.release()
}

// dropWithoutEntries leaves the old site with the keys and the history of its shards, and none of the dropped entries.
func dropWithoutEntries(d *disaster, options promotion.PromoteOptions, commitTransactions func()) {
	dropTransactions(d, options, func() {
		commitTransactions()
		d.rebuildPrimaryNodes()
	})
	require.Contains(d.t, string(d.dropped), `"lacks_rejections"`)
}

func runForEachLoss(t *testing.T, script func(d *disaster, loseTransactions transactionLoss)) {
	t.Parallel()
	for name, loss := range map[string]transactionLoss{"dropped": dropTransactions, "removed": removeTransactions, "without entries": dropWithoutEntries} {
		t.Run(name, func(t *testing.T) { runDisaster(t, func(d *disaster) { script(d, loss) }) })
	}
}

func (d *disaster) makeKey(shard base.ShardID, name string) []byte {
	return append(d.GetKeyPrefix(shard), name...)
}

func (d *disaster) makeNote(shard base.ShardID, name, value string) command.Write {
	return command.Write{Key: d.makeKey(shard, name), Value: []byte(value)}
}

// commitWrites waits for a leader, and returns the request.
func (d *disaster) commitWrites(writes ...command.Write) command.Request {
	d.t.Helper()
	request := d.makeRequest(command.Command{Writes: writes})
	require.Equal(d.t, command.StatusApplied, d.retryRequest(request).Result.Status)
	return request
}

func (d *disaster) commitTransfer(source, target base.ShardID, amount int64, writes ...command.Write) command.Request {
	d.t.Helper()
	return d.commitWrites(append([]command.Write{d.makeAddition(source, -amount), d.makeAddition(target, amount)}, writes...)...)
}

// readItem returns the zero value for an absent key.
func (d *disaster) readItem(shard base.ShardID, name string) command.Item {
	return d.readKey(shard, d.makeKey(shard, name))
}

func (d *disaster) readKey(shard base.ShardID, key []byte) command.Item {
	response := d.retryRequest(command.Request{Shard: shard, Query: command.Query{Kind: command.QueryGet, Key: key}})
	return append(response.Page.Items, command.Item{})[0]
}

func (d *disaster) readNote(shard base.ShardID, name string) string {
	return string(d.readItem(shard, name).Value)
}

// readAllValues returns the keys of all shards.
func (d *disaster) readAllValues() map[string]string {
	values := map[string]string{}
	for shard := range base.ShardID(d.Options.ShardCount) {
		for query, hasMore := (command.Query{Kind: command.QueryScan}), true; hasMore; {
			page := d.retryRequest(command.Request{Shard: shard, Query: query}).Page
			for _, item := range page.Items {
				values[string(item.Key)], query.After = string(item.Value), item.Key
			}
			hasMore = page.HasMore
		}
	}
	return values
}

func (d *disaster) openWorkList() *reconcile.WorkList {
	list, err := reconcile.OpenWorkList(d.NewCoordinator(nil), d.ReadPlan(), d.WaitForLeaders)
	require.NoError(d.t, err)
	return list
}

func (d *disaster) listOpenItems() []reconcile.WorkItem {
	items, err := d.openWorkList().ListItems(func(item *reconcile.WorkItem) bool { return item.State == reapply.ItemOpen })
	require.NoError(d.t, err)
	for _, item := range items {
		parsed, err := reconcile.ParseConflictID(fmt.Sprint(item.GetID()))
		require.NoError(d.t, err)
		require.Equal(d.t, item.GetID(), parsed)
	}
	return items
}

// resolveItems returns the outcomes in the order of items.
func (d *disaster) resolveItems(action command.ReapplyAction, items ...reconcile.WorkItem) (outcomes []reconcile.Outcome) {
	var ids []reconcile.ConflictID
	for _, item := range items {
		ids = append(ids, item.GetID())
	}
	current, err := d.openWorkList().FindItems(ids)
	require.NoError(d.t, err)
	resolved, err := d.openWorkList().Resolve(current, action, command.Resolution{Actor: "test", Reason: "checked"})
	require.NoError(d.t, err)
	d.Logf("RESOLVED %v", resolved)
	for _, item := range items {
		for _, next := range resolved {
			if next.ID == item.GetID() {
				outcomes = append(outcomes, next.Outcome)
			}
		}
	}
	return outcomes
}
