package sim

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// RunRandomOperatorErrors gives commands at the worst moments. Each must be refused or do no harm (I11), and
// documented commands must then restore every shard.
func RunRandomOperatorErrors(c *Cluster) {
	c.WaitUntilSettled()
	c.StartClients(2+c.Random.IntN(3), c.DrawDuration(100*time.Millisecond, 400*time.Millisecond))
	c.StartBank()
	c.RunFor(c.DrawDuration(time.Second, 3*time.Second))
	DrawItem(c, []func(){c.removeStoppedNodes, c.promoteDuringRefill, c.promoteDuringSwitchover, c.promoteWithoutNodes, c.promoteWithFalseEvidence})()
	c.Converge()
}

// removeStoppedNodes stops replicas of one shard, and asks to remove or retire them without confirming any loss.
// Converge then shows that the accepted requests left every shard a majority and all of its writes.
func (c *Cluster) removeStoppedNodes() {
	c.HasChangedNodes = true
	endFault := DrawItem(c, []fault{cutLink, isolateProcess, splitRandomly, pauseProcess, crashControllerLeader, runOperatorAction, jumpClock})(c)
	layout := c.GetLayout(0)
	var stopped []*Process
	restorers := []func(){endFault}
	for _, slot := range c.Random.Perm(topology.SlotCount)[:2+c.Random.IntN(2)] {
		if c.DrawChance(0.8) {
			restorers = append(restorers, c.Crash(layout[slot]))
		} else { // The node still votes, although the controllers consider it down.
			restorers = append(restorers, c.Network.Block(layout[slot:slot+1], c.GetControllers()))
		}
		stopped = append(stopped, layout[slot])
		for range c.Random.IntN(3) {
			c.RunFor(c.DrawDuration(0, DrawItem(c, []time.Duration{50 * time.Millisecond, time.Second, 5 * time.Second})))
			name := DrawItem(c, stopped).Spec.Name
			requests := []proto.Message{&twinkvv1.RemoveNodeRequest{Name: name}, &twinkvv1.RetireNodesRequest{Names: []string{name}}}
			c.countOutcome("removal", c.TryAdmin(DrawItem(c, requests)))
		}
	}
	c.RunFor(time.Second) // checkRetirements sees the last node table.
	c.AllowsRebuilds = true
	for _, restore := range restorers {
		restore()
	}
	c.RunFor(10 * time.Second) // A request without an answer may still take effect.
}

func (c *Cluster) countOutcome(action string, err error) {
	if err != nil {
		c.Counts[action+" refused"]++
	} else {
		c.Counts[action+" accepted"]++
	}
}

func (c *Cluster) promoteDuringRefill() {
	for _, p := range c.GetSiteNodes(1) {
		p.WipeDisk()
	}
	c.RunFor(c.DrawDuration(0, 5*time.Second))
	c.RestoreSite(1)
	uncoveredCount := c.Random.IntN(c.Options.ShardCount)
	c.WaitUntil("the refill", time.Minute, func() bool {
		isAdmitted := !slices.ContainsFunc(c.GetSiteNodes(1), func(p *Process) bool { return !c.isServingNewest(p) })
		return isAdmitted && c.CountUncoveredShards(1) <= uncoveredCount
	})
	c.RecoverFromSiteLoss(0, c.DestroySite(0))
}

// promoteDuringSwitchover loses either site while both can be promoted, and gives the true stop time.
func (c *Cluster) promoteDuringSwitchover() {
	c.PollUntil("the switchover to start", time.Minute, func() bool { return c.TryAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[1]}) == nil })
	c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == 1 })
	c.RunUntil(c.DrawDuration(0, time.Second), func() bool { return c.GetLayout(0)[topology.SlotLeader].Spec.Site == 1 })
	lostSite := base.SiteID(c.Random.IntN(base.SiteCount))
	if verdictText := c.RecoverFromSiteLoss(lostSite, c.DestroySite(lostSite)); verdictText != verdict.NoDataLoss {
		c.Failf("P7: a site was lost in sync during a switchover, but the promotion has verdict=%s", verdictText)
	}
}

