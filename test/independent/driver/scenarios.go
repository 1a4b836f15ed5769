package driver

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

const (
	roleStorage    = "storage"
	roleController = "controller"
	// statusSettleTime exceeds the 2.5 s within which the status has to show a fault.
	statusSettleTime = 5 * time.Second
)

// Each scenario starts in a healthy cluster, and ends with no fault in force.
var scenarios = map[string]func(*driver){
	"kill-primary-node":    func(d *driver) { d.killProcesses(d.chooseProcess(d.healthy.PrimarySite, roleStorage).Name) },
	"kill-secondary-node":  func(d *driver) { d.killProcesses(d.chooseProcess(d.healthy.SecondarySite, roleStorage).Name) },
	"pause-node":           (*driver).pauseNode,
	"wipe-disk":            func(d *driver) { d.wipeDisk(roleStorage) },
	"old-disk":             func(d *driver) { d.restoreOldDisk(roleStorage) },
	"flip-bits":            (*driver).flipBitsAndVerify,
	"wipe-controller":      func(d *driver) { d.wipeDisk(roleController) },
	"old-controller-disk":  func(d *driver) { d.restoreOldDisk(roleController) },
	"kill-controllers":     (*driver).killControllers,
	"cut-link":             (*driver).cutLinkOnly,
	"cut-link-one-way":     func(d *driver) { d.cutLink(2*d.getAsyncAfter(), "--from", d.chooseProcess("", roleStorage).Site) },
	"cut-node":             (*driver).cutNode,
	"flap-link":            (*driver).flapLink,
	"gray-link":            (*driver).degradeLink,
	"cut-and-kill-leader":  (*driver).cutLinkAndKillControllerLeader,
	"no-majority":          (*driver).removeMajority,
	"third-voters":         (*driver).killNodesWithThirdVoters,
	"secondary-site-wipe":  (*driver).wipeSecondarySite,
	"primary-site-restart": func(d *driver) { d.restartSite(d.healthy.PrimarySite) },
	"both-sites-restart":   func(d *driver) { d.restartSite("all") },
	"switchover":           (*driver).switchSites,
	"drain-node":           (*driver).drainNode,
	"overlap-1":            (*driver).overlapFaults,
	"overlap-2":            (*driver).overlapFaults,
	"overlap-3":            (*driver).overlapFaults,
	"hang-node":            (*driver).hangNode,
	"overlap-switchover":   (*driver).disturbSwitchover,
	"overlap-rejoin":       (*driver).disturbRejoin,
	"incremental-rejoin":   (*driver).measureRejoin,

	"drop-link-briefly": (*driver).dropLinkBriefly,
	"rolling-restart":   (*driver).restartSomeProcesses,
	"conflicts":         func(d *driver) { d.recordHistory(record.PromiseConflicts, (*history).resolveConflicts) },
	"recover-sync":      func(d *driver) { d.recordFeedInterruption(record.PromiseForcedRecovery, (*history).recoverInSync) },
	"recover-async":     func(d *driver) { d.recordFeedInterruption(record.PromiseForcedRecovery, (*history).recoverInAsync) },
	"revert":            func(d *driver) { d.recordHistory(record.PromiseRewind, (*history).revertPrefix) },
	"restore":           func(d *driver) { d.recordHistory(record.PromiseRewind, (*history).restorePrefix) },
	"salvage":           func(d *driver) { d.recordFeedInterruption(record.PromiseSalvage, (*history).salvageShard) },

	"unmounted-disks":     (*driver).unmountNeededDisks,
	"swapped-disks":       (*driver).swapDisks,
	"old-disk-reboot":     (*driver).rebootOnOldDisk,
	"duplicate-process":   (*driver).startDuplicateProcess,
	"remove-needed-nodes": (*driver).removeNeededNodes,
	"fence-during-refill": (*driver).fenceDuringRefill,
	"refuted-evidence":    (*driver).enterRefutedEvidence,
	"amended-verdict":     (*driver).enterUnrefutedEvidence,

	"promote-arbiter-sync":  (*driver).promoteWithArbiterInSync,
	"promote-arbiter-async": (*driver).promoteWithArbiterInAsync,
	"promote-arbiter-down":  (*driver).promoteAfterArbiterOutage,
	"promote-manual-cut":    func(d *driver) { d.promoteUnderManualPolicy(false) },
	"promote-manual-forced": func(d *driver) { d.promoteUnderManualPolicy(true) },
	"promote-consistent":    (*driver).promoteConsistently,
	"promote-uneven":        func(d *driver) { d.followRunbook(d.losePrimaryInCatchUp()) },
	"promote-all-writes":    (*driver).promoteAllWrites,
	"promote-third-voters":  (*driver).promoteWithThirdVoters,
	"promote-in-switchover": (*driver).promoteDuringSwitchover,

	"promote-sync-stop-time":  func(d *driver) { d.promoteInSync(EvidenceStopTime, record.VerdictNoDataLoss) },
	"promote-sync-state-id":   func(d *driver) { d.promoteInSync(EvidenceStateID, record.VerdictNoDataLoss) },
	"promote-sync-none":       func(d *driver) { d.promoteInSync(EvidenceNone, record.VerdictPossibleDataLoss) },
	"promote-async-stop-time": func(d *driver) { d.promoteInAsync(EvidenceStopTime) },
	"promote-async-state-id":  func(d *driver) { d.promoteInAsync(EvidenceStateID) },
	"promote-async-none":      func(d *driver) { d.promoteInAsync(EvidenceNone) },
	"promote-during-stall":    (*driver).promoteDuringStall,
	"promote-sync-recover":    func(d *driver) { d.promoteAfterOutage("sync-recover") },
	"promote-first-sync":      func(d *driver) { d.promoteAfterOutage("sync") },
	"promote-running-primary": (*driver).promoteRunningPrimary,
	"promote-across-cut-link": (*driver).promoteAcrossCutLink,
	"promote-missing-node":    (*driver).promoteWithMissingNode,
}

