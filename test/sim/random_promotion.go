package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// promoteUnderFaults repeats fence and promote, while it kills the command and the nodes of site at random
// steps. It returns nil if the promotion is impossible.
func (c *Cluster) promoteUnderFaults(site base.SiteID, input operatorInput) *twinkvv1.PromotionReport {
	evidence := input.fence
	faultCount := c.Random.IntN(5)
	injectFault := func(*failoverpb.Request) bool {
		if faultCount == 0 || !c.DrawChance(0.25) {
			return false
		}
		if faultCount--; c.DrawChance(0.5) {
			c.RecordFault("command kill", "operator")
			return true
		}
		p := DrawItem(c, c.GetSite(site))
		c.Schedule(c.DrawDuration(0, 4*time.Millisecond), func() { c.Schedule(c.DrawDuration(0, time.Second), c.Crash(p)) })
		return false
	}
	newCoordinator := func() *failover.Coordinator {
		coordinator := c.NewCoordinator(injectFault)
		coordinator.GetWallTime = func() time.Time { return c.GetWallTime().Add(input.clockOffset) }
		return coordinator
	}
	removals := RemovalRecorder{}
	options := c.MakePartOptions(removals, 512<<(c.Options.Seed%8))
	if c.DrawChance(0.6) {
		options.CreateExport, options.HoldWrites = removals.CreateExport, c.DrawChance(0.5)
	} else if len(c.Bank.Ledgers) > 0 {
		options.KeepsAllWrites = c.DrawChance(0.4)
	}
	var reports []*twinkvv1.PromotionReport
	// A true statement about the clients is amended too, once a process shows a later state in which none got a response.
	statedID := evidence.HighestAckedStateID
	mayBeAmended := input.mayBeFalse || statedID != 0 && statedID < c.GetStateID()
	isFenced, requiresAmendment := false, false
	for attemptCount := 0; len(reports) < 2; attemptCount++ {
		c.RunFor(c.DrawDuration(0, 300*time.Millisecond))
		var report *twinkvv1.PromotionReport
		var err error
		startedAt := c.now
		if isFenced && c.DrawChance(0.8) {
			options.ConfirmDataLoss = evidence.ConfirmDataLoss
			report, err = promotion.PromoteSecondary(newCoordinator(), options)
		} else if _, err = promotion.FencePrimary(newCoordinator(), evidence); err == nil {
			isFenced = true
		}
		c.Logf("RECOVERY report={%v} error=%v", report, err)
		switch {
		case report != nil:
			if options.CreateExport != nil && !report.Consistent {
				c.Failf("I14: a consistent promotion succeeded with {%v}", report)
			}
			reports = append(reports, report)
		case errors.Is(err, proof.ErrEvidenceRefused):
			c.Counts["evidence refused"]++
			evidence, isFenced = promotion.FenceOptions{ClusterName: ClusterName}, false
		case errors.Is(err, promotion.ErrPartialTransactions):
			if evidence.ConfirmDataLoss = ClusterName; !options.KeepsAllWrites {
				c.CheckPartialRefusal(site, startedAt, err)
			}
		case errors.Is(err, proof.ErrInconsistentPlan) && mayBeAmended:
			options.CreateExport, requiresAmendment = nil, true
		case errors.Is(err, proof.ErrInconsistent):
			c.CheckRefusal(site, startedAt, err)
			options.CreateExport = nil
		case attemptCount > 20 && errors.Is(err, promotion.ErrRemovalIncomplete) && c.hasUnreadableRemoval(site):
			if c.RepairSite(site) {
				c.Counts["salvage of a large shard"]++
				options.CreateExport = nil
			}
		case errors.Is(err, promotion.ErrShardsUncovered):
			evidence.ConfirmDataLoss = ClusterName
		case attemptCount > 60 && (errors.Is(err, failover.ErrNoMajority) || errors.Is(err, failover.ErrUnreachable)) &&
			!c.hasIntactMajority(site):
			refusal, isRefusal := errors.AsType[*failover.QuorumError](err)
			if !isRefusal || refusal.IntactCount == 0 || len(evidence.DeadNodes) > 0 || isFenced {
				return nil
			}
			evidence.DeadNodes, evidence.ConfirmDataLoss, faultCount, attemptCount = refusal.MissingNodes, ClusterName, 1+c.Random.IntN(3), 0
			c.Counts["promotion of a minority"]++
		case attemptCount > 80:
			c.Failf("liveness: the promotion does not finish: %v", err)
		}
	}
	c.checkRerunReport(reports[0], reports[1], requiresAmendment)
	c.RunFor(1100 * time.Millisecond) // The last crash ends.
	if options.CreateExport != nil {
		c.Counts[fmt.Sprintf("consistent promotion: snapshot=%t, end of sync=%t", reports[0].Snapshot != "", reports[0].ConsistentBeforeStateId != 0)]++
	}
	removals.CheckExport(c, reports[0])
	if reports[0].HoldWrites {
		c.ResumeWrites()
	}
	return reports[0]
}

