package driver

import (
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

var (
	exactlyOnce = record.CountRange{Min: 1, Max: 1}
	atMostOnce  = record.CountRange{Max: 1}
	atMostTwice = record.CountRange{Max: 2}
)

// asyncSwitches has the switches to async that docs/internals/replication-modes.md permits. The other scenarios permit none.
// The first state of a promoted site is no switch.
var asyncSwitches = map[string]record.CountRange{
	// The link or the secondary site is down for longer than async_after.
	"cut-link": exactlyOnce, "cut-link-one-way": exactlyOnce, "cut-and-kill-leader": exactlyOnce, "hang-node": exactlyOnce,
	"no-majority": exactlyOnce, "third-voters": exactlyOnce, "secondary-site-wipe": exactlyOnce, "unmounted-disks": exactlyOnce,
	"old-disk-reboot": exactlyOnce, "remove-needed-nodes": exactlyOnce, "recover-async": exactlyOnce,
	"promote-arbiter-async": exactlyOnce, "promote-manual-forced": exactlyOnce, "promote-consistent": exactlyOnce,
	"promote-uneven": exactlyOnce, "promote-all-writes": exactlyOnce, "promote-third-voters": exactlyOnce,
	"promote-async-stop-time": exactlyOnce, "promote-async-state-id": exactlyOnce, "promote-async-none": exactlyOnce,
	"promote-sync-recover": exactlyOnce, "promote-first-sync": exactlyOnce, "refuted-evidence": exactlyOnce,
	"amended-verdict": exactlyOnce, "incremental-rejoin": exactlyOnce, "conflicts": exactlyOnce,
	// The outage has a random length, or may include both secondary replicas of a shard.
	"promote-during-stall": atMostOnce, "promote-across-cut-link": atMostOnce, "promote-in-switchover": atMostOnce,
	"both-sites-restart": atMostOnce, "swapped-disks": atMostOnce, "fence-during-refill": atMostOnce,
	"overlap-switchover": atMostOnce, "recover-sync": atMostOnce, "salvage": atMostOnce,
	// Two independent faults can each cause one.
	"overlap-1": atMostTwice, "overlap-2": atMostTwice, "overlap-3": atMostTwice, "overlap-rejoin": atMostTwice,
}

// limitModeChanges records the switches to async that the scenario with name permits while function runs.
func (d *driver) limitModeChanges(name string, function func()) {
	if !d.ChecksAvailability {
		function()
		return
	}
	d.recordDuring(record.Event{Kind: record.EventModeLimit, Detail: name, AsyncSwitches: asyncSwitches[name]}, function)
}

// runPlannedOperation records that no write may fail while function runs.
func (d *driver) runPlannedOperation(description string, function func()) {
	if !d.ChecksAvailability {
		function()
		return
	}
	d.recordDuring(record.Event{Kind: record.EventPlannedOperation, Detail: description}, function)
}

// dropLinkBriefly causes the longest outage that must change no mode: 3 s with the default async_after.
func (d *driver) dropLinkBriefly() {
	d.applyLinkFault("flap", "--down", (d.getAsyncAfter() - 250*time.Millisecond).String(), "--period", "1h")
}
