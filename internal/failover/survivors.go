package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A node that answers a promotion has a disk of one of three kinds:
//
//   - Current: it holds every write that the node acknowledged. Only such a disk supports no-data-loss.
//   - Rolled back: a peer or a controller has seen a write that it lacks. Or a new disk has replaced it, and the refill is
//     incomplete; see topology.Node.PromotableSerial.
//   - Unverified: the node has restarted, and neither is proven. A witness is always somewhat older than the last
//     write, so it can expose a rollback but cannot rule one out. An operator can attest that the disk is intact.
//
// The logs of all three kinds enter the plan. An old log is still a valid Raft log, and may be a shard's last one.

// separateRolledBackNodes has each restarted node compare its disk with the witnesses of all nodes and of the
// controllers that it hears. It moves the nodes that fail the comparison from states to RolledBack.
func (c *Coordinator) separateRolledBackNodes(view *ClusterView) {
	c.compareWithWitnesses(view, uint32(view.Generation))
	c.compareWithWitnesses(view, uint32(view.Generation-1))
}

// compareWithWitnesses checks the nodes of generation. Witnesses of an earlier one do not apply to them, because the
// promotion has adopted each disk as it was.
func (c *Coordinator) compareWithWitnesses(view *ClusterView, generation uint32) {
	var restarted []topology.Node
	request := &failoverpb.Request{}
	for _, node := range view.ListNodes() {
		state := view.States[node.ID]
		if state == nil || state.Generation < generation {
			continue
		}
		if state.Generation == generation && (!state.Admitted || !state.DiskCurrent) {
			restarted = append(restarted, node)
		}
		request.Witnesses = append(request.Witnesses, state.GetWitnesses()...)
	}
	if len(restarted) == 0 {
		return
	}
	for i, reply := range c.Caller.CallNodes(restarted, request, cmp.Or(c.ProbeTimeout, DefaultProbeTimeout)) {
		id := restarted[i].ID
		if reply.Response.GetRolledBack() {
			view.RolledBack[id] = view.States[id]
		}
		if reply.Err != nil || reply.Response.RolledBack {
			delete(view.States, id)
		}
	}
}

// FindState returns the state of a node that answered the probe with any disk, or nil.
func (v *ClusterView) FindState(id base.NodeID) *failoverpb.NodeState {
	return cmp.Or(v.States[id], v.RolledBack[id])
}

// ListSurvivors returns the nodes that take part in a fence or a promotion of the secondary site.
func (v *ClusterView) ListSurvivors() []NodeResponse {
	return v.ListSiteSurvivors(v.GetSecondarySite())
}

// ListSiteSurvivors is ListIntact with the rolled-back nodes.
func (v *ClusterView) ListSiteSurvivors(site base.SiteID) []NodeResponse {
	survivors := v.ListIntact(site)
	for _, node := range v.ListNodes() {
		found := NodeResponse{Node: node, State: v.RolledBack[node.ID]}
		if node.Site == site && v.hasPromotableEarlierStore(node.ID) {
			survivors = append(survivors, NodeResponse{Node: node, State: v.FindState(node.ID)})
		} else if node.Site == site && v.hasNewestStore(found) {
			survivors = append(survivors, found)
		}
	}
	return survivors
}

// hasNewestStore reports whether node answered in the newest generation, from a store that was not replaced.
func (v *ClusterView) hasNewestStore(node NodeResponse) bool {
	return node.State.GetGeneration() == uint32(v.Generation) && node.GetStore().GetStoreSerial() >= node.StoreSerial
}

// hasPromotableEarlierStore reports whether the node id answered in the newest generation, from a replaced store that is promotable.
func (v *ClusterView) hasPromotableEarlierStore(id base.NodeID) bool {
	node, state := v.FindNode(id), v.FindState(id)
	return node != nil && state.GetGeneration() == uint32(v.Generation) && node.IsPromotableEarlierStore(base.StoreID(state.Store))
}

// IsRolledBack reports whether the disk of node is known to lack what that node has acknowledged or promised.
func (v *ClusterView) IsRolledBack(node NodeResponse) bool {
	return v.RolledBack[node.ID] != nil || v.hasPromotableEarlierStore(node.ID)
}

func (v *ClusterView) IsDiskCurrent(node NodeResponse) bool {
	return !v.IsRolledBack(node) && (v.IsDiskProven(node) || v.AreDisksAttested)
}

// IsDiskProven reports whether node has verified its disk, and no recorded move can have superseded that directory.
//
// The node tables that record later moves may all be on copies. But the survivors know the first move that concerns any of them,
// so one known original casts doubt on every node that was stopped. No move is recorded before cluster version 6, and the copies
// can have finalized the upgrade without a new state, so a restart of the site casts doubt on each disk of an earlier version.
func (v *ClusterView) IsDiskProven(node NodeResponse) bool {
	isOriginal := func(other topology.Node) bool {
		state := v.FindState(other.ID)
		return other.Site == node.Site && state.GetDiskCurrent() && state.Generation == uint32(v.Generation) && other.HasMovedFrom(state.LocationId)
	}
	mayHaveUnrecordedMove := v.IsSiteRestarted && version.Version(node.State.Membership.GetTopology().GetClusterVersion()) < version.V6
	return node.State.DiskCurrent && !isOriginal(node.Node) &&
		(isUninterrupted(node) || !mayHaveUnrecordedMove && !slices.ContainsFunc(v.Nodes, isOriginal))
}

