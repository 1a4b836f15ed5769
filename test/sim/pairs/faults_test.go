package pairs

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const (
	linkDropDuration = 3 * time.Second
	// restartDuration is the time from the exit of a process to its next start.
	restartDuration = 2 * time.Second
)

// fault starts without advancing the time. Only a restart and a link drop end by themselves.
type fault struct {
	name   string
	inject func(*targets)
}

var faults = []fault{
	{"primary-node", func(t *targets) { t.takePrimaryNode().HoldDown() }},
	{"secondary-node", func(t *targets) { t.takeSecondaryNode().HoldDown() }},
	{"restart", (*targets).restartNode},
	{"drain", func(t *targets) { t.submitRequest(&twinkvv1.DrainNodeRequest{Name: t.takePrimaryNode().Spec.Name}) }},
	{"full-disk", (*targets).fillDisk},
	{"controller-leader", func(t *targets) { t.destroyControllers(1) }},
	{"controller-quorum", func(t *targets) { t.destroyControllers(2) }},
	{"link-drop", func(t *targets) { t.cluster.Schedule(linkDropDuration, t.cluster.Network.CutLink()) }},
	{"link-cut", func(t *targets) { t.cluster.Network.CutLink() }},
	{"switchover", func(t *targets) { t.submitRequest(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]}) }},
}

// targets chooses the worst case: each fault of a node hits another member of shard 0, its leader or voter if possible.
type targets struct {
	cluster *sim.Cluster
	taken   []*sim.Process
}

func (t *targets) takePrimaryNode() *sim.Process   { return t.takeNode(topology.SlotLeader) }
func (t *targets) takeSecondaryNode() *sim.Process { return t.takeNode(topology.SlotSecondaryVoter) }

func (t *targets) takeNode(slot int) *sim.Process {
	layout := t.cluster.GetLayout(0)
	if slices.Contains(t.taken, layout[slot]) {
		slot++
	}
	t.taken = append(t.taken, layout[slot])
	return layout[slot]
}

func (t *targets) restartNode() {
	p := t.takePrimaryNode()
	p.RequestStop(config.DefaultShutdownDelay, func() { t.cluster.Schedule(restartDuration, p.Start) })
}

func (t *targets) fillDisk() {
	p := t.takePrimaryNode()
	t.cluster.RecordFault("full disk", p)
	p.DiskUsage.Level, p.HasLackedSpace = space.LevelFull, true
}

// destroyControllers destroys the disks and machines of up to count controllers in the leader's site, the leader first.
func (t *targets) destroyControllers(count int) {
	leader := t.cluster.GetControllerLeader()
	for _, p := range append([]*sim.Process{leader}, simtest.ListSiteControllers(t.cluster, leader.Spec.Site)...) {
		if count > 0 && p.IsRunning() {
			count--
			p.WipeDisk()
			p.HoldDown()
		}
	}
}

// submitRequest sends request once, through a primary node outside shard 0. The controllers may refuse it.
func (t *targets) submitRequest(request proto.Message) {
	layout := t.cluster.GetLayout(0)
	nodes := t.cluster.GetSiteNodes(layout[topology.SlotLeader].Spec.Site)
	observer := nodes[slices.IndexFunc(nodes, func(p *sim.Process) bool { return p.IsRunning() && !slices.Contains(layout[:], p) })]
	observer.SubmitAdmin(request, func(_ proto.Message, err error) { t.cluster.Logf("ADMIN %T: error=%v", request, err) })
}
