package recovery

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	promoter "github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/sim"
)

// promotionReport is the part of the output of `dr promote` that the model reads.
type promotionReport struct {
	Consistent           bool
	HoldWrites           bool   `json:"hold_writes"`
	MultiTagTransactions string `json:"multi_tag_transactions"`
	Shards               []affectedShard
	Removal              struct {
		ExportPath string `json:"export_path"`
	}
}

type affectedShard struct {
	Shard                   base.ShardID
	PossiblyMissingStateIDs []base.StateID `json:"possibly_missing_state_ids"`
	MissingMembers          []string       `json:"missing_members"`
	LastRetainedVersion     base.Version   `json:"last_retained_version"`
	RetainedVersions        []versionRange `json:"retained_versions"`
	InexactRetainedVersions []versionRange `json:"inexact_retained_versions"`
	RemovedVersions         versionRange   `json:"removed_versions"`
	Complete                bool
}

type versionRange struct{ First, Last base.Version }

func containsVersion(version base.Version, ranges ...versionRange) bool {
	return slices.ContainsFunc(ranges, func(r versionRange) bool { return r.First <= version && version <= r.Last })
}

// findShard returns the zero value if the report does not list shard.
func (r *promotionReport) findShard(shard base.ShardID) affectedShard {
	if index := slices.IndexFunc(r.Shards, func(affected affectedShard) bool { return affected.Shard == shard }); index >= 0 {
		return r.Shards[index]
	}
	return affectedShard{}
}

// promotion is the model of one promotion and of the recovery that follows it.
type promotion struct {
	report     promotionReport
	promotedAt time.Duration
	fencedSite base.SiteID
	// restoredTransfers has the transactions of each backup from before this promotion that was restored before the next.
	restoredTransfers map[*bank.Ledger]bank.Set
	// missingNode is a node of the promoted site that is down, and lostDisk a node of fencedSite whose disk is gone. Both
	// may be nil.
	missingNode, lostDisk *sim.Process
	// hasWipedDisk is that of the outage.
	hasWipedDisk bool
	// lateNodes are the nodes without which the promotion left a shard unavailable.
	lateNodes []*sim.Process
	// lost has the applied transactions that the promotion took back, in order within each account.
	lost []*lostExecution
	// lostTransfers are those that no apply has put back.
	lostTransfers []lostTransfer
	// hasAttemptConflict is set if the last apply has listed a transaction across tags.
	hasAttemptConflict bool
	reconciliation
	isRejoined bool
	// fencedStores are the logs of fencedSite at the promotion.
	fencedStores []*disk.Memory
	// mayDropRewind is set if the disaster interrupted or closely followed a restore or a revert.
	mayDropRewind bool
	// undecidedShards is the result of findUndecidedShards.
	undecidedShards map[base.ShardID]bool
	// rewoundShards has the shards that have kept an interrupted restore or revert, if the report admits that others lack it.
	rewoundShards map[base.ShardID]bool
	// partialShards is the result of findPartialShards. It also has, as false, each shard whose export has merged parts.
	partialShards map[base.ShardID]bool
	// isExportPartial is set if `dr reconcile` has named one of those.
	isExportPartial bool
	// mayBeReleased is set once an apply has put back all writes that the promotion removed.
	mayBeReleased bool
}

// runDisaster destroys the primary site during an outage, and promotes the other one.
func (s *scenario) runDisaster() {
	if s.promotion != nil && s.DrawChance(0.8) {
		s.finishRecovery()
	}
	s.promotion = nil
	s.waitForReplicas()
	s.promoteAfterOutage(s.runOutage())
}

func (s *scenario) runDisasterInAsync() {
	s.finishRecovery()
	s.promotion = nil
	s.waitForReplicas()
	o := s.startOutage()
	o.enterAsync()
	o.stopTraffic()
	s.promoteAfterOutage(o)
}

