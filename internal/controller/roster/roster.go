package roster

import (
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/admission"
	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/clusterstatus"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/drift"
)

// relocationInterval keeps two processes with one identity from flooding the audit log with their addresses.
const relocationInterval = time.Second

// Group is what the leader knows about the other controllers. consensus.Leadership implements and documents it.
type Group interface {
	ListPeers() []consensus.PeerView
}

// Host is what a Roster needs from the controller leader.
type Host interface {
	DescribeProcess(node *topology.Node) *clusterstatus.Process
	// FindConfiguration returns what the admitted and live process of node has reported, or nil.
	FindConfiguration(node *topology.Node) *controlpb.ProcessConfiguration
	// GetSummary returns a recent status.
	GetSummary() *twinkvv1.Status
}

// Options are the parts of one term of leadership that a Roster uses.
type Options struct {
	ClusterName string
	State       *metadata.State
	Sessions    *session.Table
	Audit       *audit.Recorder
	Gate        *admission.Gate
	Group       Group
	Host        Host
	// Environment supplies random numbers.
	Environment env.Environment
}

// Roster plans the changes of the node table.
type Roster struct {
	Options
	// survey belongs to the first waiting operation. It is zero unless that has started one.
	survey removalSurvey
	// nextRelocationAt is the earliest time at which new addresses may be recorded.
	nextRelocationAt env.Instant
}

// New returns the Roster of a new term.
func New(options Options) *Roster { return &Roster{Options: options} }

// DecideRelocations records the addresses of the processes that have started at new ones.
func (r *Roster) DecideRelocations() *controlpb.Change {
	if r.Sessions.GetNow() < r.nextRelocationAt {
		return nil
	}
	change := &controlpb.Change{}
	for _, node := range r.State.Topology.Nodes {
		spec := r.Host.FindConfiguration(&node).GetRelocation()
		if spec == nil {
			continue
		}
		listed := controlpb.DecodeNode(&controlpb.Node{Spec: spec})
		if listed.ID != node.ID || !drift.IsRelocated(&listed, r.State.Topology) {
			continue
		}
		r.Audit.AddEvent(change, controlpb.EventNode, "%s started at new addresses, with peer address %s",
			node.Name, spec.PeerAddress)
		node.Addresses = listed.Addresses
		record := proto.CloneOf(r.State.FindRecord(node.ID))
		record.Node.Spec = controlpb.EncodeSpec(&node)
		change.Nodes = append(change.Nodes, record)
	}
	if len(change.Nodes) == 0 {
		return nil
	}
	r.nextRelocationAt = r.Sessions.GetNow().Add(relocationInterval)
	return change
}

// DecideRemovedStates records the active state for a removed storage node, once no leader replicates to it any more. A
// promotion then needs its disk for no later recovery marker.
func (r *Roster) DecideRemovedStates() *controlpb.Change {
	for index := range r.State.Topology.Nodes {
		node := &r.State.Topology.Nodes[index]
		if node.Role == topology.RoleStorage && node.State == topology.NodeRemoved && node.RemovedStateID == 0 && r.Sessions.AreLeadersInformed() {
			record := proto.CloneOf(r.State.Stored.Nodes[index])
			record.Node.RemovedStateId = uint64(r.State.Mode.ActiveID)
			return makeNodeChange(record)
		}
	}
	return nil
}
