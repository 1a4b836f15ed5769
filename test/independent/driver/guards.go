package driver

import "github.com/puvela/twinkv/test/independent/record"

// addGuard changes a setting so that the secondary site can prove sync, and waits until it can.
func (d *driver) addGuard(flags ...string) {
	d.runCommand(append([]string{"settings", "set"}, flags...)...)
	d.waitForStatus("sync_provable", func(current status) bool { return current.SyncProvable })
}

func (d *driver) addArbiter() {
	for _, arbiter := range d.listProcesses("", "arbiter") {
		d.addGuard("--arbiter-address", arbiter.GRPCAddress)
	}
}

// removeGuard restores the default settings, under which a verdict depends on the operator's evidence.
func (d *driver) removeGuard() {
	d.runCommand("settings", "set", "--arbiter-address", "none", "--async-policy", "automatic")
	d.waitForStatus("no sync_provable", func(current status) bool { return !current.SyncProvable })
}

func (d *driver) promoteWithArbiterInSync() {
	d.addArbiter()
	d.promoteInSync(EvidenceNone, record.VerdictNoDataLoss)
	d.removeGuard()
}

func (d *driver) promoteWithArbiterInAsync() {
	d.addArbiter()
	d.promoteInAsync(EvidenceNone)
	d.removeGuard()
}

// waitWhileBlocked expects that the cluster, whose link is cut, acknowledges no write.
func (d *driver) waitWhileBlocked(cause string) {
	d.recordDuring(record.Event{Kind: record.EventWritesBlocked, Detail: cause}, func() {
		d.waitForStatus("async_blocked", func(current status) bool { return current.AsyncBlocked })
		d.sleepFor(d.getAsyncAfter())
	})
}

// promoteAfterArbiterOutage loses the primary site after it has reached neither the secondary site nor the arbiter.
func (d *driver) promoteAfterArbiterOutage() {
	d.addArbiter()
	request := PromotionRequest{Evidence: EvidenceNone, ExpectedVerdict: record.VerdictNoDataLoss}
	d.runDev("kill", "arbiter")
	d.separateSites(func() {
		d.waitWhileBlocked("a stopped arbiter")
		request.StoppedAt = d.stopPrimarySite()
	})
	d.runDev("start", "arbiter")
	d.followRunbook(request)
	d.removeGuard()
}

// promoteUnderManualPolicy loses the primary site behind a cut link. If isForced, an operator has forced async
// there, and only the clients can tell the secondary site.
func (d *driver) promoteUnderManualPolicy(isForced bool) {
	d.addGuard("--async-policy", "manual")
	request := PromotionRequest{Evidence: EvidenceNone, ExpectedVerdict: record.VerdictNoDataLoss}
	d.separateSites(func() {
		d.waitWhileBlocked("async_policy=manual")
		if isForced {
			d.runCommand("dr", "force-async", "--confirm-no-promotion", d.healthy.ClusterName)
			d.waitForAsyncAcknowledgments()
			request.ExpectedVerdict = record.VerdictPossibleDataLoss
		}
		request.StoppedAt = d.stopPrimarySite()
	})
	d.followRunbook(request)
	d.removeGuard()
}