func (s *scenario) promoteAfterOutage(o *outage) {
	undecidedShards, logs := s.findUndecidedShards(o.primarySite), s.listLogRanges(o.primarySite)
	secondaryNodeCount := s.countNodesWithReplicas(o.primarySite.GetOther())
	s.DestroySite(o.primarySite)
	stoppedAt := s.GetTime()
	s.abandonCalls()
	s.recordOutdatedStores()
	knownStores := s.listKnownStores(o.primarySite.GetOther())
	p := &promotion{fencedSite: o.primarySite, reconciliation: makeReconciliation(), undecidedShards: undecidedShards, hasWipedDisk: o.hasWipedDisk}
	if s.Options.NodeCount > 2 && o.diverged != nil && s.DrawChance(0.8) {
		p.missingNode = s.GetLayout(s.computeShard(o.diverged.account))[topology.SlotSecondaryVoter]
		p.missingNode.Kill()
	} else if s.Options.NodeCount > 2 && o.lostDisk == nil && s.DrawChance(0.2) { // Its disk could replace o.lostDisk.
		p.missingNode = sim.DrawItem(s.Cluster, s.GetSiteNodes(o.primarySite.GetOther()))
		p.missingNode.Kill()
	} else if !o.hasWipedDisk && s.DrawChance(0.3) {
		p.lostDisk = sim.DrawItem(s.Cluster, s.GetSiteNodes(o.primarySite))
	}
	p.lostDisk = cmp.Or(o.lostDisk, p.lostDisk)
	p.partialShards = findPartialShards(logs, p.lostDisk)
	s.RunFor(s.DrawDuration(2*time.Second, 4*time.Second)) // No frame of the fenced site is retransmitted after this.
	o.healLink()
	s.AllowsRebuilds = true
	mayKeepHold := s.mayKeepHold(o.primarySite.GetOther())
	evidence := sim.DrawItem(s.Cluster, []string{"--no-evidence", "--primary-stopped-at=" + formatTime(stoppedAt+time.Nanosecond)})
	fence := []string{"dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, evidence}
	if o.isDuringSwitchover {
		fence = append(fence, "--confirm-no-promotion", sim.ClusterName)
	}
	result := s.runWithSignals(fence...)
	if p.missingNode != nil && (s.isMovingReplica() || s.hasLogOnlyVoterWith(p.missingNode)) && strings.Contains(result.stderr, promoter.ErrShardsUncovered.Error()) {
		s.counts["refusal: fence without the node of a moved replica"]++
		s.startMissingNode(p)
		result = s.runWithSignals(fence...)
	}
	if p.missingNode != nil && secondaryNodeCount == 2 && hasSetOfTwoNodes(p.missingNode) &&
		strings.Contains(result.stderr, failover.ErrNoMajority.Error()) {
		s.counts["refusal: fence without one of two nodes after a rebuild"]++
		s.startMissingNode(p)
		result = s.runWithSignals(fence...)
	}
	if p.missingNode != nil && o.isDuringSwitchover && strings.Contains(result.stderr, failover.ErrNoMajority.Error()) {
		s.startMissingNode(p) // The fence may need it, and so does a shard that has another voter in the lost site.
		result = s.runWithSignals(fence...)
	}
	if o.isDuringSwitchover && strings.Contains(result.stderr, failover.ErrNoMajority.Error()) {
		s.checkFinishedSwitchover(o, result, stoppedAt)
		return
	}
	if s.requireSuccess(result, nil); p.lostDisk != nil {
		p.lostDisk.WipeDisk()
	}
	watch := s.startWatch(s.accounts)
	s.promoteSite(p, o, fence)
	s.recordUnknownStores(p, knownStores)
	s.areWritesHeld = s.areWritesHeld || mayKeepHold && p.report.HoldWrites
	if p.report.HoldWrites != s.areWritesHeld {
		s.Failf("the report has hold_writes=%t, expected %t", p.report.HoldWrites, s.areWritesHeld)
	}
	s.checkPromotedLedgers(p, stoppedAt)
	s.checkPromotion(p, o, stoppedAt)
	watch.checkReads("a promotion", watch.listValues(nil))
	s.promotion, p.promotedAt, s.historyStartedAt = p, s.GetTime(), s.GetTime()
	s.unacceptedPromotions = append(s.unacceptedPromotions, p)
	s.deliverDelayedCalls()
}

// hasSetOfTwoNodes reports whether the node set on the disk of p has no majority without p.
func hasSetOfTwoNodes(p *sim.Process) bool {
	return len(p.InspectDisk().GetAgentRecord().GetSet().GetNodes()) == 2
}

func (s *scenario) countNodesWithReplicas(site base.SiteID) int {
	if s.GetTopology() == nil { // All nodes have just restarted.
		return 0
	}
	hasReplica := map[*sim.Process]bool{}
	for shard := range base.ShardID(s.Options.ShardCount) {
		for _, p := range s.GetLayout(shard) {
			if p != nil && p.Spec.Site == site {
				hasReplica[p] = true
			}
		}
	}
	return len(hasReplica)
}

// findUndecidedShards returns the shards in which the secondary site has an uncommitted command, and primarySite has a later term.
// If that command has changed no key, only the log entries of primarySite show that its new leader has kept it.
func (s *scenario) findUndecidedShards(primarySite base.SiteID) map[base.ShardID]bool {
	shards := map[base.ShardID]bool{}
	for shard := range base.ShardID(s.Options.ShardCount) {
		var lastTerm base.Term
		for _, p := range s.GetSiteNodes(primarySite) {
			if group := p.GetGroup(shard); group != nil {
				lastTerm = max(lastTerm, group.GetLastID().Term)
			}
		}
		for _, p := range s.GetSiteNodes(primarySite.GetOther()) {
			if group := p.GetGroup(shard); group != nil && group.GetLastID().Term < lastTerm {
				tail := group.GetEntries(group.GetCommitIndex()+1, group.GetLastID().Index, math.MaxInt)
				shards[shard] = shards[shard] || slices.ContainsFunc(tail, func(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal })
			}
		}
	}
	return shards
}

// isMovingReplica reports whether a running node lacks the data of a shard that a repair has assigned to it.
func (s *scenario) isMovingReplica() bool {
	for shard := range base.ShardID(s.Options.ShardCount) {
		for _, p := range s.GetLayout(shard) {
			if p != nil && p.IsRunning() && (p.GetGroup(shard) == nil || p.GetGroup(shard).GetAppliedMeta().Config == nil) {
				return true
			}
		}
	}
	return false
}

// hasLogOnlyVoterWith reports whether a log-only voter in the site of missing lists that node as a voter. It has replaced the
// site's other replica, so missing has the only current data there.
func (s *scenario) hasLogOnlyVoterWith(missing *sim.Process) bool {
	isMissingVoter := func(member raft.Member) bool { return member.Voter && member.ID.GetNode() == missing.Spec.ID }
	for shard := range base.ShardID(s.Options.ShardCount) {
		for _, p := range s.GetSiteNodes(missing.Spec.Site) {
			if group := p.GetGroup(shard); group != nil && group.IsLogOnly() && slices.ContainsFunc(group.GetConfig().Members, isMissingVoter) {
				return true
			}
		}
	}
	return false
}

// hasMemberWithoutReplica reports whether a log in site lists a member on a running node of site that has no log of that shard.
func (s *scenario) hasMemberWithoutReplica(site base.SiteID) bool {
	for shard := range base.ShardID(s.Options.ShardCount) {
		lacksReplica := func(member raft.Member) bool {
			p := s.GetProcess(member.ID.GetNode())
			return member.Site == site && p.IsRunning() && (p.GetGroup(shard) == nil || p.GetGroup(shard).GetAppliedMeta().Config == nil)
		}
		for _, p := range s.GetSiteNodes(site) {
			if group := p.GetGroup(shard); group != nil && slices.ContainsFunc(group.GetConfig().Members, lacksReplica) {
				return true
			}
		}
	}
	return false
}

func (s *scenario) startMissingNode(p *promotion) {
	p.missingNode.Start()
	p.missingNode = nil
	s.RunFor(time.Second)
}

func (s *scenario) abandonCalls() {
	for _, a := range s.accounts {
		// The write may have been executed, and the model keeps it only if its keys appear.
		if c := a.call; c != nil && c.transaction != nil && !s.mustReplay(a, c.transaction) {
			s.addExecution(a, a.getState().evaluateTransaction(c.transaction), c.startedAt)
		}
		a.call = nil
	}
}

func (s *scenario) mustReplay(a *account, t *transaction) bool {
	return slices.ContainsFunc(t.executions, func(e *execution) bool { return s.GetTime() < a.getState().deadlines[e] })
}

// mayKeepHold reports whether a node of site still holds writes, because the outage began before the result of
// `dr resume-writes` arrived. A promotion keeps that hold unless a node with newer settings responds.
func (s *scenario) mayKeepHold(site base.SiteID) bool {
	return slices.ContainsFunc(s.GetSiteNodes(site), func(p *sim.Process) bool {
		return p.IsRunning() && p.GetNode().GetSettings().WritesHeld
	})
}

// promoteSite follows the runbook after the command line fence.
func (s *scenario) promoteSite(p *promotion, o *outage, fence []string) {
	promote, generation := []string{"dr", "promote", "--operator=simulation"}, s.Generation
	if s.areWritesHeld = s.DrawChance(0.4); s.areWritesHeld {
		promote = append(promote, "--hold-writes")
		s.counts["promotion with held writes"]++
	}
	for isConsistent := s.DrawChance(0.6); isConsistent; {
		s.recordLastReplicatedSnapshot()
		result := o.runWithFaults(append(promote, "--consistent")...)
		refusal := findRefusal(result)
		if refusal != nil {
			s.CheckRefusal(p.fencedSite.GetOther(), s.commandStartedAt, refusal)
		}
		if errors.Is(refusal, proof.ErrUnprovenOrder) {
			s.CheckUnprovenOrder(p.fencedSite.GetOther(), s.commandStartedAt)
		}
		switch {
		case result.exitCode != 0 && s.Generation != generation:
			s.Failf("I14: a refused promotion has started a generation: %s", result)
		case p.missingNode != nil && refusal != nil:
			s.counts["refusal: consistent promotion without a node"]++
			s.startMissingNode(p)
			s.requireSuccess(s.runWithSignals(fence...), nil)
		case errors.Is(refusal, proof.ErrMissingSyncWrite) && s.hasMemberWithoutReplica(p.fencedSite.GetOther()):
			s.counts["refusal: consistent promotion during a rebuild"]++ // CheckRefusal requires the replaced disk.
			isConsistent = false
		case o.mayLackLease && errors.Is(refusal, proof.ErrUnprovenOrder):
			s.counts["refusal: consistent promotion without a lease or a barrier"]++
			isConsistent = false
		case o.isDuringSwitchover && errors.Is(refusal, proof.ErrBelowFloor):
			s.counts["refusal: consistent promotion below the floor"]++
			isConsistent = false
		default:
			if s.requireSuccess(result, &p.report); !p.report.Consistent {
				s.Failf("I14: the result of --consistent is not consistent: %s", result)
			}
			s.counts["consistent promotion"]++
			return
		}
	}
	s.recordLastReplicatedSnapshot()
	keepsAllWrites := s.usesLedgers && s.DrawChance(0.3)
	if keepsAllWrites {
		promote = append(promote, "--consistent=false")
	}
	result := o.runWithFaults(promote...)
	if result.exitCode != 0 && strings.Contains(result.stderr, promoter.ErrPartialTransactions.Error()) {
		if !keepsAllWrites {
			s.CheckPartialRefusal(p.fencedSite.GetOther(), s.commandStartedAt, errors.New(result.stderr))
		}
		result = o.runWithFaults(append(promote, "--confirm-data-loss", sim.ClusterName)...)
	} else if s.requireSuccess(result, &p.report); p.report.MultiTagTransactions == verdict.TransactionsPossiblyPartial {
		s.Failf("I14: a promotion may split transactions without a confirmation: %s", result)
	}
	s.requireSuccess(result, &p.report)
	s.counts["plain promotion"]++
}

// findRefusal returns the documented refusal of a consistent promotion that result names, or nil.
func findRefusal(result commandResult) error {
	for _, refusal := range []error{proof.ErrUnprovenOrder, proof.ErrMissingSyncWrite, proof.ErrBelowFloor, proof.ErrIncompleteShard} {
		if strings.Contains(result.stderr, refusal.Error()) {
			return refusal
		}
	}
	return nil
}

// checkPromotion verifies that each account has returned to one of its revisions, and that the report is true.
func (s *scenario) checkPromotion(p *promotion, o *outage, stoppedAt time.Duration) {
	diverged := o.diverged
	states, cuts, expected := s.readAccounts(), map[*account]cut{}, map[*account]state{}
	for _, a := range s.accounts {
		var found cut
		isRevived := diverged.isRevived(a, states[a])
		if !isRevived {
			found = s.requireCut("a promotion", a, states[a], cut{a.replicatedIndex, len(a.history) - 1})
		} else if found = (cut{diverged.baseIndex, diverged.baseIndex}); !diverged.mayBeRevived {
			s.Failf("I14: the promotion has applied %s, whose rejection was final", diverged.execution)
		}
		affected, retainedIndex := p.report.findShard(s.computeShard(a)), found.first
		if len(affected.MissingMembers) == 0 {
			if found.last < a.protectedIndex {
				s.Failf("I15: the promotion took back %s, which a sync acknowledgment or a both-sites request had returned",
					a.history[found.last+1].execution)
			}
			retainedIndex = max(retainedIndex, a.protectedIndex)
		}
		cuts[a], expected[a] = found, a.history[retainedIndex].state
		for key, version := range states[a].versions {
			p.unacknowledgedKeys[key] = version != expected[a].versions[key]
		}
		if o.hasColdStart || diverged != nil && s.computeShard(diverged.account) == s.computeShard(a) {
			for _, key := range a.listWrittenKeys() { // No disk of the old site shows whether the attempt deleted an absent key.
				p.unacknowledgedKeys[key] = p.unacknowledgedKeys[key] || states[a].values[key] == ""
			}
		}
		if isRevived {
			expected[a] = diverged.state
			s.counts["revived write"]++
		}
		for index := a.replicatedIndex + 1; index < len(a.history); index++ {
			e, isLost := a.history[index].execution, index > found.last
			if isLost {
				p.lost = append(p.lost, a.history[index].reapplied...)
			}
			if e == nil || !e.isApplied() {
				continue
			}
			isListed := slices.Contains(affected.PossiblyMissingStateIDs, e.stateID) && !containsVersion(e.result.Version, slices.Concat(affected.RetainedVersions, affected.InexactRetainedVersions)...)
			if e.stateID != 0 && isListed != isLost {
				s.Failf("I8: %s has lost=%t, but the report has %+v", e, isLost, affected)
			}
			if isLost {
				p.lost = append(p.lost, &lostExecution{execution: e, account: a, deadline: a.history[index].deadlines[e], isAcknowledged: e.stateID != 0})
			}
		}
	}
	if p.report.Consistent {
		s.checkRealTimeOrder("a consistent promotion", cuts)
	}
	s.counts["transaction lost by a promotion"] += len(p.lost)
	s.checkAccounts("a promotion", stoppedAt, expected)
}

func (s *scenario) resumeWrites() {
	s.requireSuccess(s.runWithSignals("dr", "resume-writes"), nil)
	s.areWritesHeld = false
}

// rejoinSite sometimes tries to rejoin before the export, which must be refused if the old disks hold a dropped write.
func (s *scenario) rejoinSite() {
	p := s.promotion
	isDropped := func(e *lostExecution) bool {
		return e.isAcknowledged && !containsVersion(e.result.Version, p.report.findShard(s.computeShard(e.account)).RemovedVersions)
	}
	if !p.isExported && slices.ContainsFunc(p.lost, isDropped) && s.DrawChance(0.3) {
		s.RestoreSite(p.fencedSite)
		s.RunFor(2 * time.Second)
		s.checkRefusal("rejoin before the export", s.runCommand("dr", "rejoin"), "may hold the dropped writes")
		s.DestroySite(p.fencedSite)
	}
	if !p.isExported {
		s.exportDroppedWrites()
	}
	s.RestoreSite(p.fencedSite)
	s.RestoreSite(p.fencedSite.GetOther())
	s.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	stopTraffic := func() {}
	if s.DrawChance(0.5) {
		stopTraffic = s.startTraffic()
	}
	rejoin := []string{"dr", "rejoin"}
	if p.isExportPartial || p.mayBeDamaged && slices.ContainsFunc(s.ReadPlan().Report.Shards, (*twinkvv1.AffectedShard).GetDamaged) {
		if result := s.runCommand(rejoin...); result.exitCode == 0 || !containsAny(result.stderr, "may hold the dropped writes", "only intact copies") {
			s.Failf("I11: the export is partial or a shard is damaged, expected a refusal: %s", result)
		}
		rejoin = append(rejoin, "--confirm-data-loss", sim.ClusterName)
	}
	s.requireSuccess(s.runWithSignals(rejoin...), nil)
	stopTraffic()
	s.waitForCalls()
	p.isRejoined = true
	s.waitForReplicas()
	s.checkAccounts("a rejoin", s.GetTime(), nil)
	s.counts["rejoin"]++
}

// finishRecovery runs the remaining steps of the runbook.
func (s *scenario) finishRecovery() {
	for s.promotion != nil && !s.promotion.isApplied {
		s.applyExports()
	}
	if s.areWritesHeld {
		s.resumeWrites()
	}
	if !s.hasBothSites() {
		s.rejoinSite()
	}
}
