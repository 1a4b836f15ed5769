package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/history"
)

// switchoverStall is the stall target of a switchover, in milliseconds.
const switchoverStall = 2000

func (t *trial) runCommandStep(arguments ...string) (output []byte, duration time.Duration) {
	duration = t.runStep("twinkv "+strings.Join(arguments[:min(2, len(arguments))], " "), func(ctx context.Context) (err error) {
		output, err = t.cluster.RunCommand(ctx, arguments...)
		return err
	})
	return output, duration
}

// rejoinSite starts a site, and measures the time from `dr rejoin` to sync with every shard in its layout.
func (t *trial) rejoinSite(site string) {
	t.makeRestart([]string{site})()
	_, duration := t.runCommandStep("dr", "rejoin")
	t.isRejoined = true
	t.recordFigure("rejoin_seconds", (duration + t.waitForRecovery()).Seconds())
}

// checkSiteRefusesWrites sends a write to one storage node of site, which must not acknowledge it in 2 s.
func (t *trial) checkSiteRefusesWrites(requirement, site string) {
	t.runStep("try to write in "+site, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		address := t.listProcesses(t.chooseNode(site))[0].HTTPAddress
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+address+"/v1/kv/chaos-refused", strings.NewReader("value"))
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.checkRequirement(requirement, ctx.Err() != nil, "%s", err)
			return nil
		}
		t.checkRequirement(requirement, response.StatusCode >= http.StatusInternalServerError, "%s", response.Status)
		return response.Body.Close()
	})
}

func runPromotionAndRejoin(t *trial) {
	t.startLoad()
	stoppedAt := t.destroyPrimary()
	t.checkSiteRefusesWrites("P6: the secondary site commits nothing by itself", secondarySite)
	report := t.runPromotion(stoppedAt)
	t.checkRequirement("P2, P7: no data loss in sync", report.Verdict == verdictNoDataLoss, "%+v", report)
	t.rejoinSite(primarySite)
	t.finishPromotion(report)
}

func runReconciliation(t *trial) {
	t.startLoad()
	heal := cutLink(t)
	t.waitForMode(base.ModeAsync)
	t.sleepFor(t.options.Duration)
	restart := killProcesses(t, primarySite)
	report, finished := t.finishPromotion(t.runPromotion(time.Now()))
	t.checkRequirement("P7: the report names exactly the async state", slices.Equal(report.listMissingStateIDs(), []base.StateID{2}), "%+v", report)
	t.verifyLoads("after the promotion")
	if t.ctx.Err() != nil {
		return
	}
	t.checkExport(finished.MissingWrites)
	restart()
	t.checkSiteRefusesWrites("a restarted old primary acknowledges nothing", primarySite)
	heal()
	t.rejoinSite(primarySite)
	t.checkExport(finished.MissingWrites)
}

// exportDroppedWrites runs `dr reconcile` on the stopped nodes of the old primary site.
func (t *trial) exportDroppedWrites() (output []byte, duration time.Duration) {
	arguments := []string{"dr", "reconcile"}
	for _, process := range t.listProcesses(t.listNodes(primarySite, devcluster.RoleStorage)...) {
		arguments = append(arguments, process.DataDirectory)
	}
	return t.runCommandStep(arguments...)
}

// checkExport requires that `dr reconcile` lists every missing write.
func (t *trial) checkExport(missing []history.MissingWrite) {
	output, duration := t.exportDroppedWrites()
	type exportedWrite struct {
		Key     string       `json:"key"`
		Version base.Version `json:"version"`
		Delete  bool         `json:"delete"`
	}
	exported := map[exportedWrite]bool{}
	for line := range bytes.Lines(output) {
		var write exportedWrite
		if err := json.Unmarshal(line, &write); err != nil {
			t.abort(err)
		}
		exported[write] = true
	}
	absent := slices.DeleteFunc(slices.Clone(missing), func(write history.MissingWrite) bool {
		return exported[exportedWrite{write.Key, write.Version, write.Delete}]
	})
	t.checkRequirement("dr reconcile lists every missing write", len(missing) > 0 && len(absent) == 0,
		"missing=%d, exported=%d, not exported=%d %+v", len(missing), len(exported), len(absent), absent[:min(3, len(absent))])
	t.recordFigure("reconcile_seconds", duration.Seconds())
}

