package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
)

var (
	ErrNoReply       = errors.New("the node did not answer")
	ErrCommandKilled = errors.New("the command was killed")
)

// RecoveryCaller is the operator's process. It reaches every running node, whatever the partitions.
type RecoveryCaller struct {
	Cluster *Cluster
	// BeforeStep, if set, runs before each fan-out. If it returns true, the command dies during that one:
	// only some of its requests arrive, possibly much later.
	BeforeStep func(*failoverpb.Request) (isKilled bool)
	IsKilled   bool
}

// CallNodes implements failover.Caller.
func (r *RecoveryCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failoverpb.Reply {
	c, replies := r.Cluster, slices.Repeat([]failoverpb.Reply{{Err: ErrNoReply}}, len(nodes))
	if r.IsKilled || r.BeforeStep != nil && r.BeforeStep(request) {
		for _, node := range nodes {
			if !r.IsKilled && c.DrawChance(0.5) {
				r.sendRequest(node.ID, request, DrawItem(c, []time.Duration{time.Millisecond, 300 * time.Millisecond}), func(failoverpb.Reply) {})
			}
		}
		r.IsKilled = true
		return slices.Repeat([]failoverpb.Reply{{Err: ErrCommandKilled}}, len(nodes))
	}
	isAnswered := make([]bool, len(nodes))
	for i, node := range nodes {
		if node.Addresses.GRPC != c.GetProcess(node.ID).Spec.Addresses.GRPC {
			isAnswered[i] = true // The connection is refused.
			continue
		}
		r.sendRequest(node.ID, request, time.Millisecond, func(reply failoverpb.Reply) {
			replies[i], isAnswered[i] = failoverpb.Reply{Response: proto.CloneOf(reply.Response), Err: reply.Err}, true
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

func (r *RecoveryCaller) sendRequest(to base.NodeID, request *failoverpb.Request, maxDelay time.Duration, done func(failoverpb.Reply)) {
	p, request := r.Cluster.GetProcess(to), proto.CloneOf(request)
	r.Cluster.Schedule(r.Cluster.DrawDuration(0, maxDelay), func() {
		p.Call(func() {
			if p.Store != nil && base.Generation(request.GetActivate().GetGeneration()) > p.GetNode().GetIdentity().Generation {
				p.adoptDisk(request.GetActivate())
			}
			p.GetNode().SubmitRecovery(request, done)
		})
	})
}

// adoptDisk ends the checks of I9 for a rolled-back disk that proposal starts, whose report must name it as not
// current unless it has recovered all that it lost. CheckPromotion then accounts for what the disk lacks.
func (p *Process) adoptDisk(proposal *failoverpb.Proposal) {
	plan, err := proposal.UnpackPlan()
	if err != nil {
		p.Cluster.Failf("unpack the plan: %v", err)
	}
	if !slices.Contains(plan.Stores, uint32(p.GetNode().GetIdentity().Store)) {
		return
	}
	hasLostBatch := slices.AppendSeq(slices.Collect(maps.Values(p.Store.witnessRuns)), maps.Values(p.Store.witnessDisks))
	isNamed := slices.Contains(slices.Concat(plan.Report.RolledBackNodes, plan.Report.RestartedNodes), p.Spec.Name)
	if slices.Contains(hasLostBatch, true) && !isNamed {
		for _, lost := range p.Store.LostImages {
			if err := p.CheckRecovered(lost); err != nil {
				p.Cluster.Failf("I9: the promotion counts the rolled-back disk of %s as current, but %v: %v", p, err, plan.Report)
			}
		}
		p.Cluster.Counts["promotion of a recovered disk"]++
	}
	p.Store.witnessRuns, p.Store.witnessDisks, p.Store.LostImages = nil, nil, nil
}

// GetWallTime returns the true wall time.
func (c *Cluster) GetWallTime() time.Time { return StartTime.Add(c.now) }

// NewCoordinator returns the production coordinator for one run of an operator's command. beforeStep may
// be nil; see RecoveryCaller.
func (c *Cluster) NewCoordinator(beforeStep func(*failoverpb.Request) bool) *failover.Coordinator {
	coordinator := &failover.Coordinator{Caller: &RecoveryCaller{Cluster: c, BeforeStep: beforeStep}, Operator: "simulation", GetWallTime: c.GetWallTime}
	coordinator.Sleep = func(duration time.Duration) error {
		c.RunFor(duration)
		return nil
	}
	coordinator.CallArbiter, coordinator.ConfirmNoPromotion = c.Arbiter.awaitReply, ClusterName
	// This stands for a true RecoverOptions.ConfirmPoweredOff.
	coordinator.IsNodeStopped = func(node topology.Node) bool { return !c.GetProcess(node.ID).IsRunning() }
	coordinator.IsAddressExclusive = func(topology.Node) bool { return true } // A node has one Process.
	for _, p := range c.GetNodes() {
		coordinator.Seeds = append(coordinator.Seeds, p.Spec)
	}
	return coordinator
}

// HoldDown cuts the power of the process until RestoreSite.
func (p *Process) HoldDown() {
	p.CutPower()
	p.IsHeldDown = true
}

// DestroySite cuts the power of a site until RestoreSite, and returns that time as fencing evidence.
func (c *Cluster) DestroySite(site base.SiteID) promotion.FenceOptions {
	for _, p := range c.GetSite(site) {
		p.HoldDown()
	}
	return promotion.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
}

// RestoreSite starts every process of a site.
func (c *Cluster) RestoreSite(site base.SiteID) {
	for _, p := range c.GetSite(site) {
		p.IsHeldDown = false
		p.Start()
	}
}

// MakeClientEvidence returns the highest state ID that any client has received as fencing evidence.
func (c *Cluster) MakeClientEvidence() promotion.FenceOptions {
	c.RunFor(5 * time.Millisecond) // Responses are still on their way.
	evidence := promotion.FenceOptions{ClusterName: ClusterName, HighestAckedStateID: max(base.InitialStateID, c.Bank.highestStateID)}
	for _, operation := range c.Operations {
		if operation.Response != nil {
			evidence.HighestAckedStateID = max(evidence.HighestAckedStateID, operation.Response.StateID)
		}
	}
	return evidence
}

// Promote fences and promotes without faults, and then runs CheckPromotion.
func (c *Cluster) Promote(evidence promotion.FenceOptions) (*twinkvv1.PromotionReport, []LostWrite) {
	coordinator := c.NewCoordinator(nil)
	if _, err := promotion.FencePrimary(coordinator, evidence); err != nil {
		c.Failf("fence: %v", err)
	}
	report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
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

func (c *Cluster) findPrimarySite() base.SiteID {
	return base.SiteID(slices.Index(SiteNames[:], c.GetSummary().GetPrimarySite()))
}