// promoteWithoutNodes stops secondary replicas of one shard with the primary site, as far as a majority remains.
func (c *Cluster) promoteWithoutNodes() {
	layout := c.GetLayout(0)
	for _, index := range c.Random.Perm(2)[:min(2, (c.Options.NodeCount-1)/2)] {
		layout[topology.SlotSecondaryVoter+index].HoldDown()
		c.RunFor(c.DrawDuration(0, DrawItem(c, []time.Duration{0, 2 * time.Second, 8 * time.Second})))
	}
	c.RecoverFromSiteLoss(0, c.DestroySite(0))
}

// promoteWithFalseEvidence gives the time of a link cut as the stop time.
func (c *Cluster) promoteWithFalseEvidence() {
	evidence := promotion.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
	heal := c.DropCrossSiteFrames()
	c.RunFor(c.DrawDuration(time.Second, 10*time.Second))
	c.DestroySite(0)
	heal()
	c.RecoverFromSiteLoss(0, evidence)
}

// DropCrossSiteFrames cuts the link such that no delayed frame tells the secondary site of a later state.
func (c *Cluster) DropCrossSiteFrames() (heal func()) {
	c.Network.Filter = func(frame *Frame) bool { return frame.From.Spec.Site == frame.To.Spec.Site }
	return func() { c.Network.Filter = nil }
}

// RecoverFromSiteLoss follows the runbook, except that it tries to rejoin before the export. It returns the verdict
// without amendments.
func (c *Cluster) RecoverFromSiteLoss(lostSite base.SiteID, evidence promotion.FenceOptions) (verdict string) {
	c.RunFor(c.DrawDuration(100*time.Millisecond, 8*time.Second))
	promotedAt := c.now
	report := c.PromoteAfterRefusal(lostSite.GetOther(), evidence)
	verdict, hasUnavailableShard := report.Verdict, report.UnavailableShardCount > 0
	if hasUnavailableShard {
		c.restoreShards(lostSite.GetOther())
	}
	c.AllowsRebuilds = true
	startsFirst := c.DrawChance(0.5)
	if startsFirst {
		c.RestoreSite(lostSite)
	}
	c.RunFor(c.DrawDuration(0, 3*time.Second))
	c.countOutcome("rejoin before the export", c.TryAdmin(&twinkvv1.RejoinRequest{}))
	c.RestoreSite(lostSite)
	c.RestoreSite(lostSite.GetOther())
	c.RunFor(2 * RecordDelay)

	report = c.ReadPlan().Report
	c.Counts["amendment"] += len(report.Amendments)
	lost := c.CheckPromotion(report)
	c.Bank.CheckPromotion(report, promotedAt, hasUnavailableShard)
	hasRejoined := func(p *Process) bool { return len(p.Quarantined) > 0 }
	if index := slices.IndexFunc(lost, func(write LostWrite) bool {
		return !slices.ContainsFunc(c.GetSiteNodes(lostSite), func(p *Process) bool {
			return !hasRejoined(p) && p.holdsVersion(write.Operation.Shard, write.Acknowledgment.Result.Version)
		})
	}); index >= 0 {
		c.Failf("I11: every disk with a dropped write has rejoined before the export: %s", lost[index].Operation)
	}
	if !slices.ContainsFunc(c.GetSiteNodes(lostSite), hasRejoined) {
		c.CheckExport(lostSite, lost)
	}
	c.Rejoin(lostSite)
	return verdict
}

func (p *Process) holdsVersion(shard base.ShardID, version base.Version) bool {
	group := p.GetGroup(shard)
	return group != nil && base.ComputeVersion(group.GetLastID().Term, group.GetLastID().Index) >= version
}

// hasLongerLogOnlyReplica reports whether a running log-only replica in site is ahead of all running replicas with data.
func (c *Cluster) hasLongerLogOnlyReplica(site base.SiteID) bool {
	for shard := range base.ShardID(c.Options.ShardCount) {
		lastIDByLogOnly := map[bool]raft.EntryID{}
		for _, p := range c.GetSiteNodes(site) {
			if group := p.GetGroup(shard); group != nil && lastIDByLogOnly[group.IsLogOnly()].IsBehind(group.GetLastID()) {
				lastIDByLogOnly[group.IsLogOnly()] = group.GetLastID()
			}
		}
		if lastIDByLogOnly[false].IsBehind(lastIDByLogOnly[true]) {
			return true
		}
	}
	return false
}

