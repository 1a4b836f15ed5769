package chaos

import (
	"time"

	"github.com/puvela/twinkv/internal/dev/devcluster"
)

const (
	maxOverlappingFaults = 3
	maxFaultGap          = 3 * time.Second
	// rebuildOdds makes one round in this many a rebuild.
	rebuildOdds = 6
	// operatorErrorOdds makes one of this many other rounds an operator error.
	operatorErrorOdds = 6
)

// makeFaultMenu returns the faults that destroy no data, so that any combination is recoverable.
func makeFaultMenu() []fault {
	menu := []fault{
		cutLink, cutLink, cutSomeNodes, degradeLink, collapseBandwidth, makeOneWayCut(primarySite), makeOneWayCut(secondarySite),
		swapDisks, addReboot(killProcesses).applyTo(primarySite),
		nodeFault(delayProcess).applyTo(secondarySite),
		func(t *trial) func() { return killProcesses(t, devcluster.TargetAll) },
	}
	for _, site := range []string{primarySite, secondarySite} {
		for _, start := range []nodeFault{killProcesses, pauseProcesses} {
			menu = append(menu, start.applyTo(site), start.applyTo(site), func(t *trial) func() { return start(t, site) })
		}
		menu = append(menu, nodeFault(terminateProcesses).applyTo(site))
	}
	for _, start := range []nodeFault{killProcesses, pauseProcesses} {
		menu = append(menu, func(t *trial) func() {
			names := t.listNodes(primarySite, devcluster.RoleController)
			return start(t, names[t.random.IntN(len(names))])
		})
	}
	return menu
}

// sleepRandomly sleeps for up to limit, and returns the drawn duration.
func (t *trial) sleepRandomly(limit time.Duration) time.Duration {
	duration := time.Duration(t.random.Int64N(int64(limit)))
	t.sleepFor(duration)
	return duration
}

// runRandomRound starts and ends overlapping faults. It returns the sum of its sleeps, so that the
// schedule depends on the seed alone.
func (t *trial) runRandomRound() (scheduled time.Duration) {
	if t.random.IntN(rebuildOdds) == 0 {
		// A shard survives the loss of one disk only while its other replicas are current.
		t.waitForRecovery()
		damages := []nodeFault{wipeProcesses, restoreOldDisk, addReboot(restoreOldDisk), deleteOpenDisk, unmountDisks, flipBits, runDuplicate}
		restart := damages[t.random.IntN(len(damages))](t, t.chooseNode(devcluster.TargetAll))
		scheduled = t.sleepRandomly(maxFaultGap)
		restart()
		t.sleepFor(settleTime)
		t.waitForRecovery()
		return scheduled
	}
	if t.random.IntN(operatorErrorOdds) == 0 {
		// Whether a command must be refused is known only if no other fault is in effect.
		t.waitForRecovery()
		operatorErrors := []func(*trial){promoteDuringRefill, removeNeededNodes}
		operatorErrors[t.random.IntN(len(operatorErrors))](t)
		t.waitForRecovery()
		return t.sleepRandomly(maxFaultGap)
	}
	menu := makeFaultMenu()
	undos := make([]func(), 1+t.random.IntN(maxOverlappingFaults))
	for index := range undos {
		undos[index] = menu[t.random.IntN(len(menu))](t)
		scheduled += t.sleepRandomly(maxFaultGap)
	}
	scheduled += t.sleepRandomly(maxFaultGap)
	for _, index := range t.random.Perm(len(undos)) {
		undos[index]()
		scheduled += t.sleepRandomly(maxFaultGap)
	}
	return scheduled
}

func runRandomSchedule(t *trial) {
	t.startLoad()
	for scheduled := time.Duration(0); scheduled < t.options.Duration && t.ctx.Err() == nil; {
		scheduled += t.runRandomRound()
	}
	t.finishLoad()
	t.verifyLoads("before the promotion")

	// The primary site is lost in sync, during the switch, in async, or during the recovery.
	t.startLoad()
	if t.random.IntN(4) > 0 {
		heal := cutLink(t)
		t.sleepRandomly(longOutage)
		if t.random.IntN(2) == 0 {
			heal()
			t.sleepRandomly(maxFaultGap)
		}
	}
	if t.random.IntN(2) == 0 {
		t.promoteSecondary()
	} else {
		rejoinBeforeExport(t)
	}
}