// enterRecovery returns at the first status after a link outage that is no longer async.
func (t *trial) enterRecovery() {
	t.startLoad()
	t.holdFault(cutLink, longOutage)
	t.waitForStatus("sync-recover", func(status *twinkvv1.Status) bool { return status.StateId >= 3 })
}

func runPromotionInRecovery(t *trial) {
	t.enterRecovery()
	t.promoteSecondary()
}

func runPromotionAfterRelapse(t *trial) {
	t.enterRecovery()
	cutLink(t)
	t.waitForMode(base.ModeAsync)
	t.sleepFor(time.Second)
	report, _ := t.promoteSecondary()
	t.checkRequirement("P7: the report names the second async state", slices.Contains(report.PossiblyMissing, 5), "%+v", report)
}

func runPromotionWithMissingNode(t *trial) {
	t.startLoad()
	killProcesses(t, t.chooseNode(secondarySite))
	t.sleepFor(settleTime)
	report, _ := t.promoteSecondary()
	t.checkRequirement("I8: no proof without every member", report.Verdict != verdictNoDataLoss, "%+v", report)
}

// runInterruptedPromotion kills each command after a growing delay, together with a node, until it finishes.
func runInterruptedPromotion(t *trial) {
	t.startLoad()
	stoppedAt := t.destroyPrimary()
	interruptionCount := 0
	for _, arguments := range [][]string{makeFenceArguments(stoppedAt), {"dr", "promote"}} {
		for delay, isFinished := 20*time.Millisecond, false; !isFinished && t.ctx.Err() == nil; delay += delay / 4 {
			ctx, cancel := context.WithTimeout(t.ctx, delay)
			victim, finished := t.chooseNode(secondarySite), make(chan error)
			go func() {
				_, err := t.cluster.RunCommand(ctx, arguments...)
				finished <- err
			}()
			t.sleepRandomly(delay)
			restart := killProcesses(t, victim)
			if isFinished = <-finished == nil || delay > stepTimeout/20; !isFinished {
				interruptionCount++
			}
			cancel()
			restart()
		}
		// A node that was down throughout a fence is expected only after the next one.
		t.runCommandStep(makeFenceArguments(stoppedAt)...)
	}
	t.recordFigure("interruption_count", float64(interruptionCount))
	t.isPromoted = true
	report, _ := t.finishPromotion(t.runPromotion(stoppedAt))
	t.checkRequirement("P7: the same verdict as without interruptions", report.Verdict == verdictNoDataLoss, "%+v", report)
}

func runSecondaryLoss(t *trial) {
	t.startLoad()
	wipeProcesses(t, secondarySite)
	t.sleepFor(t.options.Duration)
	t.rejoinSite(secondarySite)
	finished := t.finishLoad()
	t.checkStall(finished, linkCutStall)
	t.checkNoFailure(finished)
}

func runSwitchover(t *trial) {
	t.startLoad()
	for _, site := range []string{secondarySite, primarySite} {
		_, duration := t.runCommandStep("dr", "switchover", "--to", site)
		t.recordFigure("switchover_to_"+site+"_seconds", duration.Seconds())
		t.waitForRecovery()
		t.checkRequirement("the primary site is "+site, t.monitor.getStatus().GetPrimarySite() == site, "")
		t.sleepFor(settleTime)
	}
	finished := t.finishLoad()
	t.checkStall(finished, switchoverStall)
	t.checkNoFailure(finished)
	t.checkNoModeChange(finished)
}
