package sim

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// SubmitAdmin sends an operator's request through a storage node. It calls done unless the node stops first.
func (p *Process) SubmitAdmin(request proto.Message, done func(proto.Message, error)) {
	p.Cluster.Logf("ADMIN %T{%v} through %s", request, request, p)
	p.Cluster.recordConfirmedLoss(request)
	p.Call(func() { p.GetNode().GetAgent().SubmitAdmin("simulation", request, done) })
}

// RunAdmin repeats an operator's request through random running nodes until it succeeds.
func (c *Cluster) RunAdmin(request proto.Message) proto.Message {
	return c.retryAdmin(request, func(error) bool { return true })
}

// retryAdmin returns the response, or nil after an error that does not satisfy isRetryable. It tries every node before
// it repeats one, because each paused node takes a twelfth of the time limit.
func (c *Cluster) retryAdmin(request proto.Message, isRetryable func(error) bool) (response proto.Message) {
	var lastError error
	var untriedNodes []*Process
	for deadline := c.now + 2*time.Minute; response == nil && (lastError == nil || isRetryable(lastError)); c.RunFor(PollInterval) {
		if c.now > deadline {
			c.Failf("liveness: %T{%v} did not succeed: %v", request, request, lastError)
		}
		if len(untriedNodes) == 0 {
			untriedNodes = slices.Clone(c.GetNodes())
		}
		p, isDone := DrawItem(c, untriedNodes), false
		untriedNodes = slices.DeleteFunc(untriedNodes, func(other *Process) bool { return other == p })
		p.SubmitAdmin(request, func(result proto.Message, err error) {
			if isDone, lastError = true, err; err == nil {
				response = result
			}
		})
		c.RunUntil(10*time.Second, func() bool { return isDone || !p.IsRunning() })
	}
	return response
}

// runOperatorAction sends one request, which may be lost. Whatever would prevent convergence is undone by
// sendFinalRequests.
func runOperatorAction(c *Cluster) func() {
	var request, undo proto.Message
	switch c.Random.IntN(4) {
	case 0:
		request, undo = &twinkvv1.SetMaintenanceRequest{Enabled: true}, &twinkvv1.SetMaintenanceRequest{}
	case 1:
		name := DrawItem(c, c.GetNodes()).Spec.Name
		request, undo = &twinkvv1.DrainNodeRequest{Name: name}, &twinkvv1.DrainNodeRequest{Name: name, Cancel: true}
	case 2:
		request = &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{AsyncAfterMs: 2000 + c.Random.Int64N(4000)}}
	default:
		request = &twinkvv1.SwitchoverRequest{Site: DrawItem(c, SiteNames[:])}
	}
	c.RecordFault("operator action", request.ProtoReflect().Descriptor().Name())
	c.SubmitRequest(request)
	if undo == nil {
		return func() {}
	}
	c.finalRequests = append(c.finalRequests, undo)
	return func() { c.SubmitRequest(undo) }
}

// SubmitRequest sends an operator's request once, through a random node.
func (c *Cluster) SubmitRequest(request proto.Message) {
	DrawItem(c, c.GetNodes()).SubmitAdmin(request, func(response proto.Message, err error) {
		c.Logf("ADMIN %T: response={%v} error=%v", request, response, err)
	})
}

// addProcess grows a running cluster by up to two processes.
func addProcess(c *Cluster) func() {
	if c.GetTopology() == nil || len(c.Processes) >= base.SiteCount*(c.Options.NodeCount+ControllerCount)+2 {
		return func() {}
	}
	role := DrawItem(c, []topology.Role{topology.RoleStorage, topology.RoleStorage, topology.RoleController})
	p := c.AddProcess(role, base.SiteID(c.Random.IntN(base.SiteCount)))
	c.RecordFault("new process", p)
	c.HasChangedNodes = true
	request := &twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&p.Spec)}
	c.SubmitRequest(request)
	c.finalRequests = append(c.finalRequests, request)
	return p.Start
}

// ConfirmNoPromotion does the operator's part after a restart of all controllers. They wait for a majority
// of intact disks in the secondary site, which it lacks once half of its disks are lost.
func (c *Cluster) ConfirmNoPromotion() {
	hasLostHalf := func(site base.SiteID) bool {
		return 2*len(slices.DeleteFunc(c.GetSiteNodes(site), func(p *Process) bool { return !p.IsDamaged })) >= c.Options.NodeCount
	}
	if !hasLostHalf(0) && !hasLostHalf(1) {
		return
	}
	c.RunFor(2 * time.Second)
	// During an election or a switchover, either site may become the secondary.
	leader := c.GetControllerLeader()
	if leader == nil || c.GetSummary().GetSwitchoverRunning() || hasLostHalf(leader.Spec.Site.GetOther()) {
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: ClusterName})
	}
}

func (c *Cluster) sendFinalRequests() {
	if len(c.finalRequests) > 0 {
		c.RunFor(8 * time.Second) // A request is resent for 5 s, and its frame may be delayed.
	}
	for _, request := range c.finalRequests {
		c.retryAdmin(request, func(err error) bool { return status.Code(err) == codes.Unavailable })
	}
	c.finalRequests = nil
}
