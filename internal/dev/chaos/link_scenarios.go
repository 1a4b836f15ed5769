package chaos

import (
	"fmt"
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/history"
)

const (
	flapPeriod  = time.Minute
	shortOutage = 3 * time.Second
	longOutage  = 8 * time.Second
	// maxLeaseAge bounds the age of the secondary site's newest lease when a cut begins.
	maxLeaseAge = time.Second
)

// cycleModes cuts the link until the cluster has been async for the trial's duration, and heals it.
func (t *trial) cycleModes() (finished *load, cutAt time.Duration) {
	t.startLoad()
	cutAt = t.getLoadTime()
	heal := cutLink(t)
	t.recordFigure("seconds_to_async", t.waitForMode(base.ModeAsync).Seconds())
	t.sleepFor(t.options.Duration)
	heal()
	return t.finishLoad(), cutAt
}

// checkLeaseWait requires that no write was acknowledged in async while the last lease was still valid.
func (t *trial) checkLeaseWait(finished *load, cutTimes ...time.Duration) {
	count := finished.countAcknowledgments(func(record *history.Record) bool {
		return record.StateID.GetMode() == base.ModeAsync && slices.ContainsFunc(cutTimes, func(cutAt time.Duration) bool {
			return record.Return > cutAt && record.Return < cutAt+t.config.Settings.AsyncAfter-maxLeaseAge
		})
	})
	t.checkRequirement("I6: async waits for the leases", count == 0, "early async acknowledgments=%d", count)
}

func runLinkCut(t *trial) {
	finished, cutAt := t.cycleModes()
	t.checkStall(finished, linkCutStall)
	t.checkNoFailure(finished)
	t.checkLeaseWait(finished, cutAt)
	t.checkRequirement("acknowledgments carry state IDs 1, 2, 3 and 4", slices.Equal(finished.listStateIDs(), []base.StateID{1, 2, 3, 4}),
		"%v", finished.WritesByStateID)
	// Every node was in state 1 when it proposed these writes.
	spansSwitch := func(record *history.Record) bool {
		return record.Call < cutAt+maxLeaseAge && record.Return > cutAt+t.config.Settings.AsyncAfter-maxLeaseAge
	}
	total := finished.countAcknowledgments(spansSwitch)
	wrong := finished.countAcknowledgments(func(record *history.Record) bool { return spansSwitch(record) && record.StateID != 2 })
	t.checkRequirement("I3: writes proposed in state 1 and committed in state 2 carry 2", total > 0 && wrong == 0, "%d writes, %d with another ID", total, wrong)
}

func runStatePropagation(t *trial) {
	t.cycleModes()
	propagation := t.monitor.getPropagation()
	// A state can end between two polls of the status.
	t.checkRequirement("status reports the propagation time", propagation[2] > 0 && propagation[4] > 0, "%v", propagation)
	for stateID := range uint64(5) {
		if milliseconds, found := propagation[stateID]; found && stateID > 1 {
			t.checkTarget(fmt.Sprintf("state_%d_propagation_ms", stateID), milliseconds, 100)
		}
	}
}

// flapLink runs load while the link is down for outage at the start of every flapPeriod.
func (t *trial) flapLink(outage time.Duration) *load {
	t.startLoad()
	for elapsed := time.Duration(0); elapsed < t.options.Duration; elapsed += flapPeriod {
		t.holdFault(cutLink, outage)
		t.sleepFor(min(flapPeriod, t.options.Duration-elapsed) - outage)
	}
	return t.finishLoad()
}

func runShortFlap(t *trial) {
	finished := t.flapLink(shortOutage)
	t.checkStall(finished, shortFlapStall)
	t.checkNoFailure(finished)
	t.checkNoModeChange(finished)
}

func runLongFlap(t *trial) {
	finished := t.flapLink(longOutage)
	t.checkStall(finished, linkCutStall)
	t.checkNoFailure(finished)
	// Every exit from sync is followed by a return to it, in a new state that acknowledges writes.
	syncStateIDs := slices.DeleteFunc(finished.listStateIDs(), func(id base.StateID) bool { return id.GetMode() != base.ModeSync })
	t.recordFigure("exits_from_sync", float64(len(syncStateIDs)-1))
	t.checkRequirement("at most 4 exits from sync", len(syncStateIDs)-1 <= 4, "sync state IDs=%v", syncStateIDs)
}

func runFlapDuringRecovery(t *trial) {
	t.startLoad()
	t.holdFault(cutLink, longOutage)
	t.sleepFor(t.config.Settings.RecoverAfter / 4)
	t.holdFault(cutLink, shortOutage)
	t.waitForStatus("the end of async", func(status *twinkvv1.Status) bool { return status.StateId > 2 })
	t.holdFault(cutLink, shortOutage)
	t.checkNoFailure(t.finishLoad())
	stateID := t.monitor.getStatus().GetStateId()
	t.checkRequirement("the recovery reaches sync without a relapse", stateID == 4, "state_id=%d", stateID)
}

func runGrayLink(t *trial) {
	t.startLoad()
	heal := degradeLink(t)
	from := t.getLoadTime()
	t.sleepFor(t.options.Duration)
	status, until := t.monitor.getStatus(), t.getLoadTime()
	heal()
	finished := t.finishLoad()
	t.checkMasked(finished)
	t.checkRequirement("status shows degraded", status.GetDegraded(), "%q", status.GetDegradedReasons())
	intervals, writeCount := finished.listIntervals(from, until), 0
	for _, interval := range intervals {
		writeCount += interval.WriteCount
	}
	t.recordFigure("gray_p99_ms", finished.findWorstP99(from, until))
	t.checkTarget("throughput_loss_percent", 100-100*float64(writeCount)/max(1, float64(len(intervals))*finished.WritesPerSecond), 2)
}

func cutSomeNodes(t *trial) func() {
	var targets []string
	for _, site := range []string{primarySite, secondarySite} {
		names := t.listNodes(site, devcluster.RoleStorage)
		t.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		targets = append(targets, names[:(len(names)+3)/4]...)
	}
	return isolateProcesses(t, targets...)
}

func runControllerKillDuringSwitch(t *trial) {
	const roundCount = 5
	t.startLoad()
	var cutTimes []time.Duration
	for round := range roundCount {
		// Each round draws from its own fifth of the switch, which ends shortly after async_after.
		fraction := (float64(round) + t.random.Float64()) / roundCount
		leader := t.findControllerLeader()
		cutTimes = append(cutTimes, t.getLoadTime())
		heal := cutLink(t)
		t.sleepFor(time.Duration(fraction * 1.1 * float64(t.config.Settings.AsyncAfter)))
		restart := killProcesses(t, leader)
		t.waitForMode(base.ModeAsync)
		t.sleepFor(time.Second)
		restart()
		heal()
		t.waitForRecovery()
	}
	finished := t.finishLoad()
	t.checkLeaseWait(finished, cutTimes...)
}