// ListScenarios returns the names that Options.Scenarios accepts.
func ListScenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

func (d *driver) killProcesses(names ...string) {
	d.runDev(append([]string{"kill"}, names...)...)
	d.sleepUpTo(d.getAsyncAfter())
	d.runDev(append([]string{"start"}, names...)...)
}

func (d *driver) pauseProcess(name string) {
	d.pauseDuring(name, func() { d.sleepUpTo(2 * d.getAsyncAfter()) })
}

// hangNode pauses a leader for longer than max_write_stall, and cuts the link, so that its shards cannot answer.
func (d *driver) hangNode() {
	d.pauseDuring(d.chooseProcess(d.healthy.PrimarySite, roleStorage).Name, func() { d.cutLink(d.getOutageDuration()) })
}

func (d *driver) pauseDuring(name string, function func()) {
	d.recordDuring(record.Event{Kind: record.EventUnresponsive, Nodes: []string{name}}, func() {
		d.runDev("pause", name)
		function()
		d.runDev("resume", name)
	})
}

// pauseNode pauses a node that leads shards, so that it wakes up as a deposed leader.
func (d *driver) pauseNode() {
	d.pauseProcess(d.chooseProcess(d.healthy.PrimarySite, roleStorage).Name)
}

func (d *driver) killControllers() {
	var names []string
	for _, controller := range d.listProcesses("", roleController) {
		names = append(names, controller.Name)
	}
	d.killProcesses(names...)
}

func (d *driver) findControllerLeader() (name string) {
	for _, node := range d.healthy.Nodes {
		if node.ControllerRole == "leader" {
			name = node.Name
		}
	}
	return name
}

// separateSites cuts the link while function runs.
func (d *driver) separateSites(function func(), flags ...string) {
	d.runDev(append([]string{"link", "cut"}, flags...)...)
	d.recordDuring(record.Event{Kind: record.EventSitesSeparated, IsOneWay: slices.Contains(flags, "--from")}, function)
	d.runDev("link", "heal")
}

