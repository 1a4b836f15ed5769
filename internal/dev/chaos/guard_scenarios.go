package chaos

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

func addArbiter(options *devcluster.Options) {
	shortenHysteresis(options)
	options.HasArbiter = true
}

func setManualPolicy(options *devcluster.Options) {
	shortenHysteresis(options)
	options.Settings.AsyncPolicy = topology.AsyncManual
}

func (t *trial) waitForProvableSync() {
	t.waitForStatus("a provable sync state", (*twinkvv1.Status).GetSyncProvable)
}

func (t *trial) waitForBlockedAsync() {
	t.waitForStatus("a blocked switch to async", (*twinkvv1.Status).GetAsyncBlocked)
}

// promoteWithoutEvidence promotes with --no-evidence, and requires a proven report that names exactly missingIDs.
func (t *trial) promoteWithoutEvidence(missingIDs ...base.StateID) {
	report, _ := t.finishPromotion(t.runPromotion(time.Time{}))
	t.checkRequirement("I8: the right verdict without evidence, with basis proven",
		report.Basis == "proven" && slices.Equal(report.listMissingStateIDs(), missingIDs), "%+v", report)
}

func runProofInSync(t *trial) {
	t.startLoad()
	t.waitForProvableSync()
	t.destroyPrimary()
	t.promoteWithoutEvidence()
}

// destroyPrimaryInAsync lets the primary site write behind a cut link, and then destroys it.
func (t *trial) destroyPrimaryInAsync() {
	cutLink(t)
	t.checkTarget("seconds_to_async", t.waitForMode(base.ModeAsync).Seconds(), linkCutStall/1000)
	t.sleepFor(t.options.Duration)
	t.destroyPrimary()
}

func runArbiterProofAfterCut(t *trial) {
	t.startLoad()
	t.waitForProvableSync()
	t.destroyPrimaryInAsync()
	t.promoteWithoutEvidence(2)
}

func runRolledBackArbiter(t *trial) {
	t.startLoad()
	t.waitForProvableSync()
	t.changeDisk("copy", t.cluster.SaveDisk, config.ArbiterName)
	t.destroyPrimaryInAsync()
	t.changeDisk("roll back", t.cluster.RestoreDisk, config.ArbiterName)
	t.makeRestart([]string{config.ArbiterName})()
	t.promoteWithoutEvidence(2)
}

// The secondary site cannot hear of the changed policy, so the primary site must keep honoring the manual one.
func runManualProofAfterCut(t *trial) {
	t.startLoad()
	t.waitForProvableSync()
	cutLink(t)
	t.waitForBlockedAsync()
	t.runCommandStep("settings", "set", "--async-policy", "automatic")
	t.sleepFor(t.options.Duration)
	t.destroyPrimary()
	t.promoteWithoutEvidence()
}

func runArbiterFaults(t *trial) {
	t.startLoad()
	for _, injectFault := range []nodeFault{killProcesses, pauseProcesses, wipeProcesses} {
		t.waitForProvableSync()
		undo := injectFault(t, config.ArbiterName)
		t.waitForStatus("the arbiter to be down", func(status *twinkvv1.Status) bool {
			return status.ArbiterHealth == "down" && !status.SyncProvable && status.Degraded
		})
		undo()
	}
	t.waitForProvableSync()
	t.checkMasked(t.finishLoad())
}

func runForcedAsync(t *trial) {
	t.startLoad()
	t.waitForProvableSync()
	if t.config.Arbiter != nil {
		killProcesses(t, config.ArbiterName)
	}
	heal := cutLink(t)
	t.waitForBlockedAsync()
	t.checkSiteRefusesWrites("the primary site acknowledges nothing alone", primarySite)
	_, duration := t.runCommandStep("dr", "force-async", "--confirm-no-promotion", devcluster.ClusterName)
	t.recordFigure("force_seconds", duration.Seconds())
	t.sleepFor(t.options.Duration)
	heal()
	stateIDs := t.finishLoad().listStateIDs()
	t.checkRequirement("writes resume in the forced state", slices.Contains(stateIDs, 2), "state IDs=%v", stateIDs)
}
