package sim

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// ReportState gives the report of a client that needs no signature to each running storage node of site, and waits until they have stored it.
func (c *Cluster) ReportState(site base.SiteID, generation base.Generation, id base.StateID) {
	c.DeliverStateReport(site, command.StateReport{Generation: generation, StateID: id})
}

// DeliverStateReport is ReportState for any report. It sets the ClusterID.
func (c *Cluster) DeliverStateReport(site base.SiteID, report command.StateReport) {
	pendingCount := 0
	for _, p := range c.GetSiteNodes(site) {
		p.Call(func() {
			pendingCount++
			report.ClusterID = p.GetNode().GetIdentity().ClusterID
			p.GetNode().NoteClientState(report, func() { pendingCount-- })
		})
	}
	c.RunUntil(time.Second, func() bool { return pendingCount == 0 })
}

// operatorInput is what the operator of a random promotion enters, and on which machine.
type operatorInput struct {
	fence promotion.FenceOptions
	// mayBeFalse is set if the evidence was made earlier or lower than the truth.
	mayBeFalse bool
	// clockOffset is the error of that machine's wall clock.
	clockOffset time.Duration
}

// drawOperatorInput returns none, one or both kinds of evidence about a site that stopped at stoppedAt.
func (c *Cluster) drawOperatorInput(stoppedAt time.Time, highestAcked base.StateID, survivors []*Process) operatorInput {
	input := operatorInput{fence: promotion.FenceOptions{ClusterName: ClusterName}, mayBeFalse: c.DrawChance(0.3)}
	if c.DrawChance(0.5) {
		input.clockOffset = DrawItem(c, survivors).WallOffset
	}
	if input.mayBeFalse {
		stoppedAt = stoppedAt.Add(-c.DrawDuration(0, 8*time.Second))
		highestAcked -= min(highestAcked-1, base.StateID(1+c.Random.IntN(5)/3))
	}
	if c.DrawChance(0.6) {
		input.fence.PrimaryStoppedAt = stoppedAt
	}
	if c.DrawChance(0.5) {
		input.fence.HighestAckedStateID = highestAcked
	}
	return input
}

// SkewSiteClocks gives all wall clocks of site the same error, as a wrong time server does.
func (c *Cluster) SkewSiteClocks(site base.SiteID, offset time.Duration) {
	c.RecordFault("site clock skew", []any{SiteNames[site], offset})
	for _, p := range c.GetSite(site) {
		p.WallOffset = offset
	}
}

// ScheduleRollback copies the disks of both secondary members of shard 0 after delay. The returned function
// restarts those that are in site and still have the same store from their copies.
func (c *Cluster) ScheduleRollback(delay time.Duration) (rollBack func(site base.SiteID)) {
	layout := c.GetLayout(0)
	partners := slices.Clone(layout[2:])
	var backups []Backup
	c.Schedule(delay, func() {
		for _, p := range partners {
			backups = append(backups, p.CopyDisk())
		}
	})
	return func(site base.SiteID) {
		for i, backup := range backups {
			if p := partners[i]; p.Spec.Site == site && !p.IsDamaged && p.Store == backup.store {
				p.RestoreDisk(backup)
				p.Start()
			}
		}
	}
}

// amendByClients verifies that a promotion is wrong only if it is attested and nothing could refute the operator. It
// then delivers the clients' reports, and returns the amended report.
func (c *Cluster) amendByClients(report *twinkvv1.PromotionReport, highestAcked base.StateID, mayBeWrong bool) *twinkvv1.PromotionReport {
	isAssumptionFalse := c.checkProof(report)
	if uint64(highestAcked) <= report.HighestAckedStateId {
		return report
	}
	mayBeWrong = mayBeWrong && report.Basis == verdict.BasisAttested
	if !mayBeWrong && !isAssumptionFalse {
		c.Failf("I8: a client received stateID=%d, which the report rules out: %v", highestAcked, report)
	}
	c.ReportState(base.SiteID(slices.Index(SiteNames[:], report.PromotedSite)), base.Generation(report.Generation-1), highestAcked)
	plan, err := c.NewCoordinator(nil).ReadPlan()
	if err != nil || len(plan.Report.Amendments) == 0 {
		c.Failf("I8: a client reported stateID=%d, but the report is not amended: error=%v report={%v}", highestAcked, err, plan.GetReport())
	}
	c.Counts["promotion amended by a client"]++
	return plan.Report
}

// amendByFencedDisks verifies that only a false stop time hides a state of fencedSite from a promotion during a
// switchover. It then records what an export from that site would find, and returns the amended report.
func (c *Cluster) amendByFencedDisks(
	report *twinkvv1.PromotionReport, fencedSite base.SiteID, mayBeFalse bool,
) *twinkvv1.PromotionReport {
	if report.HighestFencedSiteStateId == 0 {
		return report
	}
	var summary reconcile.Summary
	for _, p := range c.GetSiteNodes(fencedSite) {
		summary.HighestStateID = max(summary.HighestStateID, p.InspectDisk().Identity.StateID)
	}
	if uint64(summary.HighestStateID) <= report.HighestFencedSiteStateId {
		return report
	}
	if !mayBeFalse || report.Basis != verdict.BasisAttested {
		c.Failf("I8: the fenced site activated stateID=%d, which the report rules out: %v", summary.HighestStateID, report)
	}
	if _, err := reconcile.RecordExport(c.NewCoordinator(nil), c.ReadPlan(), &summary); err != nil {
		c.Failf("record the export: %v", err)
	}
	return c.ReadPlan().Report
}
