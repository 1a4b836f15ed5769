package recovery

import (
	"slices"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/test/sim"
)

// outage describes the faults that precede the loss of the primary site.
type outage struct {
	*scenario
	primarySite base.SiteID
	stopTraffic func()
	healLink    func()
	// mayLackLease is set if a write from before async can have reached a secondary node whose lease had expired.
	mayLackLease bool
	// isDuringSwitchover means that the floor can describe snapshots which only the lost site has completed.
	isDuringSwitchover bool
	// hasWipedDisk is set if a primary node has lost its disk.
	hasWipedDisk bool
	// hasColdStart is set if any shard may have diverged.
	hasColdStart bool
	// lostDisk, unless it is nil, is the primary node whose disk the disaster destroys.
	lostDisk *sim.Process
	// diverged may be nil.
	diverged *divergedAttempt
}

func (s *scenario) startOutage() *outage {
	o := &outage{scenario: s, primarySite: s.getPrimarySite(), stopTraffic: s.startTraffic(), healLink: func() {}}
	s.RunFor(s.DrawDuration(0, 2*time.Second))
	return o
}

// runOutage returns at the instant of the disaster, with calls in progress.
func (s *scenario) runOutage() *outage {
	o := s.startOutage()
	sim.DrawItem(s.Cluster, []func(){
		func() {}, o.cutLinkBriefly, o.runInOneSite, o.runInOneSite, o.runInOneSite, o.startCatchUp, o.startCatchUp,
		o.cutSomeNodes, o.replicateUnevenly, o.replicateUnevenly, o.rejectDivergedAttempt, o.crashDuringTransfers, o.crashDuringTransfers,
	})()
	s.Bank.RunIntoBurst()
	o.stopTraffic()
	return o
}

// crashDuringTransfers leaves steps of transactions across tags that only the secondary site has stored. The primary site sometimes
// restarts without the link, and replaces those entries. The accounts are idle until then, because their model has one history.
func (o *outage) crashDuringTransfers() {
	if !o.usesLedgers {
		return
	}
	o.stopTraffic()
	o.waitForCalls()
	o.startTransfers()
	for range 4 {
		o.Bank.StartBurst()
	}
	o.RunFor(o.DrawDuration(0, 20*time.Millisecond))
	for _, p := range o.GetSiteNodes(o.primarySite) {
		p.HungQueues[env.QueueLog] = true
	}
	o.RunFor(o.DrawDuration(20*time.Millisecond, 200*time.Millisecond))
	o.Bank.StopWorkload()
	for _, p := range o.GetSite(o.primarySite) {
		p.KillWithHungLog()
	}
	if o.counts["crash with entries in only the secondary site"]++; o.DrawChance(0.5) {
		return
	}
	o.RunFor(time.Second)
	o.healLink, o.hasColdStart = o.Network.CutLink(), true
	o.RestoreSite(o.primarySite)
	o.RunFor(3 * time.Second)
	o.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
	o.PollUntil("async", time.Minute, func() bool { return o.GetStateID().GetMode() == base.ModeAsync })
	o.stopTraffic = o.startTraffic()
	o.RunFor(o.DrawDuration(time.Second, 5*time.Second))
	o.counts["cold start without the link"]++
}

func (o *outage) cutLinkBriefly() {
	o.healLink = o.Network.CutLink()
	o.RunFor(o.DrawDuration(0, o.Options.Settings.AsyncAfter+time.Second))
}

// blockNodes adds a partition to those that healLink ends.
func (o *outage) blockNodes(first, second []*sim.Process) {
	heal, healEarlier := o.Network.Block(first, second), o.healLink
	o.healLink = func() {
		heal()
		healEarlier()
	}
}

func (o *outage) enterAsync() {
	o.healLink = o.Network.CutLink()
	o.PollUntil("async", time.Minute, func() bool { return o.GetStateID().GetMode() == base.ModeAsync })
	o.RunFor(o.DrawDuration(500*time.Millisecond, 3*time.Second))
}

func (o *outage) runInOneSite() {
	o.enterAsync()
	for _, runStep := range []func(){o.takeFullBackup, o.skipTime} {
		if o.DrawChance(0.15) {
			o.runWithoutTraffic(runStep)
		}
	}
	if o.Options.NodeCount > 2 && o.DrawChance(0.5) {
		o.failPrimaryNode()
	}
}

func (o *outage) runWithoutTraffic(runStep func()) {
	o.stopTraffic()
	o.waitForCalls()
	runStep()
	o.stopTraffic = o.startTraffic()
	o.RunFor(o.DrawDuration(0, 2*time.Second))
}

// failPrimaryNode leaves writes whose only other copy is in a third voter's log, or in a rebuilt replica without a log.
func (o *outage) failPrimaryNode() {
	o.PollUntil("third voters", time.Minute, func() bool {
		return int(o.GetSummary().GetThirdVoterShardCount()) == o.Options.ShardCount && o.GetSummary().GetUnprotectedShardCount() == 0
	})
	nodes := o.GetSiteNodes(o.primarySite)
	victim := sim.DrawItem(o.Cluster, nodes)
	if o.hasWipedDisk = o.DrawChance(0.5); !o.hasWipedDisk {
		victim.Kill()
		o.RunFor(o.DrawDuration(time.Second, 3*time.Second))
		return
	}
	victim.WipeDisk()
	victim.Start()
	o.RunFor(o.DrawDuration(2*time.Second, 12*time.Second))
	// The rebuilt node stops last, so its logs can be the longest.
	for _, p := range slices.DeleteFunc(nodes, func(p *sim.Process) bool { return p == victim }) {
		p.CutPower()
	}
	o.RunFor(o.DrawDuration(0, 300*time.Millisecond))
}

// startCatchUp ends during the catch-up, or near one of the changes of state that follow it.
func (o *outage) startCatchUp() {
	o.enterAsync()
	o.healLink()
	healedAt, stateID := o.GetTime(), o.GetStateID()+base.StateID(o.Random.IntN(3))
	o.RunUntil(10*time.Second, func() bool { return o.GetStateID() >= stateID })
	o.RunFor(o.DrawDuration(0, sim.DrawItem(o.Cluster, []time.Duration{10 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second})))
	o.mayLackLease = o.GetTime() < healedAt+time.Second
}

func (o *outage) cutSomeNodes() {
	nodes := o.GetSiteNodes(o.primarySite.GetOther())
	first := o.Random.IntN(len(nodes) - 1)
	o.mayLackLease, o.healLink = true, o.Network.Block(o.GetSite(o.primarySite), nodes[first:first+2])
	o.RunFor(o.DrawDuration(0, o.Options.Settings.AsyncAfter+3*time.Second))
}

// replicateUnevenly lets the secondary site complete snapshots in async, before only some of its shards continue.
func (o *outage) replicateUnevenly() {
	o.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	o.RunFor(o.DrawDuration(2*time.Second, 5*time.Second))
	o.cutSomeNodes()
}
