package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
)

// runWrongCommand runs a destructive command during whatever other faults are active. It confirms no loss of data
// and names no dead node, so the command must be refused or do no harm (I11).
func runWrongCommand(c *Cluster) func() {
	if c.GetTopology() == nil {
		return func() {}
	}
	c.RecordFault("wrong command", "operator")
	return DrawItem(c, []fault{removeIntactNode, removeIntactNode, promoteWithoutFence, recoverWithoutDeadNodes})(c)
}

// removeIntactNode asks to remove or retire a node that is up, cut off or stopped. The request may be accepted at any
// later time, so the node counts as the simulation's damaged one. Its store does not, which keeps checkRetirements on.
func removeIntactNode(c *Cluster) func() {
	c.forgetRepairedDamage()
	if slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return p.IsDamaged }) {
		return func() {}
	}
	p := DrawItem(c, c.GetNodes())
	p.IsDamaged, c.HasChangedNodes, c.hasDiscardedProcess = true, true, true
	end := c.Network.Block([]*Process{p}, DrawItem(c, [][]*Process{nil, c.GetControllers(), c.Processes}))
	c.RunFor(c.DrawDuration(0, 2*time.Second))
	c.SubmitRequest(DrawItem(c, []proto.Message{
		&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name}, &twinkvv1.RetireNodesRequest{Names: []string{p.Spec.Name}},
	}))
	return end
}

func promoteWithoutFence(c *Cluster) func() {
	// After a promotion, the command repeats its report until a node of the other site has rejoined.
	generation := c.Generation
	report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
	if err == nil && base.Generation(report.Generation) > generation {
		c.Failf("I11: a promotion without a fence reported {%v}", report)
	}
	return func() {}
}

// recoverWithoutDeadNodes runs `dr recover` and `dr import`. While every disk is intact, neither may change a shard.
func recoverWithoutDeadNodes(c *Cluster) func() {
	if slices.ContainsFunc(c.GetNodes(), func(p *Process) bool { return p.IsDamaged }) {
		return func() {}
	}
	coordinator := c.NewCoordinator(func(request *failoverpb.Request) bool {
		if request.GetForce() != nil || request.GetImport() != nil {
			c.Failf("I11: a recovery without dead nodes changes a shard: %v", request)
		}
		return false
	})
	_, err := shardrecovery.RecoverShards(coordinator, c.MakeRecoverOptions())
	c.countOutcome("recovery without dead nodes", err)
	options := c.MakeImportOptions()
	options.DeadNodes = nil
	_, err = shardrecovery.ImportShards(coordinator, options)
	c.countOutcome("import without dead nodes", err)
	return func() {}
}