// isUninterrupted also covers a binary before cluster version 6, which reports only its admission.
func isUninterrupted(node NodeResponse) bool { return node.State.Uninterrupted || node.State.Admitted }

// MayHaveMovedSite reports whether copies of most directories of the secondary site can have run without these survivors, and
// prepared later states. That needs an async state first; see package admission.
func MayHaveMovedSite(survivors []NodeResponse) bool {
	return isMajorityStopped(survivors, func(node NodeResponse) bool { return !isUninterrupted(node) })
}

// WasSiteStopped is MayHaveMovedSite, except that it is false after a rolling restart: most nodes must have been stopped at once.
func WasSiteStopped(survivors []NodeResponse) bool {
	return slices.ContainsFunc(survivors, func(last NodeResponse) bool {
		start := last.State.StoppedUnixNs
		return isMajorityStopped(survivors, func(node NodeResponse) bool {
			end := node.State.RestartedUnixNs
			return !isUninterrupted(node) && node.State.StoppedUnixNs <= start && (end == 0 || time.Duration(end-start) >= timing.FailoverInterval)
		})
	})
}

// isMajorityStopped counts the members of the newest node set that are not among survivors as stopped.
func isMajorityStopped(survivors []NodeResponse, isStopped func(NodeResponse) bool) bool {
	set := FindNewestSet(survivors)
	return 2*CountMembers(set, slices.DeleteFunc(slices.Clone(survivors), isStopped)) < len(set.GetNodes())
}

// FindNewestSet returns the secondary node set with the highest version that nodes know, or nil.
func FindNewestSet(nodes []NodeResponse) *controlpb.NodeSet {
	var set *controlpb.NodeSet
	for _, node := range nodes {
		if node.State.SiteSet.GetVersion() > set.GetVersion() {
			set = node.State.SiteSet
		}
	}
	return set
}

func CountMembers(set *controlpb.NodeSet, nodes []NodeResponse) (count int) {
	for _, id := range set.GetNodes() {
		if ContainsNode(nodes, base.NodeID(id)) {
			count++
		}
	}
	return count
}

// HasMajority reports whether present are a majority of the newest node set that they know. A rolled-back node may have forgotten
// a plan that it accepted, so it counts only if the whole set answers: no absent node can then be executing another plan.
func (v *ClusterView) HasMajority(present []NodeResponse) bool {
	set := FindNewestSet(present)
	size := len(set.GetNodes())
	return 2*v.countIntactMembers(present) > size || size > 0 && CountMembers(set, present) == size
}

func (v *ClusterView) countIntactMembers(present []NodeResponse) int {
	return CountMembers(FindNewestSet(present), slices.DeleteFunc(slices.Clone(present), v.IsRolledBack))
}

// hasEveryLiveNode reports whether present are all storage nodes of their site except DeadNodes, which are of that site too.
// A later quorum of either kind then includes one of them, unless it consists of dead nodes.
func (v *ClusterView) hasEveryLiveNode(present []NodeResponse) bool {
	if len(FindNewestSet(present).GetNodes()) == 0 {
		return false
	}
	site := present[0].Site
	isDeadInSite := func(node topology.Node) bool { return node.Site == site && slices.Contains(v.DeadNodes, node.Name) }
	isLive := func(name string) bool { return !slices.Contains(v.DeadNodes, name) }
	return slices.ContainsFunc(v.Nodes, isDeadInSite) && !slices.ContainsFunc(v.ListMissing(site, present), isLive)
}

// HasQuorum reports whether present, which are nodes of one site, may decide a step of a fence or a promotion.
func (v *ClusterView) HasQuorum(present []NodeResponse) bool {
	return v.HasMajority(present) || v.hasEveryLiveNode(present)
}

// QuorumError is the ErrNoMajority of one step.
type QuorumError struct {
	ClusterName, Site string
	Generation        base.Generation
	// IntactCount counts the members of the node set that took part.
	IntactCount  int
	MissingNodes []string
}

func (e *QuorumError) Error() string {
	return fmt.Sprintf("%v: %d nodes of site %s answered with an intact disk in generation %d; missing: %s",
		ErrNoMajority, e.IntactCount, e.Site, e.Generation, strings.Join(e.MissingNodes, ", "))
}

func (e *QuorumError) Unwrap() error { return ErrNoMajority }

// CheckQuorum joins a QuorumError with cause unless HasQuorum holds for present.
func (v *ClusterView) CheckQuorum(present []NodeResponse, cause error) error {
	if v.HasQuorum(present) {
		return nil
	}
	site := v.GetSecondarySite()
	return errors.Join(&QuorumError{
		ClusterName: v.Name, Site: v.SiteNames[site], Generation: v.Generation,
		IntactCount: v.countIntactMembers(present), MissingNodes: v.ListMissing(site, present),
	}, cause)
}
