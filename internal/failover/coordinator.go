package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// DefaultProbeTimeout is the default of Coordinator.ProbeTimeout.
const DefaultProbeTimeout = timing.PromotionProbeTimeout

var (
	// ErrUnreachable reports that no storage node with a data directory answered.
	ErrUnreachable = errors.New("no storage node of the cluster answered")
	// ErrForbidden is a Caller's error for a node that refuses the operator's certificate.
	ErrForbidden = errors.New("permission denied")
	// ErrAddressRefused is a Caller's error for a node that it may not dial. That node does not count as absent.
	ErrAddressRefused = errors.New("cannot dial a node of the cluster")
	// ErrNoMajority reports that too few nodes of the secondary site took part in a step.
	ErrNoMajority = errors.New("no majority of the secondary site's storage nodes")
)

// Caller reaches storage nodes.
type Caller interface {
	// CallNodes sends request to all nodes concurrently, and returns their replies in the same order.
	CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []Reply
}

// Coordinator runs the operator's procedures. It keeps no state between them.
type Coordinator struct {
	Caller Caller
	// CallArbiter sends request to the arbiter at address, and waits for a bounded time.
	CallArbiter func(address string, request *arbiterpb.Request) (*arbiterpb.State, error)
	// Seeds are storage nodes to start from. They need only the fields that Caller uses.
	Seeds []topology.Node
	// Operator is the name for the report and the audit log.
	Operator    string
	GetWallTime func() time.Time
	// ConfirmNoPromotion is the cluster's name, to state that the site to be fenced has not been promoted.
	ConfirmNoPromotion string
	// ProbeTimeout is the silence after which a node counts as absent.
	ProbeTimeout time.Duration
	// CheckClusterVersion, unless it is nil, can refuse a procedure after its first probe.
	CheckClusterVersion func(version.Version) error
}