func (d *driver) cutLink(duration time.Duration, flags ...string) {
	d.separateSites(func() { d.sleepFor(duration) }, flags...)
}

func (d *driver) cutLinkOnly() {
	d.separateSites(func() {
		d.recordDuring(record.Event{Kind: record.EventSecondaryIntact}, func() { d.sleepFor(d.getOutageDuration()) })
	})
}

func (d *driver) applyLinkFault(arguments ...string) {
	d.runDev(append([]string{"link"}, arguments...)...)
	d.sleepFor(3 * d.getAsyncAfter())
	d.runDev("link", "heal")
}

func (d *driver) cutNode() { d.applyLinkFault("cut", "--nodes", d.chooseProcess("", roleStorage).Name) }

func (d *driver) flapLink() {
	d.applyLinkFault("flap", "--down", (d.getAsyncAfter() / 2).String(), "--period", d.getAsyncAfter().String())
}

func (d *driver) degradeLink() { d.applyLinkFault("gray", "--p99", "40ms") }

func (d *driver) cutLinkAndKillControllerLeader() {
	d.separateSites(func() {
		d.sleepUpTo(d.getAsyncAfter())
		d.runDev("kill", d.findControllerLeader())
		d.sleepFor(2 * d.getAsyncAfter())
	})
	d.runDev("start", d.findControllerLeader())
}

type shardLayout struct {
	Shard          uint32 `json:"shard"`
	Leader         string `json:"leader"`
	PrimaryVoter   string `json:"primary_voter"`
	SecondaryVoter string `json:"secondary_voter"`
	Learner        string `json:"learner"`
}

func (d *driver) listLayouts() (layouts []shardLayout) {
	d.checkError(d.decodeCommand(d.ctx, &layouts, "shard", "list"))
	return layouts
}

// chooseLayout returns that of a random shard, or the zero value if the driver has stopped.
func (d *driver) chooseLayout() shardLayout {
	layouts := d.listLayouts()
	if len(layouts) == 0 {
		return shardLayout{}
	}
	return layouts[d.drawInteger(len(layouts))]
}

// makeShardEvent returns an event for the shards that have a primary replica on each of nodes.
func (d *driver) makeShardEvent(kind string, nodes ...string) record.Event {
	event := record.Event{Kind: kind, Nodes: nodes}
	for _, layout := range d.listLayouts() {
		if !slices.ContainsFunc(nodes, func(name string) bool { return name != layout.Leader && name != layout.PrimaryVoter }) {
			event.Shards = append(event.Shards, layout.Shard)
		}
	}
	return event
}

func (d *driver) waitForThirdVoters() {
	d.waitForStatus("a third voter for every shard", func(current status) bool {
		return current.ThirdVoterShardCount == current.ShardCount && current.UnprotectedShardCount == 0
	})
}

// removeMajority cuts the link and kills one primary node before its shards can add a third voter, which leaves them
// with one reachable voter.
func (d *driver) removeMajority() {
	name := d.chooseProcess(d.healthy.PrimarySite, roleStorage).Name
	event := d.makeShardEvent(record.EventNoMajority, name)
	d.separateSites(func() {
		d.runDev("kill", name)
		d.recordDuring(event, func() { d.sleepFor(d.getOutageDuration()) })
		d.runDev("start", name)
	})
}

// killNodesWithThirdVoters cuts the link, waits for third voters, and kills both primary replicas of one shard in turn.
// Every shard must serve after the first failure. After the second, the shards of that pair must acknowledge nothing.
func (d *driver) killNodesWithThirdVoters() {
	chosen := d.chooseLayout()
	bareMajority := d.makeShardEvent(record.EventBareMajority, chosen.Leader)
	event := d.makeShardEvent(record.EventNoMajority, chosen.Leader, chosen.PrimaryVoter)
	d.separateSites(func() {
		d.waitForThirdVoters()
		d.runDev("kill", chosen.Leader)
		d.recordDuring(bareMajority, func() { d.sleepFor(statusSettleTime) })
		d.waitForStatus("every shard serving without "+chosen.Leader, func(current status) bool {
			return current.ServingShardCount == current.ShardCount
		})
		d.runDev("kill", chosen.PrimaryVoter)
		d.recordDuring(event, func() { d.sleepFor(statusSettleTime) })
		d.runDev("start", chosen.Leader, chosen.PrimaryVoter)
	})
}

