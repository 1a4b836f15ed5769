package driver

import (
	"slices"
	"time"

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
		d.waitForMode("async")
		d.sleepFor(d.getAsyncAfter() / 2)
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
	d.followRunbook(PromotionRequest{Evidence: EvidenceStateID, StoppedAt: d.stopPrimarySite(name), ExpectedVerdict: record.VerdictPossibleDataLoss}, name)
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
	d.Logger.Info("promoted", "verdict", report.Verdict, "last_state_id", report.LastStateID, "possibly_missing_state_ids", report.PossiblyMissingStateIDs)
	d.waitForStatus("every shard serving", func(current status) bool {
		return current.PrimarySite == d.healthy.SecondarySite && current.ServingShardCount == current.ShardCount
	})
	return report
}

// rejoinOldSite exports the dropped writes, and rejoins the old site and lateNodes, on their old disks or on empty ones.
func (d *driver) rejoinOldSite(report *record.Promotion, lateNodes ...string) {
	if report == nil {
		return
	}
	oldSite := d.healthy.PrimarySite
	d.runDev("kill", oldSite)
	if report.Verdict == record.VerdictPossibleDataLoss {
		var directories []string
		for _, node := range d.listProcesses(oldSite, roleStorage) {
			directories = append(directories, node.DataDirectory)
		}
		for _, node := range d.listProcesses(d.healthy.SecondarySite, roleStorage) {
			if slices.Contains(lateNodes, node.Name) {
				directories = append(directories, node.DataDirectory)
			}
		}
		d.checkError(d.exportDroppedWrites(d.ctx, report.Generation-1, directories))
	}
	if d.drawInteger(3) == 0 {
		d.runDev("wipe", oldSite)
	}
	d.runDev(append([]string{"start", oldSite}, lateNodes...)...)
	d.sleepFor(d.getAsyncAfter())
	d.runCommand("dr", "rejoin")
}
