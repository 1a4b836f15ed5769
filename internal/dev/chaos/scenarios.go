package chaos

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// Scenario is a script of faults with the checks of its required result.
type Scenario struct {
	Name    string `json:"name"`
	Summary string `json:"summary"`
	// Duration is how long the fault, or the series of faults, lasts.
	Duration     time.Duration `json:"duration_ns"`
	NeedsRoot    bool          `json:"needs_root"`
	MinNodeCount int           `json:"min_node_count"`

	configure func(*devcluster.Options)
	run       func(*trial)
}

// FindScenario returns the scenario with the given name, or nil.
func FindScenario(name string) *Scenario {
	if index := slices.IndexFunc(Scenarios, func(scenario Scenario) bool { return scenario.Name == name }); index >= 0 {
		return &Scenarios[index]
	}
	return nil
}

// shortenHysteresis keeps a scenario with many relapses from waiting minutes for each recovery.
func shortenHysteresis(options *devcluster.Options) { options.Settings.RecoverAfter = time.Second }

const (
	shortFault = 5 * time.Second
	// longFault outlasts max_write_stall, so that requests which cannot succeed fail during it.
	longFault = 15 * time.Second
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{Name: "random", Summary: "A seeded schedule of overlapping faults, then the loss of the primary site and a promotion",
		Duration: time.Minute, configure: shortenHysteresis, run: runRandomSchedule},
	{Name: "startup", Summary: "Every shard accepts a write within 30 s; idle CPU is within 20% of a cluster with 200 shards",
		Duration: 10 * time.Second, run: runStartup},

	{Name: "primary-kill", Summary: "A primary node is killed", Duration: shortFault, run: maskFault(nodeFault(killProcesses).applyTo(primarySite))},
	{Name: "primary-pause", Summary: "A primary node is paused", Duration: shortFault, run: maskFault(nodeFault(pauseProcesses).applyTo(primarySite))},
	{Name: "primary-disk-hang", Summary: "A primary node's disk hangs", Duration: shortFault, NeedsRoot: true, run: makeDiskHang(primarySite)},
	{Name: "secondary-kill", Summary: "A secondary node is killed", Duration: shortFault, run: maskFault(nodeFault(killProcesses).applyTo(secondarySite))},
	{Name: "secondary-pause", Summary: "A secondary node is paused", Duration: shortFault, run: maskFault(nodeFault(pauseProcesses).applyTo(secondarySite))},
	{Name: "secondary-disk-hang", Summary: "A secondary node's disk hangs", Duration: shortFault, NeedsRoot: true, run: makeDiskHang(secondarySite)},
	{Name: "secondary-slow", Summary: "A secondary node answers 100 ms late", Duration: 8 * time.Second, run: runSlowSecondary},
	{Name: "one-per-site", Summary: "One node of each site is killed; only shards without a majority fail", Duration: longFault, run: runOnePerSite},
	{Name: "no-majority", Summary: "No shard has a majority; requests fail explicitly and memory stays bounded", Duration: 2 * longFault, run: runNoMajority},
	{Name: "controller-kill", Summary: "The controller leader is killed", Duration: shortFault,
		run: maskFault(func(t *trial) func() { return killProcesses(t, t.findControllerLeader()) })},
	{Name: "controllers-down", Summary: "All controllers are killed while the link is healthy", Duration: longFault,
		run: maskFault(func(t *trial) func() {
			return killProcesses(t, t.listNodes(devcluster.TargetAll, devcluster.RoleController)...)
		})},
	{Name: "cluster-kill", Summary: "Every process is killed at once", Duration: time.Second,
		run: surviveFault(func(t *trial) func() { return killProcesses(t, devcluster.TargetAll) })},
	{Name: "rolling-restart", Summary: "Every process is restarted gracefully, one at a time", run: runRollingRestart},
	{Name: "node-loss", Summary: "A node of each site never returns; its replicas are rebuilt elsewhere", MinNodeCount: 6, run: runNodeLoss,
		configure: func(options *devcluster.Options) { options.Settings.RepairAfter = shortFault }},
	makeRepair("repair-primary", "A primary node with --existing-mb of data never returns: the repair's rate and p99", primarySite),
	makeRepair("repair-secondary", "The same for a secondary node", secondarySite),

	{Name: "slow-network", Summary: "A node of each site in turn answers 80 ms late", Duration: longFault,
		run: makeSlowNode(func(_ *trial, name string) fault { return makeDelay(name) })},
	{Name: "slow-packet-loss", Summary: "A node of each site in turn loses 5% of its packets", Duration: longFault,
		NeedsRoot: true, run: makeSlowNode(makePacketLoss)},
	{Name: "slow-disk", Summary: "The disk of a node of each site in turn is frozen half of the time", Duration: longFault,
		NeedsRoot: true, run: makeSlowNode(makeSlowDisk)},
	{Name: "slow-cpu", Summary: "A node of each site in turn is paused half of the time", Duration: longFault,
		run: makeSlowNode(func(_ *trial, name string) fault { return makeStarvation(name) })},
	{Name: "silent-node", Summary: "A node of each site pauses for 200 ms with no failover, then for longer: a stall of 350 ms",
		Duration: 3 * time.Second, run: runSilentNode},
	{Name: "costly-requests", Summary: "The largest transaction and batch, full scans and backups run beside the load",
		Duration: shortFault, run: runCostlyRequests},
	{Name: "read-flood", Summary: "Three times the sustainable rate of reads: writes keep their rate",
		Duration: 10 * time.Second, run: runReadFlood},
	{Name: "overload-link", Summary: "Three times the load that a link of 100 Mbit/s carries: refusals, and no mode change",
		Duration: longFault, run: runLinkOverload},

	{Name: "link-cut", Summary: "The link is cut and healed: states 1, 2, 3 and 4, with no failed write", Duration: 3 * time.Second, run: runLinkCut},
	{Name: "state-propagation", Summary: "Every node persists each new state within 100 ms", Duration: 3 * time.Second, run: runStatePropagation},
	{Name: "flap-short", Summary: "The link is down for 3 s every minute", Duration: 10 * time.Minute, run: runShortFlap},
	{Name: "flap-recovery", Summary: "The link is down for 3 s before and during sync-recover", run: runFlapDuringRecovery},
	{Name: "flap-long", Summary: "The link is down for 8 s every minute", Duration: 15 * time.Minute, run: runLongFlap},
	{Name: "gray-link", Summary: "The link's round trip has a p99 of 40 ms", Duration: longFault, run: runGrayLink},
	{Name: "cut-from-primary", Summary: "The link discards what the primary site sends", Duration: longFault, run: surviveFault(makeOneWayCut(primarySite))},
	{Name: "cut-from-secondary", Summary: "The link discards what the secondary site sends", Duration: longFault, run: surviveFault(makeOneWayCut(secondarySite))},
	{Name: "partial-cut", Summary: "The link is cut for a quarter of each site's nodes", Duration: longFault, run: surviveFault(cutSomeNodes)},
	{Name: "bandwidth-collapse", Summary: "The link's bandwidth falls to 1%", Duration: longFault, run: surviveFault(collapseBandwidth)},
	{Name: "cut-controller-kill", Summary: "The link is cut five times, and the controller leader dies at a different moment of each switch",
		configure: shortenHysteresis, run: runControllerKillDuringSwitch},

	{Name: "third-voter", Summary: "The link is cut, and every shard gets a third voter within 15 s",
		Duration: shortFault, MinNodeCount: 6, run: runThirdVoter},
	{Name: "third-voter-flap", Summary: "The link is down for 3 s, and later up for 3 s; neither changes the voters",
		MinNodeCount: 6, run: runThirdVoterFlap},
	{Name: "node-then-link", Summary: "A primary node loses power, and 30 s later the link is cut",
		Duration: 2 * longFault, MinNodeCount: 6, run: runNodeThenLink},
	{Name: "only-site-power-loss", Summary: "Behind a cut link a node loses power, and a minute later its partner does",
		Duration: time.Minute, MinNodeCount: 8, run: runOnlySitePowerLoss},
	{Name: "only-site-restart", Summary: "After a promotion every process is restarted in turn, and then a disk is lost",
		MinNodeCount: 6, run: runOnlySiteRestart},

	{Name: "empty-disk", Summary: "A node of each site returns with an empty disk", run: makeRebuild(wipeProcesses)},
	{Name: "old-disk", Summary: "A node of each site returns with an old copy of its disk", run: makeRebuild(restoreOldDisk)},
	{Name: "old-disk-reboot", Summary: "A node of each site reboots with an old copy of its disk", run: makeRebuild(addReboot(restoreOldDisk))},
	{Name: "deleted-disk", Summary: "The data directory of a node of each site is deleted while it runs", run: makeRebuild(deleteOpenDisk)},
	{Name: "unmounted-disks", Summary: "The primary site's nodes start on empty directories, and then on their disks again", run: runUnmountedDisks},
	{Name: "swapped-disks", Summary: "Two nodes and a controller start on each other's disks, and refuse them", run: surviveFault(swapDisks)},
	{Name: "duplicate-process", Summary: "Second processes start with the names of running ones, on cloned and empty directories",
		Duration: shortFault, run: runDuplicates},
	{Name: "reboot-in-outage", Summary: "The primary site's nodes reboot during a link outage, and serve after one confirmation", run: runRebootInOutage},
	{Name: "flipped-bits", Summary: "A node of each site returns with pairs of flipped bits throughout its files", run: makeRebuild(flipBits)},
	{Name: "site-bit-flips", Summary: "Every primary node returns with one flipped bit in each kind of file", configure: shrinkCache, run: runSiteBitFlips},
	{Name: "disk-full", Summary: "A primary node restarts on a full disk", Duration: longFault, NeedsRoot: true, run: runDiskFull},
	{Name: "disk-error", Summary: "A primary node's writes and syncs fail with EIO", Duration: longFault, NeedsRoot: true, run: runDiskError},
	{Name: "power-loss", Summary: "The primary site, and then both sites, lose all unsynced data", Duration: time.Second, NeedsRoot: true,
		configure: shortenHysteresis, run: runPowerLoss},

	{Name: "overload", Summary: "Three times the peak load", Duration: 10 * time.Second, run: runOverload},
	{Name: "reconnect", Summary: "2,000 connections close and open again at once, three times", Duration: 3 * time.Second, run: runReconnect},
	{Name: "client-storm", Summary: "5,000 clients that retry at once go through a mode switch, a heal, a node restart and a promotion",
		Duration: 3 * time.Second, configure: shortenHysteresis, run: runClientStorm},

	{Name: "promote-sync", Summary: "The primary site is destroyed at the first instant of sync after a recovery: no data loss",
		configure: shortenHysteresis, run: runPromotionInSync},
	{Name: "promote-async", Summary: "The primary site is destroyed in async: the report names every missing write's state ID",
		Duration: 3 * time.Second, run: runPromotionInAsync},
	{Name: "promote-rejoin", Summary: "The primary site is destroyed in sync: no data loss, and an empty site rejoins and reaches sync",
		configure: shortenHysteresis, run: runPromotionAndRejoin},
	{Name: "rejoin-incremental", Summary: "The old primary rejoins with intact disks, and receives only what changed",
		Duration: 2 * time.Second, configure: shortenHysteresis, run: runIncrementalRejoin},
	{Name: "promote-reconcile", Summary: "After a promotion in async, the old disks give every missing write, and the old primary acknowledges nothing",
		Duration: 3 * time.Second, configure: shortenHysteresis, run: runReconciliation},
	{Name: "promote-recover", Summary: "The primary site is destroyed in sync-recover", configure: shortenHysteresis, run: runPromotionInRecovery},
	{Name: "promote-relapse", Summary: "The link fails again in sync-recover, and then the primary site is destroyed",
		configure: shortenHysteresis, run: runPromotionAfterRelapse},
	{Name: "promote-missing-node", Summary: "A secondary node dies, and then the primary site is destroyed", MinNodeCount: 6, run: runPromotionWithMissingNode},
	{Name: "promote-interrupted", Summary: "The commands and secondary nodes are killed during the promotion; a rerun still proves no data loss",
		run: runInterruptedPromotion},
	{Name: "secondary-loss", Summary: "The secondary site is destroyed: no write fails, and an empty site reaches sync",
		Duration: 8 * time.Second, configure: shortenHysteresis, run: runSecondaryLoss},
	{Name: "switchover", Summary: "The sites exchange their roles and back, in sync, with a stall of at most 2 s", run: runSwitchover},

	{Name: "arbiter-promote-sync", Summary: "With an arbiter, the primary site is destroyed in sync: no data loss, proven",
		configure: addArbiter, run: runProofInSync},
	{Name: "arbiter-promote-cut", Summary: "With an arbiter, the primary site is destroyed after a cut: the report names the async state",
		Duration: 3 * time.Second, configure: addArbiter, run: runArbiterProofAfterCut},
	{Name: "arbiter-rollback", Summary: "The arbiter is rolled back after it recorded async: no false proof",
		Duration: 3 * time.Second, configure: addArbiter, run: runRolledBackArbiter},
	{Name: "arbiter-faults", Summary: "The arbiter is killed, paused and restarted empty: no stall and no mode change",
		configure: addArbiter, run: runArbiterFaults},
	{Name: "arbiter-force", Summary: "The arbiter dies and the link is cut: writes fail until the operator forces async",
		Duration: 3 * time.Second, configure: addArbiter, run: runForcedAsync},
	{Name: "manual-promote-sync", Summary: "With the manual policy, the primary site is destroyed in sync: no data loss, proven",
		configure: setManualPolicy, run: runProofInSync},
	{Name: "manual-promote-cut", Summary: "With the manual policy, the primary site is destroyed after a cut: no data loss, proven",
		Duration: 8 * time.Second, configure: setManualPolicy, run: runManualProofAfterCut},
	{Name: "manual-force", Summary: "With the manual policy, the link is cut: writes fail until the operator forces async",
		Duration: 3 * time.Second, configure: setManualPolicy, run: runForcedAsync},

	{Name: "remove-needed-nodes", Summary: "The operator removes both stopped primary voters of a shard: refused, and the nodes return",
		run: refuseOperatorError(removeNeededNodes)},
	{Name: "promote-during-refill", Summary: "The operator fences and promotes while an empty secondary site is refilled: refused, with no write lost",
		configure: shortenHysteresis, run: refuseOperatorError(promoteDuringRefill)},
	{Name: "rejoin-before-export", Summary: "The operator rejoins the old primary site while only it has some writes: refused until the export",
		Duration: 3 * time.Second, configure: shortenHysteresis, run: runRejoinBeforeExport},

	makeCatchUp("catch-up", "The secondary site pulls the backlog of a link outage, within the link budget", catchUpVariant{}),
	makeCatchUp("catch-up-idle", "A catch-up with no backlog and no load", catchUpVariant{isIdle: true}),
	makeCatchUp("catch-up-huge-shard", "One shard has 100 times the mean backlog", catchUpVariant{hugeShardFactor: 100}),
	makeCatchUp("catch-up-dominant-shard", "One shard has half as much backlog as all others together", catchUpVariant{hugeShardPercent: 50}),
	makeCatchUp("catch-up-hot-shard", "One shard gets as many foreground writes as all others together", catchUpVariant{hasHotShard: true}),
	makeCatchUp("catch-up-slow-node", "A secondary node is paused half of the time", catchUpVariant{disturb: throttleNode}),
	makeCatchUp("catch-up-degraded-nodes", "Half of the secondary nodes answer 120 ms late, three times", catchUpVariant{disturb: degradeNodes}),
	makeCatchUp("catch-up-restarts", "A node of each site restarts during the catch-up", catchUpVariant{disturb: restartNodes}),
	makeCatchUp("catch-up-relapse", "The link is cut again during the catch-up", catchUpVariant{disturb: cutLinkAgain}),
	makeCatchUp("catch-up-outpaced", "The link budget is below the write rate throughout the catch-up", catchUpVariant{disturb: lowerBudget}),
	makeCatchUp("catch-up-long", "Ten times the backlog, with the primary nodes' memory after each tenth", catchUpVariant{outageFactor: 10}),
}
