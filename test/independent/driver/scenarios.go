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
	"cut-link":             func(d *driver) { d.cutLink(2 * d.getAsyncAfter()) },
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
	d.recordDuring(record.Event{Kind: record.EventUnresponsive, Detail: name}, func() {
		d.runDev("pause", name)
		d.sleepUpTo(2 * d.getAsyncAfter())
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
	d.recordDuring(record.Event{Kind: record.EventSitesSeparated}, function)
	d.runDev("link", "heal")
}

func (d *driver) cutLink(duration time.Duration, flags ...string) {
	d.separateSites(func() { d.sleepFor(duration) }, flags...)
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
	Shard        uint32 `json:"shard"`
	Leader       string `json:"leader"`
	PrimaryVoter string `json:"primary_voter"`
}

func (d *driver) listLayouts() (layouts []shardLayout) {
	d.checkError(d.decodeCommand(d.ctx, &layouts, "shard", "list"))
	return layouts
}

// removeMajority cuts the link and kills one primary node before its shards can add a third voter, which leaves them
// with one reachable voter.
func (d *driver) removeMajority() {
	name := d.chooseProcess(d.healthy.PrimarySite, roleStorage).Name
	event := record.Event{Kind: record.EventNoMajority, Detail: name}
	for _, layout := range d.listLayouts() {
		if layout.Leader == name || layout.PrimaryVoter == name {
			event.Shards = append(event.Shards, layout.Shard)
		}
	}
	d.separateSites(func() {
		d.runDev("kill", name)
		d.recordDuring(event, func() { d.sleepFor(d.getOutageDuration()) })
		d.runDev("start", name)
	})
}

// killNodesWithThirdVoters cuts the link, waits for third voters, and kills both primary replicas of one shard in turn.
// Every shard must serve after the first failure. After the second, the shards of that pair must acknowledge nothing.
func (d *driver) killNodesWithThirdVoters() {
	layouts := d.listLayouts()
	if len(layouts) == 0 {
		return
	}
	chosen := layouts[d.drawInteger(len(layouts))]
	pair := []string{chosen.Leader, chosen.PrimaryVoter}
	event := record.Event{Kind: record.EventNoMajority, Detail: strings.Join(pair, ",")}
	for _, layout := range layouts {
		if slices.Contains(pair, layout.Leader) && slices.Contains(pair, layout.PrimaryVoter) {
			event.Shards = append(event.Shards, layout.Shard)
		}
	}
	d.separateSites(func() {
		d.waitForStatus("a third voter for every shard", func(current status) bool {
			return current.ThirdVoterShardCount == current.ShardCount && current.UnprotectedShardCount == 0
		})
		d.runDev("kill", chosen.Leader)
		d.sleepFor(d.getAsyncAfter())
		d.waitForStatus("every shard serving without "+chosen.Leader, func(current status) bool {
			return current.ServingShardCount == current.ShardCount
		})
		d.runDev("kill", chosen.PrimaryVoter)
		d.recordDuring(event, func() { d.sleepFor(d.getAsyncAfter()) })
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

// switchSites retries while the cluster refuses the switchover because it has begun to move replicas.
func (d *driver) switchSites() {
	d.recordDuring(record.Event{Kind: record.EventSwitchover}, func() {
		for target := d.healthy.SecondarySite; ; d.waitUntilHealthy() {
			if _, err := d.RunCommand(d.ctx, "dr", "switchover", "--to", target); err == nil || !strings.Contains(err.Error(), "replicas are moving") {
				d.checkError(err)
				return
			}
		}
	})
}

// drainNode moves the replicas of one node away while another node fails, and lets them move back.
func (d *driver) drainNode() {
	name := d.chooseProcess("", roleStorage).Name
	d.runCommand("node", "drain", name, "--no-wait")
	d.killProcesses(d.chooseProcess("", roleStorage).Name)
	d.runCommand("node", "drain", name, "--cancel", "--no-wait")
}

// overlapFaults runs a disk fault, a link fault, two node faults and a controller fault at random offsets.
// Only one disk is lost, so the cluster has to recover without an operator.
func (d *driver) overlapFaults() {
	diskFaults := []func(){func() { d.wipeDisk(roleStorage) }, func() { d.restoreOldDisk(roleStorage) }}
	linkFaults := []func(){d.flapLink, d.degradeLink, d.cutNode, func() { d.cutLink(2 * d.getAsyncAfter()) }}
	controllerFaults := []func(){func() { d.pauseProcess(d.findControllerLeader()) }, func() { d.killProcesses(d.findControllerLeader()) }}
	var faults sync.WaitGroup
	for _, fault := range []func(){
		diskFaults[d.drawInteger(len(diskFaults))], linkFaults[d.drawInteger(len(linkFaults))], controllerFaults[d.drawInteger(len(controllerFaults))],
		d.pauseNode, func() { d.killProcesses(d.chooseProcess("", roleStorage).Name) },
	} {
		faults.Go(func() {
			d.sleepUpTo(2 * d.getAsyncAfter())
			fault()
		})
	}
	faults.Wait()
}