// checkRerunReport compares two successive reports. requiresAmendment says that an earlier run refused their plan as inconsistent.
func (c *Cluster) checkRerunReport(first, rerun *twinkvv1.PromotionReport, requiresAmendment bool) {
	if !isSamePromotion(first, rerun) {
		c.Failf("a rerun of the promotion reported {%v} after {%v}", rerun, first)
	}
	if requiresAmendment && len(rerun.Amendments) == 0 {
		c.Failf("a rerun of the consistent promotion was refused, but {%v} has no amendment", rerun)
	}
}

// hasUnreadableRemoval reports whether every replica of some shard with a running removal in site has a damaged record, or has lost the
// history that its undo needs after an injected fault. Only the export of a promotion with a large shard waits for the removals.
func (c *Cluster) hasUnreadableRemoval(site base.SiteID) bool {
	plan, err := c.NewCoordinator(nil).ReadPlan()
	if err != nil || len(plan.Report.Removal.GetLargeShards()) == 0 {
		return false
	}
	choices, _ := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount()) // The promotion has decoded them.
	return slices.ContainsFunc(choices, func(choice *lineage.Choice) bool {
		if choice == nil || !choice.Undo.IsHeld || !c.mayLackHistory(site, choice.Log.Shard) {
			return false
		}
		return !slices.ContainsFunc(c.GetSiteNodes(site), func(p *Process) bool {
			group := p.GetGroup(choice.Log.Shard)
			if group == nil || group.IsLogOnly() || group.GetLastID().Index < choice.Log.GetLastID().Index {
				return false
			}
			state, _ := p.GetNode().GetStore().GetShardState(choice.Log.Shard)
			removals, _ := p.GetNode().GetStore().GetRemovalState(choice.Log.Shard)
			isRunning := removals.IsRunning() || slices.ContainsFunc(group.GetUnappliedEntries(math.MaxInt64), kv.NeedsHistory)
			return !isRunning || state.HistoryStart <= choice.Undo.Target && state.Fault == kv.FaultNone && !p.HasUnreadableRecords(choice.Log.Shard, "cdru")
		})
	})
}

