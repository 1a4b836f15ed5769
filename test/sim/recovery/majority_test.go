package recovery

import (
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

// maxProcessCount keeps the node IDs of replacements within the limit of package sim.
const maxProcessCount = 24

// majorityLoss is the model of one permanent loss of storage nodes.
type majorityLoss struct {
	deadNodes []*sim.Process
	lostAt    time.Duration
	// recoveredAt precedes the first command, or is zero without one.
	recoveredAt time.Duration
	// layouts are those from before the outage.
	layouts [][topology.SlotCount]*sim.Process
	// lastVersions has the end of each log of deadNodes.
	lastVersions map[*sim.Process]map[base.ShardID]base.Version
	// hasReadableDisks is set if `dr import` gets the disks of all deadNodes.
	hasReadableDisks bool
	// report has the shards that `dr import` and `dr recover` have listed.
	report promotionReport
}

func (l *majorityLoss) isInOneSite() bool {
	return !slices.ContainsFunc(l.deadNodes, func(p *sim.Process) bool { return p.Spec.Site != l.deadNodes[0].Spec.Site })
}

// runMajorityLoss destroys the majority of at least one shard during an outage, and follows the runbook.
func (s *scenario) runMajorityLoss() {
	s.finishRecovery()
	s.waitForReplicas()
	var replicatedVersions []base.Version
	var layouts [][topology.SlotCount]*sim.Process
	for shard := range base.ShardID(s.Options.ShardCount) {
		layouts = append(layouts, s.GetLayout(shard))
		replicatedVersions = append(replicatedVersions, computeLastVersion(s.GetLayout(shard)[topology.SlotLearner], shard))
	}
	o := s.startOutage()
	sim.DrawItem(s.Cluster, []func(){func() {}, o.cutLinkBriefly, o.enterAsync, o.enterAsync, o.enterAsync, o.startCatchUp, o.cutSomeNodes})()
	isAsync := s.GetStateID().GetMode() == base.ModeAsync
	if isAsync && s.DrawChance(0.5) || *scriptName == "forced-recoveries" {
		o.runWithoutTraffic(s.takeFullBackup)
		s.nextSteps = append(s.nextSteps, s.takeIncrementalBackup, s.restoreInPlace)
	}
	if isAsync && s.DrawChance(0.8) { // At the next disaster, the dead nodes' logs still have the highest indexes.
		o.runWithoutTraffic(func() {
			for range 60 {
				s.sendRejectedWrites()
			}
		})
		s.nextSteps = append(s.nextSteps, s.runDisasterInAsync)
	}
	s.Bank.RunIntoBurst()
	l := s.destroyMajority()
	l.layouts = layouts
	s.RunFor(s.DrawDuration(0, 2*time.Second))
	o.stopTraffic()
	s.abandonCalls()
	s.RunFor(attemptTimeout) // No frame of a dead node is retransmitted after this.
	o.healLink()
	s.RunFor(s.DrawDuration(time.Second, 3*time.Second)) // The controller admits a node that has restarted during the outage.
	// Once all primary nodes have been down, only a majority of the secondary site or the operator can rule out a promotion.
	run, primaryCount := s.runWithFaults, len(s.listRunningNodes(s.getPrimarySite()))
	confirmNoPromotion := func() {
		if primaryCount == 0 && !l.isInOneSite() {
			s.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
		}
	}
	confirmNoPromotion()
	confirmedAt := s.GetTime()
	if primaryCount == 1 && !l.isInOneSite() {
		run = s.runWithSignals
	}
	if primaryCount > 0 && s.DrawChance(0.4) {
		s.checkSilentSite(l)
	}
	isRemovedFirst := s.DrawChance(0.15) && s.replaceNodes(l.deadNodes, "--confirm-data-loss="+sim.ClusterName)
	if l.hasReadableDisks && s.DrawChance(0.4) {
		s.damageDeadDisks(l)
	}
	unblockImages := func() {}
	s.primaryShards = s.listPrimaryShards()
	commands := l.listCommands()
	l.recoveredAt = s.GetTime()
	if s.DrawChance(0.3) { // A detached replica must outlast the wait for its successor.
		unblockImages = s.blockImages(s.getPrimarySite().GetOther())
		commands[len(commands)-1] = append(commands[len(commands)-1], "--no-wait") // No request for a copy reaches that site either.
	}
	for _, arguments := range commands {
		var report promotionReport
		s.requireSuccess(run(arguments...), &report)
		for _, affected := range report.Shards {
			if affected.LastRetainedVersion >= replicatedVersions[affected.Shard] { // Otherwise it describes an earlier recovery.
				l.report.Shards = append(l.report.Shards, affected)
				s.counts["shard of dr "+arguments[1]]++
				if affected.Complete {
					s.counts["complete shard of dr recover"]++
				}
			}
		}
	}
	if s.DrawChance(0.7) {
		s.checkPrimaryMajority(l, s.primaryShards)
	}
	s.Schedule(s.DrawDuration(0, 5*time.Second), unblockImages)
	s.recordConfirmedLoss()
	s.sendRejectedWrites() // An abandoned attempt cannot commit after them.
	s.checkMajorityLoss(l)
	s.historyStartedAt = s.GetTime()
	if len(l.report.Shards) > 0 {
		s.deliverDelayedCalls()
	}
	stopTraffic := s.startTraffic()
	s.RunFor(s.DrawDuration(0, 3*time.Second))
	stopTraffic()
	s.waitForCalls()
	if !isRemovedFirst && s.DrawChance(0.25) {
		if s.GetTime()-confirmedAt > timing.ConfirmationTimeout-time.Second { // Each run of `dr recover` waits for the leases.
			confirmNoPromotion()
		}
		s.replaceNodes(l.deadNodes)
	}
	for _, p := range l.deadNodes {
		if s.GetTopology().FindNode(p.Spec.ID).State == topology.NodeRemoved {
			p.Decommission()
		}
	}
	for site := range base.SiteID(base.SiteCount) {
		s.RestoreSite(site)
	}
	s.PollUntil("the dead nodes to serve with new stores", time.Minute, func() bool {
		return !slices.ContainsFunc(s.GetNodes(), func(p *sim.Process) bool { return !p.IsRunning() || !p.GetNode().IsServing() })
	})
	s.waitForReplicas()
	s.checkAccounts("the repair after a majority loss", s.GetTime(), nil)
}

// destroyMajority stops two voters of a shard, and possibly further nodes. Without readable disks, each shard keeps a replica.
func (s *scenario) destroyMajority() *majorityLoss {
	l := &majorityLoss{lostAt: s.GetTime(), hasReadableDisks: s.DrawChance(0.5), lastVersions: map[*sim.Process]map[base.ShardID]base.Version{}}
	layout := s.GetLayout(s.computeShard(sim.DrawItem(s.Cluster, s.accounts)))
	groups := [][]*sim.Process{layout[:2], layout[1:3], {layout[0], layout[2]}, layout[:3], layout[:], s.GetSiteNodes(s.getPrimarySite())}
	if s.GetStateID().GetMode() == base.ModeAsync && s.DrawChance(0.5) { // The loss of these nodes takes back the most writes.
		groups, l.hasReadableDisks = groups[:1], false
	}
	l.deadNodes, s.AllowsRebuilds = sim.DrawItem(s.Cluster, slices.DeleteFunc(groups, func(group []*sim.Process) bool {
		required := layout[:]
		if l.hasReadableDisks { // An import needs a node of the primary site.
			required = s.GetSiteNodes(s.getPrimarySite())
		}
		return !slices.ContainsFunc(required, func(p *sim.Process) bool { return !slices.Contains(group, p) })
	})), true
	for _, p := range l.deadNodes {
		l.lastVersions[p] = map[base.ShardID]base.Version{}
		for shard := range base.ShardID(s.Options.ShardCount) {
			l.lastVersions[p][shard] = computeLastVersion(p, shard)
		}
		p.ConfirmLoss()
	}
	return l
}

// computeLastVersion returns zero if p has no replica of shard.
func computeLastVersion(p *sim.Process, shard base.ShardID) base.Version {
	if group := p.GetGroup(shard); group != nil {
		return base.ComputeVersion(group.GetLastID().Term, group.GetLastID().Index)
	}
	return 0
}

// listCommands returns the command lines of the runbook.
func (l *majorityLoss) listCommands() (commands [][]string) {
	var names []string
	for _, p := range l.deadNodes {
		names = append(names, p.String())
	}
	flags := []string{"--operator=simulation", "--dead-nodes=" + strings.Join(names, ","), "--confirm-nodes-dead=" + sim.ClusterName,
		"--confirm-powered-off=" + sim.ClusterName}
	if l.hasReadableDisks {
		commands = append(commands, slices.Concat([]string{"dr", "import"}, names, flags))
	}
	return append(commands, append([]string{"dr", "recover", "--confirm-data-loss=" + sim.ClusterName}, flags...))
}

func (s *scenario) listRunningNodes(site base.SiteID) []*sim.Process {
	return slices.DeleteFunc(s.GetSiteNodes(site), func(p *sim.Process) bool { return !p.IsRunning() })
}

// listPrimaryShards returns the shards whose longest surviving log is on a primary replica with data, if another primary node can vote
// at once. One that still has the data of a removed member cannot: it hosts no second replica, and the command then waits for a copy.
func (s *scenario) listPrimaryShards() (shards []base.ShardID) {
	s.visitReplicas(func(p *sim.Process, shard base.ShardID) {
		isLonger := func(other *sim.Process) bool { return computeLastVersion(other, shard) > computeLastVersion(p, shard) }
		canVote := func(other *sim.Process) bool {
			group := other.GetGroup(shard)
			return other != p && (group == nil || group.IsLogOnly() || p.GetGroup(shard).GetConfig().FindMember(group.GetID()) != nil)
		}
		isMember := p.GetGroup(shard).GetConfig().FindMember(p.GetGroup(shard).GetID()) != nil
		if isMember && p.Spec.Site == s.getPrimarySite() && slices.ContainsFunc(s.listRunningNodes(p.Spec.Site), canVote) && !slices.ContainsFunc(s.GetNodes(), isLonger) {
			shards = append(shards, shard)
		}
	})
	return shards
}

// checkPrimaryMajority cuts the link right after a forced recovery. Each of primaryShards that it has forced must still commit.
func (s *scenario) checkPrimaryMajority(l *majorityLoss, primaryShards []base.ShardID) {
	accounts := s.accounts
	s.accounts = slices.DeleteFunc(slices.Clone(accounts), func(a *account) bool {
		return l.report.findShard(s.computeShard(a)).LastRetainedVersion == 0 || !slices.Contains(primaryShards, s.computeShard(a))
	})
	s.WaitUntil("a leader of each forced shard", time.Minute, func() bool { // A forced configuration may start in the secondary site.
		return !slices.ContainsFunc(s.accounts, func(a *account) bool {
			shard, leader := s.computeShard(a), s.FindLeader(s.computeShard(a))
			return leader == nil || !leader.GetGroup(shard).HasCommittedInTerm() ||
				slices.ContainsFunc(s.GetNodes(), func(p *sim.Process) bool { return computeLastVersion(p, shard) > computeLastVersion(leader, shard) })
		})
	})
	if len(s.accounts) > 0 {
		healLink := s.Network.CutLink()
		s.sendRejectedWrites()
		healLink()
		s.counts["write in a forced shard behind a cut link"]++
	}
	s.accounts = accounts
}

// checkSilentSite verifies that no shard is forced while the secondary site, which may have its best log, is briefly down.
func (s *scenario) checkSilentSite(l *majorityLoss) {
	silent := s.listRunningNodes(s.getPrimarySite().GetOther())
	for _, p := range silent {
		p.Kill()
	}
	if result := s.runCommand(l.listCommands()[0]...); result.exitCode == 0 || !strings.Contains(result.stderr, "not named as dead") {
		s.Failf("I11: %v do not answer, expected a refusal: %s", silent, result)
	}
	s.counts["refusal: forced recovery without a site"]++
	for _, p := range silent {
		p.Start()
	}
	s.RunFor(3 * time.Second)
}

// checkMajorityLoss verifies that each account has returned to one of its revisions, and that the reports are true.
func (s *scenario) checkMajorityLoss(l *majorityLoss) {
	s.checkForcedLedgers(l)
	states, expected := s.readAccounts(), map[*account]state{}
	for _, a := range s.accounts {
		shard := s.computeShard(a)
		found, affected := s.requireCut("a forced recovery", a, states[a], cut{a.replicatedIndex, len(a.history) - 1}), l.report.findShard(shard)
		retainedIndex := found.first
		for index := a.replicatedIndex + 1; index < len(a.history); index++ {
			e, isLost := a.history[index].execution, index > found.last
			isRequired := e.stateID != 0 && (l.hasReadableDisks || affected.LastRetainedVersion == 0) || l.isInOneSite() && index <= a.protectedIndex
			switch {
			case isRequired && isLost:
				s.Failf("I11: the loss of %v with readable disks=%t took back %s; the report has %+v", l.deadNodes, l.hasReadableDisks, e, affected)
			case isRequired:
				retainedIndex = max(retainedIndex, index)
			}
			if e.stateID == 0 || !e.isApplied() || affected.LastRetainedVersion == 0 {
				continue
			}
			if isLost != (e.result.Version > affected.LastRetainedVersion) {
				s.Failf("I8: %s has lost=%t, but the report has %+v", e, isLost, affected)
			}
			if isLost && affected.Complete {
				s.Failf("I8: %s is lost, but the report has %+v", e, affected)
			}
			if isLost {
				s.recordOnlyCopies(e, slices.DeleteFunc(slices.Clone(l.deadNodes), func(p *sim.Process) bool { return l.lastVersions[p][shard] < e.result.Version }))
				s.counts["transaction lost by dr recover"]++
			}
		}
		expected[a] = a.history[retainedIndex].state
	}
	s.checkAccounts("a forced recovery", l.lostAt, expected)
}

// replaceNodes adds a node for each of the stopped nodes, and removes those. It does nothing if no node IDs are left.
func (s *scenario) replaceNodes(nodes []*sim.Process, flags ...string) (isReplaced bool) {
	if len(s.Processes)+len(nodes) > maxProcessCount {
		return false
	}
	for _, p := range nodes {
		added := s.AddProcess(topology.RoleStorage, p.Spec.Site)
		s.HasChangedNodes = true
		s.RunAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)})
		added.Start()
		s.PollUntil("the added node to serve", time.Minute, func() bool { return added.GetNode().IsServing() })
		s.requireSuccess(s.runWithSignals(append([]string{"node", "remove", p.String()}, flags...)...), nil)
		s.counts["node remove"]++
	}
	s.RunFor(time.Second) // Every node receives the topology.
	return true
}

// replaceFailedNode removes one stopped node while clients write. No shard needs it, so that takes no confirmation.
func (s *scenario) replaceFailedNode() {
	s.waitForReplicas()
	stopTraffic, p := s.startTraffic(), sim.DrawItem(s.Cluster, s.GetNodes())
	p.CutPower()
	s.RunFor(s.DrawDuration(3*time.Second, 6*time.Second))
	if s.replaceNodes([]*sim.Process{p}) {
		p.Decommission()
	}
	p.Start()
	stopTraffic()
	s.waitForCalls()
	s.waitForReplicas()
	s.checkAccounts("the removal of a node", s.GetTime(), nil)
}