// nodeResponse is a node with its latest response.
type nodeResponse struct {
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

func (r nodeResponse) getStore() base.StoreID { return base.StoreID(r.State.GetStore()) }

// clusterView is the result of probing every storage node.
type clusterView struct {
	// Topology is the newest that any node knows. It has no layouts.
	*topology.Topology
	// name and shardCount come from the node that knows Topology.
	name       string
	shardCount int
	// settings are the newest of storedSettings.
	settings       topology.Settings
	storedSettings []storedSettings
	// states has every node of this cluster that answered, whatever its generation, except those in rolledBack.
	states map[base.NodeID]*failoverpb.NodeState
	// rolledBack has the nodes whose disks contradict a witness.
	rolledBack map[base.NodeID]*failoverpb.NodeState
	// clocks relates the lease of each node that answered to the wall clock of this process.
	clocks map[base.NodeID]clockReading
	// areDisksAttested is PromoteOptions.ConfirmDisksIntact.
	areDisksAttested bool
	// hasRejoinedMember is set by detectUnrecordedRejoin.
	hasRejoinedMember bool
}

// probeCluster reads the states of the seeds, then of the other nodes that they know.
func (c *Coordinator) probeCluster() (*clusterView, error) {
	view := &clusterView{
		states: map[base.NodeID]*failoverpb.NodeState{}, rolledBack: map[base.NodeID]*failoverpb.NodeState{},
		clocks: map[base.NodeID]clockReading{},
	}
	probed := slices.Clone(c.Seeds)
	var lastError error
	var emptyNodeNames []string
	for targets := c.Seeds; len(targets) > 0; probed = append(probed, targets...) {
		isSeedRound, sentAt := view.Topology == nil, c.GetWallTime()
		for _, reply := range c.Caller.CallNodes(targets, &failoverpb.Request{},
			cmp.Or(c.ProbeTimeout, DefaultProbeTimeout)) {
			if errors.Is(reply.Err, ErrAddressRefused) || errors.Is(reply.Err, ErrForbidden) && isSeedRound {
				return nil, reply.Err
			}
			lastError = cmp.Or(reply.Err, lastError)
			if state := reply.Response.GetState(); state != nil && state.ClusterId == 0 {
				emptyNodeNames = append(emptyNodeNames, state.Name)
			}
			if err := view.addState(reply.Response.GetState(), sentAt); err != nil && isSeedRound {
				return nil, err
			}
		}
		if view.Topology == nil {
			break
		}
		view.adoptRelocations()
		targets = slices.DeleteFunc(view.listNodes(), func(node topology.Node) bool {
			return view.states[node.ID] != nil || slices.ContainsFunc(probed, func(other topology.Node) bool {
				return other.Addresses.GRPC == node.Addresses.GRPC && (other.ID == 0 || other.ID == node.ID)
			})
		})
	}
	if view.Topology == nil && len(emptyNodeNames) > 0 {
		return nil, errors.Join(fmt.Errorf("%w with its data (endpoint count=%d): the data directories of %s are empty",
			ErrUnreachable, len(c.Seeds), strings.Join(emptyNodeNames, ", ")), lastError)
	}
	if view.Topology == nil {
		return nil, errors.Join(fmt.Errorf("%w (endpoint count=%d)", ErrUnreachable, len(c.Seeds)), lastError)
	}
	if c.CheckClusterVersion != nil {
		if err := c.CheckClusterVersion(view.ClusterVersion); err != nil {
			return nil, err
		}
	}
	c.separateRolledBackNodes(view)
	return view, nil
}

func (v *clusterView) addState(state *failoverpb.NodeState, sentAt time.Time) error {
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
	v.states[id], v.clocks[id] = state, alignLease(state.Lease, sentAt)
	if v.Topology == nil || cmp.Or(cmp.Compare(cluster.Generation, v.Generation),
		cmp.Compare(cluster.Version, v.Version)) > 0 {
		v.Topology, v.name = cluster, state.ClusterName
		v.shardCount = int(state.Membership.Topology.GetShardCount())
	}
	v.storedSettings = append(v.storedSettings, storedSettings{
		controlpb.DecodeSettings(state.Membership.Settings), cluster.Generation, state.Membership.SettingsVersion, cluster.Version,
	})
	v.settings = selectNewestSettings(v.storedSettings)
	return nil
}

// adoptRelocations gives each node that answered the addresses at which it listens. No controller could record
// them if the node started there after the primary site was lost.
func (v *clusterView) adoptRelocations() {
	for index := range v.Nodes {
		if spec := v.states[v.Nodes[index].ID].GetRelocation(); spec != nil {
			v.Nodes[index].Addresses = controlpb.DecodeNode(&controlpb.Node{Spec: spec}).Addresses
		}
	}
}

// listNodes returns the storage nodes that have not been removed.
func (v *clusterView) listNodes() []topology.Node {
	return slices.DeleteFunc(slices.Clone(v.Nodes), func(node topology.Node) bool {
		return node.Role != topology.RoleStorage || node.State == topology.NodeRemoved
	})
}

func (v *clusterView) getSecondarySite() base.SiteID { return v.PrimarySite.GetOther() }

// listIntact returns the nodes of sites that answered from their current disk, in the newest generation.
func (v *clusterView) listIntact(sites ...base.SiteID) []nodeResponse {
	var intact []nodeResponse
	for _, node := range v.listNodes() {
		found := nodeResponse{Node: node, State: v.states[node.ID]}
		if slices.Contains(sites, node.Site) && v.hasNewestStore(found) {
			intact = append(intact, found)
		}
	}
	return intact
}

// listMissing returns the names of the nodes of site that are not among present.
func (v *clusterView) listMissing(site base.SiteID, present []nodeResponse) []string {
	var names []string
	for _, node := range v.listNodes() {
		if node.Site == site && !containsNode(present, node.ID) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (v *clusterView) getNodeName(id base.NodeID) string {
	if node := v.FindNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node ID %d", id)
}

// checkMajority fails unless present are a majority of the newest secondary node set that they know.
func (v *clusterView) checkMajority(present []nodeResponse, cause error) error {
	count, hasQuorum := v.hasQuorum(present)
	if hasQuorum {
		return nil
	}
	site := v.getSecondarySite()
	return errors.Join(fmt.Errorf("%w: %d nodes of site %s answered with an intact disk in generation %d; missing: %s",
		ErrNoMajority, count, v.SiteNames[site], v.Generation, strings.Join(v.listMissing(site, present), ", ")), cause)
}

func containsNode(nodes []nodeResponse, id base.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node nodeResponse) bool { return node.ID == id })
}

func listNames(nodes []nodeResponse) []string {
	names := make([]string, len(nodes))
	for i := range nodes {
		names[i] = nodes[i].Name
	}
	return names
}

func listStates(nodes []nodeResponse) []*failoverpb.NodeState {
	states := make([]*failoverpb.NodeState, len(nodes))
	for i := range nodes {
		states[i] = nodes[i].State
	}
	return states
}

// runStep sends one step to targets. It returns those that executed it, and the errors of the others.
func (c *Coordinator) runStep(
	view *clusterView, targets []nodeResponse, request *failoverpb.Request,
) ([]nodeResponse, error) {
	request.ClusterId, request.Generation = uint64(view.ClusterID), cmp.Or(request.Generation, uint32(view.Generation))
	nodes := make([]topology.Node, len(targets))
	for i := range targets {
		nodes[i] = targets[i].Node
	}
	var succeeded []nodeResponse
	var failures []error
	for i, reply := range c.callInParts(nodes, request) {
		answered := nodeResponse{nodes[i], reply.Response.GetState(), reply.Response.GetLogs(),
			reply.Response.GetProposal(), reply.Response.GetSurvey(), reply.Response.GetChanges(),
			reply.Response.GetReapplied(), reply.Response.GetRemovedWrites(), reply.Response.GetLogStarts(), reply.Response.GetLayouts(),
			reply.Response.GetUnerased(), reply.Response.GetCommittedRecord()}
		if reply.Err == nil && answered.getStore() != targets[i].getStore() {
			reply.Err = fmt.Errorf("store=%s answered, expected %s", answered.getStore(), targets[i].getStore())
		}
		if reply.Err != nil {
			failures = append(failures, nodeError{name: nodes[i].Name, cause: reply.Err})
		} else {
			succeeded = append(succeeded, answered)
		}
	}
	return succeeded, errors.Join(failures...)
}

// readLogs returns the ranked logs of each shard on nodes, which must all answer in generation.
func (c *Coordinator) readLogs(view *clusterView, nodes []nodeResponse, generation uint32) ([][]ReplicaLog, error) {
	nodes, err := c.runStep(view, nodes,
		&failoverpb.Request{Generation: generation, Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true}}})
	if err != nil {
		return nil, err
	}
	return groupLogs(nodes, view.shardCount)
}

// groupLogs returns the ranked logs of each shard.
func groupLogs(nodes []nodeResponse, shardCount int) ([][]ReplicaLog, error) {
	logsByShard := make([][]ReplicaLog, shardCount)
	for _, node := range nodes {
		logs, err := decodeLogs(node.Logs, shardCount)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", node.Name, err)
		}
		for _, log := range logs {
			logsByShard[log.Shard] = append(logsByShard[log.Shard], log)
		}
	}
	for shard, logs := range logsByShard {
		logsByShard[shard] = RankLogs(logs)
	}
	return logsByShard, nil
}
