package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// NodeResponse is a node with its latest response.
type NodeResponse struct {
	topology.Node
	State *failoverpb.NodeState
	// The other fields are set only if the step asked for them. Logs are encoded ReplicaLogs.
	Logs          []byte
	Proposal      *failoverpb.Proposal
	Survey        *failoverpb.SurveyResult
	Changes       []*failoverpb.ChangePage
	Reapplied     *failoverpb.ReapplyResult
	RemovedWrites *failoverpb.RemovedWrites
	LogStarts     []*failoverpb.LogStart
	Layouts       *failoverpb.KnownLayouts
	Unerased      *failoverpb.UnerasedReplicas
	// CommittedRecord is that of the controllers.
	CommittedRecord *controlpb.PromotionRecord
}

func (r NodeResponse) GetStore() base.StoreID { return base.StoreID(r.State.GetStore()) }

// ClusterView is the result of probing every storage node.
type ClusterView struct {
	// Topology is the newest that any node knows. It has no layouts.
	*topology.Topology
	// Name and ShardCount come from the node that knows Topology.
	Name       string
	ShardCount int
	// Settings are the newest of storedSettings.
	Settings       topology.Settings
	storedSettings []storedSettings
	// States has every node of this cluster that answered, whatever its generation, except those in RolledBack.
	States map[base.NodeID]*failoverpb.NodeState
	// RolledBack has the nodes whose disks contradict a witness.
	RolledBack map[base.NodeID]*failoverpb.NodeState
	// Clocks relates the lease of each node that answered to the wall clock of this process.
	Clocks map[base.NodeID]ClockReading
	// AreDisksAttested is PromoteOptions.ConfirmDisksIntact.
	AreDisksAttested bool
	// IsSiteRestarted is twinkvv1.Fence.SiteRestarted.
	IsSiteRestarted bool
	// EmptyNodeNames are the nodes that answered from a directory that was never admitted.
	EmptyNodeNames []string
	// DeadNodes is twinkvv1.Fence.DeadNodes.
	DeadNodes []string
	// hasRejoinedMember is set by DetectUnrecordedRejoin.
	hasRejoinedMember bool
}

func (v *ClusterView) addState(state *failoverpb.NodeState, sentAt time.Time) error {
	if state.GetClusterId() == 0 || state.Membership == nil {
		return nil
	}
	cluster, err := failoverpb.DecodeTopology(state.Membership)
	if err != nil {
		return fmt.Errorf("node %s: %w", state.Name, err)
	}
	if v.Topology != nil && cluster.ClusterID != v.ClusterID {
		return fmt.Errorf("the endpoints belong to different clusters: node %s has cluster ID=%x, another has %x",
			state.Name, cluster.ClusterID, v.ClusterID)
	}
	id := base.StoreID(state.Store).GetNode()
	v.States[id], v.Clocks[id] = state, AlignLease(state.Lease, sentAt)
	if v.Topology == nil || cmp.Or(cmp.Compare(cluster.Generation, v.Generation),
		cmp.Compare(cluster.Version, v.Version)) > 0 {
		v.Topology, v.Name = cluster, state.ClusterName
		v.ShardCount = int(state.Membership.Topology.GetShardCount())
	}
	v.storedSettings = append(v.storedSettings, storedSettings{
		controlpb.DecodeSettings(state.Membership.Settings), cluster.Generation, state.Membership.SettingsVersion, cluster.Version,
	})
	v.Settings = selectNewestSettings(v.storedSettings)
	return nil
}

// adoptRelocations gives each node that answered the addresses at which it listens. No controller could record
// them if the node started there after the primary site was lost.
func (v *ClusterView) adoptRelocations() {
	for index := range v.Nodes {
		if spec := v.States[v.Nodes[index].ID].GetRelocation(); spec != nil {
			v.Nodes[index].Addresses = controlpb.DecodeNode(&controlpb.Node{Spec: spec}).Addresses
		}
	}
}

// ListNodes returns the storage nodes that have not been removed.
func (v *ClusterView) ListNodes() []topology.Node {
	return slices.DeleteFunc(slices.Clone(v.Nodes), func(node topology.Node) bool {
		return node.Role != topology.RoleStorage || node.State == topology.NodeRemoved
	})
}

func (v *ClusterView) GetSecondarySite() base.SiteID { return v.PrimarySite.GetOther() }

// ListIntact returns the nodes of sites that answered from their current disk, in the newest generation.
func (v *ClusterView) ListIntact(sites ...base.SiteID) []NodeResponse {
	var intact []NodeResponse
	for _, node := range v.ListNodes() {
		found := NodeResponse{Node: node, State: v.States[node.ID]}
		if slices.Contains(sites, node.Site) && v.hasNewestStore(found) {
			intact = append(intact, found)
		}
	}
	return intact
}

// ListMissing returns the names of the nodes of site that are not among present.
func (v *ClusterView) ListMissing(site base.SiteID, present []NodeResponse) []string {
	var names []string
	for _, node := range v.ListNodes() {
		if node.Site == site && !ContainsNode(present, node.ID) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (v *ClusterView) GetNodeName(id base.NodeID) string {
	if node := v.FindNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node ID %d", id)
}

func ContainsNode(nodes []NodeResponse, id base.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node NodeResponse) bool { return node.ID == id })
}

func ListNames(nodes []NodeResponse) []string {
	names := make([]string, len(nodes))
	for i := range nodes {
		names[i] = nodes[i].Name
	}
	return names
}

func ListStates(nodes []NodeResponse) []*failoverpb.NodeState {
	states := make([]*failoverpb.NodeState, len(nodes))
	for i := range nodes {
		states[i] = nodes[i].State
	}
	return states
}

// ParseConfirmation reports whether the operator has confirmed a loss of data.
func (v *ClusterView) ParseConfirmation(confirmation string) (bool, error) {
	if confirmation != "" && confirmation != v.Name {
		return false, fmt.Errorf("the confirmation of data loss names cluster %q, but the endpoints belong to %q",
			confirmation, v.Name)
	}
	return confirmation != "", nil
}

// ErrGenerationSuperseded refuses to continue from a generation that a promotion of unreachable nodes has ended.
var ErrGenerationSuperseded = errors.New("a promotion has ended the generation of the nodes that answer")

// CheckGenerationCurrent fails if a node has observed a generation that no answering node has entered or accepted the plan
// of. A new plan would reuse that generation's state IDs and versions, and its report would omit that generation's writes.
func (v *ClusterView) CheckGenerationCurrent() error {
	highestKnown := uint32(v.Generation)
	for _, node := range v.Nodes {
		highestKnown = max(highestKnown, v.FindState(node.ID).GetAcceptedGeneration())
	}
	for _, node := range v.Nodes {
		if observed := v.FindState(node.ID).GetObservedGeneration(); observed > highestKnown {
			return fmt.Errorf("%w: they have generation=%d, and node %s has observed generation=%d; start the promoted nodes, "+
				"or, if their disks are lost, restore a backup into a new cluster and read the remaining disks with `twinkv inspect`",
				ErrGenerationSuperseded, v.Generation, node.Name, observed)
		}
	}
	return nil
}

// IsInControllingSite reports whether the node's site is the primary, or has the controller leader, as far as the node knows.
func (r NodeResponse) IsInControllingSite() bool {
	return r.State.ControlledLocally || r.State.InLaterPrimarySite || r.State.Membership.GetTopology().GetPrimarySite() == uint32(r.Site)
}

func (v *ClusterView) IsRemoved(id base.NodeID) bool {
	node := v.FindNode(id)
	return node != nil && node.State == topology.NodeRemoved
}