// PromoteAfterRefusal promotes site. It requires that fence and promote ask for a confirmation exactly if the site
// lacks a shard.
func (c *Cluster) PromoteAfterRefusal(site base.SiteID, evidence promotion.FenceOptions) (report *twinkvv1.PromotionReport) {
	runCommand := func(name string, run func(confirmation string) error) {
		hadLongerLog := c.hasLongerLogOnlyReplica(site)
		uncoveredCount, outdatedCount, err := c.CountUncoveredShards(site), c.CountOutdatedShards(site), run("")
		c.countOutcome(name, err)
		isRefused := errors.Is(err, promotion.ErrShardsUncovered)
		// A snapshot that has arrived may be installed during the command.
		isOutdated := errors.Is(err, promotion.ErrReplicasOutdated)
		if isOutdated && outdatedCount == 0 || err == nil && min(outdatedCount, c.CountOutdatedShards(site)) > 0 {
			c.Failf("I11: %s returned error=%v while %d shards have only replaced replicas", name, err, outdatedCount)
		}
		needsEarlierDisk := errors.Is(err, promotion.ErrEarlierDisksNeeded)
		if needsEarlierDisk && !slices.ContainsFunc(c.GetSiteNodes(site), (*Process).hasReplacedStore) {
			c.Failf("I11: %s returned error=%v, but no running node has had an earlier store", name, err)
		}
		dropsLog := errors.Is(err, promotion.ErrLongerLogsDropped)
		if dropsLog && !hadLongerLog && !c.hasLongerLogOnlyReplica(site) {
			c.Failf("I11: %s returned error=%v, but no running log-only replica is ahead of those with data", name, err)
		}
		if isRefused && !isOutdated && !needsEarlierDisk && !dropsLog && uncoveredCount == 0 || err == nil && c.CountUncoveredShards(site) > 0 {
			c.Failf("I11: %s returned error=%v while %d shards have no replica", name, err, uncoveredCount)
		}
		if isRefused {
			err = run(ClusterName)
		}
		if err != nil {
			c.Failf("%s: %v", name, err)
		}
	}
	runCommand("fence", func(confirmation string) error {
		evidence.ConfirmDataLoss = confirmation
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		return err
	})
	runCommand("promote", func(confirmation string) (err error) {
		options := promotion.PromoteOptions{ConfirmDataLoss: confirmation, KeepsAllWrites: true}
		if report, err = promotion.PromoteSecondary(c.NewCoordinator(nil), options); errors.Is(err, promotion.ErrPartialTransactions) {
			options.ConfirmDataLoss = ClusterName
			report, err = promotion.PromoteSecondary(c.NewCoordinator(nil), options)
		}
		return err
	})
	if report.PromotedSite != SiteNames[site] {
		c.Failf("I11: site %s was promoted, expected %s", report.PromotedSite, SiteNames[site])
	}
	return report
}

func (p *Process) hasReplacedStore() bool {
	return p.IsRunning() && p.GetNode().GetIdentity().Store.GetStoreSerial() > 1
}

// CountOutdatedShards counts the shards that the running nodes of site hold only outside the newest layout that one of them
// knows, while a node of that layout in site is stopped or has lost its store.
func (c *Cluster) CountOutdatedShards(site base.SiteID) (count int) {
	var newest *topology.Topology
	for _, p := range c.GetSiteNodes(site) {
		if !p.IsRunning() {
			continue
		}
		if known := p.GetNode().GetTopology(); known != nil && len(known.Layouts) > 0 && (newest == nil || known.Version > newest.Version) {
			newest = known
		}
	}
	if newest == nil {
		return 0
	}
	for shard, layout := range newest.Layouts {
		var hasReplica, hasAssignedReplica, lacksAssignedNode bool
		for _, p := range c.GetSiteNodes(site) {
			isAssigned, group := slices.Contains(layout[:], p.Spec.ID), p.GetGroup(base.ShardID(shard))
			switch {
			case !p.IsRunning() || p.GetNode().GetIdentity().Store < newest.FindNode(p.Spec.ID).GetStore():
				lacksAssignedNode = lacksAssignedNode || isAssigned
			case group != nil && group.GetAppliedMeta().Config != nil && !group.IsLogOnly():
				hasReplica, hasAssignedReplica = true, hasAssignedReplica || isAssigned
			}
		}
		if hasReplica && !hasAssignedReplica && lacksAssignedNode {
			count++
		}
	}
	return count
}