// isSamePromotion reports whether later equals earlier, apart from the state IDs that further amendments add.
func isSamePromotion(earlier, later *twinkvv1.PromotionReport) bool {
	expected := proto.CloneOf(earlier)
	if len(later.Amendments) > len(earlier.Amendments) {
		var amendedIDs []uint64
		for _, amendment := range later.Amendments {
			amendedIDs = append(amendedIDs, amendment.StateIds...)
		}
		addAmendedIDs := func(ids []uint64) []uint64 {
			return slices.Compact(slices.Sorted(slices.Values(slices.Concat(ids, amendedIDs))))
		}
		expected.Verdict = verdict.PossibleDataLoss
		expected.PossiblyMissingStateIds = addAmendedIDs(earlier.PossiblyMissingStateIds)
		if earlier.Snapshot == "" && earlier.ConsistentBeforeStateId == 0 { // Only a consistency that followed from the verdict ends with it.
			expected.Consistent, expected.Consistency = false, later.Consistency
		}
		expected.Amendments, expected.Summary = later.Amendments, later.Summary
		expected.Shards, expected.HighestAckedStateId = later.Shards, max(earlier.HighestAckedStateId, slices.Max(amendedIDs))
		for _, affected := range earlier.Shards {
			amended := proto.CloneOf(affected)
			amended.PossiblyMissingStateIds = addAmendedIDs(affected.PossiblyMissingStateIds)
			if !proto.Equal(amended, FindAffectedShard(later.Shards, base.ShardID(affected.Shard))) {
				return false
			}
		}
	}
	return proto.Equal(expected, later)
}

func findNewestNodeSet(nodes []*Process) (set *controlpb.NodeSet) {
	for _, p := range nodes {
		if stored := p.InspectDisk().GetAgentRecord().GetSet(); stored.GetVersion() > set.GetVersion() {
			set = stored
		}
	}
	return set
}

// hasIntactMajority counts the members of the newest node set that site has stored, which a new node joins late.
func (c *Cluster) hasIntactMajority(site base.SiteID) bool {
	set := findNewestNodeSet(c.GetSiteNodes(site))
	intact := slices.DeleteFunc(slices.Clone(set.GetNodes()), func(id uint32) bool {
		p := c.GetProcess(base.NodeID(id))
		return p.IsDamaged || p.IsHeldDown || p.InspectDisk().Identity.ClusterID == 0
	})
	return 2*len(intact) > len(set.GetNodes())
}

// minorityPeriod is the distance between the seeds that lose half of the secondary site too.
const minorityPeriod = 7

// RunRandomPromotion destroys the primary site at a random instant of a faulty run, promotes under further
// faults, checks I8 and the export of lost writes, and then rejoins and checks convergence.
func RunRandomPromotion(c *Cluster) {
	c.WaitUntilSettled()
	c.StartClients(2+c.Random.IntN(5), c.DrawDuration(50*time.Millisecond, 300*time.Millisecond))
	c.StartSnapshotClient(time.Second)
	c.StartExpiryClient(200 * time.Millisecond)
	c.StartBank()
	for range 1 + c.Random.IntN(4)/3 {
		if !c.runDisaster() {
			return
		}
		c.WaitUntilSettled()
		if slices.ContainsFunc(c.GetNodes(), func(p *Process) bool {
			return p.IsRunning() && p.GetNode().CollectMeasurements().Storage.ReusedSize > 0
		}) {
			c.Counts["rejoin that reused a quarantined store"]++
		}
	}
	c.Converge()
}

