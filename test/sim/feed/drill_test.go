package feed

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// drill runs the operations of two sites under a contended workload. No disk is lost, so no error of a consumer is excused.
type drill struct {
	*simtest.ReconciledShard
	workload      *workload
	isPartialKept bool
	// hasLargeValues gives the consumers a buffer of a few values.
	hasLargeValues bool
}

func (d *drill) runWorkload(maxDuration time.Duration) {
	d.RunFor(d.DrawDuration(0, maxDuration))
	d.workload.startBurst()
	d.RunFor(d.DrawDuration(0, 10*time.Millisecond))
}

func (d *drill) crashNodes() {
	nodes := sim.DrawItem(d.Cluster, [][]*sim.Process{{sim.DrawItem(d.Cluster, d.GetNodes())}, d.GetSiteNodes(d.GetTopology().PrimarySite.GetOther()), d.GetNodes()})
	for _, p := range nodes {
		d.Crash(p)
	}
	d.runWorkload(3 * time.Second)
	for _, p := range nodes {
		p.Start()
	}
}

func (d *drill) drainNode() {
	name := sim.DrawItem(d.Cluster, d.GetNodes()).Spec.Name
	d.RunAdmin(&twinkvv1.DrainNodeRequest{Name: name})
	d.runWorkload(8 * time.Second)
	d.RunAdmin(&twinkvv1.DrainNodeRequest{Name: name, Cancel: true})
}

func (d *drill) cutLink() {
	defer d.Network.CutLink()()
	d.runWorkload(10 * time.Second)
}

func (d *drill) switchOver() {
	site := d.GetTopology().PrimarySite.GetOther()
	d.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[site]})
	simtest.WaitForSwitchoverEnd(d.Cluster, site)
}

// loseSite cuts the link node by node, so the secondary site has some writes after its last complete snapshot.
func (d *drill) loseSite() {
	site, heals := d.GetTopology().PrimarySite, []func(){}
	if d.DrawChance(0.7) {
		d.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		d.runWorkload(4 * time.Second)
	}
	for _, p := range d.GetSiteNodes(site.GetOther()) {
		d.runWorkload(sim.DrawItem(d.Cluster, []time.Duration{10 * time.Millisecond, time.Second}))
		heals = append(heals, d.Network.Block(d.GetSite(site), []*sim.Process{p}))
	}
	heals = append(heals, d.Network.CutLink())
	d.runWorkload(sim.DrawItem(d.Cluster, []time.Duration{time.Millisecond, 10 * time.Second}))
	for range d.Random.IntN(100) {
		d.workload.submitCommand(command.Command{Writes: []command.Write{makeDeposit(d.Random.IntN(poolCount))}})
		d.workload.submitTransfer()
		d.RunFor(d.DrawDuration(0, time.Millisecond))
	}
	options, removals := promotion.PromoteOptions{KeepsAllWrites: d.DrawChance(0.3), ConfirmDataLoss: sim.ClusterName}, sim.RemovalRecorder{}
	if !options.KeepsAllWrites {
		options.Exports = removals
	}
	d.PromoteAfterLoss(site, options)
	d.isPartialKept = d.isPartialKept || d.ReadPlan().Report.MultiTagTransactions != verdict.TransactionsWhole
	d.runWorkload(3 * time.Second)
	d.applyExports(site, removals)
	for _, heal := range heals {
		heal()
	}
	d.Rejoin(site)
	d.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
}

func (d *drill) applyExports(lostSite base.SiteID, removals sim.RemovalRecorder) {
	var file bytes.Buffer
	plan := d.ReadPlan()
	writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(plan))
	for _, transaction := range removals[plan.Report.Removal.GetExportPath()] {
		require.NoError(d.T, writer.WriteRemoval(transaction.Shard, &transaction.Reapplication))
	}
	require.NoError(d.T, writer.Flush())
	dropped, _ := d.ExportDisks(d.GetSiteNodes(lostSite)...)
	d.PartSize = sim.DrawItem(d.Cluster, []int{0, 300})
	d.BeforeStep = func(*failoverpb.Request) bool { // The reapplied additions meet the intents of these transfers, and the end of a window.
		for range 3 {
			d.Schedule(d.DrawDuration(0, 2*time.Millisecond), d.workload.submitTransfer)
		}
		d.Schedule(d.DrawDuration(0, 2*time.Millisecond), func() { d.RequestSnapshot(func(base.Snapshot) {}) })
		return false
	}
	if _, err := d.TryApply(append(file.Bytes(), dropped...), false); err != nil {
		d.Failf("apply: %v", err)
	}
}

func (d *drill) runSteps() {
	consumers := startConsumers(d.Cluster, Options{MayBePartial: func() bool { return d.isPartialKept }}, "{account1}/", "{account")
	d.workload = startWorkload(d.Cluster)
	if d.hasLargeValues {
		d.workload.maxNoteSize = 5000
		for _, consumer := range consumers {
			consumer.BufferSize = sim.DrawItem(d.Cluster, []int{1 << 10, 16 << 10}) // It applies from the next crash on.
		}
	}
	steps := []func(){d.crashNodes, d.drainNode, d.cutLink, d.switchOver, d.loseSite, sim.DrawItem(d.Cluster, []func(){d.crashNodes, d.loseSite})}
	for _, index := range d.Random.Perm(len(steps)) {
		d.runWorkload(2 * time.Second)
		steps[index]()
		d.WaitUntilSettled()
	}
	d.workload.isStopped = true
	checkConsumers(consumers)
}

func drawDrillOptions(seed uint64) sim.Options {
	options := drawOptions(seed)
	options.NodeCount, options.ShardCount, options.Settings.LinkBitsPerSecond = max(options.NodeCount, 3), options.ShardCount+1, 1e10
	return options
}

func TestRandomDrillsKeepFeedExact(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		(&drill{ReconciledShard: simtest.NewReconciledShard(t, c)}).runSteps()
	}, drawDrillOptions)
}

// The consumers drop values and read them again, at whichever replica then answers.
func TestRandomDrillsKeepLargeValuesExactInSmallBuffer(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		(&drill{ReconciledShard: simtest.NewReconciledShard(t, c), hasLargeValues: true}).runSteps()
	}, drawDrillOptions)
}
