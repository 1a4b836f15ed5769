package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

var (
	errNoReply       = errors.New("the node did not answer")
	errCommandKilled = errors.New("the command was killed")
)

// recoveryCaller is the operator's process. It reaches every running node, whatever the partitions.
type recoveryCaller struct {
	cluster *Cluster
	// beforeStep, if set, runs before each fan-out. If it returns true, the command dies during that one:
	// only some of its requests arrive, possibly much later.
	beforeStep func(*failoverpb.Request) (isKilled bool)
	isKilled   bool
}

// CallNodes implements failover.Caller.
func (r *recoveryCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failover.Reply {
	c, replies := r.cluster, slices.Repeat([]failover.Reply{{Err: errNoReply}}, len(nodes))
	if r.isKilled || r.beforeStep != nil && r.beforeStep(request) {
		for _, node := range nodes {
			if !r.isKilled && c.DrawChance(0.5) {
				r.sendRequest(node.ID, request, DrawItem(c, []time.Duration{time.Millisecond, 300 * time.Millisecond}), func(failover.Reply) {})
			}
		}
		r.isKilled = true
		return slices.Repeat([]failover.Reply{{Err: errCommandKilled}}, len(nodes))
	}
	isAnswered := make([]bool, len(nodes))
	for i, node := range nodes {
		if node.Addresses.GRPC != c.GetProcess(node.ID).Spec.Addresses.GRPC {
			isAnswered[i] = true // The connection is refused.
			continue
		}
		r.sendRequest(node.ID, request, time.Millisecond, func(reply failover.Reply) {
			replies[i], isAnswered[i] = failover.Reply{Response: proto.CloneOf(reply.Response), Err: reply.Err}, true
		})
	}
	c.RunUntil(timeout, func() bool {
		for i, node := range nodes {
			if !isAnswered[i] && c.GetProcess(node.ID).IsRunning() {
				return false
			}
		}
		return true
	})
	return slices.Clone(replies)
}

func (r *recoveryCaller) sendRequest(to base.NodeID, request *failoverpb.Request, maxDelay time.Duration, done func(failover.Reply)) {
	p, request := r.cluster.GetProcess(to), proto.CloneOf(request)
	r.cluster.Schedule(r.cluster.DrawDuration(0, maxDelay), func() {
		p.Call(func() {
			if p.store != nil && base.Generation(request.GetActivate().GetGeneration()) > p.GetNode().GetIdentity().Generation {
				p.adoptDisk(request.GetActivate())
			}
			p.GetNode().SubmitRecovery(request, done)
		})
	})
}

// adoptDisk ends the checks of I9 for a rolled-back disk that proposal starts, whose report must name it as not
// current. CheckPromotion then accounts for what the disk lacks.
func (p *Process) adoptDisk(proposal *failoverpb.Proposal) {
	plan, err := proposal.UnpackPlan()
	if err != nil {
		p.cluster.Failf("unpack the plan: %v", err)
	}
	if !slices.Contains(plan.Stores, uint32(p.GetNode().GetIdentity().Store)) {
		return
	}
	hasLostBatch := slices.AppendSeq(slices.Collect(maps.Values(p.store.witnessRuns)), maps.Values(p.store.witnessDisks))
	isNamed := slices.Contains(slices.Concat(plan.Report.RolledBackNodes, plan.Report.RestartedNodes), p.Spec.Name)
	if slices.Contains(hasLostBatch, true) && !isNamed {
		p.cluster.Failf("I9: the promotion counts the rolled-back disk of %s as current: %v", p, plan.Report)
	}
	p.store.witnessRuns, p.store.witnessDisks = nil, nil
}

// GetWallTime returns the true wall time.
func (c *Cluster) GetWallTime() time.Time { return StartTime.Add(c.now) }

// NewCoordinator returns the production coordinator for one run of an operator's command. beforeStep may
// be nil; see recoveryCaller.
func (c *Cluster) NewCoordinator(beforeStep func(*failoverpb.Request) bool) *failover.Coordinator {
	coordinator := &failover.Coordinator{Caller: &recoveryCaller{cluster: c, beforeStep: beforeStep}, Operator: "simulation", GetWallTime: c.GetWallTime}
	coordinator.CallArbiter = c.Arbiter.awaitReply
	for _, p := range c.GetNodes() {
		coordinator.Seeds = append(coordinator.Seeds, p.Spec)
	}
	return coordinator
}

// holdDown cuts the power of the process until RestoreSite.
func (p *Process) holdDown() {
	p.CutPower()
	p.isHeldDown = true
}

// DestroySite cuts the power of a site until RestoreSite, and returns that time as fencing evidence.
func (c *Cluster) DestroySite(site base.SiteID) failover.FenceOptions {
	for _, p := range c.GetSite(site) {
		p.holdDown()
	}
	return failover.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
}

// RestoreSite starts every process of a site.
func (c *Cluster) RestoreSite(site base.SiteID) {
	for _, p := range c.GetSite(site) {
		p.isHeldDown = false
		p.Start()
	}
}

// MakeClientEvidence returns the highest state ID that any client has received as fencing evidence.
func (c *Cluster) MakeClientEvidence() failover.FenceOptions {
	c.RunFor(5 * time.Millisecond) // Responses are still on their way.
	evidence := failover.FenceOptions{ClusterName: ClusterName, HighestAckedStateID: base.InitialStateID}
	for _, operation := range c.Operations {
		if operation.Response != nil {
			evidence.HighestAckedStateID = max(evidence.HighestAckedStateID, operation.Response.StateID)
		}
	}
	return evidence
}

// Promote fences and promotes without faults, and then runs CheckPromotion.
func (c *Cluster) Promote(evidence failover.FenceOptions) (*twinkvv1.PromotionReport, []LostWrite) {
	coordinator := c.NewCoordinator(nil)
	if _, err := coordinator.FencePrimary(evidence); err != nil {
		c.Failf("fence: %v", err)
	}
	report, err := coordinator.PromoteSecondary(failover.PromoteOptions{})
	if err != nil {
		c.Failf("promote: %v", err)
	}
	return report, c.CheckPromotion(report)
}

// Rejoin exports the dropped writes, and restores a site as the secondary.
func (c *Cluster) Rejoin(site base.SiteID) {
	c.AllowsRebuilds = true
	c.RestoreSite(site)
	request := &twinkvv1.RejoinRequest{}
	if isIncomplete := c.exportDroppedWrites(); isIncomplete {
		request.ConfirmDataLoss = ClusterName
	}
	c.PollUntil("the rejoin", time.Minute, func() bool {
		return c.TryAdmin(request) == nil && !c.GetSummary().GetAwaitingRejoin()
	})
}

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
			c.recordFault("command kill", "operator")
			return true
		}
		p := DrawItem(c, c.GetSite(site))
		c.Schedule(c.DrawDuration(0, 4*time.Millisecond), func() { c.Schedule(c.DrawDuration(0, time.Second), c.crash(p)) })
		return false
	}
	newCoordinator := func() *failover.Coordinator {
		coordinator := c.NewCoordinator(injectFault)
		coordinator.GetWallTime = func() time.Time { return c.GetWallTime().Add(input.clockOffset) }
		return coordinator
	}
	var options failover.PromoteOptions
	removals := removalRecorder{}
	if c.DrawChance(0.6) {
		options.CreateExport, options.HoldWrites = removals.createExport, c.DrawChance(0.5)
	}
	var reports []*twinkvv1.PromotionReport
	isFenced := false
	for attemptCount := 0; len(reports) < 2; attemptCount++ {
		c.RunFor(c.DrawDuration(0, 300*time.Millisecond))
		var report *twinkvv1.PromotionReport
		var err error
		if isFenced && c.DrawChance(0.8) {
			options.ConfirmDataLoss = evidence.ConfirmDataLoss
			report, err = newCoordinator().PromoteSecondary(options)
		} else if _, err = newCoordinator().FencePrimary(evidence); err == nil {
			isFenced = true
		}
		c.Logf("RECOVERY report={%v} error=%v", report, err)
		switch {
		case report != nil:
			reports = append(reports, report)
		case errors.Is(err, failover.ErrEvidenceRefused):
			c.counts["evidence refused"]++
			evidence, isFenced = failover.FenceOptions{ClusterName: ClusterName}, false
		case errors.Is(err, failover.ErrInconsistent):
			c.counts["consistent promotion refused"]++
			options.CreateExport = nil
		case errors.Is(err, failover.ErrShardsUncovered):
			evidence.ConfirmDataLoss = ClusterName
		case attemptCount > 60 && errors.Is(err, failover.ErrNoMajority) && !c.hasIntactMajority(site):
			return nil
		case attemptCount > 80:
			c.Failf("liveness: the promotion does not finish: %v", err)
		}
	}
	if !isSamePromotion(reports[0], reports[1]) {
		c.Failf("a rerun of the promotion reported {%v} after {%v}", reports[1], reports[0])
	}
	c.RunFor(1100 * time.Millisecond) // The last crash ends.
	removals.checkExport(c, reports[0])
	if reports[0].HoldWrites {
		c.ResumeWrites()
	}
	return reports[0]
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
		expected.Verdict = failover.VerdictPossibleDataLoss
		expected.PossiblyMissingStateIds = addAmendedIDs(earlier.PossiblyMissingStateIds)
		if earlier.Snapshot == "" {
			expected.Consistent, expected.Consistency = false, later.Consistency
		}
		expected.Amendments, expected.Summary = later.Amendments, later.Summary
		expected.Shards, expected.HighestAckedStateId = later.Shards, max(earlier.HighestAckedStateId, slices.Max(amendedIDs))
		for _, affected := range earlier.Shards {
			amended := proto.CloneOf(affected)
			amended.PossiblyMissingStateIds = addAmendedIDs(affected.PossiblyMissingStateIds)
			if !proto.Equal(amended, findAffectedShard(later.Shards, base.ShardID(affected.Shard))) {
				return false
			}
		}
	}
	return proto.Equal(expected, later)
}

