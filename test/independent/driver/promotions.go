package driver

import (
	"os"
	"path/filepath"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

// stopPrimarySite returns the time by which the site and the processes others had stopped.
func (d *driver) stopPrimarySite(others ...string) time.Time {
	d.runDev(append([]string{"kill", d.healthy.PrimarySite}, others...)...)
	return time.Now()
}

func (d *driver) promoteInSync(evidence Evidence, expectedVerdict string) {
	d.followRunbook(PromotionRequest{Evidence: evidence, StoppedAt: d.stopPrimarySite(), ExpectedVerdict: expectedVerdict})
}

// promoteInAsync loses the primary site after it has acknowledged writes that the secondary never heard of.
func (d *driver) promoteInAsync(evidence Evidence) {
	request := PromotionRequest{Evidence: evidence, ExpectedVerdict: record.VerdictPossibleDataLoss}
	d.separateSites(func() {
		d.waitForAsyncAcknowledgments()
		request.StoppedAt = d.stopPrimarySite()
	})
	d.followRunbook(request)
}

// promoteDuringStall loses the primary site around the instant of the switch to async.
func (d *driver) promoteDuringStall() {
	request := PromotionRequest{Evidence: EvidenceStopTime}
	d.separateSites(func() {
		d.sleepFor(d.getAsyncAfter() * 3 / 4)
		d.sleepUpTo(d.getAsyncAfter() / 2)
		request.StoppedAt = d.stopPrimarySite()
	})
	d.followRunbook(request)
}

// promoteAfterOutage loses the primary site as soon as the status, after an outage, has reached mode.
func (d *driver) promoteAfterOutage(mode string) {
	d.separateSites(func() {
		d.waitForMode("async")
		d.sleepFor(2 * d.getAsyncAfter())
	})
	d.waitForStatus("mode "+mode, func(current status) bool { return current.Mode == mode || current.Mode == "sync" })
	request := PromotionRequest{Evidence: EvidenceStopTime, StoppedAt: d.stopPrimarySite()}
	if mode == "sync" {
		request.ExpectedVerdict = record.VerdictNoDataLoss
	}
	d.followRunbook(request)
}

func (d *driver) promoteRunningPrimary() { d.followRunbook(PromotionRequest{Evidence: EvidenceNone}) }

// promoteAcrossCutLink fences a running primary site, in sync or in async, that cannot hear of the promotion.
func (d *driver) promoteAcrossCutLink() {
	var report *record.Promotion
	d.separateSites(func() {
		d.sleepUpTo(2 * d.getAsyncAfter())
		report = d.promoteAndWait(PromotionRequest{Evidence: EvidenceNone})
		d.sleepFor(d.getAsyncAfter())
	})
	d.rejoinOldSite(report)
}

func (d *driver) promoteWithMissingNode() {
	name := d.chooseProcess(d.healthy.SecondarySite, roleStorage).Name
	d.followRunbook(PromotionRequest{
		Evidence: EvidenceStateID, StoppedAt: d.stopPrimarySite(name), ExpectedVerdict: record.VerdictPossibleDataLoss, MaySplitTransactions: true,
	}, name)
}

func (d *driver) followRunbook(request PromotionRequest, lateNodes ...string) {
	d.rejoinOldSite(d.promoteAndWait(request), lateNodes...)
}

// promoteAndWait returns the report once every shard serves, or nil if the driver has stopped.
func (d *driver) promoteAndWait(request PromotionRequest) *record.Promotion {
	request.ClusterName = d.healthy.ClusterName
	report, err := d.PromoteSecondary(d.ctx, request)
	if d.checkError(err); err != nil {
		return nil
	}
	d.Logger.Info("promoted", "verdict", report.Verdict, "basis", report.Basis, "consistent", report.Consistent,
		"last_state_id", report.LastStateID, "possibly_missing_state_ids", report.PossiblyMissingStateIDs)
	d.waitForStatus("every shard serving", func(current status) bool {
		return current.PrimarySite == d.healthy.SecondarySite && current.ServingShardCount == current.ShardCount
	})
	d.checkError(d.Transfers.RecordPromotion(d.ctx))
	return report
}

// promoteWithThirdVoters loses the primary site while the secondary voters are learners, or get their votes back.
func (d *driver) promoteWithThirdVoters() {
	d.separateSites(d.waitForThirdVoters)
	d.sleepUpTo(8 * time.Second) // The votes return once the link has been up for 5 s.
	d.followRunbook(PromotionRequest{Evidence: EvidenceStopTime, StoppedAt: d.stopPrimarySite()})
}

// promoteDuringSwitchover loses the old primary site at a random step of a switchover.
func (d *driver) promoteDuringSwitchover() {
	var report *record.Promotion
	d.recordDuring(record.Event{Kind: record.EventSwitchover}, func() {
		// Without a delay, a small cluster finishes before the next command.
		d.runDev("link", "delay", "--node", d.chooseProcess(d.healthy.SecondarySite, roleStorage).Name, "--extra", "150ms")
		d.startSwitchover("--no-wait")
		d.sleepUpTo(time.Second)
		stoppedAt := d.stopPrimarySite()
		d.runDev("link", "heal")
		d.sleepFor(2 * d.getAsyncAfter())
		var current status
		if err := d.decodeCommand(d.ctx, &current, "status"); err == nil && !current.Stale && !current.SwitchoverRunning {
			d.runDev("start", d.healthy.PrimarySite) // The switchover had finished.
			return
		}
		report = d.promoteAndWait(PromotionRequest{Evidence: EvidenceStopTime, StoppedAt: stoppedAt, IsInSwitchover: true})
	})
	d.rejoinOldSite(report)
}

// losePrimaryInCatchUp stops the primary site while the secondary has a snapshot from async, and later writes in only some shards.
func (d *driver) losePrimaryInCatchUp() PromotionRequest {
	d.separateSites(func() {
		d.waitForMode("async")
		d.sleepFor(3 * time.Second) // The cluster takes a snapshot each second.
	})
	// Maintenance keeps the cluster in async while the secondary completes a snapshot. Then some shards fall behind.
	d.runCommand("maintenance", "start")
	healedAt := time.Now()
	d.waitForStatus("a secondary_snapshot from after the outage", func(current status) bool {
		snapshot, err := client.ParseSnapshot(current.SecondarySnapshot)
		return err == nil && snapshot.GetTime().After(healedAt)
	})
	layout := d.chooseLayout()
	d.runDev("link", "cut", "--nodes", layout.SecondaryVoter+","+layout.Learner)
	d.sleepFor(2 * time.Second)
	request := PromotionRequest{Evidence: EvidenceStopTime, StoppedAt: d.stopPrimarySite(), ExpectedVerdict: record.VerdictPossibleDataLoss}
	d.runDev("link", "heal")
	return request
}

// promoteAllWrites keeps every surviving write, which splits the transactions that only some shards have received.
func (d *driver) promoteAllWrites() {
	request := d.losePrimaryInCatchUp()
	request.PromoteFlags, request.MaySplitTransactions = []string{"--consistent=false"}, true
	d.followRunbook(request)
}

// promoteConsistently returns to a snapshot with held writes, and puts all exported writes back.
func (d *driver) promoteConsistently() {
	request := d.losePrimaryInCatchUp()
	exportDirectory, err := os.MkdirTemp(d.ClusterDirectory, "removed-")
	d.checkError(err)
	request.PromoteFlags, request.ExportDirectory, request.MustBeConsistent = []string{"--consistent", "--hold-writes"}, exportDirectory, true
	report := d.promoteAndWait(request)
	if report == nil {
		return
	}
	d.recordDuring(record.Event{Kind: record.EventWritesBlocked, Detail: "--hold-writes"}, func() {
		paths, err := filepath.Glob(filepath.Join(exportDirectory, "twinkv-removed-*.jsonl"))
		d.checkError(err)
		paths = append(paths, d.exportOldSite(report))
		d.recordDuring(record.Event{Kind: record.EventRestoration, Generation: report.Generation - 1}, func() {
			d.runCommand(append([]string{"dr", "reconcile", "apply"}, paths...)...)
		})
		d.runCommand(append([]string{"dr", "reconcile", "apply"}, paths...)...) // A rerun applies nothing twice.
		d.sleepFor(time.Second)
	})
	d.runCommand("dr", "resume-writes")
	d.startAndRejoin(d.healthy.PrimarySite)
}