func (d *driver) wipeSecondarySite() {
	d.runDev("wipe", d.healthy.SecondarySite)
	d.recordDuring(record.Event{Kind: record.EventSitesSeparated}, func() { d.sleepFor(2 * d.getAsyncAfter()) })
	d.runDev("start", d.healthy.SecondarySite)
	d.runCommand("dr", "rejoin")
}

// restartSite keeps target down for longer than any timeout that could make the secondary site act by itself.
func (d *driver) restartSite(target string) {
	d.runDev("kill", target)
	d.recordDuring(record.Event{Kind: record.EventNoMajority, Detail: target}, func() { d.sleepFor(d.getOutageDuration()) })
	d.runDev("start", target)
}

func (d *driver) switchSites() {
	d.recordDuring(record.Event{Kind: record.EventSwitchover}, func() { d.runPlannedOperation("switchover", func() { d.startSwitchover() }) })
}

// startSwitchover retries while the cluster refuses the switchover because it has begun to move replicas.
func (d *driver) startSwitchover(flags ...string) {
	for arguments := append([]string{"dr", "switchover", "--to", d.healthy.SecondarySite}, flags...); ; d.waitUntilHealthy() {
		if _, err := d.RunCommand(d.ctx, arguments...); err == nil || !strings.Contains(err.Error(), "replicas are moving") {
			d.checkError(err)
			return
		}
	}
}

// disturbSwitchover kills a node and cuts the link during a switchover.
func (d *driver) disturbSwitchover() {
	d.recordDuring(record.Event{Kind: record.EventSwitchover}, func() {
		d.startSwitchover("--no-wait")
		d.runAtRandomOffsets(time.Second, d.killAnyNode, func() { d.cutLink(2 * d.getAsyncAfter()) })
		d.waitUntilHealthy()
	})
}

func (d *driver) killAnyNode() { d.killProcesses(d.chooseProcess("", roleStorage).Name) }

// drainNode moves the replicas of one node away while another node fails, and lets them move back.
func (d *driver) drainNode() {
	name := d.chooseProcess("", roleStorage).Name
	d.runCommand("node", "drain", name, "--no-wait")
	d.killAnyNode()
	d.runCommand("node", "drain", name, "--cancel", "--no-wait")
}

// overlapFaults runs a disk fault, a link fault, two node faults and a controller fault at random offsets.
// Only one disk is lost, so the cluster has to recover without an operator.
func (d *driver) overlapFaults() {
	diskFaults := []func(){func() { d.wipeDisk(roleStorage) }, func() { d.restoreOldDisk(roleStorage) }}
	linkFaults := []func(){d.flapLink, d.degradeLink, d.cutNode, func() { d.cutLink(2 * d.getAsyncAfter()) }}
	controllerFaults := []func(){func() { d.pauseProcess(d.findControllerLeader()) }, func() { d.killProcesses(d.findControllerLeader()) }}
	d.runAtRandomOffsets(2*d.getAsyncAfter(), diskFaults[d.drawInteger(len(diskFaults))], linkFaults[d.drawInteger(len(linkFaults))],
		controllerFaults[d.drawInteger(len(controllerFaults))], d.pauseNode, d.killAnyNode)
}

// runAtRandomOffsets starts each fault within maxOffset, and waits for all of them.
func (d *driver) runAtRandomOffsets(maxOffset time.Duration, faults ...func()) {
	var group sync.WaitGroup
	for _, fault := range faults {
		group.Go(func() {
			d.sleepUpTo(maxOffset)
			fault()
		})
	}
	group.Wait()
}