// hasIntactMajority counts the members of the newest node set that site has stored, which a new node joins late.
func (c *Cluster) hasIntactMajority(site base.SiteID) bool {
	var set *controlpb.NodeSet
	for _, p := range c.GetSiteNodes(site) {
		if stored := p.InspectDisk().GetAgentRecord().GetSet(); stored.GetVersion() > set.GetVersion() {
			set = stored
		}
	}
	intact := slices.DeleteFunc(slices.Clone(set.GetNodes()), func(id uint32) bool {
		p := c.GetProcess(base.NodeID(id))
		return p.isDamaged || p.isHeldDown || p.InspectDisk().Identity.ClusterID == 0
	})
	return 2*len(intact) > len(set.GetNodes())
}

// RunRandomPromotion destroys the primary site at a random instant of a faulty run, promotes under further
// faults, checks I8 and the export of lost writes, and then rejoins and checks convergence.
func RunRandomPromotion(c *Cluster) {
	c.WaitUntilSettled()
	c.StartClients(2+c.Random.IntN(5), c.DrawDuration(50*time.Millisecond, 300*time.Millisecond))
	c.StartSnapshotClient(time.Second)
	for range 1 + c.Random.IntN(4)/3 {
		if !c.runDisaster() {
			return
		}
		c.WaitUntilSettled()
		if slices.ContainsFunc(c.GetNodes(), func(p *Process) bool {
			return p.IsRunning() && p.GetNode().CollectMeasurements().Storage.ReusedSize > 0
		}) {
			c.counts["rejoin that reused a quarantined store"]++
		}
	}
	c.Converge()
}