// runDisaster runs one cycle from faults to rejoin. It returns false if too much was destroyed for that.
func (c *Cluster) runDisaster() bool {
	var evidence promotion.FenceOptions
	var primary base.SiteID
	duration := c.DrawDuration(2*time.Second, 30*time.Second)
	secondary := c.findPrimarySite().GetOther()
	if c.DrawChance(0.4) {
		duration = c.DrawDuration(time.Second, 5*time.Second)
		c.Schedule(duration+time.Second, c.StartUnevenReplication(secondary))
	}
	hasLongDownNode := c.Options.NodeCount > 2 && c.DrawChance(0.25)
	if hasLongDownNode {
		DrawItem(c, c.GetSiteNodes(secondary)).HoldDown()
	}
	if c.DrawChance(0.25) {
		c.SkewSiteClocks(secondary, c.DrawDuration(-10*time.Second, 10*time.Second))
	}
	rollBack := func(base.SiteID) {}
	if c.DrawChance(0.15) {
		rollBack = c.ScheduleRollback(c.DrawDuration(0, duration))
	}
	healLink := func() {}
	if c.DrawChance(0.15) { // Only then can false evidence hide a state from every survivor.
		healLink = c.Network.CutLink()
	}
	c.scheduleDisaster(duration, func() {
		primary = c.findPrimarySite()
		evidence = c.DestroySite(primary)
	})
	c.InjectFaults(c.ListFaults(), duration+time.Second)
	rollBack(primary.GetOther())
	c.RunFor(c.DrawDuration(time.Second, 5*time.Second))
	healLink()
	survivors := c.GetSiteNodes(primary.GetOther())
	if c.Options.NodeCount > 2 && !hasLongDownNode && c.DrawChance(0.3) {
		DrawItem(c, survivors).HoldDown()
	}
	if c.Options.Seed%minorityPeriod == minorityPeriod-1 {
		for _, p := range survivors[:(len(survivors)+1)/2] {
			p.HoldDown()
		}
	}
	if c.DrawChance(0.1) {
		c.SkewSiteClocks(primary.GetOther(), 0)
	}
	highestAcked := c.MakeClientEvidence().HighestAckedStateID
	input := c.drawOperatorInput(evidence.PrimaryStoppedAt, highestAcked, survivors)
	haveClientsReported := c.DrawChance(0.4)
	if haveClientsReported {
		c.ReportState(primary.GetOther(), c.Generation, highestAcked)
	}
	promotedAt := c.now
	report := c.promoteUnderFaults(primary.GetOther(), input)
	if report == nil {
		c.Counts["promotion without a majority"]++
		return false
	}
	c.Counts[fmt.Sprintf("promotion in %s: %s", report.LastMode, report.Verdict)]++
	if hasLongDownNode && len(report.MissingNodes) > 0 {
		c.Counts["promotion with a long-down node: "+report.Verdict]++
	}
	c.Counts["promotion with a rolled-back node"] += min(1, len(report.RolledBackNodes))
	report = c.amendByClients(report, highestAcked, input.mayBeFalse && !haveClientsReported)
	report = c.amendByFencedDisks(report, primary, input.mayBeFalse)
	hasUnavailableShard := report.UnavailableShardCount > 0
	if hasUnavailableShard && !slices.ContainsFunc(c.GetSiteNodes(primary), func(p *Process) bool { return p.IsDamaged }) {
		report = c.restoreShards(primary.GetOther())
	}
	hasSalvaged := c.Options.Seed%stateDamagePeriod == 0 && c.RepairSite(primary.GetOther()) || len(c.confirmedLosses) > 0
	c.CheckExport(primary, c.CheckConsistentPromotion(report))
	if report.UnavailableShardCount > 0 {
		c.Counts["promotion with an unavailable shard"]++
		return false
	}
	c.Bank.CheckPromotion(report, promotedAt, hasUnavailableShard)
	if hasSalvaged {
		c.CheckSalvagedShards(primary.GetOther())
		c.RestartHistory()
	}
	c.RestoreSite(primary.GetOther())
	if c.DrawChance(0.5) {
		c.RestoreSite(primary)
		c.RunFor(c.DrawDuration(0, 5*time.Second))
	}
	c.Rejoin(primary)
	c.sendFinalRequests()
	return true
}

// scheduleDisaster calls destroy within duration, often just after a change of state.
func (c *Cluster) scheduleDisaster(duration time.Duration, destroy func()) {
	deadline, stateID := c.now+duration, c.GetStateID()+base.StateID(1+c.Random.IntN(4))
	var poll func()
	poll = func() {
		if c.now >= deadline || c.GetStateID() >= stateID {
			delay := c.DrawDuration(0, DrawItem(c, []time.Duration{time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond}))
			c.Bank.ScheduleBurstBefore(delay)
			c.Schedule(delay, destroy)
		} else {
			c.Schedule(2*time.Millisecond, poll)
		}
	}
	poll()
}