// runDisaster runs one cycle from faults to rejoin. It returns false if too much was destroyed for that.
func (c *Cluster) runDisaster() bool {
	var evidence failover.FenceOptions
	var primary base.SiteID
	duration := c.DrawDuration(2*time.Second, 30*time.Second)
	secondary := c.findPrimarySite().GetOther()
	if c.DrawChance(0.4) {
		duration = c.DrawDuration(time.Second, 5*time.Second)
		c.Schedule(duration+time.Second, c.startUnevenReplication(secondary))
	}
	hasLongDownNode := c.Options.NodeCount > 2 && c.DrawChance(0.25)
	if hasLongDownNode {
		DrawItem(c, c.GetSiteNodes(secondary)).holdDown()
	}
	if c.DrawChance(0.25) {
		c.skewSiteClocks(secondary, c.DrawDuration(-10*time.Second, 10*time.Second))
	}
	rollBack := func(base.SiteID) {}
	if c.DrawChance(0.15) {
		rollBack = c.scheduleRollback(c.DrawDuration(0, duration))
	}
	healLink := func() {}
	if c.DrawChance(0.15) { // Only then can false evidence hide a state from every survivor.
		healLink = c.Network.CutLink()
	}
	c.scheduleDisaster(duration, func() {
		primary = c.findPrimarySite()
		evidence = c.DestroySite(primary)
	})
	c.injectFaults(c.listFaults(), duration+time.Second)
	rollBack(primary.GetOther())
	c.RunFor(c.DrawDuration(time.Second, 5*time.Second))
	healLink()
	survivors := c.GetSiteNodes(primary.GetOther())
	if c.Options.NodeCount > 2 && !hasLongDownNode && c.DrawChance(0.3) {
		DrawItem(c, survivors).holdDown()
	}
	if c.DrawChance(0.1) {
		c.skewSiteClocks(primary.GetOther(), 0)
	}
	highestAcked := c.MakeClientEvidence().HighestAckedStateID
	input := c.drawOperatorInput(evidence.PrimaryStoppedAt, highestAcked, survivors)
	haveClientsReported := c.DrawChance(0.4)
	if haveClientsReported {
		c.ReportState(primary.GetOther(), c.generation, highestAcked)
	}
	report := c.promoteUnderFaults(primary.GetOther(), input)
	if report == nil {
		c.counts["promotion without a majority"]++
		return false
	}
	c.counts[fmt.Sprintf("promotion in %s: %s", report.LastMode, report.Verdict)]++
	if hasLongDownNode && len(report.MissingNodes) > 0 {
		c.counts["promotion with a long-down node: "+report.Verdict]++
	}
	c.counts["promotion with a rolled-back node"] += min(1, len(report.RolledBackNodes))
	report = c.amendByClients(report, highestAcked, input.mayBeFalse && !haveClientsReported)
	if report.UnavailableShardCount > 0 && !slices.ContainsFunc(c.GetSiteNodes(primary), func(p *Process) bool { return p.isDamaged }) {
		report = c.restoreShards(primary.GetOther())
	}
	if c.Options.Seed%stateDamagePeriod == 0 && c.RepairSite(primary.GetOther()) {
		// A salvage has deleted keys outside the clients' history, so the run ends with its own checks.
		if report.UnavailableShardCount == 0 {
			c.checkSalvagedShards(primary.GetOther())
		}
		return false
	}
	c.CheckExport(primary, c.CheckConsistentPromotion(report))
	if report.UnavailableShardCount > 0 {
		c.counts["promotion with an unavailable shard"]++
		return false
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
			c.Schedule(c.DrawDuration(0, DrawItem(c, []time.Duration{time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond})), destroy)
		} else {
			c.Schedule(2*time.Millisecond, poll)
		}
	}
	poll()
}

func (c *Cluster) findPrimarySite() base.SiteID {
	return base.SiteID(slices.Index(SiteNames[:], c.GetSummary().GetPrimarySite()))
}
